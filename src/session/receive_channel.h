// The receiving half of one channel of one session: credit, reassembly and the inbox. Guarded like its Peer.
//
// Credit belongs to a connection. A partly received message outlives it, so that a large message makes
// progress however often connections fail.
//
// A sender spends credit by a message's cost, but the account also pays for the padding of an aligned
// payload. So credit reserves the most memory that it can take: one padding for a message that a
// CreditRequest has announced, and the budget's credit factor for the rest.
//
// Invariants: delivered <= dispatched <= received; reserved bytes + used bytes <= the account's capacity.
#pragma once

#include "common/ring_queue.h"
#include "flow/memory_account.h"
#include "seqlink/config.h"
#include "session/credit_charge.h"
#include "session/held_messages.h"
#include "session/map_epoch_wait.h"

namespace seqlink::session {

// What the limits of a client's tenant have decided for one message.
struct TenantVerdict {
  flow::TenantQuota::Charge charge;  // Until the verdict, that of a CreditCharge.
  // Unless this is none, the message is a call that must be rejected, and has lost its payload and metadata.
  flow::TenantQuota::Limit reached_limit = flow::TenantQuota::Limit::none;
};

class ReceiveChannel {
 public:
  ReceiveChannel(flow::MemoryBudget& budget, Channel channel,
                 std::uint32_t max_request_count = MessengerConfig().max_requests_in_progress)
      : held_(max_request_count), account_(budget, channel) {}
  ReceiveChannel(const ReceiveChannel&) = delete;
  ReceiveChannel& operator=(const ReceiveChannel&) = delete;
  ~ReceiveChannel() { cancel_tenant_wait(); }

  // Both are null unless the peer is a client. `handler` is not used after close_channel.
  void set_tenant(flow::Tenant* tenant, flow::WakeupHandler* handler) {
    account_.set_tenant(tenant);
    wakeup_handler_ = handler;
  }
  // Whether a plain message waits for the tenant's limits. If so, a wakeup follows, and then admit_messages.
  [[nodiscard]] bool is_waiting_for_tenant() const { return unadmitted_count_ > 0; }
  void admit_messages();
  // Whether undispatched messages count toward the tenant's limits, or wait for them.
  [[nodiscard]] bool is_using_tenant_limits() const {
    const flow::Tenant* tenant = account_.get_tenant();
    return tenant != nullptr && tenant->quota.is_limited() && !entries_.empty();
  }

  // The active connection. A function that fails changes nothing. Callers check the message limits first.

