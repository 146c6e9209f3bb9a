// One memory limit, shared by the channels of all sessions. See docs/internals/sessions.md#memory.
//
// 1/32 of the limit is divided into guaranteed shares, and an aligned inbox adds 1/48 for their paddings.
// The rest is a pool, lent under four rules:
// - Watermarks, against deadlock. A channel leaves room for one maximum-size message of each channel above
//   it, so the highest channel drains, then the one below it. In a send limit, stuck accounts that hold
//   less than three quarters never keep a message out: it may pass its watermark, and those above it move up.
// - Windows, against peers that stop one after another. The fuller the pool, the less an account may hold
//   when it asks for one more message.
// - The active limit, against peers that stop at once and against queueing delay. Active accounts hold at
//   most as much as is free, and a channel's at most what its DelayLimiter allows. A channel without any gets
//   one message. Others take turns by tenant, higher channels first. An account whose messages were timely
//   gets one message with a pass of the DelayLimiter, so that it does not wait for slow peers.
// - The tenant's share of an inbox, against a tenant with many sessions. It borrows only while it holds less
//   than three times what is free, or nothing on that channel.
//
// Invariant: the capacities of all accounts add up to at most the limit or, in a send limit, three quarters
// of it with the shares and one maximum-size message of each channel.
#pragma once

#include <atomic>
#include <map>

#include "common/mutex.h"
#include "flow/deferral_gate.h"
#include "flow/delay_limiter.h"
#include "flow/message_limits.h"
#include "flow/message_source.h"
#include "flow/peer_condition.h"
#include "flow/usage_counter.h"

namespace seqlink::flow {

// Whether an account's memory is expected to return.
enum class Activity : std::uint8_t {
  active,
  stalled,    // Not soon, so it does not count toward the active limit.
  abandoned,  // Not at all, so no waiter keeps its turn for it.
};

enum class BudgetKind : std::uint8_t { send, inbox };

// Thread-safe. Its mutex is held during WakeupHandler::schedule_wakeup.
class MemoryBudget {
 public:
  // Precondition: get_sufficient_limit returns `limit_bytes`. `alignment_bytes` is that of an inbox's
  // payloads.
  MemoryBudget(std::size_t limit_bytes, std::size_t max_message_bytes,
               std::span<const std::size_t> channel_max_bytes = {}, BudgetKind kind = BudgetKind::inbox,
               std::size_t alignment_bytes = 1);

  void add_session() { session_count_.fetch_add(1, std::memory_order_relaxed); }
  void remove_session() { session_count_.fetch_sub(1, std::memory_order_relaxed); }
  // What an account holds without windows or waiting, while the pool is below its channel's watermark.
  [[nodiscard]] std::size_t get_standing_bytes(Channel channel) const;
  // The part of that which is guaranteed. An aligned inbox adds one padding.
  [[nodiscard]] std::size_t get_share_bytes(Channel channel) const;
  [[nodiscard]] std::size_t get_alignment_bytes() const { return alignment_bytes_; }
  // The most memory that one byte of credit can take. An aligned payload is larger than its padding.
  [[nodiscard]] std::size_t get_credit_factor() const { return alignment_bytes_ > 1 ? 2 : 1; }
  // The unused credit on channel 0 that the standing bytes cover.
  [[nodiscard]] std::size_t get_standing_credit() const {
    return get_standing_bytes(0) / get_credit_factor();
  }
  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] const wire::MessageLimits& get_limits() const { return limits_; }
  [[nodiscard]] DeferralGate& get_deferral_gate() { return *gate_; }
  [[nodiscard]] const std::shared_ptr<InboxPressure>& get_pressure() const { return pressure_; }

  // What one channel of one session may defer: half of what the backlogs of stuck peers leave, so that each
  // further one takes less.
  [[nodiscard]] std::size_t get_max_backlog_bytes() const;

