// One memory limit, shared by the channels of all peers. Thread-safe; its mutex is a leaf lock.
//
// The limit has three parts:
// - The reserve, a quarter, holds each account's guaranteed share.
// - The overflow holds one maximum-size message. It serves, in FIFO order, accounts that can make no
//   progress otherwise, so every message gets through eventually.
// - The pool is the rest. An account may borrow a fraction of what is free, so stuck accounts leave space.
//   Its last quarter is lent only in a deadlock.
//
// Invariant: the capacities of all accounts add up to at most the limit.
#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <mutex>

#include "seqlink/message.h"

namespace seqlink::session {

[[nodiscard]] inline std::size_t get_message_cost(std::size_t payload_size) {
  return payload_size + kMessageOverheadBytes;
}

class MemoryBudget {
 public:
  struct Account {
    std::size_t reserve_bytes = 0;
    std::size_t pool_bytes = 0;
    std::size_t overflow_bytes = 0;
    bool is_waiting = false;    // In the queue for the overflow.
    bool is_exclusive = false;  // Waiting with Need::exclusive.

    [[nodiscard]] std::size_t get_capacity() const { return reserve_bytes + pool_bytes + overflow_bytes; }
  };

  // How much of the free pool an account may take, from least to most.
  enum class Need {
    silent_peer,  // New work for a peer that may be stuck.
    ordinary,
    dependent,       // A reply or forward: twice the ordinary allowance.
    second_message,  // Keeps large messages pipelined.
    first_message,   // The account is empty. May wait for the overflow.
    waiting_peer,    // A dependent message to a peer that waits for acks itself. May wait for the overflow.
    deadlock,        // Any free byte of the pool and the overflow, ahead of the accounts that wait.
    exclusive,       // Like deadlock. While it waits, nothing is lent for a need below deadlock.
  };

  // Precondition: get_message_cost(max_message_bytes) <= limit_bytes * 3 / 4.
  MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes);

  void add_peer() { peer_count_.fetch_add(1, std::memory_order_relaxed); }
  void remove_peer() { peer_count_.fetch_sub(1, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_share_bytes(Channel channel) const;
  // What all accounts together can borrow.
  [[nodiscard]] std::size_t get_shared_bytes() const { return pool_size_ + overflow_size_; }
  [[nodiscard]] std::size_t get_max_message_bytes() const { return overflow_size_ - kMessageOverheadBytes; }

  // Raises the account's capacity to `capacity`, or changes nothing and returns false. After a failure with
  // a need that may wait, the caller must retry periodically or call cancel_wait.
  [[nodiscard]] bool try_grow_account(Account& account, Channel channel, std::size_t capacity, Need need);
  // Raises the capacity towards `capacity`, as far as the share and, if allowed, ordinary borrowing go.
  void grow_account_partially(Account& account, Channel channel, std::size_t capacity, bool may_borrow);
  void shrink_account(Account& account, std::size_t capacity);
  void cancel_wait(Account& account);
  // Whether the account should give borrowed capacity back instead of reusing it.
  [[nodiscard]] bool is_over_allowance(const Account& account) const;

  // Bytes of messages that exist, which is at most the sum of the capacities.
  void add_used_bytes(std::size_t bytes);
  void remove_used_bytes(std::size_t bytes) { used_bytes_.fetch_sub(bytes, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_peak_bytes() const { return peak_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_borrowed_bytes() const;

 private:
  [[nodiscard]] std::size_t get_reserve_offer(const Account& account, Channel channel) const;
  [[nodiscard]] std::size_t get_pool_offer(const Account& account, Need need) const;
  [[nodiscard]] bool try_take_overflow(Account& account, std::size_t bytes, Need need);
  void take_bytes(Account& account, std::size_t reserve_bytes, std::size_t pool_bytes);
  void remove_waiter(Account& account);
  void set_exclusive(Account& account, bool is_exclusive);

  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::size_t> peak_bytes_ = 0;
  std::atomic<std::size_t> peer_count_ = 0;
  const std::size_t reserve_size_;
  const std::size_t overflow_size_;
  const std::size_t pool_size_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::size_t reserve_free_;
  std::size_t overflow_free_;
  std::size_t pool_free_;
  std::size_t exclusive_count_ = 0;
  std::deque<const Account*> overflow_waiters_;
};

}  // namespace seqlink::session