  // Returns the position for a Resume, and counts its credit as granted.
  [[nodiscard]] wire::ChannelPosition take_position();
  void revoke_credit();
  // Grants the credit for a message of the dialer's first flight, if it is the next one and fits in the
  // standing credit.
  [[nodiscard]] bool try_grant_early_credit(const wire::Data& data);
  [[nodiscard]] Result<void> handle_data(const wire::Data& data, TimePoint deadline = TimePoint::max(),
                                         const BufferPool& pool = {}, MapEpoch min_map_epoch = {},
                                         const MessageOrigin& origin = {});
  [[nodiscard]] Result<void> handle_continuation(wire::Bytes fragment);
  // Call after either of these has succeeded.
  void record_arrival(TimePoint now) {
    if (!partial_) entries_[entries_.size() - 1].message.call_tag.start_time = now;
  }
  void handle_ack_request(SequenceNumber sequence) { prompt_ack_end_ = sequence; }
  // Precedes handle_credit_request for a PlainCreditRequest.
  void announce_plain_message();
  void handle_credit_request(const wire::CreditRequest& request, const flow::PeerCondition& peer);
  [[nodiscard]] Result<void> handle_credit_return(std::size_t returned_bytes);
  // Looks for the memory for which the sender waits, if any.
  void serve_credit_request(const flow::PeerCondition& peer);
  [[nodiscard]] bool has_credit_request() const { return needed_bytes_ > 0; }
  // An estimate of the messages that are still at the sender. It is 0 if only this session keeps them there.
  [[nodiscard]] std::uint32_t count_announced_messages() const {
    if (announced_count_ == 0 || (announced_cost_ == 0 && !partial_)) return 0;
    const bool is_held =
        is_paused_ || is_credit_withheld() || account_.get_stall_time() >= flow::kStuckTimeout;
    return is_held ? 0 : announced_count_;
  }
  // Whether write_ack has a frame that deserves a packet of its own.
  [[nodiscard]] bool is_ack_urgent() const {
    if (acked_ < std::min(held_.get_delivered(), prompt_ack_end_)) return true;
    if (needed_bytes_ > 0) return granted_bytes_ + get_grantable_bytes() >= needed_bytes_;
    return get_credit_factor() * get_grantable_bytes() > account_.get_capacity() / 4;
  }
  void write_ack(wire::FrameWriter& writer);
  // Whether write_ack can wait for a later record, once a ShortAck has confirmed the delivered messages. The
  // sender then lacks at most a sixteenth of its credit. Borrowed memory returns only after it is granted.
  [[nodiscard]] bool can_postpone_ack() const {
    return get_message_count() == 0 && !partial_ && needed_bytes_ == 0 && !has_selective_ack() &&
           !account_.is_borrowing() && !is_ack_urgent() &&
           count_unacked_messages() <= wire::ShortAck::kMaxCount &&
           get_credit_factor() * get_grantable_bytes() <= account_.get_capacity() / 16;
  }
  // The sender may leave it unread, so an AckRequest for these messages still gets an Ack.
  // Precondition: can_postpone_ack() and has_waiting_sender().
  void write_short_ack(wire::FrameWriter& writer);
  [[nodiscard]] bool is_selective_ack_urgent() const {
    return held_.has_unreported_release() && held_.get_first_unreported() <= prompt_ack_end_;
  }
  [[nodiscard]] bool has_selective_ack() const { return held_.has_unreported_release(); }
  // Writes as many as fit.
  void write_selective_acks(wire::FrameWriter& writer);
  void handle_tick(const flow::PeerCondition& peer, Duration elapsed, TimePoint now);
  // Whether borrowed memory waits for bytes of the sender, as credit or as a partial message.
  [[nodiscard]] bool has_revocable_memory() const {
    return account_.is_borrowing() && (partial_ || get_reserved_bytes() > account_.get_standing_bytes());
  }
  [[nodiscard]] bool has_partial_message() const { return partial_ != nullptr; }
  // The rest of its metadata, or else of its payload. Precondition: has_partial_message().
  [[nodiscard]] wire::MutableBytes get_unfilled_bytes() const;
  // The sender replays it. Precondition: no connection is active.
  void discard_partial_message();
  // The same for every message that has not been dispatched.
  void rewind_to_dispatched();
  // See PayloadCompactor. `has_pool`: the application expects its payloads in its own buffers.
  void compact_payloads(bool has_pool);
  // Whether a timed rule is running. Otherwise handle_tick may be called only once in a keepalive interval.
  [[nodiscard]] bool needs_tick() const {
    return needed_bytes_ > 0 || partial_ || held_.is_limit_reached() || account_.is_borrowing() ||
           account_.is_blocked() || epoch_wait_.is_active();
  }

  // The application.

