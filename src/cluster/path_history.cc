#include "cluster/path_history.h"

#include <algorithm>
#include <utility>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A longer interval is a pause of this process.
constexpr Duration kMaxTimeStep = map::kStatusInterval * 3 / 2;
// The longest delay before the application's next attempt over which evidence adds up.
constexpr Duration kMaxRetryDelay = std::chrono::seconds(10);
// Nothing shows the end of a fault between two attempts, so a report ends by itself.
constexpr Duration kUnconfirmedReportLifetime = std::chrono::seconds(4);
// A session that has been unconnected for less may just have been opened.
constexpr Duration kMinDialWait = std::chrono::milliseconds(500);
// A session that is closed sooner after its handshake may not have waited for the confirmation that it
// requested.
constexpr Duration kMinConfirmationWait = std::chrono::milliseconds(100);
// The maximum round-trip time is kept for this long, because a full queue drains after each loss.
constexpr Duration kRoundTripTimeLifetime = std::chrono::seconds(30);
// TCP's retransmission timeout is about two round trips and doubles, so this covers three losses in a row.
constexpr int kCongestionRoundTripCount = 16;
constexpr Duration kMaxCongestionTime = std::chrono::seconds(60);
// A path's first timeout already covers about this much of those round trips.
constexpr Duration kTimeBeforeFirstTimeout = std::chrono::seconds(5);

}  // namespace

void PathHistory::advance_time(Duration elapsed) {
  const Duration step = std::clamp(elapsed, Duration::zero(), kMaxTimeStep);
  time_without_session_ += step;
  time_without_message_ += step;
  if (time_without_message_ > kMaxRetryDelay) unconfirmed_age_.reset();
  if (silence_) *silence_ += step;
  if (unconfirmed_age_) *unconfirmed_age_ += step;
}

void PathHistory::follow_entry(const SessionStatus& session, const map::MapEntry& entry, TimePoint now) {
  if (entry.incarnation != incarnation_) {
    *this = {};
    incarnation_ = entry.incarnation;
    handshakes_ = session.handshakes;
  }
  if (std::exchange(state_epoch_, entry.state_epoch) != entry.state_epoch) {
    start_time_ = now;
    unconfirmed_age_.reset();
    first_timeout_at_.reset();
  }
  time_without_session_ = {};
}

void PathHistory::record_confirmations(const SessionStatus& session) {
  const bool has_confirmation =
      std::exchange(messages_confirmed_, session.messages_confirmed) != session.messages_confirmed;
  const bool has_delivery =
      std::exchange(messages_delivered_, session.messages_delivered) != session.messages_delivered;
  // An application may close a session when it has the reply, which can precede the confirmation.
  if (has_confirmation || (has_delivery && !has_transmit_stall_)) unconfirmed_age_.reset();
  if (!unconfirmed_age_) has_transmit_stall_ = false;
}

void PathHistory::record_overdue_confirmation() {
  time_without_message_ = {};
  unconfirmed_age_ = unconfirmed_age_.value_or(Duration::zero());
}

void PathHistory::record_closed_session(const SessionStatus& session, const map::MapEntry& entry,
                                        TimePoint now) {
  follow_entry(session, entry, now);
  is_continued_ = true;
  record_confirmations(session);
  const ConnectionChange& connection = session.connection;
  if (was_certificate_refused(session) ||
      (connection.connection_count > 0 &&
       connection.changed_at - connection.established_at >= kMinConfirmationWait))
    record_overdue_confirmation();
}

void PathHistory::record_session(const SessionStatus& session, const map::MapEntry& entry, TimePoint now) {
  follow_entry(session, entry, now);
  is_continued_ = session.last_reset_reason == ResetReason::local_close ||
                  session.last_reset_reason == ResetReason::peer_closed ||
                  session.last_reset_reason == ResetReason::session_timeout;

  // A whole session can lie between two calls, so only the totals show that the path has worked.
  const bool has_handshake = std::exchange(handshakes_, session.handshakes) != session.handshakes;
  is_unconnected_ = session.connection.connection_count == 0;
  has_connected_ |= has_handshake || (!is_unconnected_ && session.peer_incarnation == incarnation_);
  if (!is_unconnected_) {
    silence_.reset();
    if (session.unanswered_probe_age > Duration::zero())
      silence_ = session.unanswered_probe_age + map::kKeepaliveInterval;
  } else if (has_handshake || !silence_) {
    silence_ = session.silence;
  }

  record_confirmations(session);
  // An idle peer delays a confirmation that nobody has requested, so a short session may rightly end without
  // one.
  const bool is_confirmation_due = session.is_confirmation_requested ||
                                   session.transmit_stall >= map::kHeardThreshold ||
                                   (is_unconnected_ && !has_handshake && session.silence >= kMinDialWait);
  if (session.queued_messages == 0 || !is_confirmation_due) return;
  record_overdue_confirmation();
  has_transmit_stall_ |=
      (is_unconnected_ ? session.silence : session.transmit_stall) >= map::kKeepaliveInterval;
}

void PathHistory::record_path_state(Duration round_trip_time, bool has_timeout, TimePoint now) {
  if (!has_timeout) first_timeout_at_.reset();
  const bool is_outdated = !first_timeout_at_ && now - max_round_trip_measured_at_ > kRoundTripTimeLifetime;
  if (round_trip_time >= max_round_trip_time_ || is_outdated) {
    max_round_trip_time_ = round_trip_time;
    max_round_trip_measured_at_ = now;
  }
  if (has_timeout && !first_timeout_at_) first_timeout_at_ = now;
}

bool PathHistory::may_be_congested(TimePoint now) const {
  return first_timeout_at_ &&
         now - *first_timeout_at_ + kTimeBeforeFirstTimeout <
             std::min(kCongestionRoundTripCount * max_round_trip_time_, kMaxCongestionTime);
}

Duration PathHistory::get_unconfirmed_age() const {
  if (!is_continued_ || !unconfirmed_age_ || time_without_message_ > kUnconfirmedReportLifetime) return {};
  return *unconfirmed_age_ - time_without_message_;
}

bool PathHistory::is_expired() const { return time_without_session_ > kMaxRetryDelay; }

}  // namespace seqlink::cluster
