// A Peer's deadlines and timeouts.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {

// The backlog of a short outage cannot delay other packets for longer than the outage lasted.
bool Peer::has_recent_outage(TimePoint now) const { return now <= long_outage_at_ + connection_timeout_; }

void Peer::handle_local_pause(Duration duration, TimePoint now) {
  if (duration >= connection_timeout_ / 2) long_outage_at_ = now;
  const bool has_probe = probe_started_at_ > last_heard_at_;
  const auto postpone_time = [&](TimePoint& time) { time = std::min(now, time + duration); };
  postpone_time(last_heard_at_);
  postpone_time(last_tick_at_);
  postpone_time(disconnected_at_);
  if (has_probe) postpone_time(probe_started_at_);
  if (waiting_since_ != TimePoint::max()) postpone_time(waiting_since_);
  if (current_) {
    postpone_time(current_->transmit_progress_at);
    for (ChannelState& channel : current_->channels) {
      channel.send_ages.exclude_pause(duration, now);
      channel.receive_ages.exclude_pause(duration, now);
    }
  }
  postpone_time(active_.started_at);
  postpone_time(active_.send_position_at);
  postpone_time(active_.send_progress_at);
  for (Candidate& candidate : candidates_) postpone_time(candidate.started_at);
}

TimePoint Peer::get_next_deadline() const {
  constexpr TimePoint kNextTick = TimePoint::min();
  if (!candidates_.empty()) return kNextTick;
  if (!current_) return is_peer_client_ ? kNextTick : TimePoint::max();
  if (!is_streaming() || liveness_.is_silent() || dispatch_stall_ > Duration::zero() || current_->deferrals ||
      active_.send_position.has_backlog() || needs_memory_tick())
    return kNextTick;
  return std::min(get_keepalive_send_time(), get_keepalive_read_time());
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
  const bool had_backlog = active_.send_position.has_backlog();
  update_silence(now);
  update_send_progress(now);
  // If a connection fails during a limited replay, the next one is limited too.
  if (liveness_.is_silent() || active_.replay_limiter) long_outage_at_ = now;

  if (active_.id.value != 0 && !is_streaming() && now - active_.started_at >= settings_.handshake_timeout) {
    handle_connection_error(active_.id, {ErrorCode::timed_out, "handshake_timeout expired before RESUME"},
                            now);
  } else if (is_streaming() && get_connection_stall() >= connection_timeout_) {
    handle_connection_error(active_.id, {ErrorCode::timed_out, "connection_timeout expired"}, now);
  } else if (update_data_stall(now) >= connection_timeout_ && !liveness_.is_silent()) {
    // The peer is in a record that does not end: its size is corrupted, or a proxy hides a slow link.
    long_outage_at_ = now;
    handle_connection_error(active_.id,
                            {ErrorCode::timed_out, "the peer received no data for connection_timeout"}, now);
  }
  if (active_.id.value == 0 && now - disconnected_at_ >= settings_.session_timeout) {
    reset_session(ResetReason::session_timeout, Disposal::close, now);
    return update_dial();
  }
  if (was_silent || liveness_.is_silent() || had_backlog) update_dial();
  record_message_ages(now);
  // A late tick shows that this process waited for a CPU, and may not have read the peer's progress.
  handle_memory_tick(std::min(elapsed, kMaxTickInterval), now);

  if (is_streaming()) handle_connection_tick(now);
  handle_wakeup(now);
}

void Peer::handle_connection_tick(TimePoint now) {
  update_keepalive(now);
  handle_credit_tick(now);
}

void Peer::handle_wakeup(TimePoint now) {
  if (!current_) return;
  if (should_evict_client(now)) {
    settings_.send_budget->record_eviction(now);
    return reset_session(ResetReason::evicted, Disposal::close, now);
  }
  if (active_.id.value == 0) use_spare_connection(now);  // Also beside a handshake, which may be half-open.
  update_replay_budget(now);
  update_channels(now);
  update_deferrals(now);
}

}  // namespace seqlink::session
