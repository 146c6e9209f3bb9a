#include "session/receive_channel.h"

#include "common/allocation.h"
#include "session/payload_compactor.h"
#include "session/work_number.h"

namespace seqlink::session {
namespace {

std::size_t get_data_cost(const wire::Data& data) {
  return flow::get_message_cost(std::size_t{data.metadata_size} + data.payload_size);
}

std::size_t get_padding_bytes(std::size_t payload_size, std::size_t alignment_bytes) {
  return payload_size > alignment_bytes ? -payload_size & (alignment_bytes - 1) : 0;
}

// It takes all messages for as large as the next one. The bound limits that error, and what a peer can claim.
std::uint16_t estimate_unsent_count(const wire::CreditRequest& request, std::size_t received_bytes) {
  constexpr std::uint64_t kMaxCount = 32;
  if (request.needed_bytes == 0) return 0;
  const std::uint64_t unsent_bytes = flow::subtract_saturating(request.backlog_bytes, received_bytes);
  return static_cast<std::uint16_t>(
      std::clamp<std::uint64_t>(unsent_bytes / request.needed_bytes, 1, kMaxCount));
}

// Returns false if memory is short. The peer chooses the sizes, so they neither use the reserve nor wait.
bool try_allocate_buffers(const wire::Data& data, const BufferPool& pool, std::size_t alignment_bytes,
                          PayloadBuffer& metadata, PayloadBuffer& payload) try {
  if (!restore_memory_reserve()) return false;
  if (data.metadata_size > 0) metadata = PayloadBuffer(data.metadata_size);
  std::optional<PayloadBuffer> pooled = pool ? pool.try_allocate_buffer(data.payload_size) : std::nullopt;
  payload =
      pooled ? std::move(*pooled)
             : PayloadBuffer(data.payload_size, data.payload_size >= alignment_bytes ? alignment_bytes : 1);
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace

std::size_t ReceiveChannel::get_padded_cost(std::size_t cost, std::size_t padding_bytes) const {
  const std::size_t max_cost =
      flow::get_max_message_cost(account_.get_budget().get_limits(), account_.get_channel());
  return cost + std::min(padding_bytes, flow::subtract_saturating(max_cost, cost));
}

inline std::size_t ReceiveChannel::get_max_padded_cost(std::size_t cost) const {
  const std::size_t alignment_bytes = account_.get_budget().get_alignment_bytes();
  return cost > flow::get_message_cost(alignment_bytes) ? get_padded_cost(cost, alignment_bytes - 1) : cost;
}

std::size_t ReceiveChannel::get_reserved_bytes() const {
  if (granted_bytes_ < announced_cost_) return granted_bytes_;  // The sender cannot use it yet.
  return get_max_padded_cost(announced_cost_) + get_credit_factor() * (granted_bytes_ - announced_cost_);
}

std::size_t ReceiveChannel::get_grantable_bytes() const {
  const std::size_t free_bytes = account_.get_capacity() - account_.get_used_bytes();
  const std::size_t announced_bytes = get_max_padded_cost(announced_cost_);
  const std::size_t credit_bytes =
      free_bytes < announced_bytes ? std::min<std::size_t>(free_bytes, announced_cost_ - 1)
                                   : announced_cost_ + (free_bytes - announced_bytes) / get_credit_factor();
  return flow::subtract_saturating(credit_bytes, granted_bytes_);
}

wire::ChannelPosition ReceiveChannel::take_position() {
  account_.grow_partially(0);
  acked_ = held_.get_delivered();
  held_.repeat_reports();
  return {get_received(), acked_, partial_ ? partial_->offset : 0, take_grant()};
}

void ReceiveChannel::revoke_credit() {
  granted_bytes_ = needed_bytes_ = 0;
  announced_cost_ = 0;
  announced_count_ = 0;
  credit_charge_.reset();
  prompt_ack_end_ = {};
  account_.cancel_wait();
  return_surplus();
}

bool ReceiveChannel::try_grant_early_credit(const wire::Data& data) {
  account_.grow_partially(0);
  if (partial_ || data.sequence != get_received().get_next() || get_data_cost(data) > get_grantable_bytes()) {
    return false;
  }
  granted_bytes_ += get_data_cost(data);
  return true;
}

Result<void> ReceiveChannel::handle_data(const wire::Data& data, TimePoint deadline, const BufferPool& pool,
                                         MapEpoch min_map_epoch, const MessageOrigin& origin) {
  const SequenceNumber expected = get_received().get_next();
  if (partial_ || data.sequence != expected) {
    return wire::make_protocol_error("sequence {} on channel {}, expected {}{}", data.sequence.value,
                                     data.channel, partial_ ? "the rest of " : "", expected.value);
  }
  const std::size_t cost = get_data_cost(data);
  if (cost > granted_bytes_) {
    return wire::make_protocol_error("a message of cost {} on channel {} exceeds the credit {}", cost,
                                     data.channel, granted_bytes_);
  }
  const std::size_t alignment_bytes = account_.get_budget().get_alignment_bytes();
  const std::size_t padded_cost =
      get_padded_cost(cost, get_padding_bytes(data.payload_size, alignment_bytes));
  if (account_.get_used_bytes() + padded_cost + get_credit_factor() * (granted_bytes_ - cost) >
      account_.get_capacity()) {
    return wire::make_protocol_error("a message of cost {} on channel {} uses the credit for one of cost {}",
                                     cost, data.channel, announced_cost_);
  }
  const std::size_t part_size = data.metadata_size > 0 ? data.metadata_size : data.payload_size;
  if (data.fragment.size() > part_size || data.fragment.empty() != (part_size == 0)) {
    return wire::make_protocol_error("a first fragment of {} bytes on channel {} starts a part of {} bytes",
                                     data.fragment.size(), data.channel, part_size);
  }
  Entry entry{.cost = static_cast<std::uint32_t>(padded_cost)};
  entry.message.header = MessageHeader(data.header);
  entry.message.channel = data.channel;
  entry.message.call_tag = {data.call_tag, deadline};
  entry.message.origin = origin;
  PayloadBuffer metadata;
  PayloadBuffer payload;
  if (!try_allocate_buffers(data, pool, alignment_bytes, metadata, payload))
    return make_error(ErrorCode::resource_exhausted, "out of memory");
  if (min_map_epoch.value != 0) {
    entry.message.min_map_epoch = min_map_epoch;
    entry.arrival_time = epoch_wait_.add_message(min_map_epoch);
  }
  if (data.metadata_size > 0 || data.fragment.size() < data.payload_size) {
    partial_ = std::make_unique<PartialMessage>(
        PartialMessage{std::move(metadata), std::move(payload), std::move(entry)});
  } else {
    std::copy(data.fragment.begin(), data.fragment.end(), payload.get_bytes().begin());
    entry.message.payload = std::move(payload).to_payload();
    add_entry(std::move(entry));
  }
  granted_bytes_ -= cost;
  account_.add_used_bytes(padded_cost);
  // Padding that was reserved and not used would keep other senders waiting if it counted as active.
  if (get_max_padded_cost(std::exchange(announced_cost_, 0)) > padded_cost) account_.clear_needed_bytes();
  account_.record_progress();
  return partial_ ? handle_continuation(data.fragment) : Result<void>();
}

inline void ReceiveChannel::add_entry(Entry&& entry) {
  announced_count_ = 0;
  const std::size_t payload_bytes = entry.message.payload.size();
  if (credit_charge_) [[unlikely]]
    entry.verdict.charge =
        std::exchange(credit_charge_, nullptr)->take_charge(payload_bytes + entry.message.metadata.size());
  entries_.push_back(std::move(entry));
  flow::Tenant* tenant = account_.get_tenant();
  if (tenant == nullptr) return;
  tenant->message_count.fetch_add(1, std::memory_order_relaxed);
  tenant->payload_bytes.fetch_add(payload_bytes, std::memory_order_relaxed);
  // A message behind one that waits must not be charged, because it could take what that one waits for.
  if ((is_waiting_for_tenant() || tenant->quota.is_limited()) && ++unadmitted_count_ == 1) admit_messages();
}

void ReceiveChannel::admit_messages() {
  for (; unadmitted_count_ > 0; --unadmitted_count_) {
    auto& [message, cost, arrival_time, verdict] = entries_[entries_.size() - unadmitted_count_];
    if (is_reply_tag(message.call_tag)) continue;
    const bool is_call = is_request_tag(message.call_tag);
    flow::TenantQuota::Charge charge;
    const flow::TenantQuota::Limit limit = account_.get_tenant()->quota.try_charge_request(
        message.channel, message.payload.size() + message.metadata.size(),
        is_call ? nullptr : wakeup_handler_, charge);
    if (limit != flow::TenantQuota::Limit::none && !is_call) return;
    verdict.charge = std::move(charge);
    if (limit == flow::TenantQuota::Limit::none) continue;
    verdict.reached_limit = limit;
    message.payload = message.metadata = {};
  }
}

void ReceiveChannel::cancel_tenant_wait() {
  credit_charge_.reset();
  if (is_waiting_for_tenant() && !account_.is_closed())
    account_.get_tenant()->quota.cancel_wait(account_.get_channel(), *wakeup_handler_);
}

wire::MutableBytes ReceiveChannel::get_unfilled_bytes() const {
  const wire::MutableBytes metadata = partial_->metadata.get_bytes();
  return partial_->offset < metadata.size()
             ? metadata.subspan(partial_->offset)
             : partial_->payload.get_bytes().subspan(partial_->offset - metadata.size());
}

Result<void> ReceiveChannel::handle_continuation(wire::Bytes fragment) {
  if (!partial_)
    return wire::make_protocol_error("CONTINUATION on channel {} without DATA", account_.get_channel());
  auto& [metadata, payload, entry, offset] = *partial_;
  const wire::MutableBytes rest = get_unfilled_bytes();
  if (fragment.size() > rest.size()) {
    return wire::make_protocol_error("a fragment of {} bytes on channel {} exceeds the remaining {}",
                                     fragment.size(), account_.get_channel(), rest.size());
  }
  if (fragment.data() != rest.data()) std::copy(fragment.begin(), fragment.end(), rest.begin());
  offset += fragment.size();
  account_.record_progress();
  if (offset < metadata.get_bytes().size() + payload.get_bytes().size()) return {};
  entry.message.metadata = std::move(metadata).to_payload();
  entry.message.payload = std::move(payload).to_payload();
  add_entry(std::move(entry));
  partial_.reset();
  return {};
}

void ReceiveChannel::announce_plain_message() {
  flow::Tenant* tenant = account_.get_tenant();
  if (tenant != nullptr && tenant->quota.is_limited() && !credit_charge_)
    credit_charge_ = std::make_unique<CreditCharge>(*tenant, account_.get_channel(), *wakeup_handler_);
}

void ReceiveChannel::handle_credit_request(const wire::CreditRequest& request,
                                           const flow::PeerCondition& peer) {
  // Frames are ordered, so granted_bytes_ is the sender's credit plus the grants still on their way to it.
  announced_cost_ = static_cast<std::uint32_t>(request.needed_bytes);
  needed_bytes_ = announced_cost_ > granted_bytes_ ? announced_cost_ : 0;
  announced_count_ = estimate_unsent_count(request, account_.get_used_bytes());
  if (account_.get_used_bytes() == 0) account_.record_progress();
  account_.set_stream(request.backlog_bytes / 2 > request.needed_bytes);
  serve_credit_request(peer);
  if (is_waiting_for_tenant() || (needed_bytes_ > 0 && is_credit_withheld())) return;
  // Credit that is too small for the message would only keep memory from other senders.
  if (account_.get_capacity() < account_.get_used_bytes() + get_max_padded_cost(needed_bytes_)) return;
  // Twice the backlog lets the next burst of this size start without a round trip.
  constexpr std::size_t kMaxBacklogBytes = std::size_t{8} << 20;
  account_.grow_partially(account_.get_used_bytes() +
                          2 * get_credit_factor() * std::min(request.backlog_bytes, kMaxBacklogBytes));
}

Result<void> ReceiveChannel::handle_credit_return(std::size_t returned_bytes) {
  if (returned_bytes > granted_bytes_) {
    return wire::make_protocol_error("returned_bytes {} exceeds the credit {}", returned_bytes,
                                     granted_bytes_);
  }
  granted_bytes_ -= returned_bytes;
  // The return may have crossed a grant. The rest is then too small for its message, and would keep the
  // repeated request waiting if it counted as active.
  account_.clear_needed_bytes();
  return_borrowed_surplus();
  return {};
}

void ReceiveChannel::serve_credit_request(const flow::PeerCondition& peer) {
  if (needed_bytes_ == 0 || is_waiting_for_tenant()) return account_.cancel_wait();
  has_blocked_message_ |= is_paused_;
  const bool is_ready = !is_paused_ && peer.is_responsive();
  if (credit_charge_ && !credit_charge_->try_charge_message(needed_bytes_, is_ready))
    return account_.cancel_wait();
  const std::size_t bytes = get_max_padded_cost(needed_bytes_);
  if (account_.try_grow_by(bytes, is_ready)) return account_.cancel_wait();
  if (!account_.should_queue(bytes)) return;
  const auto result =
      account_.wait_for_capacity(bytes, bytes, is_ready, peer.wakeup_handler, peer.last_answer);
  SEQLINK_ASSERT(result != flow::MemoryAccount::WaitResult::dismissed);
}

void ReceiveChannel::return_borrowed_surplus() {
  const bool keeps_standing = !account_.is_closed() && !account_.get_budget().is_above_lowest_watermark();
  account_.shrink_to(std::max(get_reserved_bytes() + account_.get_used_bytes(),
                              keeps_standing ? account_.get_standing_bytes() : 0));
}

std::size_t ReceiveChannel::take_grant() {
  const std::size_t grant_bytes = get_grantable_bytes();
  granted_bytes_ += grant_bytes;
  if (needed_bytes_ > 0 && granted_bytes_ >= needed_bytes_) {
    needed_bytes_ = 0;
    account_.cancel_wait();
    if (credit_charge_) credit_charge_->cancel_wait();
  }
  return grant_bytes;
}

void ReceiveChannel::write_ack(wire::FrameWriter& writer) {
  const std::size_t grant_bytes = take_grant();
  const SequenceNumber delivered = held_.get_delivered();
  if (std::exchange(acked_, delivered) != delivered || grant_bytes > 0) {
    writer.write_frame(wire::Ack{account_.get_channel(), delivered, grant_bytes});
  }
}

void ReceiveChannel::write_short_ack(wire::FrameWriter& writer) {
  writer.write_frame(
      wire::ShortAck{account_.get_channel(), static_cast<std::uint8_t>(count_unacked_messages())});
  short_acked_ = held_.get_delivered();
}

void ReceiveChannel::write_selective_acks(wire::FrameWriter& writer) {
  while (held_.has_unreported_release() && writer.get_free_size() >= wire::kSelectiveAckBytes) {
    const auto [first, last] = held_.take_released_range();
    writer.write_frame(wire::SelectiveAck{account_.get_channel(), first, last});
  }
}

void ReceiveChannel::handle_tick(const flow::PeerCondition& peer, Duration elapsed, TimePoint now) {
  if (!entries_.empty() && !is_paused_ && is_request_limited()) held_.add_stall_time(elapsed);
  if (!entries_.empty() && dispatch_work_number_ == 0) dispatch_work_number_ = take_work_number();
  epoch_wait_.handle_tick(elapsed, !entries_.empty() || partial_);
  if (!peer.is_connected) {
    if (needed_bytes_ == 0) return_surplus();
  } else {
    // The standing credit follows the number of sessions. An aligned inbox can have a rest that covers no
    // credit.
    if (needed_bytes_ == 0 && (!account_.is_borrowing() || get_grantable_bytes() == 0))
      return_borrowed_surplus();
    account_.grow_partially(0);
  }
  // A sender that waits in the budget's queue has nothing to do but to answer probes.
  if (needed_bytes_ > 0 && account_.get_used_bytes() == 0 && peer.is_responsive()) account_.record_progress();
  account_.handle_tick(peer, needed_bytes_ > 0, entries_.empty() && !partial_ && !is_paused_, elapsed, now);
  if (is_waiting_for_tenant()) account_.get_tenant()->quota.handle_tick(account_.get_channel(), now);
  if (credit_charge_) credit_charge_->handle_tick(needed_bytes_ == 0, elapsed, now);
  const bool is_ready = !is_paused_ && !is_credit_withheld() && peer.is_responsive();
  account_.update_blocked(is_ready ? get_max_padded_cost(needed_bytes_) : 0);
}

SequenceNumber ReceiveChannel::take_message(Message& message, std::uint64_t ticket, TenantVerdict* verdict) {
  const SequenceNumber sequence = held_.add_message(entries_[0].cost, entries_[0].message.call_tag, ticket);
  if (verdict != nullptr && account_.get_tenant() != nullptr) *verdict = std::move(entries_[0].verdict);
  message = entries_.pop_front().message;
  if (!is_paused_) dispatch_work_number_ = 0;
  return sequence;
}

void ReceiveChannel::release_message(SequenceNumber sequence, ReleasedBy released_by) {
  const std::size_t cost = held_.release_message(sequence, released_by);
  account_.remove_used_bytes(cost, /*is_oldest=*/sequence <= held_.get_delivered());
  account_.set_overtaken_bytes(held_.get_overtaken_bytes());
  if (!account_.try_keep_capacity()) return_borrowed_surplus();
}

void ReceiveChannel::free_confirmed_messages() {
  const std::size_t bytes = held_.free_confirmed_messages();
  if (bytes == 0) return;
  account_.remove_used_bytes(bytes);
  account_.set_overtaken_bytes(held_.get_overtaken_bytes());
  return_borrowed_surplus();
}

void ReceiveChannel::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  has_blocked_message_ = false;
  if (is_paused && dispatch_work_number_ == 0) dispatch_work_number_ = take_work_number();
}

void ReceiveChannel::discard_undispatched() {
  has_blocked_message_ = is_blocked_by_pause();
  unadmitted_count_ = 0;
  while (!entries_.empty()) {
    Message message;
    release_message(take_message(message));
  }
}

void ReceiveChannel::discard_partial_message() {
  if (!partial_) return;
  account_.remove_used_bytes(std::exchange(partial_, nullptr)->entry.cost, /*is_oldest=*/false);
  return_surplus();
}

void ReceiveChannel::rewind_to_dispatched() {
  cancel_tenant_wait();
  unadmitted_count_ = 0;
  compacted_ = {};
  discard_partial_message();
  while (!entries_.empty()) account_.remove_used_bytes(entries_.pop_front().cost, /*is_oldest=*/false);
  if (!is_paused_) dispatch_work_number_ = 0;
  return_surplus();
}

void ReceiveChannel::compact_payloads(bool has_pool) {
  // A payload of at least the alignment is aligned.
  const std::size_t alignment_bytes = account_.get_budget().get_alignment_bytes();
  const std::size_t max_bytes = alignment_bytes > PayloadCompactor::kAlignmentBytes
                                    ? std::min(PayloadCompactor::kMaxCopiedBytes, alignment_bytes - 1)
                                    : PayloadCompactor::kMaxCopiedBytes;
  PayloadCompactor compactor(has_pool ? 0 : max_bytes);
  const SequenceNumber dispatched = held_.get_dispatched();
  for (std::size_t index = std::max(compacted_, dispatched).value - dispatched.value;
       index < entries_.size() && compactor.can_add_message(); ++index) {
    if (compactor.add_message(entries_[index].message)) compacted_ = {dispatched.value + index + 1};
  }
}

void ReceiveChannel::close_channel() {
  cancel_tenant_wait();  // The messages that have waited are never dispatched.
  discard_partial_message();
  account_.close_account();
}

}  // namespace seqlink::session