  // Whether an account whose peer is ready waits for memory on `channel`.
  [[nodiscard]] bool is_contended(Channel channel) const {
    return (contended_channels_ >> channel & 1U) != 0;
  }
  [[nodiscard]] bool is_contended() const { return contended_channels_ != 0; }
  // Whether an account or a session waits for memory, or soon may.
  [[nodiscard]] bool is_under_pressure() const { return is_contended() || is_short(); }
  // Whether a DelayLimiter has found a queue.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_.load(std::memory_order_relaxed); }
  // A client has lost its session because it held this budget's memory.
  void record_eviction(TimePoint now) { evicted_at_ = now; }
  [[nodiscard]] TimePoint get_eviction_time() const { return evicted_at_; }
  // Whether any account waits, or a session waits at the deferral gate, apart from those of `handler`.
  [[nodiscard]] bool has_other_waiter(const WakeupHandler& handler) const;
  // Whether more than half of channel 0's watermark is in use, apart from `excluded_bytes`.
  [[nodiscard]] bool is_short(std::size_t excluded_bytes = 0) const {
    return pool_bytes_ + get_deferred_bytes() > watermarks_[0] / 2 + excluded_bytes;
  }
  // Whether the pool uses room that is kept for higher channels, where no account may keep idle capacity.
  [[nodiscard]] bool is_above_lowest_watermark() const { return pool_bytes_ > watermarks_[0]; }
  // Whether the deferred and the accepted messages together do, apart from `excluded_bytes`.
  [[nodiscard]] bool is_full(std::size_t excluded_bytes = 0) const {
    return get_used_bytes() > watermarks_[0] + excluded_bytes;
  }

  // Bytes of messages that exist, deferred ones included.
  [[nodiscard]] std::size_t get_used_bytes() const { return usage_.get_bytes(); }
  [[nodiscard]] std::size_t get_peak_bytes() const { return usage_.get_peak_bytes(); }
  [[nodiscard]] std::size_t get_deferred_bytes() const { return gate_->get_deferred_bytes(); }
  // The capacity that accounts hold above their standing bytes.
  [[nodiscard]] std::size_t get_borrowed_bytes() const;

 private:
  friend class MemoryAccount;

  // What one account, or a grant that it has not taken yet, adds to the counters.
  struct Loan {
    std::size_t pool_bytes = 0;
    std::size_t borrowed_bytes = 0;       // The part above the standing bytes.
    std::size_t active_bytes = 0;         // The part of borrowed_bytes that messages need.
    std::size_t queued_bytes = 0;         // The same with stalled accounts and stalled messages.
    std::size_t returning_bytes = 0;      // borrowed_bytes, unless the account is abandoned.
    std::size_t stalled_share_bytes = 0;  // What a stalled account holds beside pool_bytes.
    std::size_t stuck_bytes = 0;          // pool_bytes, after kStuckTimeout without progress.
  };

  struct Waiter {
    enum class State : std::uint8_t { queued, granted, dismissed };

    WakeupHandler* handler = nullptr;
    Tenant* tenant = nullptr;
    State state = State::queued;
    std::size_t bytes = 0;
    std::size_t min_bytes = 0;
    bool is_ready = false;
    bool is_deferred = false;
    bool has_pass = false;
    Duration last_delay{};  // Of its account's messages.

    [[nodiscard]] Loan get_loan() const {
      const std::size_t active_bytes = has_pass ? 0 : bytes;
      return state == State::granted ? Loan{bytes, bytes, active_bytes, active_bytes, bytes} : Loan{};
    }
  };

  // A position in the queues of a channel.
  struct Ticket {
    std::uint64_t virtual_time = 0;
    std::uint32_t serial = 0;  // 0 means no ticket.
    Answer queue = Answer::none;

    auto operator<=>(const Ticket&) const = default;
  };

  // Start-time fair queuing among tenants. The waiters of one tenant are in FIFO order, as are all others.
  struct WaiterQueue {
    std::map<Ticket, Waiter> waiters;
    std::uint64_t virtual_time = 0;  // The highest of a served ticket.
    std::uint64_t end_time = 0;      // The highest at which an issued turn ends.
    std::uint32_t last_serial = 0;
  };

