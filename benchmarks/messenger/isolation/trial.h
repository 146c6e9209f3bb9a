// One trial: a server, its replicas and its clients as separate processes with default settings, and a fault.
#pragma once

#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::isolation {

enum class Operation : std::uint64_t {
  write,  // The server replicates the payload, and replies once every replica has.
  read,   // The server replies with a new payload.
  work,   // The server's worker thread is busy for kWorkDuration, and replies.
  hold,   // The server neither confirms nor replies.
};
inline constexpr Duration kWorkDuration = std::chrono::microseconds(200);

enum class RetryPolicy { none, same_session, new_session };

// What one client does. Each of its `depth` slots repeats the operation, and waits `interval` in between.
struct ClientSpec {
  Operation operation = Operation::read;
  std::size_t payload_bytes = 0;  // A multiple of 8.
  std::size_t depth = 1;
  Duration start_delay{};
  Duration interval{};
  bool is_repeating = true;
  Duration reply_pause{};  // The client reads no reply for this long.
  std::uint32_t first_replica = 0;
  std::uint32_t replica_count = 0;
  Duration timeout = std::chrono::minutes(2);
  RetryPolicy retry_policy = RetryPolicy::same_session;
  bool is_first_request_held = false;  // The client starts with one Operation::hold.
  bool is_measured = false;
};

struct TrialSpec {
  Duration duration{};  // The trial ends earlier if no client has anything left to do.
  bool reads_on_worker = false;
  std::size_t replica_count = 0;
  std::vector<ClientSpec> clients;

  // The last paused_replica_count replicas get SIGSTOP, pause_interval apart, until the end.
  std::size_t paused_replica_count = 0;
  Duration pause_interval{};

  // Ten processes a second run this client for 300 ms. Each then gets SIGKILL, or closes its session.
  std::optional<ClientSpec> transient_client;
  bool kills_transient_clients = false;
};

struct TrialResult {
  // Of the measured clients. A wait runs from an operation's first attempt to its success or the trial's end.
  Duration max_wait{};
  std::uint64_t success_count = 0;
  std::uint64_t failure_count = 0;

  std::uint64_t other_success_count = 0;
  std::uint64_t other_failure_count = 0;
  std::uint64_t transient_client_count = 0;
  std::uint64_t withdrawn_write_count = 0;

  // Of the server.
  std::uint64_t peak_resident_bytes = 0;
  std::uint64_t peak_send_queue_bytes = 0;
  std::uint64_t peak_inbox_bytes = 0;

  // Wrong payloads, duplicates, reordering, unreported gaps, resets of a daemon's session, and crashes.
  std::uint64_t violation_count = 0;
};

// Prints the first violations. The processes append their logs to `log_path`. Precondition: this process has
// one thread.
[[nodiscard]] TrialResult run_trial(const TrialSpec& spec, const std::filesystem::path& log_path);

}  // namespace seqlink::isolation
