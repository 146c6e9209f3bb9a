#include "flow/send_quota.h"

namespace seqlink::flow {

using WaitResult = MemoryAccount::WaitResult;

bool SendQuota::try_admit_message(std::size_t cost, const PeerCondition& peer) {
  const bool fits = account_.get_used_bytes() + held_bytes_ + cost <= account_.get_capacity();
  if (!fits && !try_find_capacity(cost, peer)) return false;
  account_.add_used_bytes(cost);
  if (has_refusal() && cost >= max_refused_cost_) clear_refusal();
  if (cost >= held_bytes_) held_bytes_ = 0;
  if (!fits) return_surplus();
  return true;
}

std::size_t SendQuota::reserve_capacity() {
  constexpr std::size_t kReservedBytes = std::size_t{64} << 10;
  if (has_refusal() || held_bytes_ > 0) return 0;
  const std::size_t used_bytes = account_.get_used_bytes();
  if (account_.get_capacity() < used_bytes + kReservedBytes / 2 &&
      !account_.get_budget().is_under_pressure()) {
    const std::size_t capacity = std::min(used_bytes + kReservedBytes, account_.get_standing_bytes());
    if (capacity > account_.get_capacity() && account_.try_grow_by(capacity - used_bytes, /*is_ready=*/true))
      kept_capacity_ = static_cast<std::uint32_t>(capacity);
  }
  return account_.get_capacity() - used_bytes;
}

bool SendQuota::try_find_capacity(std::size_t cost, const PeerCondition& peer) {
  // A smaller message leaves the held memory alone, unless it has nothing else to wait for.
  if (cost < held_bytes_ &&
      (try_grow_by(held_bytes_ + cost, peer) ||
       account_.get_used_bytes() + cost <= account_.get_budget().get_share_bytes(account_.get_channel()))) {
    return true;
  }
  if (cost >= held_bytes_ || account_.get_used_bytes() == 0) {
    held_bytes_ = 0;
    if (try_grow_by(cost, peer)) return true;
    return_surplus();
  }
  const auto refused_cost = static_cast<std::uint32_t>(cost);
  if (!has_refusal()) bytes_ahead_ = account_.get_used_bytes();
  min_refused_cost_ = has_refusal() ? std::min(min_refused_cost_, refused_cost) : refused_cost;
  max_refused_cost_ = std::max(max_refused_cost_, refused_cost);
  // The first result can date from before this message. A second grant that is too small is for a smaller
  // refused message, and try_end_refusal obtains it again.
  for (int attempt = 0; attempt < 2 && wait_in_queue(peer) != WaitResult::queued; ++attempt) {
    if (account_.get_used_bytes() + cost <= account_.get_capacity()) {
      clear_refusal();
      return true;
    }
    return_surplus();
  }
  return false;
}

bool SendQuota::try_grow_by(std::size_t bytes, const PeerCondition& peer) {
  return account_.try_grow_by(bytes, peer.is_ready(account_.get_channel()));
}

WaitResult SendQuota::wait_in_queue(const PeerCondition& peer) {
  if (bytes_ahead_ > 0 && !account_.should_queue(max_refused_cost_)) return WaitResult::queued;
  // The memory may come from peers that have stalled, and this one may have stopped with them.
  const bool is_ready = peer.is_ready(account_.get_channel()) && peer.has_recent_pong;
  return account_.wait_for_capacity(max_refused_cost_, min_refused_cost_, is_ready, peer.wakeup_handler);
}

void SendQuota::release_messages(std::size_t cost, bool is_oldest) {
  bytes_ahead_ = subtract_saturating(bytes_ahead_, cost);
  paused_time_ = {};
  has_release_ = true;
  account_.remove_used_bytes(cost, is_oldest);
  if (account_.is_closed()) {
    account_.shrink_to(account_.get_used_bytes());
  } else if (account_.uses_pool()) {
    return_surplus();
  }
}

bool SendQuota::try_end_refusal(const PeerCondition& peer, TimePoint now) {
  if (!has_refusal()) return false;
  const bool has_grown = !account_.is_waiting() && try_grow_by(max_refused_cost_, peer);
  const WaitResult result = has_grown ? WaitResult::granted : wait_in_queue(peer);
  if (result != WaitResult::queued || try_grow_by(max_refused_cost_, peer)) {
    if (result != WaitResult::dismissed) hold_for_retry(max_refused_cost_, now);
    clear_refusal();
    return true;
  }
  // The largest message keeps its position, so that a stream of smaller ones cannot starve it.
  if (min_refused_cost_ == max_refused_cost_ || !try_grow_by(min_refused_cost_, peer)) return false;
  hold_for_retry(std::exchange(min_refused_cost_, max_refused_cost_), now);
  return true;
}

void SendQuota::clear_refusal() {
  min_refused_cost_ = max_refused_cost_ = 0;
  account_.cancel_wait();
}

void SendQuota::hold_for_retry(std::size_t cost, TimePoint now) {
  cost = std::min(cost, account_.get_capacity() - account_.get_used_bytes());
  if (cost < held_bytes_) return;
  held_bytes_ = static_cast<std::uint32_t>(cost);
  held_until_ = now + kRetryTimeout;
}

void SendQuota::handle_tick(const PeerCondition& peer, bool is_blocked, bool may_exempt, Duration elapsed,
                            TimePoint now) {
  if (held_bytes_ > 0 && now >= held_until_) {
    held_bytes_ = 0;
    // Other waiters may have given up too, and each would hold the memory for another kRetryTimeout.
    if (account_.is_borrowing()) account_.dismiss_waiters();
  }
  kept_capacity_ = 0;
  return_surplus();
  const bool is_paused = peer.is_responsive() && !peer.is_ready(account_.get_channel());
  if (has_release_) released_at_ = now;
  paused_time_ = !std::exchange(has_release_, false) && is_paused ? paused_time_ + elapsed : Duration::zero();
  // A peer that has no message to confirm owes only its answer to a probe.
  if (account_.get_used_bytes() == 0 && peer.is_ready(account_.get_channel())) account_.record_progress();
  account_.handle_tick(peer, is_blocked || has_refusal(), may_exempt, elapsed, now);
}

// Held memory comes on top of the share, where small messages do not take it.
void SendQuota::return_surplus() {
  const std::size_t used_bytes = account_.get_used_bytes();
  if (held_bytes_ == 0) return account_.shrink_to(std::max<std::size_t>(used_bytes, kept_capacity_));
  const std::size_t share_bytes = account_.get_budget().get_share_bytes(account_.get_channel());
  account_.shrink_to(std::max(used_bytes, share_bytes) + held_bytes_);
}

}  // namespace seqlink::flow
