#include "session/send_channel.h"

#include "session/call_table.h"

#include <algorithm>

#include "session/payload_compactor.h"

namespace seqlink::session {
namespace {

// Continues after `compacted`, and advances it.
void compact_messages(std::map<SequenceNumber, Message>& messages, SequenceNumber& compacted) {
  PayloadCompactor compactor;
  for (auto entry = messages.upper_bound(compacted); entry != messages.end() && compactor.can_add_message();
       ++entry) {
    if (compactor.add_message(entry->second)) compacted = entry->first;
  }
}

}  // namespace

bool SendChannel::try_accept_message(const Message& message, const flow::PeerCondition& peer) {
  const std::size_t cost = flow::get_message_cost(message);
  const bool is_accepted = quota_.try_admit_message(cost, peer);
  if (is_accepted) messages_.push_back(message);
  // A delayed ack would hold memory that this sender or another one needs.
  constexpr std::size_t kLargeMessageDivisor = 4096;
  const bool is_large = cost > std::min<std::size_t>(256 << 10, get_account().get_budget().get_limit_bytes() /
                                                                    kLargeMessageDivisor);
  if (!is_accepted || is_large || get_account().is_waiting()) request_confirmation();
  return is_accepted;
}

bool SendChannel::try_end_refusal(const flow::PeerCondition& peer, TimePoint now) {
  const bool has_ended = quota_.try_end_refusal(peer, now);
  if (has_refusal()) request_confirmation();
  return has_ended;
}

ResetNotice::ChannelNotice SendChannel::take_unconfirmed() {
  ResetNotice::ChannelNotice notice{.last_confirmed = confirmed_};
  notice.unconfirmed.reserve(get_queued_count());
  if (overtaken_) {
    overtaken_->plain.merge(overtaken_->tagged);
    for (auto& [sequence, message] : overtaken_->plain)
      notice.unconfirmed.push_back({sequence, DeliveryState::maybe_delivered, std::move(message)});
    overtaken_.reset();
  }
  for (SequenceNumber sequence = std::exchange(last_overtaken_, confirmed_).get_next(); !messages_.empty();
       sequence = sequence.get_next()) {
    const auto state = sequence <= started_ ? DeliveryState::maybe_delivered : DeliveryState::never_sent;
    notice.unconfirmed.push_back({sequence, state, messages_.pop_front()});
  }
  quota_.release_messages(get_account().get_used_bytes());
  return notice;
}

void SendChannel::compact_payloads() {
  if (overtaken_) {
    // Calls end in any order, so each of the remaining ones can keep a whole range.
    const std::size_t call_count = overtaken_->tagged.size();
    if (2 * call_count <= overtaken_->max_tagged_count) {
      overtaken_->tagged_compacted = {};
      overtaken_->max_tagged_count = 0;
    }
    overtaken_->max_tagged_count = std::max(overtaken_->max_tagged_count, call_count);
    compact_messages(overtaken_->tagged, overtaken_->tagged_compacted);
    compact_messages(overtaken_->plain, overtaken_->plain_compacted);
  }
  compacted_ = std::max(compacted_, last_overtaken_);
  PayloadCompactor compactor;
  for (std::size_t index = compacted_.value - last_overtaken_.value;
       index < messages_.size() && compactor.can_add_message(); ++index) {
    if (compactor.add_message(messages_[index])) compacted_ = {last_overtaken_.value + index + 1};
  }
}

Result<void> SendChannel::resume_at(const wire::ChannelPosition& position) {
  const auto [received, delivered, partial_bytes, credit_bytes] = position;
  if (confirmed_ > delivered || std::max(delivered, last_overtaken_) > received || received > started_) {
    return wire::make_protocol_error(
        "RESUME on channel {} has delivered {} and received {}, outside {} to {}", get_channel(),
        delivered.value, received.value, confirmed_.value, started_.value);
  }
  if (partial_bytes > 0 &&
      (received == started_ ||
       partial_bytes >= flow::get_message_cost(messages_[received.value - last_overtaken_.value]) -
                            kMessageOverheadBytes)) {
    return wire::make_protocol_error("RESUME on channel {} has partial_bytes {}, which exceeds message {}",
                                     get_channel(), partial_bytes, received.value + 1);
  }
  cursor_ = {.written = received,
             .credit_bytes = credit_bytes,
             .offset = static_cast<std::uint32_t>(partial_bytes),
             .is_continuing = partial_bytes > 0,
             .replay_end = get_last_accepted()};
  trim_confirmed_messages(delivered);
  return {};
}

Result<void> SendChannel::handle_ack(const wire::Ack& ack) {
  if (ack.delivered < confirmed_ || ack.delivered > cursor_.written) {
    return wire::make_protocol_error("ack {} on channel {} is outside {} to {}", ack.delivered.value,
                                     ack.channel, confirmed_.value, cursor_.written.value);
  }
  cursor_.credit_bytes += ack.added_credit_bytes;
  trim_confirmed_messages(ack.delivered);
  return {};
}

Result<void> SendChannel::handle_selective_ack(const wire::SelectiveAck& ack) {
  if (ack.first <= confirmed_ || ack.first > ack.last || ack.last > cursor_.written) {
    return wire::make_protocol_error("selective ack {} to {} on channel {} is outside {} to {}",
                                     ack.first.value, ack.last.value, ack.channel, confirmed_.value + 1,
                                     cursor_.written.value);
  }
  if (!overtaken_) overtaken_ = std::make_unique<OvertakenMessages>();
  std::map<SequenceNumber, Message>& tagged = overtaken_->tagged;
  while (last_overtaken_ < ack.last) {
    const SequenceNumber sequence = last_overtaken_.get_next();
    const bool is_plain = is_plain_tag(messages_[0].call_tag);
    const std::size_t cost = flow::get_message_cost(messages_[0]);
    const bool is_kept = is_plain || sequence < ack.first;
    if (is_kept) (is_plain ? overtaken_->plain : tagged).emplace(sequence, std::move(messages_[0]));
    messages_.pop_front();
    last_overtaken_ = sequence;
    if (is_kept && !is_plain) overtaken_->tagged_bytes += cost;
    if (!is_kept) quota_.release_messages(cost, /*is_oldest=*/false);
  }
  erase_messages(tagged, ack.first, ack.last);
  return {};
}

void SendChannel::erase_messages(std::map<SequenceNumber, Message>& messages, SequenceNumber first,
                                 SequenceNumber last) {
  for (auto entry = messages.lower_bound(first); entry != messages.end() && entry->first <= last;
       entry = messages.erase(entry)) {
    const std::size_t cost = flow::get_message_cost(entry->second);
    if (!is_plain_tag(entry->second.call_tag)) overtaken_->tagged_bytes -= cost;
    quota_.release_messages(cost, /*is_oldest=*/entry->first <= confirmed_);
  }
  get_account().set_overtaken_bytes(overtaken_->tagged_bytes);
}

void SendChannel::trim_confirmed_messages(SequenceNumber delivered) {
  if (std::exchange(confirmed_, delivered) == delivered) return;
  if (overtaken_) {
    erase_messages(overtaken_->plain, {}, delivered);
    erase_messages(overtaken_->tagged, {}, delivered);
    if (delivered < last_overtaken_) return;
    overtaken_.reset();
  }
  const std::size_t count = delivered.value - std::exchange(last_overtaken_, delivered).value;
  std::size_t cost = 0;
  for (std::size_t index = 0; index < count; ++index) cost += flow::get_message_cost(messages_.pop_front());
  quota_.release_messages(cost);
}

void SendChannel::write_requests(wire::FrameWriter& writer, bool may_announce_plain) {
  if (needs_ack_request()) {
    cursor_.sent_ack_request = ack_requested_;
    writer.write_frame(wire::AckRequest{get_channel(), ack_requested_});
  }
  if (cursor_.credit_return_bytes > 0) {
    writer.write_frame(wire::CreditReturn{get_channel(), std::exchange(cursor_.credit_return_bytes, 0)});
  }
  if (needs_credit_request()) {
    cursor_.has_requested_credit = true;
    const Message& message = get_next_message();
    const wire::CreditRequest request{get_channel(), flow::get_message_cost(message),
                                      get_account().get_used_bytes()};
    if (may_announce_plain && is_plain_tag(message.call_tag)) {
      writer.write_frame(wire::PlainCreditRequest{request});
    } else {
      writer.write_frame(request);
    }
  }
}

SendChannel::WrittenFragment SendChannel::write_fragment(wire::FrameWriter& writer, TimePoint now,
                                                         std::size_t max_fragment_bytes, CallTable* calls,
                                                         bool may_send_origin) {
  const SequenceNumber sequence = cursor_.written.get_next();
  const Message& message = get_next_message();
  const Payload& metadata = message.metadata;
  const Payload& payload = message.payload;
  const bool is_metadata = cursor_.offset < metadata.size();
  const Payload& part = is_metadata ? metadata : payload;
  const std::size_t part_offset = is_metadata ? cursor_.offset : cursor_.offset - metadata.size();
  const bool has_origin = message.origin && may_send_origin && !is_reply_tag(message.call_tag);
  const bool has_epoch = cursor_.offset == 0 && (has_origin || message.min_map_epoch.value != 0);
  const std::size_t overhead_bytes = wire::kMaxDataOverheadBytes + (has_epoch ? wire::kMaxMapFieldBytes : 0);
  const std::size_t fragment_size =
      std::min({part.size() - part_offset, max_fragment_bytes, writer.get_free_size() - overhead_bytes});
  const auto write_frame = [&](const auto& frame) {
    writer.write_frame(frame, part, part_offset, fragment_size);
  };
  const bool is_replay =
      cursor_.offset == 0 ? sequence <= started_ : std::exchange(cursor_.is_continuing, false);
  const bool is_continuation = cursor_.offset > 0;
  if (is_continuation) {
    write_frame(wire::Continuation{get_channel()});
  } else {
    cursor_.credit_bytes -= flow::get_message_cost(message);
    cursor_.min_credit_bytes = std::min(cursor_.min_credit_bytes, cursor_.credit_bytes);
    cursor_.has_requested_credit = false;
    started_ = std::max(started_, sequence);
    constexpr std::uint64_t kSampleInterval = 16;
    if (sequence.value % kSampleInterval == 1 && sampled_.value == 0 && !is_replay) {
      sampled_ = sequence;
      sampled_at_ = now;
    }
    if (is_request_tag(message.call_tag) && calls != nullptr)
      calls->record_write(get_call_id(message.call_tag), now);
    const auto [tag, deadline, start_time] = message.call_tag;
    const wire::Data data{get_channel(),
                          sequence,
                          tag,
                          static_cast<std::uint32_t>(metadata.size()),
                          static_cast<std::uint32_t>(payload.size()),
                          message.header.get_bytes()};
    const std::uint64_t timeout_ns =
        deadline == TimePoint::max() ? wire::EpochData::kNoTimeout
                                     : static_cast<std::uint64_t>((std::max(deadline, now) - now).count());
    if (has_origin) {
      const auto& [client, map_epoch, min_map_epoch] = message.origin;
      write_frame(wire::ForwardData{{{data, timeout_ns}, std::max(message.min_map_epoch, min_map_epoch)},
                                    client.name_hash,
                                    client.number,
                                    map_epoch});
    } else if (has_epoch) {
      write_frame(wire::EpochData{{data, timeout_ns}, message.min_map_epoch});
    } else if (deadline != TimePoint::max()) {
      write_frame(wire::CallData{data, timeout_ns});
    } else {
      write_frame(data);
    }
  }
  cursor_.offset += fragment_size;
  if (cursor_.offset == metadata.size() + payload.size()) {
    cursor_.offset = 0;
    cursor_.written = sequence;
  }
  // Later messages also move toward a peer that has stopped confirming.
  if (sequence == confirmed_.get_next()) get_account().record_progress();
  return {is_continuation ? fragment_size : flow::get_message_cost(fragment_size), is_replay};
}

std::size_t SendChannel::write_early_messages(wire::FrameWriter& writer, std::size_t credit_bytes,
                                              TimePoint now, CallTable* calls, bool may_send_origin) {
  // A message's cost covers the frames of its metadata and of its payload.
  static_assert(kMessageOverheadBytes >= 2 * wire::kMaxDataOverheadBytes + wire::kMaxMapFieldBytes);
  cursor_ = {.written = last_overtaken_, .credit_bytes = std::min(credit_bytes, writer.get_free_size())};
  std::size_t replay_count = 0;
  while (has_credited_message())
    replay_count +=
        write_fragment(writer, now, wire::kMaxRecordFrameBytes, calls, may_send_origin).is_replay ? 1 : 0;
  return replay_count;
}

void SendChannel::return_unused_credit(std::size_t standing_bytes) {
  if (cursor_.min_credit_bytes > standing_bytes) {
    const std::size_t unused_bytes = cursor_.min_credit_bytes - standing_bytes;
    cursor_.credit_bytes -= unused_bytes;
    cursor_.credit_return_bytes += unused_bytes;
    cursor_.has_requested_credit = false;  // A request that counted on that credit is repeated.
  }
  cursor_.min_credit_bytes = cursor_.credit_bytes;
}

void SendChannel::handle_tick(const flow::PeerCondition& peer, Duration elapsed, TimePoint now) {
  // Only calls and replies are freed out of order.
  const bool has_calls = !messages_.empty() && !is_plain_tag(messages_[0].call_tag);
  quota_.handle_tick(peer, has_call_backlog(), (has_calls || overtaken_) && peer.is_ready(get_channel()),
                     elapsed, now);
  // A delayed ack would look like a stall.
  if (get_account().is_stalling() || get_account().is_needed()) request_confirmation();
}

std::optional<Duration> SendChannel::take_latency_sample(TimePoint now) {
  if (sampled_.value == 0 || confirmed_ < sampled_) return std::nullopt;
  sampled_ = {};
  return std::max(Duration::zero(), now - sampled_at_);
}

}  // namespace seqlink::session
