#include "session/memory_budget.h"

#include <algorithm>
#include <bitset>
#include <utility>

namespace seqlink::session {
namespace {

// Fractions of the limit.
constexpr std::size_t kSharesDivisor = 4;
constexpr std::size_t kLargePayloadDivisor = 16;
constexpr std::size_t kSmallPayloadDivisor = 256;
constexpr std::size_t kMetadataDivisor = 256;

std::size_t subtract_saturating(std::size_t left, std::size_t right) {
  return left > right ? left - right : 0;
}

std::size_t get_reserve_bytes(const wire::MessageLimits& limits, Channel channel) {
  return 2 * get_message_cost(std::size_t{limits.payload_bytes[channel]} + limits.metadata_bytes);
}

std::size_t sum_reserve_bytes(const wire::MessageLimits& limits) {
  std::size_t bytes = 0;
  for (Channel channel = 0; channel < kChannelCount; ++channel) bytes += get_reserve_bytes(limits, channel);
  return bytes;
}

}  // namespace

wire::MessageLimits derive_message_limits(std::size_t limit_bytes, std::size_t max_message_bytes,
                                          std::span<const std::size_t> channel_max_bytes) {
  wire::MessageLimits limits;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const bool is_large = channel < kFirstSmallChannel && channel_max_bytes.empty();
    const std::size_t default_bytes =
        std::min(max_message_bytes, limit_bytes / (is_large ? kLargePayloadDivisor : kSmallPayloadDivisor));
    limits.payload_bytes[channel] = static_cast<std::uint32_t>(
        channel < channel_max_bytes.size() ? channel_max_bytes[channel] : default_bytes);
  }
  limits.metadata_bytes =
      static_cast<std::uint32_t>(std::min(kMaxMetadataBytes, limit_bytes / kMetadataDivisor));
  return limits;
}

std::size_t get_sufficient_limit(std::size_t limit_bytes, std::size_t max_message_bytes,
                                 std::span<const std::size_t> channel_max_bytes) {
  // The reserves that are fractions of the limit grow with it.
  while (true) {
    const std::size_t reserve_bytes =
        sum_reserve_bytes(derive_message_limits(limit_bytes, max_message_bytes, channel_max_bytes));
    const std::size_t needed_bytes = reserve_bytes + reserve_bytes / 16;
    if (needed_bytes <= limit_bytes) return limit_bytes;
    limit_bytes = needed_bytes;
  }
}

MemoryBudget::MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes,
                           std::span<const std::size_t> channel_max_bytes)
    : limits_(derive_message_limits(limit_bytes, max_message_bytes, channel_max_bytes)),
      // The pool gets at least a third of what the reserves leave.
      shares_size_(
          std::min(limit_bytes / kSharesDivisor, (limit_bytes - sum_reserve_bytes(limits_)) / 3 * 2)),
      shares_free_(shares_size_),
      pool_size_(limit_bytes - sum_reserve_bytes(limits_) - shares_size_),
      pool_free_(pool_size_) {
  SEQLINK_ASSERT(sum_reserve_bytes(limits_) <= limit_bytes, "limit_bytes {}", limit_bytes);
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    reserves_[channel].size_bytes = get_reserve_bytes(limits_, channel);
}

std::size_t MemoryBudget::get_share_bytes(Channel channel) const {
  // A session's channels take 5 of its 6 parts, which leaves slack for new and ended sessions.
  constexpr std::size_t kPartsPerSession = 6;
  constexpr std::size_t kMinSessionCount = 200;
  const std::size_t session_count =
      std::max(kMinSessionCount, session_count_.load(std::memory_order_relaxed));
  return get_channel_share(shares_size_ / (kPartsPerSession * session_count), channel);
}

std::size_t MemoryBudget::get_borrowed_bytes() const {
  const MutexLock lock(mutex_);
  std::size_t bytes = pool_size_ - pool_free_;
  for (const Reserve& reserve : reserves_) bytes += reserve.lent_bytes;
  return bytes;
}

std::size_t MemoryBudget::get_pool_allowance(AllocationPriority priority) const {
  // 100 stuck accounts that take this much, one after another, leave a fifth of what was free.
  constexpr std::size_t kStuckAccountDivisor = 64;
  const std::size_t small_allowance = pool_free_ / kStuckAccountDivisor;
  const std::size_t upper_half_free = subtract_saturating(pool_free_, pool_size_ / 2);
  if (priority == AllocationPriority::silent_peer) return small_allowance;
  if (priority == AllocationPriority::window) return std::max(small_allowance, upper_half_free);
  return priority == AllocationPriority::second_message ? pool_free_ : pool_size_;
}

