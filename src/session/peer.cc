// Routes frames and ticks to a Peer's parts.
#include "session/peer.h"

#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "wire/fence_refusal.h"

namespace seqlink::session {
namespace {

using Disposal = ConnectionManager::Disposal;

ResetReason get_reset_reason(const wire::Close& close) {
  if (close.cause == wire::Close::Cause::message_too_large) return ResetReason::message_too_large;
  if (close.cause == wire::Close::Cause::delivery_abandoned) return ResetReason::delivery_abandoned;
  if (close.cause == wire::Close::Cause::map_epoch_timeout) return ResetReason::map_epoch_timeout;
  return ResetReason::peer_closed;
}

bool has_work(const ChannelState& channel) {
  return channel.sender.get_confirmed() < channel.sender.get_last_accepted() ||
         channel.sender.has_refusal() || channel.sender.needs_tick() || channel.receiver.needs_tick();
}

// Such a session waits only for its client's return or for session_timeout.
bool is_absent_idle_client(const PeerContext& context, const ConnectionManager& connections,
                           const LivenessTracker& liveness) {
  const auto has_message = [](const ChannelState& channel) {
    return has_work(channel) || channel.receiver.get_oldest_waiting().value != 0;
  };
  return context.is_peer_client && !connections.has_active_connection() && !connections.has_candidates() &&
         liveness.get_condition().unanswered_time >= flow::kStuckTimeout &&
         !context.session->channels.has_channel(has_message);
}

}  // namespace

Peer::Peer(const PeerSettings& settings, PeerHost& host, std::string peer_name, Identity identity,
           std::uint64_t random_seed)
    : context_{.settings = settings,
               .host = host,
               .is_peer_client = get_certificate_name(peer_name) != peer_name,
               .random = std::minstd_rand(static_cast<std::minstd_rand::result_type>(random_seed)),
               .peer_name = std::move(peer_name)},
      connections_(context_, path_, liveness_, flow_, stream_, sessions_, identity, random_seed) {}

wire::FragmentPlacement Peer::predict_placement(ConnectionId connection) const {
  if (connection != get_active_connection() || !connections_.is_streaming()) return {};
  for (const ChannelState& channel : std::as_const(context_.session->channels)) {
    if (channel.receiver.has_partial_message()) return {channel.index, channel.receiver.get_unfilled_bytes()};
  }
  return {};
}

void Peer::handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now,
                         wire::Bytes placed_fragment) {
  const bool was_established = is_established(connection);
  // An Idle wakes no reader, so it can be much older than a probe.
  const bool is_prompt_record = frames.size() != wire::kIdleFrameBytes;
  if (connection == get_active_connection()) {
    liveness_.record_input(now);
    connections_.record_adoption();
  }
  while (!frames.empty() && connections_.is_known(connection)) {
    const wire::Bytes input = frames;
    const Result<void> result = wire::decode_frame(frames).and_then([&](wire::Frame&& frame) {
      if (!placed_fragment.empty())
        std::get<wire::Continuation>(frame).fragment = std::exchange(placed_fragment, {});
      return route_frame(connection, frame, input.first(input.size() - frames.size()), frames, now);
    });
    if (result) continue;
    if (result.error().code == ErrorCode::message_too_large) {
      connections_.reset_session(ResetReason::message_too_large, Disposal::keep_as_spare, now);
    } else {
      connections_.handle_frame_error(connection, result.error(), now);
    }
  }
  if (is_established(connection)) {
    flow_.sample_delays(now);
    if (is_prompt_record) liveness_.get_peer_probe().record_answer(now);
    if (liveness_.record_probe_answer()) flow_.update_channels(now);
    if (is_prompt_record) path_.record_input(now);
    if (connections_.is_replacing_stalled_connection()) connections_.update_replacement();
  }
  calls_.update_deferrals(now);
  if (was_established && connection == get_active_connection() &&
      !connections_.get_active().is_resume_pending())
    return;
  connections_.finish_handshake_record(now);
}

inline Result<void> Peer::route_frame(ConnectionId connection, const wire::Frame& frame,
                                      wire::Bytes encoded_frame, wire::Bytes rest, TimePoint now) {
  if (wire::is_handshake_frame(frame))
    return connections_.handle_handshake_frame(connection, frame, encoded_frame, now);
  if (const auto* close = std::get_if<wire::Close>(&frame)) {
    handle_close(connection, *close, rest, now);
    return {};
  }
  // On another connection, it belongs to a session that has ended or to a first flight that was not taken.
  if (connection != get_active_connection()) return {};
  if (!connections_.is_streaming()) return handle_frame_before_resume(frame, now);
  Result<void> result = stream_.handle_frame(frame, connections_.get_active().is_resume_pending(), now);
  if (std::holds_alternative<wire::Pong>(frame) && result) handle_wakeup(now);
  return result;
}

