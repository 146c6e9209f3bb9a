// Flow control for one channel of one peer. Both classes outlive sessions, because an ended session's
// messages occupy memory until the application has them. Owned by the Peer, and guarded like it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "session/memory_budget.h"

namespace seqlink::session {

// Admits messages to the send queue. Invariant: used bytes <= account capacity.
class SendAccount {
 public:
  SendAccount(MemoryBudget& budget, Channel channel) : budget_(budget), channel_(channel) {}
  SendAccount(const SendAccount&) = delete;
  SendAccount& operator=(const SendAccount&) = delete;
  ~SendAccount();

  // On failure, remembers the refusal for try_reserve_refused.
  [[nodiscard]] bool try_admit_message(std::size_t cost, bool is_dependent);
  void release_messages(std::size_t count, std::size_t cost);

  // Returns true once, when a refused message fits. Its space is then held for a few ticks.
  [[nodiscard]] bool try_reserve_refused();
  void cancel_refusals();
  // While `is_peer_silent`, and until the next ack, new work borrows little, which leaves the pool to others.
  void handle_tick(bool is_peer_silent);
  // If a dependent message is refused, lets dependent messages borrow with `need` for the next few ticks.
  void escalate_need(MemoryBudget::Need need);

  [[nodiscard]] bool has_refusal() const { return refused_cost_ > 0 || has_dependent_refusal(); }
  [[nodiscard]] bool has_dependent_refusal() const { return refused_dependent_cost_ > 0; }
  // Whether a dependent message is refused, and this account's own queue is not freeing space for it.
  [[nodiscard]] bool is_blocked() const {
    return has_dependent_refusal() && (message_count_ == 0 || is_stalled());
  }
  // Whether messages are queued, and none was released for a whole tick.
  [[nodiscard]] bool is_stalled() const { return message_count_ > 0 && ticks_since_release_ > 1; }
  [[nodiscard]] std::size_t get_borrowed_bytes() const {
    return account_.pool_bytes + account_.overflow_bytes;
  }
  // What the refused dependent message needs beyond the account's capacity.
  [[nodiscard]] std::size_t get_missing_bytes() const {
    return std::max(used_bytes_ + refused_dependent_cost_, account_.get_capacity()) - account_.get_capacity();
  }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  [[nodiscard]] bool try_reserve_bytes(std::size_t cost, bool is_dependent);
  void cancel_promise();
  void return_surplus();

  MemoryBudget& budget_;
  MemoryBudget::Account account_;
  std::size_t used_bytes_ = 0;
  std::size_t message_count_ = 0;
  std::size_t refused_cost_ = 0;            // The largest, so that any retry fits.
  std::size_t refused_dependent_cost_ = 0;  // The smallest, so that none waits behind one that cannot fit.
  std::size_t promised_bytes_ = 0;          // Held for the retry that on_writable invites.
  std::uint8_t promise_tick_count_ = 0;
  bool is_promise_dependent_ = false;
  MemoryBudget::Need escalated_need_ = MemoryBudget::Need::waiting_peer;
  std::uint8_t escalation_tick_count_ = 0;  // Until escalated_need_ ends.
  std::uint8_t ticks_since_release_ = 0;    // At most 2.
  bool is_peer_silent_ = false;
  Channel channel_;
};

// Grants credit. Credit belongs to a connection. Invariant: granted + held bytes <= account capacity.
class ReceiveCredit {
 public:
  ReceiveCredit(MemoryBudget& budget, Channel channel) : budget_(budget), channel_(channel) {}
  ReceiveCredit(const ReceiveCredit&) = delete;
  ReceiveCredit& operator=(const ReceiveCredit&) = delete;
  ~ReceiveCredit();

  // These two return false if the sender does not have that much credit.
  [[nodiscard]] bool consume_credit(std::size_t cost);
  [[nodiscard]] bool handle_return(std::size_t returned_bytes);
  void handle_request(std::size_t needed_bytes, std::size_t backlog_bytes);
  void release_message(std::size_t cost);
  void revoke_credit();
  // Retries a waiting request, and follows changes of the guaranteed share.
  void refresh_capacity();
  // Retries a waiting request once with `need`.
  void escalate_request(MemoryBudget::Need need);

  // Returns the credit to add in the next frame, and counts it as granted.
  [[nodiscard]] std::size_t take_grant();
  [[nodiscard]] std::size_t get_grantable_bytes() const {
    return account_.get_capacity() - granted_bytes_ - held_bytes_;
  }
  // Whether the grant deserves a packet of its own.
  [[nodiscard]] bool is_grant_urgent() const;
  [[nodiscard]] bool has_request() const { return needed_bytes_ > 0; }
  [[nodiscard]] std::size_t get_held_bytes() const { return held_bytes_; }
  [[nodiscard]] std::size_t get_standing_bytes() const {
    return channel_ == 0 ? budget_.get_share_bytes(0) : 0;
  }

 private:
  void serve_request();
  void return_surplus();

  MemoryBudget& budget_;
  MemoryBudget::Account account_;
  std::size_t granted_bytes_ = 0;  // Granted and not yet used or returned.
  std::size_t held_bytes_ = 0;     // Messages from their first fragment until their release.
  std::size_t needed_bytes_ = 0;   // What the sender waits for, or 0.
  Channel channel_;
};

}  // namespace seqlink::session
