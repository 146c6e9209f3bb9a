#include "session/flow_control.h"

#include <algorithm>
#include <tuple>

namespace seqlink::session {

using Need = MemoryBudget::Need;

SendAccount::~SendAccount() {
  budget_.cancel_wait(account_);
  budget_.remove_used_bytes(used_bytes_);
  budget_.shrink_account(account_, 0);
}

bool SendAccount::try_reserve_bytes(std::size_t cost, bool is_dependent) {
  if (used_bytes_ + cost <= account_.get_capacity()) return true;
  // Taking the whole share at once keeps later small sends away from the budget's mutex.
  budget_.grow_account_partially(account_, channel_, budget_.get_share_bytes(channel_), false);
  Need need = is_peer_silent_ ? Need::silent_peer : Need::ordinary;
  if (is_dependent) need = Need::dependent;
  if (message_count_ == 1) need = Need::second_message;
  if (message_count_ == 0) need = Need::first_message;
  if (is_dependent && escalation_tick_count_ > 0) need = escalated_need_;
  return budget_.try_grow_account(account_, channel_, used_bytes_ + cost, need);
}

bool SendAccount::try_admit_message(std::size_t cost, bool is_dependent) {
  // New work must not take the space that a dependent message waits for, or that is held for its retry.
  const bool must_yield = !is_dependent && (has_dependent_refusal() || is_promise_dependent_);
  if (must_yield || !try_reserve_bytes(cost, is_dependent)) {
    if (is_dependent) {
      refused_dependent_cost_ = has_dependent_refusal() ? std::min(refused_dependent_cost_, cost) : cost;
    } else {
      refused_cost_ = std::max(refused_cost_, cost);
    }
    return false;
  }
  used_bytes_ += cost;
  ++message_count_;
  if (cost >= promised_bytes_) cancel_promise();
  budget_.add_used_bytes(cost);
  return true;
}

void SendAccount::release_messages(std::size_t count, std::size_t cost) {
  used_bytes_ -= cost;
  message_count_ -= count;
  budget_.remove_used_bytes(cost);
  is_peer_silent_ = false;
  ticks_since_release_ = 0;
  if (get_borrowed_bytes() > 0) return_surplus();
}

bool SendAccount::try_reserve_refused() {
  const bool is_dependent = has_dependent_refusal();
  std::size_t& refused_cost = is_dependent ? refused_dependent_cost_ : refused_cost_;
  if (refused_cost == 0 || (!is_dependent && is_promise_dependent_)) return false;
  if (!try_reserve_bytes(refused_cost, is_dependent)) return false;
  constexpr std::uint8_t kPromiseTickCount = 4;
  budget_.cancel_wait(account_);
  promised_bytes_ = refused_cost;
  is_promise_dependent_ = is_dependent;
  promise_tick_count_ = kPromiseTickCount;
  refused_cost = 0;
  return true;
}

void SendAccount::cancel_refusals() {
  refused_cost_ = refused_dependent_cost_ = escalation_tick_count_ = 0;
  is_peer_silent_ = false;
  cancel_promise();
  budget_.cancel_wait(account_);
  return_surplus();
}

void SendAccount::handle_tick(bool is_peer_silent) {
  is_peer_silent_ = is_peer_silent;
  if (promise_tick_count_ == 1) cancel_promise();
  if (promise_tick_count_ > 0) --promise_tick_count_;
  if (escalation_tick_count_ > 0) --escalation_tick_count_;
  if (!is_stalled()) ticks_since_release_ = message_count_ > 0 ? ticks_since_release_ + 1 : 0;
  if (account_.get_capacity() > used_bytes_) return_surplus();
}

void SendAccount::escalate_need(Need need) {
  constexpr std::uint8_t kEscalationTickCount = 8;
  if (!has_dependent_refusal() || (escalation_tick_count_ > 0 && need < escalated_need_)) return;
  escalated_need_ = need;
  escalation_tick_count_ = kEscalationTickCount;
}

void SendAccount::cancel_promise() {
  promised_bytes_ = 0;
  is_promise_dependent_ = false;
}

void SendAccount::return_surplus() {
  const std::size_t retained_bytes = std::min(account_.reserve_bytes, budget_.get_share_bytes(channel_));
  budget_.shrink_account(account_, std::max(used_bytes_ + promised_bytes_, retained_bytes));
}

ReceiveCredit::~ReceiveCredit() {
  budget_.cancel_wait(account_);
  budget_.remove_used_bytes(held_bytes_);
  budget_.shrink_account(account_, 0);
}

bool ReceiveCredit::consume_credit(std::size_t cost) {
  if (cost > granted_bytes_) return false;
  granted_bytes_ -= cost;
  held_bytes_ += cost;
  budget_.add_used_bytes(cost);
  return true;
}

bool ReceiveCredit::handle_return(std::size_t returned_bytes) {
  if (returned_bytes > granted_bytes_) return false;
  granted_bytes_ -= returned_bytes;
  return_surplus();
  return true;
}

void ReceiveCredit::handle_request(std::size_t needed_bytes, std::size_t backlog_bytes) {
  // Frames are ordered, so granted_bytes_ is the sender's credit plus the grants still on their way to it.
  needed_bytes_ = needed_bytes > granted_bytes_ ? needed_bytes : 0;
  serve_request();
  // Credit that is too small for the message would only keep memory from other senders.
  if (account_.get_capacity() < held_bytes_ + needed_bytes_) return;
  // Twice the backlog lets the next burst of this size start without a round trip.
  constexpr std::size_t kMaxBacklogBytes = std::size_t{8} << 20;
  const std::size_t window_bytes = 2 * std::min(backlog_bytes, kMaxBacklogBytes);
  budget_.grow_account_partially(account_, channel_, held_bytes_ + window_bytes, true);
}

void ReceiveCredit::serve_request() {
  if (needed_bytes_ == 0) return;
  const Need need = held_bytes_ == 0 ? Need::first_message : Need::ordinary;
  // is_grant_urgent reports a success. After a failure, a release or a tick retries.
  std::ignore = budget_.try_grow_account(account_, channel_, held_bytes_ + needed_bytes_, need);
}

void ReceiveCredit::escalate_request(Need need) {
  std::ignore = budget_.try_grow_account(account_, channel_, held_bytes_ + needed_bytes_, need);
}

void ReceiveCredit::release_message(std::size_t cost) {
  held_bytes_ -= cost;
  budget_.remove_used_bytes(cost);
  if (budget_.is_over_allowance(account_)) return_surplus();
  serve_request();
}

void ReceiveCredit::revoke_credit() {
  granted_bytes_ = needed_bytes_ = 0;
  budget_.cancel_wait(account_);
  budget_.shrink_account(account_, held_bytes_);
}

void ReceiveCredit::refresh_capacity() {
  if (channel_ == 0) budget_.grow_account_partially(account_, 0, get_standing_bytes(), false);
  serve_request();
}

void ReceiveCredit::return_surplus() {
  const std::size_t retained_bytes = std::min(account_.reserve_bytes, get_standing_bytes());
  budget_.shrink_account(account_, std::max(granted_bytes_ + held_bytes_, retained_bytes));
}

std::size_t ReceiveCredit::take_grant() {
  const std::size_t grant_bytes = get_grantable_bytes();
  granted_bytes_ += grant_bytes;
  if (granted_bytes_ >= needed_bytes_) needed_bytes_ = 0;
  return grant_bytes;
}

bool ReceiveCredit::is_grant_urgent() const {
  const std::size_t grant_bytes = get_grantable_bytes();
  if (needed_bytes_ > 0) return granted_bytes_ + grant_bytes >= needed_bytes_;
  return grant_bytes > account_.get_capacity() / 4;
}

}  // namespace seqlink::session
