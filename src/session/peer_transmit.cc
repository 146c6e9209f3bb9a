// Frames to the peer. Acks and keepalives ride on any record; has_output says when one is worth a packet.
#include <algorithm>

#include "session/peer.h"

namespace seqlink::session {
namespace {

const Message& get_message(const SendQueue& queue, SequenceNumber sequence) {
  return queue.messages[sequence.value - queue.confirmed.value - 1];
}

}  // namespace

bool Peer::has_credited_message(Channel channel) const {
  const ChannelCursor& cursor = active_.cursors[channel];
  const SendQueue& queue = current_->channels[channel].send_queue;
  if (cursor.written == queue.get_last_accepted()) return false;
  return cursor.is_writing ||
         get_message_cost(get_message(queue, cursor.written.get_next()).payload.size()) <=
             cursor.credit_bytes;
}

bool Peer::can_write_message(Channel channel) const {
  return !active_.is_write_held && has_credited_message(channel);
}

bool Peer::needs_credit_request(Channel channel) const {
  const ChannelCursor& cursor = active_.cursors[channel];
  return cursor.written < current_->channels[channel].send_queue.get_last_accepted() &&
         !cursor.has_requested_credit && !has_credited_message(channel);
}

bool Peer::has_output() const {
  if (!active_.has_resume) return false;
  if (active_.is_keepalive_urgent || active_.is_probe_pending) return true;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    const ChannelCursor& cursor = active_.cursors[channel];
    const auto& [queue, inbox] = current_->channels[channel];
    const bool is_ack_awaited = cursor.acked < std::min(inbox.delivered, cursor.prompt_ack_end);
    const bool needs_ack_request = queue.ack_requested > std::max(cursor.sent_ack_request, queue.confirmed);
    if (can_write_message(channel) || needs_credit_request(channel) || is_ack_awaited || needs_ack_request ||
        receive_credits_[channel].is_grant_urgent()) {
      return true;
    }
  }
  return false;
}

void Peer::write_frames(wire::FrameWriter& writer, TimePoint now) {
  const Channel channel_count = current_->channel_count;
  active_.has_written_since_tick = true;
  write_acks(writer);
  if (active_.is_keepalive_pending) write_keepalive(writer, 0);
  if (active_.is_probe_pending) write_probe(writer);
  for (Channel channel = 0; channel < channel_count; ++channel) write_requests(writer, channel);
  // Channels take turns to go first, so each waits for at most one record of each other channel.
  const Channel first_channel = active_.next_channel;
  bool has_written_message = false;
  for (Channel offset = 0; offset < channel_count; ++offset) {
    const auto channel = static_cast<Channel>((first_channel + offset) % channel_count);
    while (can_write_message(channel) && write_fragment(writer, channel)) {
      if (!std::exchange(has_written_message, true)) active_.next_channel = (channel + 1) % channel_count;
    }
  }
  // The probe that ends a turn shares its last record if it fits.
  if (active_.is_probe_pending && writer.get_free_size() > sizeof(wire::Keepalive)) write_probe(writer);
  if (current_->connection.state == ConnectionState::replaying) update_replay_state(now);
}

void Peer::write_acks(wire::FrameWriter& writer) {
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    const SequenceNumber delivered = current_->channels[channel].inbox.delivered;
    const std::size_t grant_bytes = receive_credits_[channel].take_grant();
    if (std::exchange(active_.cursors[channel].acked, delivered) != delivered || grant_bytes > 0) {
      writer.write_frame(wire::Ack{channel, delivered, grant_bytes});
    }
  }
}

void Peer::write_requests(wire::FrameWriter& writer, Channel channel) {
  ChannelCursor& cursor = active_.cursors[channel];
  const SendQueue& queue = current_->channels[channel].send_queue;
  if (queue.ack_requested > std::max(cursor.sent_ack_request, queue.confirmed)) {
    cursor.sent_ack_request = queue.ack_requested;
    writer.write_frame(wire::AckRequest{channel, queue.ack_requested});
  }
  if (cursor.credit_return_bytes > 0) {
    writer.write_frame(wire::CreditReturn{channel, std::exchange(cursor.credit_return_bytes, 0)});
  }
  if (needs_credit_request(channel)) {
    cursor.has_requested_credit = true;
    const std::size_t needed_bytes =
        get_message_cost(get_message(queue, cursor.written.get_next()).payload.size());
    writer.write_frame(wire::CreditRequest{channel, needed_bytes, send_accounts_[channel].get_used_bytes()});
  }
}

