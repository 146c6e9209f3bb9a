#include "session/memory_budget.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace seqlink::session {
namespace {

std::size_t subtract_saturating(std::size_t left, std::size_t right) {
  return left > right ? left - right : 0;
}

}  // namespace

MemoryBudget::MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes)
    : reserve_size_(limit_bytes / 4),
      overflow_size_(get_message_cost(max_message_bytes)),
      pool_size_(limit_bytes - reserve_size_ - overflow_size_),
      reserve_free_(reserve_size_),
      overflow_free_(overflow_size_),
      pool_free_(pool_size_) {
  SEQLINK_ASSERT(reserve_size_ + overflow_size_ <= limit_bytes, "limit_bytes {} max_message_bytes {}",
                 limit_bytes, max_message_bytes);
}

std::size_t MemoryBudget::get_share_bytes(Channel channel) const {
  // Channel 0 gets 8 of a peer's 12 parts and the others 1 each, which leaves slack for new peers.
  constexpr std::size_t kMinPeerCount = 200;
  const std::size_t peer_count = std::max(kMinPeerCount, peer_count_.load(std::memory_order_relaxed));
  return reserve_size_ * (channel == 0 ? 8 : 1) / (12 * peer_count);
}

std::size_t MemoryBudget::get_reserve_offer(const Account& account, Channel channel) const {
  return std::min(reserve_free_, subtract_saturating(get_share_bytes(channel), account.reserve_bytes));
}

std::size_t MemoryBudget::get_pool_offer(const Account& account, Need need) const {
  if (exclusive_count_ > 0 && need < Need::deadlock) return 0;
  const std::size_t lendable = subtract_saturating(pool_free_, pool_size_ / 4);
  // The upper half of the pool is lent generously. Below that each stuck account takes 1/33 of what is
  // lendable, so 100 of them leave 4% of it.
  const std::size_t ordinary = std::max(lendable / 32, subtract_saturating(pool_free_, pool_size_ / 2) / 2);
  std::size_t allowance = 0;
  switch (need) {
    case Need::silent_peer:
      allowance = lendable / 32;
      break;
    case Need::ordinary:
      allowance = ordinary;
      break;
    case Need::dependent:
      allowance = 2 * ordinary;
      break;
    case Need::second_message:
      allowance = std::max(2 * ordinary, lendable / 2);
      break;
    case Need::first_message:
      return lendable - lendable / 4;
    case Need::waiting_peer:
      return std::max(subtract_saturating(lendable, pool_size_ / 8), lendable / 32);
    case Need::deadlock:
    case Need::exclusive:
      return pool_free_;
  }
  return std::min(lendable, subtract_saturating(allowance, account.pool_bytes + account.overflow_bytes));
}

bool MemoryBudget::try_grow_account(Account& account, Channel channel, std::size_t capacity, Need need) {
  const std::size_t missing = subtract_saturating(capacity, account.get_capacity());
  if (missing == 0 && !account.is_waiting) return true;
  const std::lock_guard lock(mutex_);
  set_exclusive(account, need == Need::exclusive);
  const std::size_t reserve_bytes = std::min(missing, get_reserve_offer(account, channel));
  std::size_t pool_bytes = missing - reserve_bytes;
  if (pool_bytes > get_pool_offer(account, need)) {
    const std::size_t overflow_bytes = pool_bytes - (need >= Need::deadlock ? pool_free_ : 0);
    if (need < Need::first_message || !try_take_overflow(account, overflow_bytes, need)) return false;
    pool_bytes -= overflow_bytes;
  }
  remove_waiter(account);
  take_bytes(account, reserve_bytes, pool_bytes);
  return true;
}

bool MemoryBudget::try_take_overflow(Account& account, std::size_t bytes, Need need) {
  if (!account.is_waiting) {
    account.is_waiting = true;
    overflow_waiters_.push_back(&account);
  }
  // In a deadlock, the first waiter may need the very bytes that only this account's progress can free.
  const bool is_next =
      need >= Need::deadlock || (overflow_waiters_.front() == &account && exclusive_count_ == 0);
  if (!is_next || bytes > overflow_free_) return false;
  overflow_free_ -= bytes;
  account.overflow_bytes += bytes;
  return true;
}

void MemoryBudget::grow_account_partially(Account& account, Channel channel, std::size_t capacity,
                                          bool may_borrow) {
  const std::size_t missing = subtract_saturating(capacity, account.get_capacity());
  if (missing == 0) return;
  const std::lock_guard lock(mutex_);
  const std::size_t reserve_bytes = std::min(missing, get_reserve_offer(account, channel));
  const std::size_t pool_offer = may_borrow ? get_pool_offer(account, Need::ordinary) : 0;
  take_bytes(account, reserve_bytes, std::min(missing - reserve_bytes, pool_offer));
}

void MemoryBudget::take_bytes(Account& account, std::size_t reserve_bytes, std::size_t pool_bytes) {
  reserve_free_ -= reserve_bytes;
  account.reserve_bytes += reserve_bytes;
  pool_free_ -= pool_bytes;
  account.pool_bytes += pool_bytes;
}

void MemoryBudget::shrink_account(Account& account, std::size_t capacity) {
  std::size_t surplus = subtract_saturating(account.get_capacity(), capacity);
  if (surplus == 0) return;
  const auto return_bytes = [&surplus](std::size_t& held_bytes, std::size_t& free_bytes) {
    const std::size_t bytes = std::min(surplus, held_bytes);
    held_bytes -= bytes;
    free_bytes += bytes;
    surplus -= bytes;
  };
  const std::lock_guard lock(mutex_);
  return_bytes(account.overflow_bytes, overflow_free_);
  return_bytes(account.pool_bytes, pool_free_);
  return_bytes(account.reserve_bytes, reserve_free_);
}

void MemoryBudget::cancel_wait(Account& account) {
  if (!account.is_waiting) return;
  const std::lock_guard lock(mutex_);
  remove_waiter(account);
}

void MemoryBudget::set_exclusive(Account& account, bool is_exclusive) {
  if (std::exchange(account.is_exclusive, is_exclusive)) --exclusive_count_;
  if (is_exclusive) ++exclusive_count_;
}

void MemoryBudget::remove_waiter(Account& account) {
  set_exclusive(account, false);
  if (std::exchange(account.is_waiting, false)) std::erase(overflow_waiters_, &account);
}

bool MemoryBudget::is_over_allowance(const Account& account) const {
  if (account.overflow_bytes > 0) return true;
  if (account.pool_bytes == 0) return false;
  const std::lock_guard lock(mutex_);
  return !overflow_waiters_.empty() || get_pool_offer(account, Need::dependent) == 0;
}

void MemoryBudget::add_used_bytes(std::size_t bytes) {
  const std::size_t used = used_bytes_.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  std::size_t peak = get_peak_bytes();
  while (used > peak && !peak_bytes_.compare_exchange_weak(peak, used, std::memory_order_relaxed)) {
  }
}

std::size_t MemoryBudget::get_borrowed_bytes() const {
  const std::lock_guard lock(mutex_);
  return pool_size_ - pool_free_ + overflow_size_ - overflow_free_;
}

}  // namespace seqlink::session