  struct ChannelPool {
    std::size_t pool_bytes = 0;
    std::size_t active_bytes = 0;
    std::size_t queued_bytes = 0;
    std::size_t queued_account_count = 0;
    DelayLimiter delay_limiter;
    // One for each Answer, and they take turns. So retries that are rejected again, on the same or on new
    // sessions, delay a session that gets replies by few messages.
    std::array<WaiterQueue, kAnswerCount> queues;
    std::size_t next_queue_index = 0;
    std::size_t waiter_count = 0;
    bool may_have_timely_waiter = false;

    [[nodiscard]] WaiterQueue& get_queue(Answer answer) { return queues[static_cast<std::size_t>(answer)]; }
  };

  [[nodiscard]] Ticket issue_ticket(Channel channel, Answer last_answer, Tenant* tenant, std::size_t bytes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] TenantMemory& get_memory(Tenant& tenant) const {
    return tenant.memory[static_cast<std::size_t>(kind_)];
  }
  // Whether an account of `tenant`, which may be null, may borrow more.
  [[nodiscard]] bool is_within_tenant_share(Tenant* tenant, Channel channel) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_eligible(const Waiter& waiter, Channel channel) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return waiter.state == Waiter::State::queued && waiter.is_ready &&
           is_within_tenant_share(waiter.tenant, channel);
  }

  void remove_used_bytes(std::uint8_t usage_part, std::size_t bytes);
  void update_gate() { gate_->update_gate(usage_, stuck_bytes_); }

  void replace_loan(Channel channel, Tenant* tenant, const Loan& previous, const Loan& next)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // What is free after the return of `returned_bytes`. `is_deferred`: the message is already counted.
  [[nodiscard]] std::size_t get_free_bytes(Channel channel, bool is_deferred,
                                           std::size_t returned_bytes = 0) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::size_t get_active_room(Channel channel) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool fits_active_limit(Channel channel, std::size_t bytes) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // An account's window while the pool is nearly empty, and its window otherwise.
  [[nodiscard]] std::size_t get_large_window(std::size_t excluded_bytes = 0) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::size_t get_small_window() const;
  // Wakes each waiter that it serves, except the caller.
  void serve_waiters(const Waiter* caller = nullptr) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_loan(Channel channel, Waiter& waiter, const Waiter* caller)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // While the channel has passes, serves the waiter with the lowest delay. `kept_bytes` stay free.
  void serve_timely_waiters(Channel channel, std::size_t kept_bytes, const Waiter* caller)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The bytes that the waiter's turn is for, or 0 if it is passed over.
  [[nodiscard]] std::size_t get_turn_bytes(const Waiter& waiter, Channel channel) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns false if a waiter keeps later ones from their turn.
  [[nodiscard]] bool serve_channel(Channel channel, const Waiter* caller)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  UsageCounter usage_;
  std::atomic<std::size_t> session_count_ = 0;
  std::atomic<TimePoint> evicted_at_{};
  // These five change only with mutex_ held.
  std::atomic<std::size_t> stuck_bytes_ = 0;
  std::atomic<std::size_t> active_bytes_ = 0;
  std::atomic<std::size_t> pool_bytes_ = 0;
  std::atomic<unsigned> contended_channels_ = 0;
  std::atomic<bool> is_overloaded_ = false;
  const BudgetKind kind_;
  const std::size_t limit_bytes_;
  const std::size_t stuck_limit_bytes_;  // Three quarters of a send limit, or 0.
  const std::size_t alignment_bytes_;
  const wire::MessageLimits limits_;
  const Watermarks watermarks_;
  const std::shared_ptr<DeferralGate> gate_;  // The gate of another messenger can outlive this budget.
  const std::shared_ptr<InboxPressure> pressure_ = std::make_shared<InboxPressure>();

  mutable Mutex mutex_;
  std::size_t free_share_bytes_ ABSL_GUARDED_BY(mutex_);
  std::size_t borrowed_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t returning_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t stalled_share_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::array<ChannelPool, kChannelCount> channels_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::flow