WaitReport Peer::make_wait_report() const {
  const DeadlockDetector& detector = *settings_.deadlock_detector;
  bool is_withholding = false;
  bool is_blocked_by_budget = false;
  for (Channel channel = 0; channel < current_->channel_count; ++channel) {
    const Inbox& inbox = current_->channels[channel].inbox;
    const bool has_token = inbox.delivered < inbox.dispatched;
    const bool needs_credit = inbox.can_dispatch_on_receipt() && receive_credits_[channel].has_request();
    // A handler that is still running waits for no send.
    is_withholding |= inbox.is_paused || ((has_token || needs_credit) && dispatch_stall_ == Duration::zero());
    is_blocked_by_budget |=
        (needs_credit && !detector.has_slow_consumer()) || (has_token && inbox.is_paused_after_refusal);
  }
  if (!is_withholding) return {};
  const WaitReport report = detector.get_report(identity_.nonce);
  if (is_blocked_by_budget && !wait_edge_.is_consumer_slow()) return report;
  // The application may have reasons of its own, so the peer may use more memory but must not reset.
  return {.depth = std::min(report.depth, DeadlockDetector::kEscalationDepth)};
}

// A probe is a frame of its own, so that the peer can tell a reply from it.
void Peer::write_probe(wire::FrameWriter& writer) {
  active_.is_probe_pending = false;
  write_keepalive(writer, wire::Keepalive::kReplyRequested);
}

void Peer::write_keepalive(wire::FrameWriter& writer, std::uint8_t flags) {
  const WaitReport report = make_wait_report();
  const wire::Keepalive keepalive{
      .flags = flags,
      .dispatch_stall_ms = static_cast<std::uint32_t>(dispatch_stall_ / std::chrono::milliseconds(1)),
      .standing_credit_bytes = receive_credits_[0].get_standing_bytes(),
      .wait_depth = report.depth,
      .wait_label = report.label};
  if (std::exchange(active_.sent_keepalive, keepalive) == keepalive &&
      keepalive == wire::Keepalive{.standing_credit_bytes = keepalive.standing_credit_bytes}) {
    writer.write_frame(wire::Idle{});
  } else {
    writer.write_frame(keepalive);
  }
  active_.is_keepalive_pending = active_.is_keepalive_urgent = false;
}

// Returns false if the record has no room for a useful fragment.
bool Peer::write_fragment(wire::FrameWriter& writer, Channel channel) {
  constexpr std::size_t kMinFragmentBytes = 256;
  if (writer.get_free_size() < wire::kMaxDataOverheadBytes + kMinFragmentBytes) return false;
  ChannelCursor& cursor = active_.cursors[channel];
  SendQueue& queue = current_->channels[channel].send_queue;
  const SequenceNumber sequence = cursor.written.get_next();
  const Message& message = get_message(queue, sequence);
  const wire::Bytes rest = message.payload.get_bytes().subspan(cursor.written_offset);
  const std::size_t overhead_bytes =
      wire::kMaxDataOverheadBytes + (cursor.is_writing ? 0 : message.metadata.size());
  if (writer.get_free_size() < overhead_bytes) return false;
  const wire::Bytes fragment = rest.first(std::min(rest.size(), writer.get_free_size() - overhead_bytes));
  if (cursor.is_writing) {
    writer.write_frame(wire::Continuation{channel, fragment});
  } else {
    cursor.credit_bytes -= get_message_cost(rest.size());
    cursor.min_credit_bytes = std::min(cursor.min_credit_bytes, cursor.credit_bytes);
    cursor.has_requested_credit = false;
    if (sequence <= queue.started) ++messages_replayed_;
    queue.started = std::max(queue.started, sequence);
    writer.write_frame(wire::Data{channel, sequence, static_cast<std::uint32_t>(rest.size()),
                                  message.header.get_bytes(), fragment, message.metadata.get_bytes(),
                                  message.call_tag.value});
  }
  cursor.is_writing = fragment.size() < rest.size();
  cursor.written_offset = cursor.is_writing ? cursor.written_offset + fragment.size() : 0;
  if (!cursor.is_writing) cursor.written = sequence;
  if (active_.pacing) add_replay_bytes(get_message_cost(fragment.size()));
  return true;
}

void Peer::update_replay_state(TimePoint now) {
  const auto has_replayed = [](const ChannelCursor& cursor) { return cursor.written >= cursor.replay_end; };
  if (std::ranges::all_of(active_.cursors, has_replayed))
    set_connection_state(ConnectionState::connected, now);
}

}  // namespace seqlink::session
