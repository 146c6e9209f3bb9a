// Frames from the peer.
#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

template <typename... Arguments>
tl::unexpected<Error> make_protocol_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::protocol_error, fmt::format(format, std::forward<Arguments>(arguments)...));
}

ResetReason get_reset_reason(const wire::Close& close) {
  if (close.cause == wire::Close::kMessageTooLarge) return ResetReason::message_too_large;
  if (close.cause == wire::Close::kDeliveryAbandoned) return ResetReason::delivery_abandoned;
  return close.cause == wire::Close::kDeadlock ? ResetReason::deadlock : ResetReason::peer_closed;
}

}  // namespace

void Peer::handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now) {
  bool may_need_dial = false;
  while (!frames.empty()) {
    const bool is_active = connection == active_.id;
    if (!is_active && !is_in_handshake(connection)) break;
    may_need_dial |= !is_active;
    const Result<void> result = wire::decode_frame(frames).and_then([&](const wire::Frame& frame) {
      return is_active ? handle_active_frame(frame, now) : handle_handshake_frame(connection, frame, now);
    });
    if (!result) {
      ++protocol_errors_;
      SEQLINK_LOG(warning, "{}: protocol error from {}: {}", settings_.local_name, peer_name_,
                  result.error().message);
      close_connection(connection, result.error().message, now);
    }
  }
  if (active_.is_write_held) request_replay_turn();
  if (may_need_dial || connection != active_.id) update_dial();
}

Result<void> Peer::handle_active_frame(const wire::Frame& frame, TimePoint now) {
  active_.last_frame_at = now;
  if (!active_.has_resume) {
    const auto* resume = std::get_if<wire::Resume>(&frame);
    if (resume == nullptr) return make_protocol_error("frame of type {} before RESUME", frame.index());
    return handle_resume(*resume, now);
  }
  if (const auto* data = std::get_if<wire::Data>(&frame)) {
    if (data->payload_size <= settings_.inbox_budget->get_max_message_bytes()) return handle_data(*data);
    reset_session(ResetReason::message_too_large, now);
  } else if (const auto* ack = std::get_if<wire::Ack>(&frame)) {
    return handle_ack(*ack);
  } else if (const auto* continuation = std::get_if<wire::Continuation>(&frame)) {
    return append_fragment(continuation->channel, continuation->fragment);
  } else if (const auto* keepalive = std::get_if<wire::Keepalive>(&frame)) {
    handle_keepalive(*keepalive, now);
  } else if (const auto* ack_request = std::get_if<wire::AckRequest>(&frame)) {
    active_.cursors[ack_request->channel].prompt_ack_end = ack_request->sequence;
  } else if (const auto* request = std::get_if<wire::CreditRequest>(&frame)) {
    if (request->needed_bytes > get_message_cost(settings_.inbox_budget->get_max_message_bytes())) {
      reset_session(ResetReason::message_too_large, now);
      return {};
    }
    use_channel(request->channel);
    receive_credits_[request->channel].handle_request(request->needed_bytes, request->backlog_bytes);
  } else if (const auto* credit_return = std::get_if<wire::CreditReturn>(&frame)) {
    if (!receive_credits_[credit_return->channel].handle_return(credit_return->returned_bytes)) {
      return make_protocol_error("returned_bytes {} exceeds the credit", credit_return->returned_bytes);
    }
  } else if (const auto* close = std::get_if<wire::Close>(&frame)) {
    reset_session(get_reset_reason(*close), now);
  } else if (std::holds_alternative<wire::Idle>(frame)) {
    finish_replay_turn(now);
  } else {
    return make_protocol_error("frame of type {} after the handshake", frame.index());
  }
  return {};
}

Result<void> Peer::handle_resume(const wire::Resume& resume, TimePoint now) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const SendQueue& queue = current_->channels[channel].send_queue;
    const SequenceNumber received = resume.received[channel];
    const SequenceNumber delivered = resume.delivered[channel];
    if (queue.confirmed > delivered || delivered > received || received > queue.started) {
      return make_protocol_error("RESUME on channel {} has delivered {} and received {}, outside {} to {}",
                                 channel, delivered.value, received.value, queue.confirmed.value,
                                 queue.started.value);
    }
  }
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    ChannelCursor& cursor = active_.cursors[channel];
    cursor.written = resume.received[channel];
    cursor.credit_bytes = resume.credit_bytes[channel];
    cursor.replay_end = current_->channels[channel].send_queue.get_last_accepted();
    trim_acked_messages(channel, resume.delivered[channel]);
  }
  active_.has_resume = true;
  active_.peer_standing_credit_bytes = resume.credit_bytes[0];
  if (settings_.is_client) peer_record_token_ = resume.record_token;
  max_handshake_duration_ = std::max(max_handshake_duration_, now - active_.started_at);
  min_round_trip_time_ = std::min(min_round_trip_time_, now - active_.resume_awaited_since);
  silence_ = {};
  ++current_->connection.connection_count;
  current_->connection.established_at = now;
  set_connection_state(ConnectionState::replaying, now);
  update_replay_state(now);
  begin_replay(now);
  return {};
}

