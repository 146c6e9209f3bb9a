// The pacing of a backlog after a long outage. Each turn ends with a probe, whose reply allows the next one.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {
namespace {

// Linux's shortest retransmission timeout, so that a long queue and a stalled connection both make a turn
// late.
constexpr Duration kMinTurnTimeout = std::chrono::milliseconds(200);
constexpr Duration kMaxTurnTimeout = std::chrono::seconds(1);
// Every session makes progress, however small the window is.
constexpr Duration kMaxTurnWait = std::chrono::seconds(2);
// After a late turn, a session waits this multiple of the excess. The window always allows one turn, which is
// too much if thousands of processes send to one machine.
constexpr int kBackoffFactor = 8;
// A window that allows such turns shows a path that needs no pacing.
constexpr std::size_t kMaxTurnBytes = 1 << 20;

}  // namespace

// The backlog of a short outage cannot delay other packets for longer than the outage lasted.
void Peer::record_outage(Duration duration, TimePoint now) {
  if (duration >= settings_.connection_timeout / 2) long_outage_at_ = now;
}

void Peer::begin_replay(TimePoint now) {
  std::size_t backlog_bytes = 0;
  for (const SendAccount& account : send_accounts_) backlog_bytes += account.get_used_bytes();
  if (backlog_bytes <= ReplayWindow::kMinTurnBytes || long_outage_at_ + settings_.connection_timeout < now)
    return;
  active_.pacing =
      std::make_unique<ReplayPacing>(*settings_.replay_window, [this] { host_.schedule_replay_turn(); });
  active_.pacing->idle_since = active_.pacing->slow_since = now;
  active_.is_write_held = true;
}

bool Peer::has_unwritten_message() const {
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    if (active_.cursors[channel].written < current_->channels[channel].send_queue.get_last_accepted())
      return true;
  }
  return false;
}

bool Peer::has_credited_message() const {
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    if (has_credited_message(channel)) return true;
  }
  return false;
}

// Precondition: is_write_held. A session that waits for credit takes no turn.
void Peer::request_replay_turn() {
  ReplayPacing& pacing = *active_.pacing;
  if (pacing.state != ReplayPacing::State::idle) return;
  if (!has_unwritten_message()) {
    end_pacing();
  } else if (!pacing.is_backing_off && has_credited_message()) {
    pacing.state = ReplayPacing::State::waiting;
    pacing.member.request_turn();
  }
}

Duration Peer::get_base_turn_timeout() const { return kMinTurnTimeout + 2 * min_round_trip_time_; }

void Peer::start_replay_turn(TimePoint now) {
  if (!active_.pacing) return;
  ReplayPacing& pacing = *active_.pacing;
  // While every turn is slow, the timeout grows, so that a delay which this process does not cause cannot
  // throttle it for good.
  constexpr int kSlowTimeDivisor = 60;
  const Duration timeout = std::min(
      std::max(get_base_turn_timeout(), (now - pacing.slow_since) / kSlowTimeDivisor), kMaxTurnTimeout);
  const std::size_t granted_bytes = pacing.member.start_turn(now + timeout);
  if (granted_bytes == 0) return;
  if (granted_bytes > kMaxTurnBytes) return end_pacing();
  pacing.state = ReplayPacing::State::writing;
  pacing.started_at = now;
  pacing.timeout = timeout;
  pacing.granted_bytes = granted_bytes;
  pacing.written_bytes = 0;
  active_.is_write_held = false;
  add_replay_bytes(0);  // The credit may have been returned since the request.
}

void Peer::add_replay_bytes(std::size_t bytes) {
  ReplayPacing& pacing = *active_.pacing;
  if (pacing.state != ReplayPacing::State::writing) return;
  pacing.written_bytes += bytes;
  if (pacing.written_bytes < pacing.granted_bytes && has_credited_message()) return;
  pacing.state = ReplayPacing::State::probing;
  pacing.member.set_written_bytes(pacing.written_bytes);
  active_.is_probe_pending = true;
  // After the last turn, new messages do not wait for the reply.
  active_.is_write_held = has_unwritten_message();
}

void Peer::finish_replay_turn(TimePoint now) {
  if (!active_.pacing || active_.pacing->state != ReplayPacing::State::probing) return;
  ReplayPacing& pacing = *active_.pacing;
  const Duration duration = now - pacing.started_at;
  pacing.member.finish_turn(now, duration);
  if (!active_.is_write_held) return end_pacing();
  pacing.state = ReplayPacing::State::idle;
  pacing.idle_since = now;
  if (duration < get_base_turn_timeout()) pacing.slow_since = now;
  pacing.backoff = std::min(kBackoffFactor * (duration - pacing.timeout), kMaxTurnWait);
  pacing.is_backing_off = pacing.backoff >= get_tick_interval(settings_);
}

void Peer::handle_replay_tick(TimePoint now) {
  long_outage_at_ = now;  // If this connection fails, the next one continues in turns.
  ReplayPacing& pacing = *active_.pacing;
  pacing.member.handle_tick(now);
  if (now - pacing.idle_since >= pacing.backoff) pacing.is_backing_off = false;
  if (active_.is_write_held) request_replay_turn();
  if (active_.pacing && now - pacing.idle_since >= kMaxTurnWait) pacing.member.force_turn();
}

void Peer::end_pacing() {
  active_.pacing.reset();
  active_.is_write_held = false;
}

}  // namespace seqlink::session