void MemoryBudget::serve_waiters(const Waiter* caller) {
  std::bitset<kChannelCount> is_reserve_claimed;
  bool is_contended = false;
  for (auto& [ticket, waiter] : waiters_) {
    if (waiter.state != Waiter::State::queued || !waiter.ready_at) continue;
    if (waiter.bytes <= pool_free_) {
      pool_free_ -= waiter.bytes;
      waiter.state = Waiter::State::granted_from_pool;
    } else if (!is_reserve_claimed[waiter.channel]) {
      is_reserve_claimed[waiter.channel] = !serve_from_reserve(waiter);
    }
    if (waiter.state == Waiter::State::queued) {
      is_contended = true;
    } else if (&waiter != caller) {
      waiter.handler->schedule_wakeup();
    }
  }
  is_contended_.store(is_contended, std::memory_order_relaxed);
}

bool MemoryBudget::serve_from_reserve(Waiter& waiter) {
  Reserve& reserve = get_reserve(waiter.channel);
  const std::size_t usable_bytes = reserve.size_bytes - reserve.stalled_bytes;
  const std::size_t moving_bytes = reserve.lent_bytes - reserve.stalled_bytes;
  // Otherwise smaller messages to slow handlers could keep the reserve too full for this one indefinitely.
  if (waiter.bytes > usable_bytes && waiter.ready_at < reserve.drain_deadline) return false;
  const std::size_t bytes = waiter.bytes <= usable_bytes ? waiter.bytes : waiter.min_bytes;
  if (bytes > usable_bytes) return true;
  if (moving_bytes > 0 && moving_bytes + bytes > usable_bytes / 2) return false;
  // The peer may have stopped together with the stalled ones. Its next ping decides.
  if (reserve.stalled_bytes > 0 && waiter.ready_at < reserve.stalled_at) return false;
  reserve.lent_bytes += bytes;
  waiter.bytes = bytes;
  waiter.state = Waiter::State::granted_from_reserve;
  return true;
}

MemoryAccount::~MemoryAccount() {
  is_closed_ = true;
  cancel_wait();
  if (used_bytes_ > 0) remove_used_bytes(used_bytes_);
  shrink_to(0);
}

void MemoryAccount::add_used_bytes(std::size_t bytes) {
  used_bytes_ += bytes;
  const std::size_t total = budget_.used_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  std::size_t peak = budget_.get_peak_bytes();
  while (total > peak && !budget_.peak_bytes_.compare_exchange_weak(peak, total, std::memory_order_relaxed)) {
  }
}

void MemoryAccount::remove_used_bytes(std::size_t bytes) {
  used_bytes_ -= bytes;
  budget_.used_bytes_.fetch_sub(bytes, std::memory_order_relaxed);
  record_progress();
}

void MemoryAccount::take_share() {
  const std::size_t bytes =
      std::min(budget_.shares_free_, subtract_saturating(budget_.get_share_bytes(channel_), share_bytes_));
  budget_.shares_free_ -= bytes;
  share_bytes_ += bytes;
}

std::size_t MemoryAccount::get_pool_offer(AllocationPriority priority) const {
  return std::min(budget_.pool_free_,
                  subtract_saturating(budget_.get_pool_allowance(priority), pool_bytes_ + reserve_bytes_));
}

bool MemoryAccount::try_grow(std::size_t capacity, AllocationPriority priority) {
  if (capacity <= get_capacity()) return true;
  const MutexLock lock(budget_.mutex_);
  take_share();
  const std::size_t missing_bytes = subtract_saturating(capacity, get_capacity());
  if (missing_bytes > get_pool_offer(priority)) return false;
  budget_.pool_free_ -= missing_bytes;
  pool_bytes_ += missing_bytes;
  return true;
}

void MemoryAccount::grow_partially(std::size_t capacity) {
  if (capacity <= get_capacity() && share_bytes_ >= budget_.get_share_bytes(channel_)) return;
  const MutexLock lock(budget_.mutex_);
  take_share();
  const std::size_t bytes =
      std::min(subtract_saturating(capacity, get_capacity()), get_pool_offer(AllocationPriority::window));
  budget_.pool_free_ -= bytes;
  pool_bytes_ += bytes;
}

void MemoryAccount::shrink_to(std::size_t capacity) {
  if (capacity >= get_capacity()) return;
  if (!is_closed_) capacity = std::max(capacity, std::min(share_bytes_, budget_.get_share_bytes(channel_)));
  std::size_t surplus_bytes = get_capacity() - capacity;
  if (surplus_bytes == 0) return;
  const auto take_surplus = [&surplus_bytes](std::size_t& held_bytes) {
    const std::size_t bytes = std::min(surplus_bytes, held_bytes);
    held_bytes -= bytes;
    surplus_bytes -= bytes;
    return bytes;
  };
  const MutexLock lock(budget_.mutex_);
  MemoryBudget::Reserve& reserve = budget_.get_reserve(channel_);
  const std::size_t reserve_bytes = take_surplus(reserve_bytes_);
  reserve.lent_bytes -= reserve_bytes;
  if (is_stalled_) reserve.stalled_bytes -= reserve_bytes;
  budget_.pool_free_ += take_surplus(pool_bytes_);
  budget_.shares_free_ += take_surplus(share_bytes_);
  budget_.serve_waiters();
}

