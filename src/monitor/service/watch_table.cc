#include "monitor/service/watch_table.h"

namespace seqlink::monitor {

void WatchTable::add_watch(PendingRead watch) {
  std::string prefix = watch.request.watch().prefix();
  prefix_lengths_.insert(prefix.size());
  watches_by_prefix_.emplace(std::move(prefix), std::move(watch));
}

std::vector<PendingRead> WatchTable::take_matching_watches(std::string_view key) {
  std::vector<PendingRead> watches;
  for (const std::size_t length : prefix_lengths_) {
    if (length > key.size()) break;
    const auto [first, last] = watches_by_prefix_.equal_range(key.substr(0, length));
    for (auto entry = first; entry != last; entry = watches_by_prefix_.erase(entry)) {
      watches.push_back(std::move(entry->second));
    }
  }
  return watches;
}

std::vector<PendingRead> WatchTable::take_expired_watches(TimePoint time) {
  std::vector<PendingRead> watches;
  prefix_lengths_.clear();
  for (auto entry = watches_by_prefix_.begin(); entry != watches_by_prefix_.end();) {
    if (entry->second.wait_deadline <= time) {
      watches.push_back(std::move(entry->second));
      entry = watches_by_prefix_.erase(entry);
    } else {
      prefix_lengths_.insert(entry++->first.size());
    }
  }
  return watches;
}

}  // namespace seqlink::monitor
