// One memory limit, shared by the channels of all sessions. See docs/internals/sessions.md#memory.
//
// - The shares, up to a quarter of the limit, give each account a little memory that no other can take.
// - The pool is lent to any account that asks while it has room.
// - Each channel has a reserve of two maximum-size messages, lent in FIFO order to accounts that have nothing
//   else to wait for.
//
// No deadlock: only messages of channel c hold its reserve, and they wait only for higher channels.
// No starvation by stuck peers: accounts that move hold at most half of a reserve, so however many stop at
// once, the other half is free. It is lent only for peers that have answered a ping since that stall was
// detected.
//
// Invariant: the capacities of all accounts add up to at most the limit.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "common/mutex.h"
#include "session/peer_host.h"
#include "wire/parameters.h"

namespace seqlink::session {

// The channels from this one on have smaller shares and a smaller maximum message.
inline constexpr Channel kFirstSmallChannel = 4;

[[nodiscard]] inline std::size_t get_message_cost(std::size_t body_size) {
  return body_size + kMessageOverheadBytes;
}
[[nodiscard]] inline std::size_t get_message_cost(const Message& message) {
  return get_message_cost(message.payload.size() + message.metadata.size());
}
[[nodiscard]] inline std::size_t get_channel_share(std::size_t channel_0_share_bytes, Channel channel) {
  return channel < kFirstSmallChannel ? channel_0_share_bytes : channel_0_share_bytes / 4;
}
// The arguments are those of MessengerConfig. Channels beyond `channel_max_bytes` get a fraction of the
// limit.
[[nodiscard]] wire::MessageLimits derive_message_limits(std::size_t limit_bytes,
                                                        std::size_t max_message_bytes,
                                                        std::span<const std::size_t> channel_max_bytes = {});
// The lowest limit from `limit_bytes` on that holds every channel's reserve, and 1/16 more for the shares and
// the pool.
[[nodiscard]] std::size_t get_sufficient_limit(std::size_t limit_bytes, std::size_t max_message_bytes,
                                               std::span<const std::size_t> channel_max_bytes);

// How much of the free pool an account may take, from least to most.
enum class AllocationPriority { silent_peer, window, second_message, first_message };

// Thread-safe. Its mutex is held during WakeupHandler::schedule_wakeup.
class MemoryBudget {
 public:
  // Precondition: get_sufficient_limit returns `limit_bytes`.
  MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes,
               std::span<const std::size_t> channel_max_bytes = {});

