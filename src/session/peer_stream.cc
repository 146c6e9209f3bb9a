// The frames that arrive on a connection.
#include <algorithm>

#include "common/deadline.h"
#include "common/log.h"
#include "common/result.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

ResetReason get_reset_reason(const wire::Close& close) {
  if (close.cause == wire::Close::Cause::message_too_large) return ResetReason::message_too_large;
  if (close.cause == wire::Close::Cause::delivery_abandoned) return ResetReason::delivery_abandoned;
  return ResetReason::peer_closed;
}

TimePoint get_deadline(const wire::Frame& frame, TimePoint now) {
  const auto* call = std::get_if<wire::CallData>(&frame);
  if (call == nullptr) return TimePoint::max();
  return now + Duration(std::min<std::uint64_t>(call->timeout_ns, kMaxTimeout.count()));
}

}  // namespace

void Peer::handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now) {
  const bool was_streaming = connection == active_.id && is_streaming();
  if (connection == active_.id) {
    // A slow link or this process's own backlog has delayed whatever follows that record, acks included.
    if (std::exchange(active_.has_partial_record, false))
      current_->exclude_from_transmit_stall(last_heard_at_, now);
    last_heard_at_ = now;
    active_.is_adopted = true;
  }
  while (!frames.empty() && (connection == active_.id || find_candidate(connection) != nullptr)) {
    const wire::Bytes input = frames;
    const Result<void> result = wire::decode_frame(frames).and_then([&](const wire::Frame& frame) {
      if (wire::is_handshake_frame(frame))
        return handle_handshake_frame(connection, frame, input.first(input.size() - frames.size()), now);
      if (const auto* close = std::get_if<wire::Close>(&frame);
          close != nullptr && close->cause == wire::Close::Cause::peer_limit) {
        close_connection(connection,
                         {ErrorCode::resource_exhausted,
                          "the peer has reached its session limit (max_peer_count), and this certificate "
                          "name has its share"},
                         now);
        return Result<void>();
      }
      // On another connection, it belongs to a session that has ended or to a first flight that was not
      // taken.
      return connection == active_.id ? handle_session_frame(frame, now) : Result<void>();
    });
    if (result) continue;
    if (result.error().code == ErrorCode::resource_exhausted) {
      // The peer replays the message on the next connection.
      SEQLINK_LOG(warning,
                  "{}: no memory for a message from {}; lower inbox_limit_bytes or raise the memory limit",
                  settings_.local_name, peer_name_);
    } else {
      ++counters_.protocol_errors;
      SEQLINK_LOG(warning, "{}: protocol error from {}: {}", settings_.local_name, peer_name_,
                  result.error().message);
    }
    close_connection(connection, result.error(), now);
  }
  if (connection == active_.id && is_streaming()) handle_stream_activity(now);
  update_deferrals(now);
  if (was_streaming && connection == active_.id && !active_.is_resume_pending) return;
  send_pending_resume(now);
  update_dial();
}

// On a slow link, a record can take longer than connection_timeout. Its bytes count like a frame, and oblige
// this side to send keepalives, because the peer's Ping is behind them.
void Peer::handle_partial_record(ConnectionId connection, TimePoint now) {
  if (connection != active_.id || !is_streaming()) return;
  if (last_heard_at_ < now) handle_frames(connection, {}, now);
  active_.has_partial_record = connection == active_.id;
}

Result<void> Peer::handle_session_frame(const wire::Frame& frame, TimePoint now) {
  if (!is_streaming()) {
    const auto* resume = std::get_if<wire::Resume>(&frame);
    if (resume == nullptr || (resume->is_early != 0 && !active_.accepts_early_resume)) return {};
    return handle_resume(*resume, now);
  }
  if (const auto* data = wire::get_data(frame)) {
    if (!settings_.limits.allows_message(data->channel, data->payload_size, data->metadata_size)) {
      reset_session(ResetReason::message_too_large, Disposal::keep_as_spare, now);
      return {};
    }
    ReceiveChannel& receiver = use_channel(*current_, data->channel).receiver;
    if (active_.is_resume_pending && !receiver.try_grant_early_credit(*data)) {
      active_.is_skipping_early_message = true;
      return {};
    }
    active_.is_skipping_early_message = false;
    SEQLINK_RETURN_IF_ERROR(receiver.handle_data(*data, get_deadline(frame, now)));
    ++current_->received_fragment_count;  // Not after a failure: the count shows progress.
    return {};
  }
  if (const auto* ack = std::get_if<wire::Ack>(&frame)) {
    SendChannel& sender = use_channel(*current_, ack->channel).sender;
    if (ack->delivered > sender.get_confirmed()) current_->record_transmit_progress(now);
    SEQLINK_RETURN_IF_ERROR(sender.handle_ack(*ack));
    update_sender(sender, now);
    return {};
  }
  if (const auto* continuation = std::get_if<wire::Continuation>(&frame)) {
    if (active_.is_resume_pending && active_.is_skipping_early_message) return {};
    ++current_->received_fragment_count;
    return use_channel(*current_, continuation->channel).receiver.handle_continuation(continuation->fragment);
  }
  return handle_control_frame(frame, now);
}

