// The keys that the latest entries changed, without their values, so that a watch reads only the log entries
// under its prefix. Every monitor keeps them, because any may lead next. Owned by the node's thread.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "consensus/storage.h"

namespace seqlink::monitor {

// The log entries that a watch must read to be complete through last_index.
struct ChangePlan {
  std::vector<consensus::IndexRange> ranges;  // Ascending.
  consensus::LogIndex last_index;
  // A follower's disk can still hold replaced entries above this index.
  consensus::LogIndex max_readable_index{UINT64_MAX};
  std::size_t step_count = 0;  // The work of computing the plan, in key comparisons.
};

class RecentChanges {
 public:
  static constexpr std::size_t kDefaultCapacityBytes = std::size_t{8} << 20;

  // Knows every change after `applied_index`, until their keys exceed `capacity_bytes`.
  explicit RecentChanges(consensus::LogIndex applied_index = {},
                         std::size_t capacity_bytes = kDefaultCapacityBytes)
      : capacity_bytes_(capacity_bytes), base_index_(applied_index), applied_index_(applied_index) {}

  // Call for each applied entry, in order.
  void add_entry(consensus::LogIndex index, const std::vector<std::string>& changed_keys,
                 std::size_t log_bytes);
  // Without a range, the plan reaches the applied index. Precondition: `after_index` is not above that.
  [[nodiscard]] ChangePlan plan_read(std::string_view prefix, consensus::LogIndex after_index);

 private:
  struct Change {
    consensus::LogIndex index;
    std::uint64_t log_offset = 0;  // The size of all entries before it.
    std::uint32_t key_offset = 0;
    std::uint32_t key_bytes = 0;
  };

  struct Block {
    consensus::LogIndex last_index;  // The changes of that entry can continue in the next block.
    std::string keys;
    std::vector<Change> changes;
    bool is_sorted = false;  // By key. A full block is sorted when a plan first needs it.

    [[nodiscard]] std::string_view get_key(const Change& change) const {
      return std::string_view(keys).substr(change.key_offset, change.key_bytes);
    }
    // Returns the step count.
    std::size_t find_changes(std::string_view prefix, consensus::LogIndex after_index,
                             std::vector<Change>& matches);
  };

  void add_change(std::string_view key);

  std::size_t capacity_bytes_;
  consensus::LogIndex base_index_;
  consensus::LogIndex applied_index_;
  std::uint64_t log_offset_ = 0;
  std::size_t byte_count_ = 0;
  std::deque<Block> blocks_;
};

}  // namespace seqlink::monitor
