#include "session/deadlock_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace seqlink::session {

WaitReport DeadlockDetector::get_report(std::uint64_t own_label) const {
  const std::lock_guard lock(mutex_);
  if (max_borrowed_bytes_.empty()) return {};
  const WaitReport lowest = reports_.empty() ? WaitReport{} : *reports_.begin();
  const std::uint32_t depth = lowest.depth + 1;
  const std::size_t max_borrowed_bytes = *max_borrowed_bytes_.rbegin();
  // A blocked send fits once the moving queues have drained, or once a slow peer has continued too.
  if (stalled_bytes_ <= max_borrowed_bytes) return {.depth = std::min(depth, kExclusiveDepth)};
  if (awaited_bytes_ <= max_borrowed_bytes) return {.depth = std::min(depth, kEscalationDepth)};
  // The restart removes the label of a process that has left the cycle, which would hide all lower ones.
  return {depth, std::has_single_bit(depth) ? own_label : std::max(own_label, lowest.label)};
}

void DeadlockDetector::replace_contribution(const Contribution& previous, const Contribution& next) {
  const std::lock_guard lock(mutex_);
  stalled_bytes_ += next.stall.borrowed_bytes - previous.stall.borrowed_bytes;
  if (previous.report) {
    reports_.erase(reports_.find(*previous.report));
    awaited_bytes_ -= previous.stall.borrowed_bytes;
  }
  if (next.report) {
    reports_.insert(*next.report);
    awaited_bytes_ += next.stall.borrowed_bytes;
  }
  if (previous.stall.max_borrowed_bytes) {
    max_borrowed_bytes_.erase(max_borrowed_bytes_.find(*previous.stall.max_borrowed_bytes));
  }
  if (next.stall.max_borrowed_bytes) max_borrowed_bytes_.insert(*next.stall.max_borrowed_bytes);
  has_blocked_send_ = !max_borrowed_bytes_.empty();
}

void DeadlockDetector::Edge::handle_tick(const SendStall& stall) {
  refusal_counts_ = {refusal_counts_[1], detector_.get_refusal_count()};
  const auto is_empty = [](const SendStall& other) { return !other.is_stalled && !other.max_borrowed_bytes; };
  if (is_empty(stall) && is_empty(contribution_.stall)) return;
  raise_count_ = 0;
  tick_count_ = stall.is_stalled ? tick_count_ + 1 : 0;
  if (!stall.is_stalled) peer_report_ = {};
  // A reset frees memory in two processes, which may end this wait too.
  const std::uint32_t reset_count = detector_.reset_count_;
  if (std::exchange(reset_count_, reset_count) != reset_count) {
    tick_count_ = std::min(tick_count_, kEscalationDepth);
  }
  publish_stall(stall);
}

void DeadlockDetector::Edge::handle_report(WaitReport report) {
  if (!is_stalled()) return;
  // The limits of a report are measured at ticks, so the probes of a replay must not raise the depth faster
  // than one probe and one reply for each tick do.
  constexpr std::uint8_t kMaxRaisesPerTick = 2;
  if (report.depth > peer_report_.depth) {
    if (raise_count_ == kMaxRaisesPerTick) return;
    ++raise_count_;
  }
  peer_report_ = report;
  publish_stall(contribution_.stall);
}

void DeadlockDetector::Edge::handle_reset() {
  if (is_stalled()) ++detector_.reset_count_;
  handle_tick({});
  set_consumer_slow(false);
}

void DeadlockDetector::Edge::set_consumer_slow(bool is_slow) {
  if (std::exchange(is_consumer_slow_, is_slow) != is_slow)
    detector_.slow_consumer_count_ += is_slow ? 1 : -1;
}

void DeadlockDetector::Edge::publish_stall(const SendStall& stall) {
  Contribution next{stall};
  // A slow peer that only holds memory must not keep the remaining memory from a cycle.
  if (is_stalled() && (stall.max_borrowed_bytes || peer_report_.depth > 0)) {
    next.report = {std::min(peer_report_.depth, tick_count_ - 1), peer_report_.label};
  }
  detector_.replace_contribution(contribution_, next);
  contribution_ = next;
}

bool DeadlockDetector::Edge::is_victim(std::uint64_t own_label) const {
  return peer_report_.depth > 0 && peer_report_.label == own_label &&
         reset_count_ == detector_.reset_count_ && detector_.get_report(own_label).depth >= kResetDepth;
}

}  // namespace seqlink::session
