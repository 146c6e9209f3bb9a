// A Peer's timeouts, keepalives and periodic flow-control work.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr Duration kMaxTickInterval = std::chrono::milliseconds(250);
constexpr int kMinTicksPerConnectionTimeout = 12;
constexpr int kKeepalivesPerConnectionTimeout = 3;

// The silence that a side tolerates. The other side sends keepalives at its ticks, which follow its own
// timeout.
Duration get_effective_timeout(Duration own_timeout, Duration other_timeout) {
  return std::max(own_timeout, std::min(other_timeout, kMinTicksPerConnectionTimeout * kMaxTickInterval));
}

}  // namespace

Duration Peer::get_tick_interval(const PeerSettings& settings) {
  return std::min({kMaxTickInterval, settings.connection_timeout / kMinTicksPerConnectionTimeout,
                   settings.handshake_timeout / 4, settings.session_timeout / 4});
}

void Peer::apply_peer_parameters() {
  const wire::Parameters& parameters = peer_parameters_;
  connection_timeout_ = get_effective_timeout(settings_.connection_timeout, parameters.connection_timeout);
  const Duration peer_timeout =
      get_effective_timeout(parameters.connection_timeout, settings_.connection_timeout);
  keepalive_interval_ = std::min(connection_timeout_, peer_timeout) / kKeepalivesPerConnectionTimeout;
  send_limits_ = wire::get_common_limits(settings_.limits, parameters.limits);
}

// The backlog of a short outage cannot delay other packets for longer than the outage lasted.
bool Peer::has_recent_outage(TimePoint now) const { return now <= long_outage_at_ + connection_timeout_; }

void Peer::handle_local_pause(Duration duration, TimePoint now) {
  if (duration >= connection_timeout_ / 2) long_outage_at_ = now;
  timers_.postpone_timeouts(duration);
  const auto postpone_time = [&](TimePoint& time) { time = std::min(now, time + duration); };
  postpone_time(last_heard_at_);
  postpone_time(last_tick_at_);
  postpone_time(active_.started_at);
  for (Candidate& candidate : candidates_) postpone_time(candidate.started_at);
}

bool Peer::is_keepalive_expected(TimePoint now) const {
  return now - last_heard_at_ >= keepalive_interval_ - get_tick_interval(settings_) * 3 / 2;
}

void Peer::handle_tick(TimePoint now, Duration dispatch_stall) {
  dispatch_stall_ = dispatch_stall;
  while (!candidates_.empty()) {
    const Candidate& oldest = *std::ranges::min_element(candidates_, {}, &Candidate::started_at);
    if (now - oldest.started_at < settings_.handshake_timeout) break;
    handle_connection_error(oldest.id, {ErrorCode::timed_out, "handshake_timeout expired"}, now);
  }
  if (!current_) return;
  const Duration elapsed = std::max(Duration::zero(), now - std::exchange(last_tick_at_, now));
  const bool was_silent = liveness_.is_silent();
  silence_ = now - last_heard_at_;
  liveness_.set_silent(silence_ >= connection_timeout_ / 2);
  // If a paced connection fails, the next one is paced too.
  if (liveness_.is_silent() || active_.pacer) long_outage_at_ = now;
  if (timers_.take_expired(Timer::pong, now)) liveness_.set_responsive(false);

  if (timers_.take_expired(Timer::resume, now)) {
    handle_connection_error(active_.id, {ErrorCode::timed_out, "handshake_timeout expired before RESUME"},
                            now);
  } else if (is_streaming() && silence_ >= connection_timeout_) {
    handle_connection_error(active_.id, {ErrorCode::timed_out, "connection_timeout expired"}, now);
  }
  if (active_.id.value == 0 && timers_.take_expired(Timer::session, now)) {
    reset_session(ResetReason::session_timeout, Disposal::close, now);
    return update_dial();
  }
  if (was_silent || liveness_.is_silent()) update_dial();
  handle_memory_tick(elapsed, now);
  if (current_->has_data_in_flight()) current_->transmit_stall += elapsed;
  if (is_streaming()) handle_connection_tick(now);
  handle_wakeup(now);
}

void Peer::handle_connection_tick(TimePoint now) {
  const Duration tick_interval = get_tick_interval(settings_);
  if (std::exchange(active_.has_written_since_tick, false)) {
    // The write was up to one tick ago. The jitter keeps connections made together from sending together.
    timers_.start_timer(Timer::idle,
                        now + keepalive_interval_ - tick_interval * static_cast<int>(1 + random_() % 2));
  }
  if (timers_.take_expired(Timer::keepalive, now)) {
    timers_.start_timer(Timer::keepalive, now + keepalive_interval_);
    active_.is_keepalive_pending = true;
  }
  if (timers_.take_expired(Timer::idle, now))
    active_.is_keepalive_pending = active_.is_keepalive_urgent = true;
  if (active_.pacer) active_.pacer->handle_tick(now);
  handle_credit_tick(now);
}

void Peer::start_pong_timer(TimePoint now) {
  if (timers_.is_running(Timer::pong)) return;
  timers_.start_timer(Timer::pong, now + get_tick_interval(settings_) / 2 +
                                       2 * min_round_trip_time_.value_or(Duration::zero()));
}

void Peer::handle_wakeup(TimePoint now) {
  if (!current_) return;
  if (active_.id.value == 0) use_spare_connection(now);
  update_channels(now);
  if (!active_.pacer) return;
  active_.pacer->handle_wakeup(now);
  update_pacer();
}

}  // namespace seqlink::session
