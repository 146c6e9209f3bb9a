// Keeps a daemon flagged after its boot, and after its return from an outage, until it is ready: most of
// its sessions are connected, and those have written their backlog. Until then, a request would wait for a
// handshake, or its reply for that backlog. Sans-I/O, and owned by the agent's thread. See
// journal/connect-before-traffic.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "map/daemon_requests.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class ConnectionWait {
 public:
  // Unreachable peers, which the map may never show down, keep a daemon from its work for no longer. Nor does
  // a backlog. It counts from the last progress of either.
  static constexpr Duration kTimeout = std::chrono::seconds(5);
  static constexpr Duration kMaxDuration = std::chrono::seconds(30);

  // The application has until the first connection to open its sessions, and at most kMinCheckInterval.
  void start_after_boot(TimePoint now) { start_wait(now, kMinCheckInterval); }
  void start_after_outage(TimePoint now) { start_wait(now, {}); }

  // A session with a daemon has connected, or has written its backlog. A check reads every session, so it
  // becomes due only once it can end the wait.
  void record_connection(TimePoint now);
  // Call at get_next_deadline.
  void check_sessions(const std::vector<SessionStatus>& sessions, const map::DaemonMap& map, TimePoint now);

  // Also before the first start.
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] bool is_awaiting_connection() const { return next_check_time_ != TimePoint::max(); }
  [[nodiscard]] TimePoint get_next_deadline() const { return next_check_time_; }

 private:
  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(100);

  void start_wait(TimePoint now, Duration check_delay);
  void record_backlog(std::uint64_t message_count, TimePoint now);

  bool is_waiting_ = true;
  TimePoint start_time_;
  TimePoint progress_time_;
  std::uint64_t backlog_count_ = 0;           // The unwritten messages at that time.
  std::size_t unconnected_count_ = 0;         // At the first check, or when it last fell by a tenth.
  std::size_t missing_connection_count_ = 0;  // Before the next check can end the wait.
  std::optional<std::set<std::string>> backlogged_peers_;  // At the last check of this wait.
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace seqlink::cluster