  [[nodiscard]] bool can_dispatch() const {
    return entries_.size() > unadmitted_count_ && !is_paused_ && !is_request_limited() &&
           (!is_next_ahead_of_map() || (has_epoch_wait_expired() && is_call_next()));
  }
  // If so, can_dispatch() says that the next message is a call which must be rejected.
  [[nodiscard]] bool is_next_ahead_of_map() const {
    return epoch_wait_.is_active() && !entries_.empty() && epoch_wait_.is_ahead(entries_[0].message);
  }
  // Whether the next message has not got its epoch in time, and cannot be rejected.
  [[nodiscard]] bool needs_epoch_reset() const {
    return is_next_ahead_of_map() && has_epoch_wait_expired() && !is_call_next();
  }
  [[nodiscard]] MapEpochWait& get_epoch_wait() { return epoch_wait_; }
  [[nodiscard]] const MapEpochWait& get_epoch_wait() const { return epoch_wait_; }
  // Precondition: can_dispatch(). Returns the sequence number of `message`.
  SequenceNumber take_message(Message& message, std::uint64_t ticket = 0, TenantVerdict* verdict = nullptr);
  // Precondition: the message is dispatched and not released.
  [[nodiscard]] std::uint64_t take_ticket(SequenceNumber sequence) { return held_.take_ticket(sequence); }
  // Whether the next message may add to a worker's queue, and so may have to wait.
  // Precondition: get_undispatched_count() > 0.
  [[nodiscard]] bool is_work_next() const {
    return !is_reply_tag(entries_[0].message.call_tag) &&
           entries_[0].verdict.reached_limit == flow::TenantQuota::Limit::none;
  }
  // Precondition: get_undispatched_count() > 0.
  [[nodiscard]] std::size_t get_next_cost() const { return entries_[0].cost; }
  // Frees the message's memory and credit, whatever is held before it.
  void release_message(SequenceNumber sequence, ReleasedBy released_by = ReleasedBy::handler);
  std::size_t exempt_request(SequenceNumber sequence) { return held_.exempt_request(sequence); }
  void record_confirmation(SequenceNumber sequence) { held_.record_confirmation(sequence); }
  // Returns the memory of the payloads that the application has confirmed. The messages stay unreleased.
  void free_confirmed_messages();
  void record_reply() { held_.record_reply(); }
  // The messages were never acked, so the sender's notice lists them. Precondition: the channel is closed.
  void discard_undispatched();
  void set_paused(bool is_paused);
  void close_channel();

  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // Whether the sender waits for an ack or for credit.
  [[nodiscard]] bool has_waiting_sender() const {
    return count_unacked_messages() > 0 || partial_ || needed_bytes_ > 0;
  }
  // The oldest message that is received and not released, or 0.
  [[nodiscard]] SequenceNumber get_oldest_held() const {
    return get_message_count() == 0 ? SequenceNumber{} : held_.get_delivered().get_next();
  }
  // Whether the pause holds back a message, or did so when the session ended.
  [[nodiscard]] bool is_blocked_by_pause() const {
    return is_paused_ && (!entries_.empty() || has_blocked_message_);
  }
  // Like get_oldest_held, but also counts a message for which the pause withholds the credit.
  [[nodiscard]] SequenceNumber get_oldest_waiting() const {
    return is_blocked_by_pause() ? held_.get_delivered().get_next() : get_oldest_held();
  }
  // The work number of what the channel waits for, or 0: its oldest dispatched message, or else its next
  // dispatch.
  [[nodiscard]] std::uint64_t get_work_number() const {
    if (held_.get_count() > 0) return held_.get_oldest_work_number();
    return get_oldest_waiting().value != 0 ? dispatch_work_number_ : 0;
  }
  [[nodiscard]] bool is_overtaken_by_worker() const { return held_.is_overtaken_by_worker(); }
  [[nodiscard]] SequenceNumber get_dispatched() const { return held_.get_dispatched(); }
  [[nodiscard]] SequenceNumber get_last_released() const { return held_.get_last_released(); }
  [[nodiscard]] bool may_have_worker_queue() const { return held_.may_have_worker_queue(); }
  [[nodiscard]] std::size_t get_held_count() const { return held_.get_count(); }
  [[nodiscard]] std::size_t get_undispatched_count() const { return entries_.size(); }
  [[nodiscard]] SequenceNumber get_received() const {
    return {held_.get_dispatched().value + entries_.size()};
  }
  [[nodiscard]] flow::MemoryAccount& get_account() { return account_; }
  [[nodiscard]] const flow::MemoryAccount& get_account() const { return account_; }

