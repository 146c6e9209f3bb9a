// The evidence about one incarnation of a peer that outlives a session. An application may close each session
// whose messages time out, and the ages in a SessionStatus then never reach a timeout of the failure
// detector. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <cstdint>
#include <optional>

#include "map/daemon_map.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

// Either side has refused the other's certificate, which a probe without a handshake cannot show.
[[nodiscard]] inline bool was_certificate_refused(const SessionStatus& session) {
  return session.connection.connection_count == 0 &&
         session.last_connection_error_code == ErrorCode::permission_denied;
}

class PathHistory {
 public:
  // Call it once a status interval, with or without a session.
  void advance_time(Duration elapsed);
  // Call it after advance_time. `entry` is the peer's.
  void record_session(const SessionStatus& session, const map::MapEntry& entry, TimePoint now);
  // The same for a session that was closed while a requested confirmation was missing, or after a refused
  // certificate, which no sample may have seen.
  void record_closed_session(const SessionStatus& session, const map::MapEntry& entry, TimePoint now);

  // Call it after record_session. `has_timeout`: the path misses a timeout of the failure detector.
  void record_path_state(Duration round_trip_time, bool has_timeout, TimePoint now);
  // Whether those timeouts have lasted for so few round trips that packet loss on a slow path explains them.
  [[nodiscard]] bool may_be_congested(TimePoint now) const;

  // Each is zero unless a session has been closed or has timed out.
  // For how long no frame has arrived, if the current session has not connected.
  [[nodiscard]] Duration get_silence() const {
    return is_continued_ && is_unconnected_ ? silence_.value_or(Duration()) : Duration();
  }
  // For how long messages have waited, while none was confirmed.
  [[nodiscard]] Duration get_unconfirmed_age() const;

  [[nodiscard]] bool has_connected_earlier() const { return is_continued_ && has_connected_; }
  [[nodiscard]] MapEpoch get_state_epoch() const { return state_epoch_; }
  // When this daemon first saw the peer at that epoch. Earlier evidence is about another failure.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool is_expired() const;

 private:
  void follow_entry(const SessionStatus& session, const map::MapEntry& entry, TimePoint now);
  void record_confirmations(const SessionStatus& session);
  void record_overdue_confirmation();

  Incarnation incarnation_;
  MapEpoch state_epoch_;
  TimePoint start_time_;
  bool is_continued_ = false;  // The previous session ended for no reason that concerns an incarnation.
  bool is_unconnected_ = false;
  bool has_connected_ = false;
  bool has_transmit_stall_ = false;  // Or a long wait for a dial. Since the last confirmation.
  // As of the last record_session.
  std::uint64_t handshakes_ = 0;
  std::uint64_t messages_confirmed_ = 0;
  std::uint64_t messages_delivered_ = 0;
  std::optional<Duration> silence_;
  std::optional<Duration> unconfirmed_age_;
  Duration time_without_session_{};
  Duration time_without_message_{};
  Duration max_round_trip_time_{};  // It outlasts the connection, which congestion can end.
  TimePoint max_round_trip_measured_at_;
  std::optional<TimePoint> first_timeout_at_;  // Of the consecutive calls with `has_timeout`.
};

}  // namespace seqlink::cluster
