// Keeps a daemon flagged as UnresponsiveCause::connecting from its boot until most of its sessions work, so
// that no request waits for a certificate handshake. Sans-I/O, and owned by the agent's thread. See
// journal/connect-before-traffic.md.
#pragma once

#include <algorithm>
#include <vector>

#include "map/daemon_requests.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class ConnectionWait {
 public:
  // Unreachable peers, which the map may never show down, keep a daemon from its work for no longer.
  static constexpr Duration kTimeout = std::chrono::seconds(5);

  // Call when the boot is committed. The application has until the first check to open its sessions.
  void start_timeout(TimePoint now) {
    start_time_ = now;
    next_check_time_ = now + kMinCheckInterval;
  }

  // Call at get_next_deadline.
  void check_sessions(const std::vector<SessionStatus>& sessions, const map::DaemonMap& map, TimePoint now) {
    std::size_t peer_count = 0;
    std::size_t unconnected_count = 0;
    for (const SessionStatus& session : sessions) {
      const map::MapEntry* peer = map.find_entry(session.peer_name);
      if (peer == nullptr || !(is_available(*peer) || map::is_connecting(*peer))) continue;
      ++peer_count;
      unconnected_count += session.connection.state == ConnectionState::disconnected ? 1 : 0;
    }
    const TimePoint end_time = start_time_ + kTimeout;
    is_waiting_ = 100 * unconnected_count > kMaxUnconnectedPercent * peer_count && now < end_time;
    const Duration interval = std::max(kMinCheckInterval, (now - start_time_) / 8);
    next_check_time_ = is_waiting_ ? std::min(now + interval, end_time) : TimePoint::max();
  }

  // Also before start_timeout.
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] TimePoint get_next_deadline() const { return next_check_time_; }

 private:
  static constexpr Duration kMinCheckInterval = std::chrono::milliseconds(100);
  // So few handshakes form no queue, and a first message starts its own at once.
  static constexpr std::size_t kMaxUnconnectedPercent = 5;

  bool is_waiting_ = true;
  TimePoint start_time_;
  TimePoint next_check_time_ = TimePoint::max();
};

}  // namespace seqlink::cluster
