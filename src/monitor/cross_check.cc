#include "monitor/cross_check.h"

#include <fmt/core.h>

#include <utility>

namespace seqlink::monitor {

void CrossCheck::record_local_state(const StoreState& state) {
  if (!history_.empty() && history_.back().applied.index.get_next() != state.applied.index) history_.clear();
  if (history_.size() == kHistoryLength) history_.pop_front();
  history_.push_back(state);
  compare_pending_state();
}

void CrossCheck::record_leader_state(const StoreState& state) {
  // Replacing the pending state with a later one could keep a lagging follower from ever comparing.
  if (!pending_state_) pending_state_ = state;
  compare_pending_state();
}

void CrossCheck::compare_pending_state() {
  if (!pending_state_ || history_.empty() || history_.back().applied.index < pending_state_->applied.index)
    return;
  StoreState leader = std::exchange(pending_state_, std::nullopt).value();
  if (leader.applied.index < history_.front().applied.index) return;
  const StoreState& local = history_[leader.applied.index.value - history_.front().applied.index.value];
  ++comparison_count_;
  leader.entries_since_map_change = local.entries_since_map_change;  // It may differ between equal stores.
  if (local == leader || mismatch_) return;
  mismatch_ = fmt::format(
      "at index {} the store has term {} and digest {}, and the leader's has term {} and digest {}",
      local.applied.index.value, local.applied.term.value, to_string(local.digest), leader.applied.term.value,
      to_string(leader.digest));
}

}  // namespace seqlink::monitor
