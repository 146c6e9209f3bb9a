// When a Peer sends keepalives, and when it expects them. See docs/internals/sessions.md#keepalives.
//
// A side sends a frame in each keepalive interval while the other waits for it or observes it closely, and
// otherwise in each idle interval. Where the two disagree about that, the probe that follows an overdue frame
// is answered, so a healthy connection never times out.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr int kMinTicksPerConnectionTimeout = 12;
constexpr int kKeepalivesPerConnectionTimeout = 3;
// An idle connection that dies silently is dialed again after 7.5 s, so P3's 10 s hold for it too.
constexpr int kKeepaliveIntervalsPerIdleInterval = 3;
// With a shorter session_timeout, an idle interval would be a large part of the time until a reset.
constexpr int kMinIdleIntervalsPerSessionTimeout = 16;

// The silence that a side tolerates. The other side sends keepalives at its ticks, which follow its own
// timeout.
Duration get_effective_timeout(Duration own_timeout, Duration other_timeout) {
  return std::max(own_timeout,
                  std::min(other_timeout, kMinTicksPerConnectionTimeout * Peer::kMaxTickInterval));
}

}  // namespace

Duration Peer::get_tick_interval(const PeerSettings& settings) {
  return std::min({kMaxTickInterval, settings.connection_timeout / kMinTicksPerConnectionTimeout,
                   settings.handshake_timeout / 4, settings.session_timeout / 4});
}

Duration Peer::get_current_tick_interval(const PeerSettings& settings) {
  const bool has_waiter = settings.send_budget->is_under_pressure() ||
                          settings.inbox_budget->is_under_pressure() ||
                          settings.send_budget->get_deferred_bytes() > 0;
  if (!has_waiter) return get_tick_interval(settings);
  // Under overload something always waits, and ticks and probes take the CPU from messages.
  const bool is_overloaded = settings.send_budget->is_overloaded() || settings.inbox_budget->is_overloaded();
  return std::min(get_tick_interval(settings), is_overloaded ? kMaxTickInterval / 2 : kShortTickInterval);
}

void Peer::apply_peer_parameters() {
  const wire::Parameters& parameters = peer_parameters_;
  connection_timeout_ = get_effective_timeout(settings_.connection_timeout, parameters.connection_timeout);
  const Duration peer_timeout =
      get_effective_timeout(parameters.connection_timeout, settings_.connection_timeout);
  keepalive_interval_ = std::min(connection_timeout_, peer_timeout) / kKeepalivesPerConnectionTimeout;
  // A server cannot dial a client, so the client has to notice a dead connection for both.
  const bool may_idle = !settings_.is_client && !is_peer_client_;
  idle_interval_ = keepalive_interval_ * (may_idle ? kKeepaliveIntervalsPerIdleInterval : 1);
  first_idle_interval_ =
      keepalive_interval_ + (idle_interval_ - keepalive_interval_) / 256 * static_cast<int>(random_() % 256);
  send_limits_ = wire::get_common_limits(settings_.limits, parameters.limits);
}

bool Peer::needs_observation() const {
  return idle_interval_ > keepalive_interval_ &&
         (is_closely_observed_ ||
          settings_.session_timeout < kMinIdleIntervalsPerSessionTimeout * idle_interval_);
}

bool Peer::is_waiting_for_peer() const {
  return !is_streaming() || needs_observation() || active_.has_partial_record ||
         current_->channels.has_channel([](const ChannelState& channel) {
           return channel.sender.get_confirmed() < channel.sender.get_last_accepted() ||
                  channel.sender.has_refusal() || channel.receiver.needs_tick();
         });
}

bool Peer::is_peer_waiting() const {
  if (active_.is_observed_by_peer || active_.has_partial_record || idle_interval_ == keepalive_interval_)
    return true;
  if (active_.sent_keepalive && active_.sent_keepalive->dispatch_stall_ms != 0) return true;
  return current_->channels.has_channel([](const ChannelState& channel) {
    return channel.receiver.has_waiting_sender() || channel.sender.has_credit_return();
  });
}

