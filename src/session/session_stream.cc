#include "session/session_stream.h"

#include <algorithm>

#include "common/deadline.h"
#include "common/result.h"

namespace seqlink::session {
namespace {

constexpr auto has_unwritten_message = [](const ChannelState& channel) {
  return channel.sender.has_unwritten_message();
};
constexpr auto has_credited_message = [](const ChannelState& channel) {
  return channel.sender.has_credited_message();
};

bool has_urgent_frame(const ChannelState& channel) {
  return channel.sender.has_request() || channel.receiver.is_ack_urgent() ||
         channel.receiver.is_selective_ack_urgent();
}

TimePoint get_deadline(const wire::Frame& frame, TimePoint now) {
  const auto* call = std::get_if<wire::CallData>(&frame);
  if (const auto* data = wire::get_epoch_data(frame);
      data != nullptr && data->timeout_ns != wire::EpochData::kNoTimeout)
    call = data;
  if (call == nullptr) return TimePoint::max();
  return now + Duration(std::min<std::uint64_t>(call->timeout_ns, kMaxTimeout.count()));
}

tl::unexpected<Error> make_size_error(Channel channel) {
  return make_error(ErrorCode::message_too_large,
                    fmt::format("a message exceeds the maximum of channel {}", channel));
}

}  // namespace

wire::Resume SessionStream::make_resume(bool is_early, std::uint64_t record_token, TimePoint now) {
  wire::Resume resume{static_cast<std::uint8_t>(is_early), record_token,
                      context_.settings.inbox_budget->get_standing_credit(),
                      context_.session->received_fragment_count, wire::to_clock_ns(now)};
  for (ChannelState& channel : context_.session->channels)
    resume.channels[channel.index] = channel.receiver.take_position();
  return resume;
}

void SessionStream::write_early_messages(wire::FrameWriter& writer, TimePoint now) {
  for (ChannelState& channel : context_.session->channels) {
    context_.counters.messages_replayed += channel.sender.write_early_messages(
        writer, flow_.get_standing_credit(channel.index), now, &context_.session->calls, may_send_origin_);
  }
}

Result<Duration> SessionStream::rewind_channels(const wire::Resume& resume, TimePoint now) {
  Duration failure_time{};
  for (Channel index = 0; index < kChannelCount; ++index) {
    const wire::ChannelPosition& position = resume.channels[index];
    if (context_.session->channels.find_channel(index) == nullptr && position.credit_bytes == 0) continue;
    SendChannel& sender = context_.use_channel(*context_.session, index).sender;
    SEQLINK_RETURN_IF_ERROR(sender.resume_at(position));
    ReplayWatchdog& watchdog = sender.get_watchdog();
    watchdog.record_resume(position, sender.has_unwritten_message(), now);
    if (watchdog.needs_ping()) liveness_.request_ping();
    failure_time = std::max(failure_time, watchdog.get_failure_time(now));
  }
  return failure_time;
}

void SessionStream::start_streaming(const wire::Resume& resume, TimePoint now) {
  record_arrivals(resume.fragment_count, now);
  context_.session->written_fragment_count = resume.fragment_count;
  flow_.set_peer_standing_credit(resume.standing_credit_bytes);
  liveness_.start_streaming(now);
  ++context_.session->connection.connection_count;
  context_.session->connection.established_at = now;
  context_.session->set_connection_state(
      context_.session->is_replaying() ? ConnectionState::replaying : ConnectionState::connected, now);
  path_.start_streaming(now);
  if (!liveness_.has_recent_outage(now)) return;
  std::size_t backlog_bytes = 0;
  for (const ChannelState& channel : context_.session->channels)
    backlog_bytes += channel.sender.get_account().get_used_bytes();
  path_.limit_replay_if_needed(backlog_bytes, now);
}

void SessionStream::end_connection(TimePoint now) {
  flow_.end_connection();
  liveness_.end_connection();
  path_.end_connection(now);
  is_skipping_early_message_ = false;
}

inline Result<void> SessionStream::handle_ack(const wire::Ack& ack, TimePoint now) {
  SendChannel& sender = context_.use_channel(*context_.session, ack.channel).sender;
  if (ack.delivered > sender.get_confirmed()) {
    context_.session->record_transmit_progress(now);
    path_.record_confirmation();
  }
  SEQLINK_RETURN_IF_ERROR(sender.handle_ack(ack));
  flow_.update_sender(sender, now);
  return {};
}

// It counts from the peer's previous ack or Resume, which this connection has delivered before it.
Result<void> SessionStream::handle_short_ack(const wire::ShortAck& ack, TimePoint now) {
  SessionState& session = *context_.session;
  SEQLINK_RETURN_IF_ERROR(
      handle_ack({ack.channel, {session.get_confirmed(ack.channel).value + ack.count}}, now));
  liveness_.handle_short_ack();
  if (session.has_data_in_flight()) return {};
  // No Keepalive reports these fragments, and a later one must not make them count as progress.
  session.arrived_fragment_count = session.written_fragment_count;
  liveness_.get_peer_probe().record_short_ack(now);
  return {};
}

Result<void> SessionStream::handle_frame(const wire::Frame& frame, bool is_early, TimePoint now) {
  if (const auto* data = wire::get_data(frame)) {
    if (!context_.settings.limits.allows_message(data->channel, data->payload_size, data->metadata_size))
      return make_size_error(data->channel);
    ReceiveChannel& receiver = context_.use_channel(*context_.session, data->channel).receiver;
    if (is_early && !receiver.try_grant_early_credit(*data)) {
      is_skipping_early_message_ = true;
      return {};
    }
    is_skipping_early_message_ = false;
    const auto* epoch_data = wire::get_epoch_data(frame);
    SEQLINK_RETURN_IF_ERROR(receiver.handle_data(
        *data, get_deadline(frame, now), context_.settings.receive_buffers,
        epoch_data != nullptr ? epoch_data->min_map_epoch : MapEpoch{}, wire::get_origin(frame)));
    receiver.record_arrival(now);
    if (epoch_data != nullptr) context_.update_epoch_wait(receiver.get_epoch_wait());
    ++context_.session->received_fragment_count;  // Not after a failure: the count shows progress.
    liveness_.get_peer_probe().record_received_message({data->call_tag}, now);
    return {};
  }
  if (const auto* ack = std::get_if<wire::Ack>(&frame)) return handle_ack(*ack, now);
  if (const auto* continuation = std::get_if<wire::Continuation>(&frame)) {
    if (is_early && is_skipping_early_message_) return {};
    ++context_.session->received_fragment_count;
    ReceiveChannel& receiver = context_.use_channel(*context_.session, continuation->channel).receiver;
    return receiver.handle_continuation(continuation->fragment).map([&] { receiver.record_arrival(now); });
  }
  return handle_control_frame(frame, now);
}

Result<void> SessionStream::handle_credit_request(const wire::CreditRequest& request, bool is_plain,
                                                  TimePoint now) {
  if (request.needed_bytes > flow::get_max_message_cost(context_.settings.limits, request.channel))
    return make_size_error(request.channel);
  if (is_plain) context_.use_channel(*context_.session, request.channel).receiver.announce_plain_message();
  flow_.handle_credit_request(request, now);
  return {};
}

Result<void> SessionStream::handle_control_frame(const wire::Frame& frame, TimePoint now) {
  if (const auto* keepalive = std::get_if<wire::Keepalive>(&frame)) {
    liveness_.handle_keepalive(*keepalive);
    flow_.set_peer_standing_credit(keepalive->standing_credit_bytes);
    record_arrivals(keepalive->fragment_count, now);
  } else if (const auto* short_ack = std::get_if<wire::ShortAck>(&frame)) {
    return handle_short_ack(*short_ack, now);
  } else if (const auto* observe = std::get_if<wire::Observe>(&frame)) {
    liveness_.handle_observe(*observe);
  } else if (const auto* ack = std::get_if<wire::SelectiveAck>(&frame)) {
    SendChannel& sender = context_.use_channel(*context_.session, ack->channel).sender;
    SEQLINK_RETURN_IF_ERROR(sender.handle_selective_ack(*ack));
    path_.record_confirmation();
    flow_.update_sender(sender, now);
  } else if (const auto* ack_request = std::get_if<wire::AckRequest>(&frame)) {
    context_.use_channel(*context_.session, ack_request->channel)
        .receiver.handle_ack_request(ack_request->sequence);
  } else if (const auto* request = std::get_if<wire::CreditRequest>(&frame)) {
    return handle_credit_request(*request, /*is_plain=*/false, now);
  } else if (const auto* plain_request = std::get_if<wire::PlainCreditRequest>(&frame)) {
    return handle_credit_request(*plain_request, /*is_plain=*/true, now);
  } else if (const auto* credit_return = std::get_if<wire::CreditReturn>(&frame)) {
    return context_.use_channel(*context_.session, credit_return->channel)
        .receiver.handle_credit_return(credit_return->returned_bytes);
  } else if (const auto* dispatch_request = std::get_if<wire::DispatchRequest>(&frame)) {
    flow_.get_admission().handle_request(*dispatch_request, now);
  } else if (const auto* queue_report = std::get_if<wire::QueueReport>(&frame)) {
    return flow_.get_admission().handle_report(*queue_report, now);
  } else if (const auto* ping = std::get_if<wire::Ping>(&frame)) {
    liveness_.handle_ping(*ping);
  } else if (const auto* pong = std::get_if<wire::Pong>(&frame)) {
    SEQLINK_RETURN_IF_ERROR(liveness_.handle_pong(*pong));
    for (ChannelState& channel : context_.session->channels) channel.sender.get_watchdog().record_pong();
  } else if (!std::holds_alternative<wire::Idle>(frame)) {
    return wire::make_protocol_error("frame of type {} after the handshake", frame.index());
  }
  return {};
}

void SessionStream::record_arrivals(std::uint64_t fragment_count, TimePoint now) {
  if (std::exchange(context_.session->arrived_fragment_count, fragment_count) < fragment_count)
    context_.session->record_transmit_progress(now);
}

bool SessionStream::has_output() const {
  if (const ReplayLimiter* limiter = path_.get_replay_limiter();
      limiter != nullptr && limiter->is_holding_frames())
    return false;
  if (liveness_.has_output() || flow_.get_admission().has_output()) return true;
  return context_.session->channels.has_changed_channel(
      Scan::output,
      [](const ChannelState& channel) { return has_credited_message(channel) || has_urgent_frame(channel); },
      [this](const ChannelState& channel) { return get_write_budget() > 0 || has_urgent_frame(channel); });
}

void SessionStream::write_requests(ChannelState& channel, wire::FrameWriter& writer) {
  if (channel.sender.has_request()) path_.expect_answer();
  channel.sender.write_requests(writer, may_announce_plain_);
}

void SessionStream::write_frames(wire::FrameWriter& writer, TimePoint now) {
  ChannelList& channels = context_.session->channels;
  // The next sample can open a window and so cancel its request. The record would then be empty, which is
  // invalid.
  if (flow_.get_admission().has_output()) flow_.get_admission().write_frames(writer, now);
  flow_.sample_delays(now);
  if (liveness_.try_postpone_acks(writer)) {
    liveness_.write_frames(writer, now);
    return flow_.get_admission().write_frames(writer, now);
  }
  channels.visit_changed_channels(Scan::acks, [&](ChannelState& channel) {
    channel.receiver.write_ack(writer);
    write_requests(channel, writer);
    return channel.receiver.has_selective_ack();
  });
  liveness_.write_frames(writer, now);
  flow_.get_admission().write_frames(writer, now);
  channels.visit_changed_channels(Scan::acks, [&](ChannelState& channel) {
    channel.receiver.write_selective_acks(writer);
    return channel.receiver.has_selective_ack();
  });
  ReplayLimiter* const limiter = path_.get_replay_limiter();
  std::size_t budget_bytes = get_write_budget();
  while (writer.get_free_size() >= SendChannel::kMinWriteBytes && budget_bytes > 0) {
    ChannelState* channel = channels.select_channel(Resource::connection, has_credited_message);
    if (channel == nullptr) break;
    context_.session->record_fragment_write(now);
    channel->sender.get_watchdog().record_write(now);
    if (liveness_.get_peer_probe().record_sent_message(channel->sender.get_next_message(), now))
      path_.expect_answer();
    const auto [cost, is_replay] =
        channel->sender.write_fragment(writer, now, budget_bytes, &context_.session->calls, may_send_origin_);
    budget_bytes -= std::min(budget_bytes, cost);
    channels.charge_channel(Resource::connection, *channel, cost,
                            context_.settings.channel_weights[channel->index]);
    if (is_replay) ++context_.counters.messages_replayed;
    if (limiter != nullptr) limiter->record_write(cost);
  }
  if (limiter != nullptr) {
    limiter->finish_record(channels.has_channel(has_credited_message),
                           liveness_.get_keepalive_interval() * 3 / 4, now);
    if (limiter->is_finished(channels.has_channel(has_unwritten_message), now)) path_.end_replay_limit();
  }
  // The frames that these messages have caused share their record if they fit.
  if (writer.get_free_size() >= SendChannel::kMinWriteBytes) {
    channels.visit_changed_channels(Scan::output, [&](ChannelState& channel) {
      if (channel.sender.has_request()) write_requests(channel, writer);
      return true;
    });
  }
  if (context_.session->connection.state == ConnectionState::replaying && !context_.session->is_replaying())
    context_.session->set_connection_state(ConnectionState::connected, now);
}

}  // namespace seqlink::session
