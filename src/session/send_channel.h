// The sending half of one channel of one session: the unconfirmed messages, and their position and credit on
// the active connection. Guarded like its Peer.
//
// Invariant: confirmed <= last overtaken <= written <= started <= last accepted.
#pragma once

#include <map>

#include "common/ring_queue.h"
#include "flow/send_quota.h"
#include "seqlink/status.h"
#include "session/call_tag.h"
#include "session/replay_watchdog.h"

namespace seqlink::session {

class CallTable;

class SendChannel {
 public:
  struct WrittenFragment {
    std::size_t cost = 0;
    bool is_replay =
        false;  // The first fragment, on this connection, of a message that another one has carried.
  };

  // A record with less free space is full.
  static constexpr std::size_t kMinWriteBytes = wire::kMaxDataOverheadBytes + 256;

  SendChannel(flow::MemoryBudget& budget, Channel channel) : quota_(budget, channel) {}

  // The application.

  [[nodiscard]] bool try_accept_message(const Message& message, const flow::PeerCondition& peer);
  [[nodiscard]] std::size_t reserve_capacity() { return quota_.reserve_capacity(); }
  // Returns true if refused senders should retry.
  [[nodiscard]] bool try_end_refusal(const flow::PeerCondition& peer, TimePoint now);
  void request_confirmation() { ack_requested_ = get_last_accepted(); }
  void close_channel() { get_account().close_account(); }
  // The peer has ended the session, and has dispatched none of them.
  void mark_unconfirmed_as_unsent() { started_ = last_overtaken_; }
  [[nodiscard]] ResetNotice::ChannelNotice take_unconfirmed();
  // Returns false if the process has no memory for a longer queue.
  [[nodiscard]] bool try_reserve_slot() { return messages_.try_reserve_slot(); }
  // See PayloadCompactor.
  void compact_payloads();

  // The active connection. A function that fails changes nothing.

  [[nodiscard]] Result<void> resume_at(const wire::ChannelPosition& position);
  [[nodiscard]] Result<void> handle_ack(const wire::Ack& ack);
  // Frees the calls and replies in the range. A plain message stays, because a notice returns a whole suffix.
  [[nodiscard]] Result<void> handle_selective_ack(const wire::SelectiveAck& ack);
  [[nodiscard]] bool has_unwritten_message() const { return cursor_.written < get_last_accepted(); }
  [[nodiscard]] std::uint64_t get_unwritten_count() const {
    return get_last_accepted().value - cursor_.written.value;
  }
  // Precondition: has_unwritten_message().
  [[nodiscard]] const Message& get_next_message() const {
    return messages_[cursor_.written.value - last_overtaken_.value];
  }
  [[nodiscard]] bool has_credited_message() const {
    return has_unwritten_message() &&
           (cursor_.offset > 0 || flow::get_message_cost(get_next_message()) <= cursor_.credit_bytes);
  }
  // Whether write_requests has a frame that deserves a packet of its own.
  [[nodiscard]] bool has_request() const { return needs_ack_request() || needs_credit_request(); }
  void write_requests(wire::FrameWriter& writer, bool may_announce_plain = false);
  // Precondition: has_credited_message(), and kMinWriteBytes of space. `calls` gets the time of a request.
  WrittenFragment write_fragment(wire::FrameWriter& writer, TimePoint now,
                                 std::size_t max_fragment_bytes = wire::kMaxRecordFrameBytes,
                                 CallTable* calls = nullptr, bool may_send_origin = false);
  // Writes as many whole unconfirmed messages as fit, before the peer's Resume says which of them it needs.
  // Returns how many of them another connection has carried.
  std::size_t write_early_messages(wire::FrameWriter& writer, std::size_t credit_bytes, TimePoint now,
                                   CallTable* calls = nullptr, bool may_send_origin = false);
  // Returns the credit above `standing_bytes` that has stayed unused since the last call.
  void return_unused_credit(std::size_t standing_bytes);
  void handle_tick(const flow::PeerCondition& peer, Duration elapsed, TimePoint now);
  // Whether a timed rule is running. Otherwise handle_tick may be called only once in a keepalive interval.
  [[nodiscard]] bool needs_tick() const { return quota_.needs_tick() || has_call_backlog(); }
  // Returns the time from the first write of the sampled message to `now`, once that message is confirmed.
  [[nodiscard]] std::optional<Duration> take_latency_sample(TimePoint now);

