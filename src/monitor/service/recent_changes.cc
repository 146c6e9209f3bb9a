#include "monitor/service/recent_changes.h"

#include <algorithm>
#include <utility>

namespace seqlink::monitor {
namespace {

constexpr std::size_t kBlockChangeCount = 256;
constexpr std::size_t kSearchStepCount = 8;  // Of a binary search in a block.
// A plan ends with the block that reaches this many changes.
constexpr std::size_t kMaxPlannedChangeCount = 4096;
// The log is read in records of about this size, so skipping less saves nothing.
constexpr std::uint64_t kMinSkippedBytes = std::uint64_t{256} << 10;

}  // namespace

void RecentChanges::add_entry(consensus::LogIndex index, const std::vector<std::string>& changed_keys,
                              std::size_t log_bytes) {
  applied_index_ = index;
  for (const std::string& key : changed_keys) add_change(key);
  log_offset_ += log_bytes;
}

void RecentChanges::add_change(std::string_view key) {
  if (blocks_.empty() || blocks_.back().changes.size() == kBlockChangeCount)
    blocks_.emplace_back().changes.reserve(kBlockChangeCount);
  Block& block = blocks_.back();
  block.changes.push_back({applied_index_, log_offset_, static_cast<std::uint32_t>(block.keys.size()),
                           static_cast<std::uint32_t>(key.size())});
  block.keys += key;
  block.last_index = applied_index_;
  byte_count_ += sizeof(Change) + key.size();
  for (; byte_count_ > capacity_bytes_; blocks_.pop_front()) {
    byte_count_ -= blocks_.front().changes.size() * sizeof(Change) + blocks_.front().keys.size();
    base_index_ = blocks_.front().last_index;
  }
}

std::size_t RecentChanges::Block::find_changes(std::string_view prefix, consensus::LogIndex after_index,
                                               std::vector<Change>& matches) {
  const auto project_key = [this](const Change& change) { return get_key(change); };
  std::size_t step_count = kSearchStepCount;
  if (changes.size() == kBlockChangeCount && !std::exchange(is_sorted, true)) {
    std::ranges::sort(changes, {}, project_key);
    step_count += kBlockChangeCount * kSearchStepCount;
  }
  auto change = is_sorted ? std::ranges::lower_bound(changes, prefix, {}, project_key)
                          : std::ranges::upper_bound(changes, after_index, {}, &Change::index);
  for (; change != changes.end(); ++change, ++step_count) {
    const bool is_match = get_key(*change).starts_with(prefix);
    if (is_sorted && !is_match) break;
    if (is_match && change->index > after_index) matches.push_back(*change);
  }
  return step_count;
}

ChangePlan RecentChanges::plan_read(std::string_view prefix, consensus::LogIndex after_index) {
  if (after_index < base_index_)
    return {.ranges = {{after_index.get_next(), base_index_}}, .last_index = base_index_};
  ChangePlan plan{.last_index = applied_index_};
  std::vector<Change> matches;
  for (auto block = std::ranges::upper_bound(blocks_, after_index, {}, &Block::last_index);
       block != blocks_.end(); ++block) {
    plan.step_count += block->find_changes(prefix, after_index, matches);
    if (matches.size() < kMaxPlannedChangeCount) continue;
    plan.last_index = block->last_index;
    break;
  }
  std::ranges::sort(matches, {}, &Change::index);
  plan.step_count += matches.size() * kSearchStepCount;
  for (std::size_t position = 0; position < matches.size(); ++position) {
    const Change& change = matches[position];
    if (position == 0 || change.log_offset - matches[position - 1].log_offset >= kMinSkippedBytes)
      plan.ranges.push_back({change.index, change.index});
    plan.ranges.back().last = change.index;
  }
  // The next block may hold a matching change of that entry.
  if (matches.size() >= kMaxPlannedChangeCount && plan.ranges.back().last < plan.last_index)
    plan.ranges.push_back({plan.last_index, plan.last_index});
  return plan;
}

}  // namespace seqlink::monitor