Result<void> Peer::handle_frame_before_resume(const wire::Frame& frame, TimePoint now) {
  const auto* resume = std::get_if<wire::Resume>(&frame);
  if (resume == nullptr) return {};
  SEQLINK_RETURN_IF_ERROR(connections_.handle_resume(*resume, now));
  if (connections_.is_streaming()) handle_wakeup(now);
  return {};
}

void Peer::handle_close(ConnectionId connection, const wire::Close& close, wire::Bytes rest, TimePoint now) {
  if (close.cause == wire::Close::Cause::peer_limit || close.cause == wire::Close::Cause::tenant_limit) {
    const Error error{ErrorCode::resource_exhausted,
                      close.cause == wire::Close::Cause::tenant_limit
                          ? "this certificate name is at its limit max_sessions on the peer"
                          : "the peer has reached its session limit (max_peer_count), and this certificate "
                            "name has its share"};
    // Otherwise the application sees only timeouts. The dials that follow are not logged.
    if (const auto& last_error = connections_.get_last_error();
        !last_error || last_error->code != error.code) {
      SEQLINK_LOG(warning, "{}: {} refuses the session: {}", context_.settings.local_name, context_.peer_name,
                  error.message);
    }
    connections_.close_connection(connection, error, now);
  } else if (close.cause == wire::Close::Cause::fenced && context_.settings.is_client && context_.session) {
    handle_fence(connection, wire::read_fence_refusal_epoch(rest), now);
  } else if (is_established(connection)) {
    if (close.cause == wire::Close::Cause::drained) {
      for (ChannelState& channel : context_.session->channels) channel.sender.mark_unconfirmed_as_unsent();
    }
    connections_.reset_session(get_reset_reason(close), Disposal::keep_as_spare, now);
  }
}

// A daemon that is behind a message of the session may lack the removal of this client's entry. A session
// that has been connected is fenced in any case, because the entry has ended it at the daemon.
void Peer::handle_fence(ConnectionId connection, std::optional<MapEpoch> peer_epoch, TimePoint now) {
  const SessionState& session = *context_.session;
  if (!peer_epoch || *peer_epoch >= session.max_sent_map_epoch || session.connection.connection_count > 0 ||
      now - session.disconnected_at >= kMapEpochTimeout)
    return connections_.reset_session(ResetReason::fenced, Disposal::close, now);
  connections_.close_connection(
      connection,
      {ErrorCode::stale_map_epoch,
       fmt::format("the peer has this client on its blocklist at map epoch {}, and a message needs epoch {}",
                   peer_epoch->value, session.max_sent_map_epoch.value)},
      now);
}

// On a slow link, a record can take longer than connection_timeout. Its bytes count like a frame, and oblige
// this side to send keepalives, because the peer's Ping is behind them.
void Peer::handle_partial_record(ConnectionId connection, TimePoint now) {
  if (!is_established(connection)) return;
  if (liveness_.get_last_input_time() < now) handle_frames(connection, {}, now);
  if (connection == get_active_connection()) liveness_.record_partial_record();
}

void Peer::handle_local_pause(Duration duration, TimePoint now) {
  liveness_.handle_local_pause(duration, now);
  connections_.handle_local_pause(duration, now);
  if (!context_.session) return;
  flow_.get_admission().handle_local_pause();
  exclude_pause(context_.session->disconnected_at, duration, now);
  exclude_pause(context_.session->transmit_progress_at, duration, now);
  for (ChannelState& channel : context_.session->channels) {
    channel.send_ages.exclude_pause(duration, now);
    channel.receive_ages.exclude_pause(duration, now);
  }
}

TimePoint Peer::get_next_deadline() const {
  // The host removes a client instance without a session at a tick.
  if (!context_.session) return context_.is_peer_client ? kNextTick : connections_.get_next_deadline();
  // In a cold start, most sessions wait like this. So can thousands of clients that have gone.
  if ((connections_.is_awaiting_address() && !context_.session->channels.has_channel(has_work)) ||
      is_absent_idle_client(context_, connections_, liveness_)) {
    return std::min({liveness_.get_last_tick_time() + liveness_.get_keepalive_interval(),
                     calls_.get_next_deadline(),
                     context_.session->disconnected_at + context_.settings.session_timeout});
  }
  TimePoint deadline = std::min(connections_.get_next_deadline(), calls_.get_next_deadline());
  if (deadline != kNextTick) deadline = std::min(deadline, flow_.get_next_deadline());
  return deadline != kNextTick ? std::min(deadline, liveness_.get_next_deadline()) : deadline;
}

