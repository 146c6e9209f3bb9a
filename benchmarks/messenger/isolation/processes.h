// The programs of a trial's processes, their messages, and the memory through which they report.
#pragma once

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "trial.h"

namespace seqlink::isolation {

inline constexpr Channel kRequestChannel = 0;
inline constexpr Channel kReplicationChannel = 1;
inline constexpr Channel kReplicaReplyChannel = 2;
inline constexpr Channel kClientReplyChannel = 3;
inline constexpr std::size_t kMaxReplicaCount = 256;
inline constexpr const char* kServerName = "server";

struct Header {
  Operation operation = Operation::read;
  std::uint64_t index = 0;          // Counts the requests of one sender to one receiver, from 1.
  std::uint64_t payload_seed = 0;   // See make_payload.
  std::uint64_t payload_bytes = 0;  // Of a write, or of a read's reply.
  std::uint32_t first_replica = 0;
  std::uint32_t replica_count = 0;
};

// The payload for seed + 1 is the payload for `seed` without its first 8 bytes.
[[nodiscard]] Payload make_payload(std::uint64_t seed, std::size_t size);
[[nodiscard]] bool is_expected_payload(const Payload& payload, std::uint64_t seed, std::size_t size);

enum class Phase { connecting, running, stopping, draining, drained };

struct ReplicaState {
  static constexpr std::uint8_t kDelivered = 1;
  static constexpr std::uint8_t kReportedNeverSent = 2;

  std::atomic<std::uint16_t> port;
  std::atomic<std::uint64_t> last_write_index;
  std::array<std::atomic<std::uint8_t>, std::size_t{1} << 22> write_flags;  // By Header::index.
};

// In zeroed memory that all processes share.
struct SharedState {
  // Prints the first few on standard output.
  void report_violation(const std::string& description);
  void wait_for_phase(Phase expected_phase) const {
    while (phase < expected_phase) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }

  std::atomic<Phase> phase;
  std::atomic<std::uint16_t> server_port;
  std::atomic<std::size_t> connected_client_count;
  std::atomic<std::size_t> finished_slot_count;
  TrialResult result;  // Changed through std::atomic_ref.
  std::array<ReplicaState, kMaxReplicaCount> replicas;
};

inline std::uint64_t increment_count(std::uint64_t& count) { return ++std::atomic_ref(count); }
inline std::string get_replica_name(std::size_t index) { return fmt::format("replica.{}", index); }

[[noreturn]] void run_replica(const MessengerConfig& config, SharedState& state, std::size_t replica_index);
[[noreturn]] void run_server(const MessengerConfig& config, SharedState& state, const TrialSpec& spec);
// Each client has a messenger of its own. Returns when the phase is `stopping`.
void run_clients(const MessengerConfig& config, SharedState& state, std::span<const ClientSpec> specs);
void run_transient_client(const MessengerConfig& config, SharedState& state, const TrialSpec& spec);

}  // namespace seqlink::isolation