Result<void> Peer::handle_data(const wire::Data& data) {
  ChannelCursor& cursor = active_.cursors[data.channel];
  const SequenceNumber expected = current_->channels[data.channel].inbox.get_received().get_next();
  if (cursor.is_receiving || data.sequence != expected) {
    return make_protocol_error("sequence {} on channel {}, expected {}{}", data.sequence.value, data.channel,
                               cursor.is_receiving ? "the rest of " : "", expected.value);
  }
  if (!receive_credits_[data.channel].consume_credit(get_message_cost(data.payload_size))) {
    return make_protocol_error("payload_size {} on channel {} exceeds the credit", data.payload_size,
                               data.channel);
  }
  use_channel(data.channel);
  cursor.is_receiving = true;
  cursor.received_offset = 0;
  cursor.partial_header = MessageHeader(data.header);
  cursor.partial_payload = PayloadBuffer(
      data.payload_size,
      data.payload_size >= settings_.payload_alignment_bytes ? settings_.payload_alignment_bytes : 1);
  cursor.partial_metadata = Payload::copy_from(data.metadata);
  cursor.partial_call_tag = {data.call_tag};
  return append_fragment(data.channel, data.fragment);
}

Result<void> Peer::append_fragment(Channel channel, wire::Bytes fragment) {
  ChannelCursor& cursor = active_.cursors[channel];
  const wire::MutableBytes payload = cursor.partial_payload.get_bytes();
  if (!cursor.is_receiving || fragment.size() > payload.size() - cursor.received_offset) {
    return make_protocol_error("fragment of {} bytes on channel {} exceeds its message", fragment.size(),
                               channel);
  }
  std::copy(fragment.begin(), fragment.end(), payload.subspan(cursor.received_offset).begin());
  cursor.received_offset += fragment.size();
  if (cursor.received_offset < payload.size()) return {};
  cursor.is_receiving = false;
  current_->channels[channel].inbox.entries.push_back(
      {.message = {std::move(cursor.partial_payload).to_payload(), cursor.partial_header, channel,
                   std::move(cursor.partial_metadata), cursor.partial_call_tag},
       .cost = get_message_cost(payload.size())});
  return {};
}

Result<void> Peer::handle_ack(const wire::Ack& ack) {
  ChannelCursor& cursor = active_.cursors[ack.channel];
  const SequenceNumber confirmed = current_->channels[ack.channel].send_queue.confirmed;
  if (ack.delivered < confirmed || ack.delivered > cursor.written) {
    return make_protocol_error("ack {} on channel {} is outside {} to {}", ack.delivered.value, ack.channel,
                               confirmed.value, cursor.written.value);
  }
  use_channel(ack.channel);  // Otherwise no tick would return this credit.
  cursor.credit_bytes += ack.added_credit_bytes;
  trim_acked_messages(ack.channel, ack.delivered);
  return {};
}

void Peer::trim_acked_messages(Channel channel, SequenceNumber delivered) {
  SendQueue& queue = current_->channels[channel].send_queue;
  const std::size_t count = delivered.value - queue.confirmed.value;
  if (count == 0) return;
  std::size_t cost = 0;
  for (std::size_t index = 0; index < count; ++index) {
    cost += get_message_cost(queue.messages.pop_front().payload.size());
  }
  queue.confirmed = delivered;
  send_accounts_[channel].release_messages(count, cost);
  update_writable(channel);
}

void Peer::handle_keepalive(const wire::Keepalive& keepalive, TimePoint now) {
  peer_dispatch_stall_ = std::chrono::milliseconds(keepalive.dispatch_stall_ms);
  active_.peer_standing_credit_bytes = keepalive.standing_credit_bytes;
  if ((keepalive.flags & wire::Keepalive::kReplyRequested) != 0) {
    active_.is_keepalive_pending = active_.is_keepalive_urgent = true;
    active_.sent_keepalive.reset();  // The peer would read an Idle only at a tick.
  } else {
    finish_replay_turn(now);
  }
  wait_edge_.handle_report({keepalive.wait_depth, keepalive.wait_label});
  if (keepalive.wait_depth == 0) return;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    send_accounts_[channel].escalate_need(MemoryBudget::Need::waiting_peer);
    update_writable(channel);
  }
  if (wait_edge_.is_victim(identity_.nonce)) reset_session(ResetReason::deadlock, now);
}

}  // namespace seqlink::session
