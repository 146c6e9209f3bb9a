// A memory-mapped file through which the orchestrator directs the load daemons of its machine.
//
// It holds state, not commands: the orchestrator stores the new state and sends SIGUSR1, and a daemon acts on
// whatever differs from what it saw last. A paused or restarted daemon therefore misses nothing. There is a
// slot for every daemon of the run, also for those on other machines.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "bench/workload/workload.h"
#include "seqlink/config.h"

namespace seqlink::bench {

// Once a daemon has met a phase's condition, it stays met.
enum class Phase : std::uint32_t {
  none,
  connecting,
  running,
  draining,    // Until every operation of the daemon has ended.
  confirming,  // Until every message of the daemon is confirmed.
  closing,     // A reset now counts as the final close, and its session is not reopened.
  exiting,
};

struct SharedAddress {
  std::array<char, 46> ip{};  // Null-terminated.
  std::atomic<std::uint16_t> port;

  void store_address(const Address& address);
  [[nodiscard]] Address load_address() const { return {ip.data(), port.load()}; }
};

// Returns `address`, with the wildcard IP address of its family if `listens_on_any_ip`.
[[nodiscard]] Address get_listen_address(Address address, bool listens_on_any_ip);

struct RunSettings {
  std::uint64_t seed = 0;
  double rate_scale = 1;
  Security security = Security::encrypted;
  std::uint32_t monitor_count = 0;
  std::uint32_t daemon_count = 0;
};

struct alignas(64) ControlHeader {
  std::uint32_t format_version = 0;
  std::atomic<Phase> phase;
  std::atomic<TimePoint> start_time;  // Of the measured interval. Valid from Phase::running.
  RunSettings settings;
  std::array<SharedAddress, kMaxMonitorCount> monitor_addresses;
};

struct alignas(64) DaemonSlot {
  // Written by the orchestrator.
  SharedAddress address;  // Without monitors, the daemon rebinds when the port changes.
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  std::uint32_t host_index = 0;  // The failure domain.
  bool listens_on_any_ip = false;
  std::atomic<bool> is_dead;                      // It will not run again.
  std::atomic<std::uint32_t> reset_fault_number;  // Of the latest fault that closed its sessions.
  std::atomic<std::uint32_t> rebind_fault_number;
  std::atomic<std::uint32_t> abort_fault_number;  // Of the latest drop_connections that hit it.
  std::atomic<TimePoint> handlers_blocked_until;
  std::atomic<TimePoint> fault_end_time;
  std::atomic<TimePoint> reconnect_after_time;  // Recovery requires connections established after this.
  std::atomic<TimePoint> mark_up_after_time;    // Recovery requires a mark-up after this.
  // The orchestrator sets it to the latest possible end of a recovery, and the daemon lowers it to the
  // actual.
  std::atomic<TimePoint> unhealthy_until;
  std::atomic<Duration> handler_delay;  // Added to each handler by `slow` faults.
  std::uint32_t recorded_source = 0;    // See check::FinishedOperation::source.

  // Written by the daemon, in a cache line that its peers do not read.
  alignas(64) std::atomic<Phase> completed_phase;
  std::atomic<std::uint32_t> connected_peer_count;
  std::atomic<std::uint64_t> completed_operation_count;
  std::atomic<std::uint64_t> refused_operation_count;
  std::atomic<std::uint64_t> reset_operation_count;
};
static_assert(std::atomic<TimePoint>::is_always_lock_free);
// With --upgrade-from, the previous release's daemons map the same file, so new members must take unused
// bytes.
static_assert(offsetof(DaemonSlot, unhealthy_until) == 104 && sizeof(DaemonSlot) == 192);

class ControlBlock {
 public:
  // Replaces the file by one with zeroed slots.
  [[nodiscard]] static Result<ControlBlock> create(const std::filesystem::path& path,
                                                   const RunSettings& settings);
  [[nodiscard]] static Result<ControlBlock> open(const std::filesystem::path& path);

  [[nodiscard]] ControlHeader& get_header() const { return *header_; }
  [[nodiscard]] std::span<DaemonSlot> get_slots() const {
    return {reinterpret_cast<DaemonSlot*>(header_.get() + 1), header_->settings.daemon_count};
  }

 private:
  explicit ControlBlock(std::shared_ptr<ControlHeader> header) : header_(std::move(header)) {}

  std::shared_ptr<ControlHeader> header_;
};

// The files that a daemon finds in its run directory.
inline constexpr const char* kControlFileName = "control";
inline constexpr const char* kWorkloadFileName = "workload.toml";

}  // namespace seqlink::bench