void Peer::handle_tick(TimePoint now, Duration dispatch_stall) {
  liveness_.set_dispatch_stall(dispatch_stall);
  connections_.expire_candidates(now);
  if (!context_.session) return;
  const bool was_late = liveness_.is_silent() || path_.has_send_backlog();
  const Duration elapsed = liveness_.handle_tick(now);
  // If a connection fails during a limited replay, the next one is limited too.
  if (path_.get_replay_limiter() != nullptr) liveness_.record_outage(now);
  const Result<void> result =
      connections_.is_streaming() ? liveness_.check_connection(now) : connections_.check_handshake(now);
  if (!result) connections_.handle_connection_error(get_active_connection(), result.error(), now);
  if (!connections_.has_active_connection() &&
      now - context_.session->disconnected_at >= context_.settings.session_timeout) {
    connections_.reset_session(ResetReason::session_timeout, Disposal::close, now);
    return update_dial();
  }
  if (was_late || liveness_.is_silent()) update_dial();
  record_message_ages(now);
  if (dispatch_stall >= flow::kStallTimeout) flow_.handle_blocked_handler();
  // A late tick shows that this process waited for a CPU, and may not have read the peer's progress.
  const bool is_tick_rare =
      connections_.is_awaiting_address() || is_absent_idle_client(context_, connections_, liveness_);
  liveness_.advance_probe(is_tick_rare ? elapsed : std::min(elapsed, kMaxTickInterval));
  handle_memory_tick(std::min(elapsed, kMaxTickInterval), now);
  if (connections_.is_streaming()) {
    liveness_.update_keepalive(now);
    flow_.return_unused_credit(now);
  }
  handle_wakeup(now);
}

void Peer::handle_memory_tick(Duration elapsed, TimePoint now) {
  using Revocation = FlowController::Revocation;
  flow_.update_recent_message_time(elapsed);
  flow_.free_confirmed_messages();
  const Revocation revocation = flow_.get_revocation();
  // Credit belongs to a connection, so closing that is the only way to take it back. Likewise, only the next
  // Resume can ask for a replay. The session continues.
  if (revocation >= Revocation::credit && liveness_.get_condition().is_connected) {
    connections_.handle_connection_error(
        get_active_connection(), {ErrorCode::timed_out, "a stuck peer holds credit that others need"}, now);
  }
  if (revocation != Revocation::none && !connections_.has_active_connection())
    flow_.discard_revoked_messages(revocation);
  flow_.sample_delays(now);
  // A dead client's messages would use its tenant's limits until session_timeout. One that returns replays
  // them.
  const bool is_gone = !connections_.has_active_connection() &&
                       liveness_.get_condition().unanswered_time >= flow::kStuckTimeout;
  for (ChannelState& channel : context_.session->channels) {
    if (is_gone && channel.receiver.is_using_tenant_limits() &&
        (!can_dispatch(channel) || flow_.is_client_suspended()))
      channel.receiver.rewind_to_dispatched();
    flow_.handle_channel_tick(channel, elapsed, now);
    calls_.end_blocking_calls(channel, liveness_.get_condition().unanswered_time, elapsed, now);
    flow_.update_availability(channel);
  }
  flow_.handle_admission_tick(now);
  flow_.update_probe(now);
}

void Peer::handle_wakeup(TimePoint now) {
  if (context_.session) update_epoch_waits(now);
  if (!context_.session) return;
  if (flow_.should_evict_client(now)) {
    context_.settings.send_budget->record_eviction(now);
    return connections_.reset_session(ResetReason::evicted, Disposal::close, now);
  }
  if (!connections_.has_active_connection())
    connections_.use_spare_connection(now);  // Also beside a handshake, which may be half-open.
  if (is_probe_timer_expired()) liveness_.get_peer_probe().handle_expiry(now);
  update_replay_budget(now);
  if (connections_.is_streaming()) {
    path_.check_acks(now);
    connections_.update_replacement();
  }
  flow_.update_channels(now);
  calls_.update_deferrals(now);
}

}  // namespace seqlink::session