  // Also by a selective ack.
  [[nodiscard]] SequenceNumber get_highest_confirmed() const {
    return std::max(get_confirmed(), last_overtaken_);
  }
  [[nodiscard]] SequenceNumber get_confirmed() const { return confirmed_; }
  [[nodiscard]] SequenceNumber get_last_accepted() const {
    return {last_overtaken_.value + messages_.size()};
  }
  [[nodiscard]] std::size_t get_queued_count() const {
    return messages_.size() + (overtaken_ ? overtaken_->plain.size() + overtaken_->tagged.size() : 0);
  }
  // Precondition: sequence <= get_last_accepted().
  [[nodiscard]] bool is_queued(SequenceNumber sequence) const {
    return sequence > last_overtaken_ ||
           (overtaken_ && (overtaken_->plain.contains(sequence) || overtaken_->tagged.contains(sequence)));
  }
  [[nodiscard]] bool has_unstarted_message() const { return started_ < get_last_accepted(); }
  [[nodiscard]] bool is_waiting_for_ack() const { return ack_requested_ > confirmed_; }
  [[nodiscard]] bool has_message_in_flight() const { return confirmed_ < started_; }
  // Whether a message that was queued before this connection is still unwritten.
  [[nodiscard]] bool is_replaying() const { return cursor_.written < cursor_.replay_end; }
  [[nodiscard]] std::size_t get_credit_bytes() const { return cursor_.credit_bytes; }
  [[nodiscard]] bool has_credit_return() const { return cursor_.credit_return_bytes > 0; }
  [[nodiscard]] ReplayWatchdog& get_watchdog() { return watchdog_; }
  [[nodiscard]] const flow::SendQuota& get_quota() const { return quota_; }
  [[nodiscard]] bool has_refusal() const { return quota_.has_refusal(); }
  [[nodiscard]] flow::MemoryAccount& get_account() { return quota_.get_account(); }
  [[nodiscard]] const flow::MemoryAccount& get_account() const { return quota_.get_account(); }

 private:
  struct Cursor {
    SequenceNumber written;  // Messages up to this one are written whole, or were received before.
    std::size_t credit_bytes = 0;
    std::uint32_t offset = 0;  // Metadata and payload bytes written of message `written + 1`.
    bool has_requested_credit = false;
    bool is_continuing = false;  // `offset` is that of the peer's Resume.
    SequenceNumber sent_ack_request;
    std::size_t min_credit_bytes = 0;  // Since the last return_unused_credit.
    std::size_t credit_return_bytes = 0;
    SequenceNumber replay_end;
  };

  // Unconfirmed messages that a selective ack has covered or passed. The peer has them, so none is replayed.
  struct OvertakenMessages {
    std::map<SequenceNumber, Message> plain;
    std::map<SequenceNumber, Message> tagged;
    std::size_t tagged_bytes = 0;
    // The highest ones that compact_payloads has passed, and the most calls since it began with the first.
    SequenceNumber plain_compacted;
    SequenceNumber tagged_compacted;
    std::size_t max_tagged_count = 0;
  };

  // However small these calls are, the requests that wait for them can use up a session's limit.
  [[nodiscard]] bool has_call_backlog() const {
    constexpr std::size_t kMinBacklogCount = 16;
    return messages_.size() >= kMinBacklogCount && is_request_tag(messages_[0].call_tag);
  }
  [[nodiscard]] bool needs_ack_request() const {
    return ack_requested_ > std::max(cursor_.sent_ack_request, confirmed_);
  }
  [[nodiscard]] bool needs_credit_request() const {
    return has_unwritten_message() && !cursor_.has_requested_credit && !has_credited_message();
  }
  [[nodiscard]] Channel get_channel() const { return get_account().get_channel(); }
  void erase_messages(std::map<SequenceNumber, Message>& messages, SequenceNumber first, SequenceNumber last);
  void trim_confirmed_messages(SequenceNumber delivered);

  RingQueue<Message> messages_;  // Sequence numbers from last_overtaken_ + 1.
  SequenceNumber confirmed_;
  SequenceNumber last_overtaken_;
  std::unique_ptr<OvertakenMessages> overtaken_;  // Null while last_overtaken_ equals confirmed_.
  SequenceNumber started_;        // The highest one of which any connection has carried a byte.
  SequenceNumber ack_requested_;  // The highest one whose ack must not be delayed.
  SequenceNumber compacted_;      // The highest one that compact_payloads has passed.
  Cursor cursor_;
  flow::SendQuota quota_;
  SequenceNumber sampled_;  // The message whose confirmation is being timed, or 0.
  TimePoint sampled_at_;
  ReplayWatchdog watchdog_;
};

}  // namespace seqlink::session
