#include "session/deadlock_detector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace seqlink::session {

WaitReport DeadlockDetector::get_report(std::uint64_t own_label) const {
  const std::lock_guard lock(mutex_);
  if (reports_.empty()) return {};
  const WaitReport& lowest = *reports_.begin();
  const std::uint32_t depth = lowest.depth + 1;
  // The restart removes the label of a process that has left the cycle, which would hide all lower ones.
  return {depth, std::has_single_bit(depth) ? own_label : std::max(own_label, lowest.label)};
}

void DeadlockDetector::Edge::handle_tick(bool is_stalled, bool is_blocked) {
  refusal_counts_ = {refusal_counts_[1], detector_.get_refusal_count()};
  if (std::exchange(is_blocked_, is_blocked) != is_blocked) {
    detector_.blocked_count_.fetch_add(is_blocked ? 1 : -1, std::memory_order_relaxed);
  }
  if (!is_stalled && tick_count_ == 0) return;
  tick_count_ = is_stalled ? tick_count_ + 1 : 0;
  if (!is_stalled) {
    peer_report_ = {};
    detector_.record_progress();
  }
  const std::uint32_t progress_count = detector_.progress_count_;
  if (std::exchange(progress_count_, progress_count) != progress_count)
    tick_count_ = std::min(tick_count_, kEscalationDepth);
  publish_report();
}

void DeadlockDetector::Edge::handle_report(WaitReport report) {
  if (!is_waiting()) return;
  peer_report_ = report;
  publish_report();
}

void DeadlockDetector::Edge::publish_report() {
  const std::lock_guard lock(detector_.mutex_);
  if (published_report_) detector_.reports_.erase(*published_report_);
  published_report_.reset();
  if (!is_waiting()) return;
  std::uint32_t depth = std::min(peer_report_.depth, tick_count_ - 1);
  // A slow peer that only holds memory prevents a reset, but must not keep the remaining memory from a cycle.
  if (!is_blocked_) depth = std::max(depth, kEscalationDepth - 1);
  published_report_ = detector_.reports_.insert({depth, peer_report_.label});
}

bool DeadlockDetector::Edge::is_victim(std::uint64_t own_label) const {
  return peer_report_.depth > 0 && peer_report_.label == own_label &&
         progress_count_ == detector_.progress_count_ && detector_.get_report(own_label).depth >= kResetDepth;
}

}  // namespace seqlink::session