  void add_session() { session_count_.fetch_add(1, std::memory_order_relaxed); }
  void remove_session() { session_count_.fetch_sub(1, std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_share_bytes(Channel channel) const;
  [[nodiscard]] const wire::MessageLimits& get_limits() const { return limits_; }
  // Whether an account whose peer is ready waits for memory.
  [[nodiscard]] bool is_contended() const { return is_contended_.load(std::memory_order_relaxed); }

  // Bytes of messages that exist, which is at most the sum of the capacities.
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_peak_bytes() const { return peak_bytes_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t get_borrowed_bytes() const;

 private:
  friend class MemoryAccount;

  struct Reserve {
    std::size_t size_bytes = 0;
    std::size_t lent_bytes = 0;
    std::size_t stalled_bytes = 0;  // The part of lent_bytes that stalled accounts hold.
    TimePoint stalled_at;           // When the latest of those stalls was detected.
    TimePoint drain_deadline;  // Until then, stalled accounts whose peers answer pings may be merely slow.
  };

  struct Waiter {
    enum class State { queued, granted_from_pool, granted_from_reserve, dismissed };

    WakeupHandler* handler = nullptr;
    Channel channel = 0;
    State state = State::queued;
    std::size_t bytes = 0;
    std::size_t min_bytes = 0;
    std::optional<TimePoint> ready_at;
  };

  [[nodiscard]] Reserve& get_reserve(Channel channel) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return reserves_[channel];
  }
  // What an account may hold of the pool in total.
  [[nodiscard]] std::size_t get_pool_allowance(AllocationPriority priority) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Wakes each waiter that it serves, except the caller.
  void serve_waiters(const Waiter* caller = nullptr) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if later waiters must leave the reserve to this one.
  [[nodiscard]] bool serve_from_reserve(Waiter& waiter) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<std::size_t> used_bytes_ = 0;
  std::atomic<std::size_t> peak_bytes_ = 0;
  std::atomic<std::size_t> session_count_ = 0;
  std::atomic<bool> is_contended_ = false;
  const wire::MessageLimits limits_;
  const std::size_t shares_size_;

  mutable Mutex mutex_;
  std::size_t shares_free_ ABSL_GUARDED_BY(mutex_);
  std::size_t pool_size_ ABSL_GUARDED_BY(mutex_);
  std::size_t pool_free_ ABSL_GUARDED_BY(mutex_);
  std::array<Reserve, kChannelCount> reserves_ ABSL_GUARDED_BY(mutex_);
  std::map<std::uint64_t, Waiter> waiters_ ABSL_GUARDED_BY(mutex_);  // By ticket.
  std::uint64_t last_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
};

// What one channel of one session holds of a budget. Guarded like its Peer. Invariant: used bytes <=
// capacity.
class MemoryAccount {
 public:
  enum class WaitResult { queued, granted, dismissed };

  MemoryAccount(MemoryBudget& budget, Channel channel) : budget_(budget), channel_(channel) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  // An account that is closed and empty may outlive its budget.
  ~MemoryAccount();

  void add_used_bytes(std::size_t bytes);
  void remove_used_bytes(std::size_t bytes);

  // Raises the capacity to `capacity`, or only to the guaranteed share and returns false.
  [[nodiscard]] bool try_grow(std::size_t capacity, AllocationPriority priority);
  // Raises the capacity to the guaranteed share, and towards `capacity` as far as a window may borrow.
  void grow_partially(std::size_t capacity);
  // Lowers the capacity to `capacity`. Until it is closed, the account keeps its guaranteed share.
  void shrink_to(std::size_t capacity);
  // Whether the account should return borrowed capacity instead of reusing it.
  [[nodiscard]] bool is_over_allowance() const;

  // Joins the queue for `bytes` more capacity, updates that request, or takes its result. If stalled accounts
  // leave no room for `bytes`, the grant is `min_bytes`. `ready_at` is when the peer was last known to be
  // ready for the message; without it, the account keeps its position and is passed over.
  [[nodiscard]] WaitResult wait_for_capacity(std::size_t bytes, std::size_t min_bytes,
                                             std::optional<TimePoint> ready_at, WakeupHandler& handler);
  void cancel_wait();
  // Dismisses the other waiters of this channel. One that waits again regains its position.
  void dismiss_waiters();

  void record_progress() { idle_tick_count_ = 0; }
  // Counts as progress only while the peer answers pings, because the kernel of a paused one takes bytes too.
  void record_write() { idle_tick_count_ = std::min<std::uint8_t>(idle_tick_count_, 1); }
  void handle_tick(TimePoint now, bool is_peer_responsive);
  // The session has ended, so the account gets no more ticks and only shrinks.
  void close_account(TimePoint now);

  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::size_t get_capacity() const { return share_bytes_ + pool_bytes_ + reserve_bytes_; }
  [[nodiscard]] std::size_t get_share_bytes() const { return share_bytes_; }
  [[nodiscard]] bool is_borrowing() const { return pool_bytes_ + reserve_bytes_ > 0; }
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Whether the budget's decisions depend on the liveness of this account's peer.
  [[nodiscard]] bool needs_ping() const { return is_waiting_ || reserve_bytes_ > 0; }
  [[nodiscard]] Channel get_channel() const { return channel_; }
  [[nodiscard]] const MemoryBudget& get_budget() const { return budget_; }

 private:
  void take_share() ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  [[nodiscard]] std::size_t get_pool_offer(AllocationPriority priority) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(budget_.mutex_);
  void set_stalled(bool is_stalled, bool is_peer_responsive, TimePoint now);

  MemoryBudget& budget_;
  std::size_t used_bytes_ = 0;
  std::size_t share_bytes_ = 0;
  std::size_t pool_bytes_ = 0;
  std::size_t reserve_bytes_ = 0;
  std::uint64_t ticket_ = 0;  // The position in the queue, or 0.
  const Channel channel_;
  std::uint8_t idle_tick_count_ = 0;
  bool is_waiting_ = false;
  bool is_stalled_ = false;
  bool is_closed_ = false;
};

}  // namespace seqlink::session
