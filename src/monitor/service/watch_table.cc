#include "monitor/service/watch_table.h"

#include <algorithm>

namespace seqlink::monitor {

void WatchTable::add_watch(PendingRead watch) {
  const auto [entry, is_new] = watches_by_prefix_.try_emplace(watch.request.watch().prefix());
  if (is_new) ++prefix_counts_by_length_[entry->first.size()];
  entry->second.push_back(std::move(watch));
}

WatchTable::WatchMap::iterator WatchTable::erase_prefix(WatchMap::iterator entry) {
  const auto count = prefix_counts_by_length_.find(entry->first.size());
  if (--count->second == 0) prefix_counts_by_length_.erase(count);
  return watches_by_prefix_.erase(entry);
}

std::vector<PendingRead> WatchTable::take_matching_watches(std::string_view key) {
  std::vector<PendingRead> watches;
  for (auto count = prefix_counts_by_length_.begin();
       count != prefix_counts_by_length_.end() && count->first <= key.size();) {
    // erase_prefix can erase the count.
    const auto entry = watches_by_prefix_.find(key.substr(0, count++->first));
    if (entry == watches_by_prefix_.end()) continue;
    std::ranges::move(entry->second, std::back_inserter(watches));
    erase_prefix(entry);
  }
  return watches;
}

std::vector<PendingRead> WatchTable::take_watches(
    const std::function<bool(const PendingRead&)>& should_take) {
  std::vector<PendingRead> watches;
  for (auto entry = watches_by_prefix_.begin(); entry != watches_by_prefix_.end();) {
    std::vector<PendingRead>& group = entry->second;
    for (std::size_t position = group.size(); position-- > 0;) {
      if (!should_take(group[position])) continue;
      std::swap(group[position], group.back());
      watches.push_back(std::move(group.back()));
      group.pop_back();
    }
    entry = group.empty() ? erase_prefix(entry) : std::next(entry);
  }
  return watches;
}

}  // namespace seqlink::monitor