 private:
  struct Entry {
    Message message;
    std::uint32_t cost = 0;  // With the padding.
    MapEpochWait::Milliseconds arrival_time = 0;
    TenantVerdict verdict{};
  };
  static_assert(sizeof(Entry) <= kMessageOverheadBytes);

  struct PartialMessage {
    PayloadBuffer metadata;
    PayloadBuffer payload;
    Entry entry;
    std::size_t offset = 0;
  };

  void add_entry(Entry&& entry);
  void cancel_tenant_wait();
  [[nodiscard]] bool is_credit_withheld() const {
    return is_waiting_for_tenant() || (credit_charge_ && !credit_charge_->is_counted());
  }
  // The whole messages that use memory.
  [[nodiscard]] std::size_t get_message_count() const { return held_.get_count() + entries_.size(); }
  [[nodiscard]] std::uint64_t count_unacked_messages() const {
    return get_received().value - std::max(acked_, short_acked_).value;
  }
  // These three need !entries_.empty().
  [[nodiscard]] bool is_call_next() const { return is_request_tag(entries_[0].message.call_tag); }
  [[nodiscard]] bool has_epoch_wait_expired() const {
    return epoch_wait_.has_expired(entries_[0].message, entries_[0].arrival_time);
  }
  // After a reset, this limit keeps no plain message from its dispatch.
  [[nodiscard]] bool is_request_limited() const {
    return held_.is_limit_reached() && is_work_next() && held_.is_request(entries_[0].message.call_tag) &&
           (!account_.is_closed() || is_call_next());
  }
  [[nodiscard]] std::size_t get_credit_factor() const { return account_.get_budget().get_credit_factor(); }
  // At most the cost of a maximum-size message, which is the room that the watermarks keep.
  [[nodiscard]] std::size_t get_padded_cost(std::size_t cost, std::size_t padding_bytes) const;
  // The most memory that a message of `cost` can take.
  [[nodiscard]] std::size_t get_max_padded_cost(std::size_t cost) const;
  // The most memory that the granted credit can take.
  [[nodiscard]] std::size_t get_reserved_bytes() const;
  [[nodiscard]] std::size_t get_grantable_bytes() const;
  [[nodiscard]] std::size_t take_grant();
  void return_surplus() { account_.shrink_to(get_reserved_bytes() + account_.get_used_bytes()); }
  // Keeps the standing credit, unless higher channels need that memory.
  void return_borrowed_surplus();

  RingQueue<Entry> entries_;  // Received and not dispatched.
  MapEpochWait epoch_wait_;
  HeldMessages held_;
  SequenceNumber acked_;                // The last delivered sequence number that was sent to the peer.
  SequenceNumber short_acked_;          // The same for ShortAcks, which acked_ omits.
  SequenceNumber prompt_ack_end_;       // The peer's last AckRequest.
  SequenceNumber compacted_;            // The highest one that compact_payloads has passed.
  std::size_t granted_bytes_ = 0;       // Granted and not yet used or returned.
  std::uint32_t needed_bytes_ = 0;      // What the sender waits for, or 0.
  std::uint32_t announced_cost_ = 0;    // Of the sender's next message, or 0 if that is unknown.
  std::uint32_t unadmitted_count_ = 0;  // The last of entries_, which have no TenantVerdict yet.
  std::uint16_t announced_count_ = 0;   // From that next message on, as of its CreditRequest.
  bool is_paused_ = false;
  bool has_blocked_message_ = false;  // During this pause, one has been discarded or has waited for credit.
  std::uint64_t dispatch_work_number_ =
      0;  // Taken by a pause, or by a tick that finds an undispatched message.
  std::unique_ptr<PartialMessage> partial_;
  std::unique_ptr<CreditCharge> credit_charge_;  // Until the announced message is whole.
  flow::WakeupHandler* wakeup_handler_ = nullptr;
  flow::MemoryAccount account_;
};

}  // namespace seqlink::session
