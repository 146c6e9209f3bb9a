// When a Peer connects: at once for a waiting message, and otherwise at a random time. See
// docs/internals/sessions.md#dials.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {
namespace {

// A connection that ends sooner without progress counts as a failure, so that a repeating error cannot spin.
constexpr Duration kMinConnectionLifetime = std::chrono::milliseconds(100);
// A refused redial is the evidence of a crash.
constexpr Duration kObserverRedialWindow = std::chrono::milliseconds(25);

}  // namespace

bool Peer::has_waiting_message() const {
  // The peer of a client cannot dial for its own messages.
  return settings_.is_client || current_->channels.has_channel([](const ChannelState& channel) {
    return channel.sender.has_unwritten_message() || channel.sender.is_waiting_for_ack() ||
           channel.sender.has_refusal();
  });
}

DialScheduler::Side Peer::get_dial_side() const {
  return handshake_.is_controller() || needs_replacement_ ? DialScheduler::Side::first
                                                          : DialScheduler::Side::second;
}

// The active connection is streaming, and about to be closed.
void Peer::plan_redial(const Error& error, TimePoint now) {
  const std::uint64_t fragment_count = current_->received_fragment_count + current_->arrived_fragment_count;
  const bool has_progress = std::exchange(fragment_count_at_close_, fragment_count) != fragment_count;
  if (has_progress || now - current_->connection.established_at > kMinConnectionLifetime) {
    dialer_.reset_backoff();
  } else {
    dialer_.increase_backoff();
  }
  dialer_.clear_delay_limit();
  // Acks are piggybacked, so most sessions have an unconfirmed message that arrived long ago. If TCP has
  // delivered it, it is lost only if the peer closed without reading it, and the delay then at most doubles
  // its wait.
  if (current_->has_data_in_flight())
    dialer_.limit_delay(liveness_.is_silent() ? Duration::zero() : host_.get_send_idle_time());
  if (is_closely_observed_ && error.code != ErrorCode::cancelled)
    dialer_.limit_delay(dialer_.draw_duration(kObserverRedialWindow));
}

void Peer::update_dial() {
  const bool is_connected = active_.id.value != 0;
  // A connection in TCP's retransmission backoff can stay nearly silent long after the path has recovered.
  // If only this direction fails, the peer's keepalives still arrive, and TCP acknowledges nothing.
  const Duration send_stall =
      is_streaming() && active_.send_position.has_backlog() && current_->has_data_in_flight()
          ? current_->get_transmit_stall(last_tick_at_) - active_.inherited_stall
          : Duration::zero();
  const bool is_failing =
      is_streaming() && std::max(get_connection_stall(), send_stall) >= connection_timeout_ / 12 * 7;
  const bool is_in_handshake = std::ranges::any_of(
      candidates_, [](const Candidate& candidate) { return candidate.state != Candidate::State::spare; });
  if (!current_ || is_in_handshake || (is_connected && !needs_replacement_ && !is_failing))
    return dialer_.cancel_dial();
  if (!candidates_.empty()) return use_spare_connection(host_.get_time());
  // The silence has been the delay, and it began at a different time on each session.
  if (is_failing) dialer_.limit_delay(dialer_.draw_duration(DialSpread::kMinWindow));
  if (const auto dialed = dialer_.request_dial(get_dial_side(), !is_connected && has_waiting_message())) {
    const TimePoint now = host_.get_time();
    add_dialed_connection(dialed->id, dialed->listen_port, now, now);
  }
}

void Peer::use_spare_connection(TimePoint now) {
  const auto spare = std::ranges::find(candidates_, Candidate::State::spare, &Candidate::state);
  if (spare == candidates_.end() || is_stopped_ || !host_.may_connect()) return;
  if (!spare->deferred_frame.empty())
    return handle_frames(spare->id, std::exchange(spare->deferred_frame, {}), now);
  if (!current_ || (now < spare->reopen_at && !has_waiting_message())) return;
  if (now - spare->started_at >= settings_.handshake_timeout) {  // A request would restart its timeout.
    close_candidates({Candidate::State::spare});
    return update_dial();
  }
  if (spare->is_reopenable && handshake_.is_controller()) {
    spare->started_at = now;
    open_connection(spare->id, nullptr, now);
    active_.is_reopened = true;
    send_pending_resume(now);
  } else {
    send_request(*spare, now);
  }
}

void Peer::handle_dial_failure(const Error& error) {
  dialer_.handle_dial_failure();
  ++counters_.failed_handshakes;
  last_connection_error_ = error;
  may_send_early_data_ = false;
  if (current_ && current_->connection.state == ConnectionState::disconnected) {
    const bool is_refused = error.code == ErrorCode::connection_refused || error.code == ErrorCode::not_found;
    if (is_refused && current_->connection.connection_count > 0)
      dialer_.handle_peer_exit(!settings_.is_client);
    if (!std::exchange(current_->connection.is_dial_refused, is_refused) && is_refused)
      current_->has_connection_event = true;
  }
  update_dial();
}

void Peer::set_dial_enabled(bool is_enabled, TimePoint now) {
  // An unanswered dial of the old address would delay the next one for handshake_timeout.
  if (find_candidate(last_established_connection_) == nullptr)
    close_candidates({Candidate::State::requested});
  if (active_.is_early && !active_.is_adopted)
    close_connection(active_.id, {ErrorCode::unavailable, "the peer's address has changed"}, now);
  dialer_.set_enabled(is_enabled);
  if (current_) current_->connection.is_dial_refused = false;
  use_spare_connection(now);
  update_dial();
}

// A spare would keep the next session on the old address.
void Peer::replace_connection() {
  close_candidates({Candidate::State::spare});
  needs_replacement_ = current_ != nullptr;
  dialer_.cancel_dial();
  dialer_.reset_backoff();
  update_dial();
}

}  // namespace seqlink::session
