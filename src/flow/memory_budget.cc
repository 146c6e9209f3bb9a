#include "flow/memory_budget.h"

#include <algorithm>

namespace seqlink::flow {
namespace {

// Fractions of the limit.
constexpr std::size_t kStandingDivisor = 4;
constexpr std::size_t kSharesDivisor = 32;
// Large windows add up to less than this, so 40 stuck peers with messages of 1/64 of the limit hold less than
// three quarters of it. One account can still hold two messages of 1/16.
constexpr std::size_t kLargeWindowDivisor = 7;
// A session's channels take 5 of its 6 parts, which leaves slack for new and ended sessions.
constexpr std::size_t kPartsPerSession = 6;

// 100 stuck accounts that take this fraction of the free pool, one after another, leave a fifth of it.
constexpr std::size_t kSmallWindowDivisor = 64;
// So one tenant leaves a quarter of the pool.
constexpr std::size_t kTenantShareFactor = 3;

// Only a share above the alignment gets a padding. So the paddings of a session take under 4 more parts: at
// most 4 paddings of under one part each, or 8 of under a quarter.
std::size_t get_total_share_bytes(std::size_t limit_bytes, std::size_t alignment_bytes) {
  constexpr std::size_t kPaddingPartsPerSession = 4;
  const std::size_t bytes = limit_bytes / kSharesDivisor;
  return alignment_bytes > 1 ? bytes + bytes / kPartsPerSession * kPaddingPartsPerSession : bytes;
}

Watermarks derive_watermarks(std::size_t limit_bytes, std::size_t alignment_bytes,
                             const wire::MessageLimits& limits) {
  Watermarks watermarks;
  std::size_t bytes = limit_bytes - get_total_share_bytes(limit_bytes, alignment_bytes);
  for (Channel channel = kChannelCount; channel-- > 0;) {
    watermarks[channel] = bytes;
    bytes = subtract_saturating(bytes, get_max_message_cost(limits, channel));
  }
  // Standing credit can stay unused indefinitely, and must leave room for every message.
  SEQLINK_ASSERT(bytes >= limit_bytes / kStandingDivisor, "limit_bytes {}", limit_bytes);
  return watermarks;
}

}  // namespace

MemoryBudget::MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes,
                           std::span<const std::size_t> channel_max_bytes, BudgetKind kind,
                           std::size_t alignment_bytes)
    : kind_(kind),
      limit_bytes_(limit_bytes),
      stuck_limit_bytes_(kind == BudgetKind::send ? limit_bytes - limit_bytes / 4 : 0),
      alignment_bytes_(alignment_bytes),
      limits_(derive_message_limits(limit_bytes, max_message_bytes, channel_max_bytes)),
      watermarks_(derive_watermarks(limit_bytes, alignment_bytes, limits_)),
      gate_(std::make_shared<DeferralGate>(limit_bytes, stuck_limit_bytes_, limits_, watermarks_)),
      free_share_bytes_(get_total_share_bytes(limit_bytes, alignment_bytes)) {
  for (ChannelPool& channel : channels_) channel.delay_limiter = DelayLimiter(limit_bytes);
}

std::size_t MemoryBudget::get_standing_bytes(Channel channel) const {
  constexpr std::size_t kMinSessionCount = 200;
  const std::size_t session_count =
      std::max(kMinSessionCount, session_count_.load(std::memory_order_relaxed));
  return get_channel_share(limit_bytes_ / (kStandingDivisor * kPartsPerSession * session_count), channel);
}

std::size_t MemoryBudget::get_share_bytes(Channel channel) const {
  // A small limit with few sessions still guarantees a message of 4 KiB, or the standing bytes.
  const std::size_t standing_bytes = get_standing_bytes(channel);
  const std::size_t session_count = std::max<std::size_t>(1, session_count_.load(std::memory_order_relaxed));
  const std::size_t small_share_bytes = get_channel_share(
      std::min(get_message_cost(4096), limit_bytes_ / (kSharesDivisor * kPartsPerSession * session_count)),
      channel);
  const std::size_t bytes =
      std::clamp(small_share_bytes, standing_bytes / (kSharesDivisor / kStandingDivisor), standing_bytes);
  // An announced message that is larger than the alignment also reserves one padding.
  return bytes > get_message_cost(alignment_bytes_) ? bytes + alignment_bytes_ - 1 : bytes;
}

std::size_t MemoryBudget::get_max_backlog_bytes() const {
  const std::size_t deferred_bytes = gate_->get_stuck_bytes();
  return subtract_saturating(watermarks_[0], deferred_bytes > 0 ? deferred_bytes + stuck_bytes_ : 0) / 2;
}

std::size_t MemoryBudget::get_borrowed_bytes() const {
  const MutexLock lock(mutex_);
  return borrowed_bytes_;
}

