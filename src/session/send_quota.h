// Admits messages to one channel's send queue, and decides when a refused sender is told to retry.
//
// A refusal holds no memory and blocks no other message. The sender first waits for the messages that were
// queued at that time. If memory is still short after their confirmation, it joins the budget's queue. Memory
// that is found for it is held for the retry only briefly, because the sender may have given up.
#pragma once

#include "session/memory_budget.h"
#include "session/peer_liveness.h"

namespace seqlink::session {

class SendQuota {
 public:
  // Memory is held for a retry until the first tick after this time.
  static constexpr Duration kRetryTimeout = std::chrono::milliseconds(50);

  SendQuota(MemoryBudget& budget, Channel channel) : account_(budget, channel) {}

  // A success can also end the refusal, which the caller then reports like a result of try_end_refusal.
  [[nodiscard]] bool try_admit_message(std::size_t cost, const PeerLiveness& peer);
  void release_messages(std::size_t count, std::size_t cost);
  // Returns true if refused senders should retry.
  [[nodiscard]] bool try_end_refusal(const PeerLiveness& peer, TimePoint now);
  void handle_tick(const PeerLiveness& peer, TimePoint now);

  [[nodiscard]] bool needs_tick() const {
    return has_refusal() || held_bytes_ > 0 || account_.is_borrowing();
  }
  [[nodiscard]] bool has_refusal() const { return max_refused_cost_ > 0; }
  [[nodiscard]] MemoryAccount& get_account() { return account_; }
  [[nodiscard]] const MemoryAccount& get_account() const { return account_; }

 private:
  [[nodiscard]] bool try_find_capacity(std::size_t cost, const PeerLiveness& peer);
  [[nodiscard]] bool try_grow_by(std::size_t bytes, const PeerLiveness& peer);
  [[nodiscard]] MemoryAccount::WaitResult wait_in_queue(const PeerLiveness& peer);
  void clear_refusal();
  void hold_for_retry(std::size_t cost, TimePoint now);
  void return_surplus();

  MemoryAccount account_;
  // A cost fits in 32 bits, which keeps a channel small.
  std::uint32_t message_count_ = 0;
  std::uint32_t held_bytes_ = 0;  // For a retry, until held_until_.
  std::uint32_t min_refused_cost_ = 0;
  std::uint32_t max_refused_cost_ = 0;
  std::size_t bytes_ahead_ = 0;  // What remains of the messages that were queued at the refusal.
  TimePoint held_until_;
};

}  // namespace seqlink::session
