// Compares this store's digest with the leader's at the same index. Owned by the node's thread.
#pragma once

#include <deque>

#include "monitor/storage/store.h"

namespace seqlink::monitor {

class CrossCheck {
 public:
  static constexpr std::size_t kHistoryLength = 32768;

  // Call for each applied entry, at the start, and after a sync.
  void record_local_state(const StoreState& state);
  // The comparison happens now, or when this store reaches that index.
  void record_leader_state(const StoreState& state);

  // Call when the leader changes: a forced recovery may have given up the state that awaits its comparison.
  void discard_leader_state() { pending_state_.reset(); }

  // Describes the first mismatch.
  [[nodiscard]] const std::optional<std::string>& get_mismatch() const { return mismatch_; }
  [[nodiscard]] std::uint64_t get_comparison_count() const { return comparison_count_; }

 private:
  void compare_pending_state();

  std::deque<StoreState> history_;  // Consecutive indexes.
  std::optional<StoreState> pending_state_;
  std::optional<std::string> mismatch_;
  std::uint64_t comparison_count_ = 0;
};

}  // namespace seqlink::monitor