bool MemoryBudget::has_other_waiter(const WakeupHandler& handler) const {
  if (gate_->has_other_waiter(handler)) return true;
  const MutexLock lock(mutex_);
  for (const ChannelPool& channel : channels_) {
    for (const WaiterQueue& queue : channel.queues) {
      for (const auto& [ticket, waiter] : queue.waiters) {
        if (waiter.is_ready && waiter.handler != &handler) return true;
      }
    }
  }
  return false;
}

void MemoryBudget::remove_used_bytes(std::uint8_t usage_part, std::size_t bytes) {
  usage_.remove_bytes(usage_part, bytes);
  if (gate_->is_closed(0) || gate_->is_saturated()) update_gate();
}

void MemoryBudget::replace_loan(Channel channel, Tenant* tenant, const Loan& previous, const Loan& next) {
  if (tenant != nullptr) {
    get_memory(*tenant).borrowed_bytes += next.borrowed_bytes - previous.borrowed_bytes;
    get_memory(*tenant).channel_borrowed_bytes[channel] += next.borrowed_bytes - previous.borrowed_bytes;
  }
  pool_bytes_.store(pool_bytes_ + next.pool_bytes - previous.pool_bytes, std::memory_order_relaxed);
  borrowed_bytes_ += next.borrowed_bytes - previous.borrowed_bytes;
  active_bytes_.store(active_bytes_ + next.active_bytes - previous.active_bytes, std::memory_order_relaxed);
  stuck_bytes_.store(stuck_bytes_ + next.stuck_bytes - previous.stuck_bytes, std::memory_order_relaxed);
  returning_bytes_ += next.returning_bytes - previous.returning_bytes;
  stalled_share_bytes_ += next.stalled_share_bytes - previous.stalled_share_bytes;
  channels_[channel].pool_bytes += next.pool_bytes - previous.pool_bytes;
  channels_[channel].queued_bytes += next.queued_bytes - previous.queued_bytes;
  channels_[channel].queued_account_count +=
      (next.queued_bytes > 0 ? 1 : 0) - (previous.queued_bytes > 0 ? 1 : 0);
  channels_[channel].active_bytes += next.active_bytes - previous.active_bytes;
}

std::size_t MemoryBudget::get_free_bytes(Channel channel, bool is_deferred,
                                         std::size_t returned_bytes) const {
  // Deferred messages can exceed their watermark, and may wait for this channel. So they never stop it
  // wholly.
  const bool ignores_deferred = is_deferred || channels_[channel].pool_bytes == 0;
  const std::size_t held_bytes = pool_bytes_ + (ignores_deferred ? 0 : get_deferred_bytes());
  const std::size_t max_cost = get_max_message_cost(limits_, channel);
  // Lower channels that have passed their watermarks take no room from this one.
  std::size_t lower_bytes = 0;
  for (Channel lower = 0; lower < channel; ++lower) lower_bytes += channels_[lower].pool_bytes;
  const std::size_t free_bytes = subtract_saturating(
      std::max(watermarks_[channel], lower_bytes + max_cost) + returned_bytes, held_bytes);
  const bool is_filled_by_stalled =
      stuck_bytes_ > 0 && held_bytes - active_bytes_ + max_cost > watermarks_[channel];
  const bool may_overdraw =
      is_filled_by_stalled && held_bytes + stalled_share_bytes_ - returned_bytes < stuck_limit_bytes_;
  return may_overdraw ? std::max(free_bytes, max_cost) : free_bytes;
}

std::size_t MemoryBudget::get_active_room(Channel channel) const {
  // The messages of a few slow peers are no burst, and must not keep others waiting.
  constexpr std::size_t kMinBurstAccountCount = 8;
  const ChannelPool& pool = channels_[channel];
  std::size_t max_queued_bytes = pool.delay_limiter.get_limit_bytes();
  if (pool.queued_account_count >= kMinBurstAccountCount)
    max_queued_bytes = std::min(max_queued_bytes, pool.delay_limiter.get_burst_bytes());
  return std::min(subtract_saturating(watermarks_[0], pool_bytes_ + active_bytes_) / 2,
                  subtract_saturating(max_queued_bytes, pool.queued_bytes));
}

bool MemoryBudget::fits_active_limit(Channel channel, std::size_t bytes) const {
  return channels_[channel].active_bytes == 0 || bytes <= get_active_room(channel);
}

std::size_t MemoryBudget::get_large_window(std::size_t excluded_bytes) const {
  return subtract_saturating(limit_bytes_ / kLargeWindowDivisor + excluded_bytes, borrowed_bytes_);
}

std::size_t MemoryBudget::get_small_window() const {
  return subtract_saturating(watermarks_[0], pool_bytes_) / kSmallWindowDivisor;
}

// Higher channels go first: their messages complete work that is already in progress.
void MemoryBudget::serve_waiters(const Waiter* caller) {
  unsigned contended_channels = 0;
  bool is_overloaded = false;
  for (Channel channel = kChannelCount; channel-- > 0;) {
    if (!serve_channel(channel, caller)) contended_channels |= 1U << channel;
    is_overloaded |= channels_[channel].queued_bytes > 0 && channels_[channel].delay_limiter.is_limiting();
  }
  is_overloaded_.store(is_overloaded, std::memory_order_relaxed);
  contended_channels_.store(contended_channels, std::memory_order_relaxed);
  pressure_->is_under_pressure.store(is_under_pressure(), std::memory_order_relaxed);
}