// An idle peer owes nothing until one keepalive interval before the end of its idle interval.
TimePoint Peer::get_silence_start() const {
  return std::clamp(waiting_since_, last_heard_at_, last_heard_at_ + idle_interval_ - keepalive_interval_);
}

// Both of these fire at the following tick, and the peer's keepalive is read from one tick before that.
TimePoint Peer::get_keepalive_send_time() const {
  const Duration idle_interval = active_.is_idle ? idle_interval_ : first_idle_interval_;
  return active_.last_written_at + (is_peer_waiting() ? keepalive_interval_ : idle_interval) -
         tick_interval_ * 3 / 2;
}

TimePoint Peer::get_keepalive_read_time() const {
  return get_silence_start() + keepalive_interval_ - tick_interval_ * 5 / 2;
}

void Peer::update_silence(TimePoint now) {
  waiting_since_ = is_waiting_for_peer() ? std::min(waiting_since_, now) : TimePoint::max();
  silence_ = std::max(Duration::zero(), now - get_silence_start());
  liveness_.set_silent(silence_ >= connection_timeout_ / 2);
  if (silence_ < keepalive_interval_ || probe_started_at_ > last_heard_at_) return;
  probe_started_at_ = now;
  active_.is_ping_pending |= is_streaming();
}

// While TCP delivers a backlog, the peer cannot have answered what is at its end, so the connection is kept.
// That is no sign of life: the kernel of a paused peer acknowledges too, but within one tick.
void Peer::update_send_progress(TimePoint now) {
  const Duration stall =
      current_->has_data_in_flight() ? current_->get_transmit_stall(now) : Duration::zero();
  if (!is_streaming() || std::max(silence_, stall) < keepalive_interval_ / 2) {
    active_.send_position = {};
    return;
  }
  const SendPosition previous = active_.send_position;
  const SendPosition position = host_.get_send_position();
  base_round_trip_time_ = position.min_round_trip_time;
  if (previous.has_backlog() && position.acked_bytes == previous.acked_bytes) return;
  if (previous.has_backlog() && position.acked_bytes < previous.written_bytes) {
    current_->exclude_from_transmit_stall(active_.send_position_at, now);
    active_.send_progress_at = now;
  }
  active_.send_position = position;
  active_.send_position_at = now;
}

Duration Peer::update_data_stall(TimePoint now) {
  const Duration stall = current_->get_transmit_stall(now);
  const bool is_waiting = is_streaming() && current_->has_data_in_flight();
  active_.inherited_stall = is_waiting ? std::min(active_.inherited_stall, stall) : stall;
  return stall - active_.inherited_stall;
}

void Peer::update_keepalive(TimePoint now) {
  using Keepalive = ActiveConnection::Keepalive;
  if (now < get_keepalive_send_time()) {
    active_.keepalive = std::max(active_.keepalive, Keepalive::piggybacked);
  } else if (is_peer_waiting()) {
    active_.keepalive = Keepalive::due;
  } else {
    active_.keepalive = Keepalive::due_while_idle;
    // The first one comes at a random time, at which the peer would not read an Idle.
    if (!active_.is_idle) active_.sent_keepalive.reset();
  }
}

void Peer::write_keepalive_frames(wire::FrameWriter& writer, TimePoint now) {
  using Keepalive = ActiveConnection::Keepalive;
  active_.last_written_at = now;
  active_.is_idle = active_.keepalive == Keepalive::due_while_idle;
  if (waiting_since_ > now && is_waiting_for_peer()) waiting_since_ = now;
  if (const bool is_observing = needs_observation();
      std::exchange(active_.is_observing, is_observing) != is_observing)
    writer.write_frame(wire::Observe{static_cast<std::uint8_t>(is_observing)});
  if (std::exchange(active_.keepalive, Keepalive::none) == Keepalive::none) return;
  const wire::Keepalive keepalive{static_cast<std::uint32_t>(dispatch_stall_ / std::chrono::milliseconds(1)),
                                  settings_.inbox_budget->get_standing_credit(),
                                  current_->received_fragment_count};
  if (std::exchange(active_.sent_keepalive, keepalive) == keepalive) {
    writer.write_frame(wire::Idle{});
  } else {
    writer.write_frame(keepalive);
  }
}

}  // namespace seqlink::session