Result<void> Peer::handle_control_frame(const wire::Frame& frame, TimePoint now) {
  if (const auto* keepalive = std::get_if<wire::Keepalive>(&frame)) {
    peer_dispatch_stall_ = std::chrono::milliseconds(keepalive->dispatch_stall_ms);
    peer_standing_credit_bytes_ = keepalive->standing_credit_bytes;
    record_arrivals(keepalive->fragment_count, now);
  } else if (const auto* observe = std::get_if<wire::Observe>(&frame)) {
    active_.is_observed_by_peer = observe->is_observing != 0;
  } else if (const auto* ack = std::get_if<wire::SelectiveAck>(&frame)) {
    SendChannel& sender = use_channel(*current_, ack->channel).sender;
    SEQLINK_RETURN_IF_ERROR(sender.handle_selective_ack(*ack));
    update_sender(sender, now);
  } else if (const auto* ack_request = std::get_if<wire::AckRequest>(&frame)) {
    use_channel(*current_, ack_request->channel).receiver.handle_ack_request(ack_request->sequence);
  } else if (const auto* request = std::get_if<wire::CreditRequest>(&frame)) {
    handle_credit_request(*request, now);
  } else if (const auto* credit_return = std::get_if<wire::CreditReturn>(&frame)) {
    return use_channel(*current_, credit_return->channel)
        .receiver.handle_credit_return(credit_return->returned_bytes);
  } else if (const auto* ping = std::get_if<wire::Ping>(&frame)) {
    active_.unanswered_ping = *ping;
  } else if (const auto* pong = std::get_if<wire::Pong>(&frame)) {
    if (!liveness_.handle_pong(*pong))
      return wire::make_protocol_error("PONG {} answers no PING", pong->identifier);
    for (ChannelState& channel : current_->channels) channel.sender.get_watchdog().record_pong();
    handle_wakeup(now);
  } else if (const auto* close = std::get_if<wire::Close>(&frame)) {
    reset_session(get_reset_reason(*close), Disposal::keep_as_spare, now);
  } else if (!std::holds_alternative<wire::Idle>(frame)) {
    return wire::make_protocol_error("frame of type {} after the handshake", frame.index());
  }
  return {};
}

Result<void> Peer::handle_resume(const wire::Resume& resume, TimePoint now) {
  if (active_.state != ActiveConnection::State::awaiting_resume)
    return wire::make_protocol_error("RESUME before ACCEPT");
  std::size_t backlog_bytes = 0;
  Duration failure_time{};
  for (Channel index = 0; index < kChannelCount; ++index) {
    const wire::ChannelPosition& position = resume.channels[index];
    if (current_->channels.find_channel(index) == nullptr && position.credit_bytes == 0) continue;
    SendChannel& sender = use_channel(*current_, index).sender;
    SEQLINK_RETURN_IF_ERROR(sender.resume_at(position));
    backlog_bytes += sender.get_account().get_used_bytes();
    ReplayWatchdog& watchdog = sender.get_watchdog();
    watchdog.record_resume(position, sender.has_unwritten_message(), now);
    active_.is_ping_pending |= watchdog.needs_ping();
    failure_time = std::max(failure_time, watchdog.get_failure_time(now));
  }
  if (failure_time >= settings_.session_timeout) {
    last_connection_error_ = {ErrorCode::timed_out,
                              "handshakes succeed, but the peer has received no data for session_timeout"};
    reset_session(ResetReason::session_timeout, Disposal::close, now);
    return {};
  }
  active_.state = ActiveConnection::State::streaming;
  active_.last_written_at = now;
  record_arrivals(resume.fragment_count, now);
  current_->written_fragment_count = resume.fragment_count;
  active_.inherited_stall = current_->get_transmit_stall(now);
  peer_standing_credit_bytes_ = resume.standing_credit_bytes;
  if (settings_.is_client) peer_record_token_ = resume.record_token;
  may_send_early_data_ = true;
  // The messages of a first flight did not pass write_frames, which would have started the wait.
  if (is_waiting_for_peer()) waiting_since_ = std::min(waiting_since_, now);
  dialer_.clear_delay_limit();
  silence_ = {};
  liveness_.set_silent(false);
  std::ignore = liveness_.record_frame();
  // A dial of the controller that has not been answered yet could only displace this connection.
  if (handshake_.is_controller() && !needs_replacement_) close_candidates({Candidate::State::requested});

  if (std::exchange(last_established_connection_, active_.id) != active_.id) ++counters_.handshakes;
  counters_.max_handshake_duration =
      std::max(counters_.max_handshake_duration, host_.get_running_time(now) - active_.started_at);
  ++current_->connection.connection_count;
  current_->connection.established_at = now;
  set_connection_state(current_->is_replaying() ? ConnectionState::replaying : ConnectionState::connected,
                       now);
  if (backlog_bytes > ReplayLimiter::kMinBacklogBytes && has_recent_outage(now))
    active_.replay_limiter =
        std::make_unique<ReplayLimiter>(backlog_bytes, base_round_trip_time_, host_.get_send_position(), now);
  handle_wakeup(now);
  return {};
}

void Peer::record_arrivals(std::uint64_t fragment_count, TimePoint now) {
  if (std::exchange(current_->arrived_fragment_count, fragment_count) < fragment_count)
    current_->record_transmit_progress(now);
}

}  // namespace seqlink::session