MemoryBudget::Ticket MemoryBudget::issue_ticket(Channel channel, Answer last_answer, Tenant* tenant,
                                                std::size_t bytes) {
  WaiterQueue& queue = channels_[channel].get_queue(last_answer);
  if (queue.waiters.empty()) queue.virtual_time = queue.end_time;
  std::uint64_t start_time = queue.virtual_time + kVirtualTimePerTurn;
  std::uint64_t end_time = start_time;
  if (tenant != nullptr) {
    std::uint64_t& next_time =
        get_memory(*tenant).virtual_times[channel][static_cast<std::size_t>(last_answer)];
    start_time = std::max(queue.virtual_time, next_time);
    end_time = next_time = start_time + tenant->get_turn_duration(bytes);
  }
  queue.end_time = std::max(queue.end_time, end_time);
  queue.last_serial = std::max(queue.last_serial + 1, 1U);
  return {start_time, queue.last_serial, last_answer};
}

bool MemoryBudget::is_within_tenant_share(Tenant* tenant, Channel channel) const {
  if (tenant == nullptr || kind_ != BudgetKind::inbox) return true;
  const TenantMemory& memory = get_memory(*tenant);
  return memory.channel_borrowed_bytes[channel] == 0 ||
         memory.borrowed_bytes < kTenantShareFactor * subtract_saturating(watermarks_[channel], pool_bytes_);
}

std::size_t MemoryBudget::get_turn_bytes(const Waiter& waiter, Channel channel) const {
  if (!is_eligible(waiter, channel)) return 0;
  // A message that cannot fit beside the abandoned accounts must not block smaller ones.
  const std::size_t future_free_bytes = get_free_bytes(channel, waiter.is_deferred, returning_bytes_);
  if (waiter.bytes <= future_free_bytes) return waiter.bytes;
  return waiter.min_bytes <= future_free_bytes ? waiter.min_bytes : 0;
}

bool MemoryBudget::serve_channel(Channel channel, const Waiter* caller) {
  ChannelPool& pool = channels_[channel];
  if (pool.waiter_count == 0) return true;
  std::array<std::map<Ticket, Waiter>::iterator, kAnswerCount> positions;
  for (std::size_t index = 0; index < kAnswerCount; ++index)
    positions[index] = pool.queues[index].waiters.begin();
  for (std::size_t index = pool.next_queue_index, finished_count = 0; finished_count < kAnswerCount;) {
    WaiterQueue& queue = pool.queues[index];
    auto& position = positions[index];
    index = (index + 1) % kAnswerCount;
    while (position != queue.waiters.end() && get_turn_bytes(position->second, channel) == 0) ++position;
    finished_count = position == queue.waiters.end() ? finished_count + 1 : 0;
    if (finished_count > 0) continue;
    auto& [ticket, waiter] = *position;
    const std::size_t bytes = get_turn_bytes(waiter, channel);
    if (bytes > get_free_bytes(channel, waiter.is_deferred)) return false;
    if (!fits_active_limit(channel, bytes)) {
      serve_timely_waiters(channel, bytes, caller);
      if (waiter.state == Waiter::State::queued) return false;
      continue;
    }
    waiter.bytes = bytes;
    queue.virtual_time = std::max(queue.virtual_time, ticket.virtual_time);
    pool.next_queue_index = index;
    grant_loan(channel, waiter, caller);
  }
  return true;
}

void MemoryBudget::serve_timely_waiters(Channel channel, std::size_t kept_bytes, const Waiter* caller) {
  ChannelPool& pool = channels_[channel];
  while (pool.may_have_timely_waiter && pool.delay_limiter.has_pass()) {
    Waiter* fastest = nullptr;
    for (WaiterQueue& queue : pool.queues) {
      for (auto& [ticket, waiter] : queue.waiters) {
        if (is_eligible(waiter, channel) && (fastest == nullptr || waiter.last_delay < fastest->last_delay))
          fastest = &waiter;
      }
    }
    pool.may_have_timely_waiter = fastest != nullptr && pool.delay_limiter.is_timely(fastest->last_delay);
    if (!pool.may_have_timely_waiter ||
        fastest->bytes + kept_bytes > get_free_bytes(channel, fastest->is_deferred))
      return;
    pool.delay_limiter.take_pass();
    fastest->has_pass = true;
    grant_loan(channel, *fastest, caller);
  }
}

void MemoryBudget::grant_loan(Channel channel, Waiter& waiter, const Waiter* caller) {
  waiter.state = Waiter::State::granted;
  replace_loan(channel, waiter.tenant, {}, waiter.get_loan());
  if (&waiter != caller) waiter.handler->schedule_wakeup();
}

}  // namespace seqlink::flow
