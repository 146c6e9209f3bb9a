// Admits messages to one channel's send queue, and decides when a refused sender is told to retry.
//
// A refusal holds no memory and blocks no other message. A sender whose window is full waits for its own
// messages, and any other joins the budget's queue. Memory that is found for it is held for the retry only
// briefly, because the sender may have given up.
#pragma once

#include "flow/memory_account.h"

namespace seqlink::flow {

// Whether a writable event or a reset follows a send that has failed with `error`.
[[nodiscard]] inline bool is_refusal(ErrorCode error) {
  return error == ErrorCode::would_block || error == ErrorCode::unavailable;
}

class SendQuota {
 public:
  // Memory is held for a retry until the first tick after this time.
  static constexpr Duration kRetryTimeout = std::chrono::milliseconds(150);

  SendQuota(MemoryBudget& budget, Channel channel) : account_(budget, channel) {}

  // A success can also end the refusal, which the caller then reports like a result of try_end_refusal.
  [[nodiscard]] bool try_admit_message(std::size_t cost, const PeerCondition& peer);
  // Returns the total cost that try_admit_message is certain to admit. The account keeps that capacity, which
  // is within its standing bytes, until the next tick.
  [[nodiscard]] std::size_t reserve_capacity();
  // `is_oldest` is false if an earlier message stays.
  void release_messages(std::size_t cost, bool is_oldest = true);
  // Returns true if refused senders should retry.
  [[nodiscard]] bool try_end_refusal(const PeerCondition& peer, TimePoint now);
  // See MemoryAccount::handle_tick.
  void handle_tick(const PeerCondition& peer, bool is_blocked, bool may_exempt, Duration elapsed,
                   TimePoint now);

  [[nodiscard]] bool needs_tick() const {
    return has_refusal() || held_bytes_ > 0 || kept_capacity_ > 0 || account_.is_borrowing() ||
           paused_time_ != Duration::zero();
  }
  // A peer that has paused the channel may still receive messages, which the account takes for progress.
  [[nodiscard]] Duration get_stall_time() const { return std::max(account_.get_stall_time(), paused_time_); }
  [[nodiscard]] Duration get_paused_time() const { return paused_time_; }
  // The first tick after the last confirmation.
  [[nodiscard]] TimePoint get_release_time(TimePoint now) const { return has_release_ ? now : released_at_; }
  [[nodiscard]] bool has_refusal() const { return max_refused_cost_ > 0; }
  [[nodiscard]] MemoryAccount& get_account() { return account_; }
  [[nodiscard]] const MemoryAccount& get_account() const { return account_; }

 private:
  [[nodiscard]] bool try_find_capacity(std::size_t cost, const PeerCondition& peer);
  [[nodiscard]] bool try_grow_by(std::size_t bytes, const PeerCondition& peer);
  [[nodiscard]] MemoryAccount::WaitResult wait_in_queue(const PeerCondition& peer);
  void clear_refusal();
  void hold_for_retry(std::size_t cost, TimePoint now);
  void return_surplus();

  MemoryAccount account_;
  // A cost fits in 32 bits, which keeps a channel small.
  std::uint32_t held_bytes_ = 0;  // For a retry, until held_until_.
  std::uint32_t min_refused_cost_ = 0;
  std::uint32_t max_refused_cost_ = 0;
  std::uint32_t kept_capacity_ = 0;  // By reserve_capacity.
  // What remains of the messages that were queued at the refusal. Later, smaller ones do not delay it.
  std::size_t bytes_ahead_ = 0;
  TimePoint held_until_;
  TimePoint released_at_;
  bool has_release_ = false;  // Since the last tick.
  Duration paused_time_{};    // For how long the peer has reported a pause, and has confirmed nothing.
};

}  // namespace seqlink::flow