bool MemoryAccount::is_over_allowance() const {
  if (!is_borrowing()) return false;
  if (reserve_bytes_ > 0 || budget_.is_contended()) return true;
  const MutexLock lock(budget_.mutex_);
  // The factor is hysteresis: a window's own bytes lower its allowance.
  return pool_bytes_ > 2 * budget_.get_pool_allowance(AllocationPriority::window);
}

MemoryAccount::WaitResult MemoryAccount::wait_for_capacity(std::size_t bytes, std::size_t min_bytes,
                                                           std::optional<TimePoint> ready_at,
                                                           WakeupHandler& handler) {
  using State = MemoryBudget::Waiter::State;
  const MutexLock lock(budget_.mutex_);
  if (ticket_ == 0) ticket_ = ++budget_.last_ticket_;
  const auto entry = budget_.waiters_.try_emplace(ticket_, MemoryBudget::Waiter{&handler, channel_}).first;
  MemoryBudget::Waiter& waiter = entry->second;
  const std::tuple request(bytes, min_bytes, ready_at);
  if (auto queued = std::tie(waiter.bytes, waiter.min_bytes, waiter.ready_at);
      waiter.state == State::queued && queued != request) {
    queued = request;
    budget_.serve_waiters(&waiter);
  }
  is_waiting_ = waiter.state == State::queued;
  if (is_waiting_) return WaitResult::queued;
  const MemoryBudget::Waiter result = budget_.waiters_.extract(entry).mapped();
  if (result.state == State::dismissed) return WaitResult::dismissed;
  if (std::exchange(is_stalled_, false)) budget_.get_reserve(channel_).stalled_bytes -= reserve_bytes_;
  (result.state == State::granted_from_pool ? pool_bytes_ : reserve_bytes_) += result.bytes;
  ticket_ = 0;
  idle_tick_count_ = 1;  // A grant is no evidence that the peer runs.
  return WaitResult::granted;
}

void MemoryAccount::cancel_wait() {
  using State = MemoryBudget::Waiter::State;
  if (!std::exchange(is_waiting_, false)) return;
  const MutexLock lock(budget_.mutex_);
  const MemoryBudget::Waiter waiter = budget_.waiters_.extract(std::exchange(ticket_, 0)).mapped();
  if (waiter.state == State::granted_from_pool) budget_.pool_free_ += waiter.bytes;
  if (waiter.state == State::granted_from_reserve) budget_.get_reserve(channel_).lent_bytes -= waiter.bytes;
  budget_.serve_waiters();
}

void MemoryAccount::dismiss_waiters() {
  using State = MemoryBudget::Waiter::State;
  const MutexLock lock(budget_.mutex_);
  for (auto& [ticket, waiter] : budget_.waiters_) {
    if (waiter.state != State::queued || waiter.channel != channel_ || !waiter.ready_at) continue;
    waiter.state = State::dismissed;
    waiter.handler->schedule_wakeup();
  }
}

void MemoryAccount::handle_tick(TimePoint now, bool is_peer_responsive) {
  // Whole ticks without progress. A peer that answers is given time for its handler.
  constexpr int kResponsiveStallTickCount = 4;
  if (idle_tick_count_ <= kResponsiveStallTickCount) ++idle_tick_count_;
  set_stalled(reserve_bytes_ > 0 && idle_tick_count_ > (is_peer_responsive ? kResponsiveStallTickCount : 1),
              is_peer_responsive, now);
}

void MemoryAccount::close_account(TimePoint now) {
  is_closed_ = true;
  cancel_wait();
  shrink_to(used_bytes_);
  set_stalled(reserve_bytes_ > 0, false, now);
}

void MemoryAccount::set_stalled(bool is_stalled, bool is_peer_responsive, TimePoint now) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  const MutexLock lock(budget_.mutex_);
  MemoryBudget::Reserve& reserve = budget_.get_reserve(channel_);
  if (is_stalled) {
    reserve.stalled_bytes += reserve_bytes_;
    reserve.stalled_at = std::max(reserve.stalled_at, now);
    constexpr Duration kSlowHandlerTimeout = std::chrono::seconds(10);
    if (is_peer_responsive) reserve.drain_deadline = reserve.stalled_at + kSlowHandlerTimeout;
  } else {
    reserve.stalled_bytes -= reserve_bytes_;
  }
  budget_.serve_waiters();
}

}  // namespace seqlink::session
