// When a ConnectionManager connects: at once for a waiting message, and otherwise at a random time. See
// docs/internals/sessions.md#dials.
#include <algorithm>

#include "session/connection_manager.h"

namespace seqlink::session {
namespace {

// A connection that ends sooner without progress counts as a failure, so that a repeating error cannot spin.
constexpr Duration kMinConnectionLifetime = std::chrono::milliseconds(100);
// A refused redial is the evidence of a crash.
constexpr Duration kObserverRedialWindow = std::chrono::milliseconds(25);

}  // namespace

bool ConnectionManager::has_waiting_message() const {
  // The peer of a client cannot dial for its own messages.
  return context_.settings.is_client ||
         context_.session->channels.has_channel([](const ChannelState& channel) {
           return channel.sender.has_unwritten_message() || channel.sender.is_waiting_for_ack() ||
                  channel.sender.has_refusal();
         });
}

// Precondition: there is a current session.
DialScheduler::Side ConnectionManager::get_dial_side() const {
  using Side = DialScheduler::Side;
  if (needs_replacement_) return Side::first;
  if (context_.session->connection.connection_count > 0)
    return handshake_.is_controller() ? Side::first : Side::second;
  // The later process is the first to learn the other's address. Both sides see one order in the map.
  const std::optional<ResetReason> reason = sessions_.get_last_reset_reason();
  if (reason == ResetReason::peer_restarted || reason == ResetReason::peer_retired) return Side::last;
  if (handshake_.get_identity().incarnation >= handshake_.get_peer_incarnation()) return Side::opening;
  return reason ? Side::last : Side::second;
}

// The active connection is streaming, and about to be closed.
void ConnectionManager::plan_redial(const Error& error, TimePoint now) {
  const std::uint64_t fragment_count =
      context_.session->received_fragment_count + context_.session->arrived_fragment_count;
  const bool has_progress = std::exchange(fragment_count_at_close_, fragment_count) != fragment_count;
  if (has_progress || now - context_.session->connection.established_at > kMinConnectionLifetime) {
    dialer_.reset_backoff();
  } else {
    dialer_.increase_backoff();
  }
  dialer_.clear_delay_limit();
  // Acks are piggybacked, so most sessions have an unconfirmed message that arrived long ago. If TCP has
  // delivered it, it is lost only if the peer closed without reading it, and the delay then at most doubles
  // its wait.
  if (context_.session->has_data_in_flight()) {
    const TcpSample sample = path_.take_sample(now);
    dialer_.limit_delay(liveness_.is_silent() || sample.has_backlog() ? Duration::zero()
                                                                      : sample.last_send_age);
  }
  if (liveness_.is_closely_observed() && error.code != ErrorCode::cancelled)
    dialer_.limit_delay(dialer_.draw_duration(kObserverRedialWindow));
}

ReplacementCause ConnectionManager::get_replacement_cause() const {
  if (!has_active_connection()) return ReplacementCause::none;
  PathCondition condition = path_.get_condition();
  condition.silence = liveness_.get_connection_stall();
  condition.is_rebound = needs_replacement_;
  return decide_replacement(condition);
}

void ConnectionManager::update_dial() {
  const bool is_connected = has_active_connection();
  const ReplacementCause cause = get_replacement_cause();
  if (const ReplacementCause previous = std::exchange(replacement_cause_, cause);
      is_streaming() && cause != previous) {
    dialer_.clear_delay_limit();
    // The failures before this connection say nothing about the next dial.
    if (previous == ReplacementCause::none) dialer_.reset_backoff();
  }
  const bool is_in_handshake = std::ranges::any_of(
      candidates_, [](const Candidate& candidate) { return candidate.state != Candidate::State::spare; });
  if (!context_.session || is_in_handshake || (is_connected && cause == ReplacementCause::none))
    return dialer_.cancel_dial();
  if (!candidates_.empty()) return use_spare_connection(context_.host.get_time());
  // The silence has been the delay, and it began at a different time on each session.
  if (cause == ReplacementCause::silence) dialer_.limit_delay(dialer_.draw_duration(DialSpread::kMinWindow));
  if (cause == ReplacementCause::ack_stall) dialer_.limit_delay({});
  if (const auto dialed = dialer_.request_dial(get_dial_side(), !is_connected && has_waiting_message())) {
    const TimePoint now = context_.host.get_time();
    add_dialed_connection(dialed->id, dialed->listen_port, now, now);
  }
}

void ConnectionManager::use_spare_connection(TimePoint now) {
  const auto spare = std::ranges::find(candidates_, Candidate::State::spare, &Candidate::state);
  if (spare == candidates_.end() || is_stopped_ || !context_.host.may_connect()) return;
  if (!spare->deferred_frame.empty()) return handle_deferred_frame(*spare, now);
  if (!context_.session || (now < spare->reopen_at && !has_waiting_message())) return;
  if (now - spare->started_at >=
      context_.settings.handshake_timeout) {  // A request would restart its timeout.
    close_candidates({Candidate::State::spare});
    return update_dial();
  }
  if (spare->is_reopenable && handshake_.is_controller()) {
    spare->started_at = now;
    open_connection(spare->id, nullptr, ActiveConnection::Origin::reopened_spare, now);
    send_pending_resume(now);
  } else {
    send_request(*spare, now);
  }
}

void ConnectionManager::handle_deferred_frame(Candidate& spare, TimePoint now) {
  const ConnectionId connection = spare.id;
  const std::vector<std::byte> encoded_frame = std::exchange(spare.deferred_frame, {});
  wire::Bytes input = encoded_frame;
  const Result<void> result = wire::decode_frame(input).and_then([&](const wire::Frame& frame) {
    return handle_handshake_frame(connection, frame, encoded_frame, now);
  });
  if (!result) handle_frame_error(connection, result.error(), now);
  finish_handshake_record(now);
}

void ConnectionManager::handle_dial_failure(const Error& error) {
  dialer_.handle_dial_failure();
  if (error.code == ErrorCode::timed_out) path_.record_dial_timeout();
  ++context_.counters.failed_handshakes;
  last_connection_error_ = error;
  may_send_early_data_ = false;
  if (context_.session && context_.session->connection.state == ConnectionState::disconnected) {
    const bool is_refused = error.code == ErrorCode::connection_refused || error.code == ErrorCode::not_found;
    if (is_refused && context_.session->connection.connection_count > 0)
      dialer_.handle_peer_exit(!context_.settings.is_client);
    if (!std::exchange(context_.session->connection.is_dial_refused, is_refused) && is_refused)
      context_.session->has_connection_event = true;
  }
  update_dial();
}

void ConnectionManager::set_dial_enabled(bool is_enabled, TimePoint now) {
  // An unanswered dial of the old address would delay the next one for handshake_timeout.
  if (find_candidate(last_established_connection_) == nullptr)
    close_candidates({Candidate::State::requested});
  if (active_.origin == ActiveConnection::Origin::own_first_flight && !active_.is_adopted)
    close_connection(active_.id, {ErrorCode::unavailable, "the peer's address has changed"}, now);
  dialer_.set_enabled(is_enabled);
  if (context_.session) context_.session->connection.is_dial_refused = false;
  use_spare_connection(now);
  update_dial();
}

// A spare would keep the next session on the old address.
void ConnectionManager::replace_connection() {
  close_candidates({Candidate::State::spare});
  needs_replacement_ = context_.session != nullptr;
  dialer_.cancel_dial();
  dialer_.reset_backoff();
  update_dial();
}

void ConnectionManager::expire_candidates(TimePoint now) {
  while (!candidates_.empty()) {
    const Candidate& oldest = *std::ranges::min_element(candidates_, {}, &Candidate::started_at);
    if (now - oldest.started_at < context_.settings.handshake_timeout) break;
    handle_connection_error(oldest.id, {ErrorCode::timed_out, "handshake_timeout expired"}, now);
  }
}

Result<void> ConnectionManager::check_handshake(TimePoint now) const {
  if (has_active_connection() && !is_streaming() &&
      now - active_.started_at >= context_.settings.handshake_timeout)
    return make_error(ErrorCode::timed_out, "handshake_timeout expired before RESUME");
  return {};
}

void ConnectionManager::handle_local_pause(Duration duration, TimePoint now) {
  exclude_pause(active_.started_at, duration, now);
  for (Candidate& candidate : candidates_) exclude_pause(candidate.started_at, duration, now);
}

}  // namespace seqlink::session
