#include "map/blocklist_timers.h"

#include <algorithm>

namespace seqlink::map {

std::vector<BlocklistEntry> BlocklistTimers::update_timers(const Blocklist& blocklist, TimePoint now) {
  if (now < next_update_time_) return {};
  next_update_time_ = now + std::chrono::seconds(1);
  std::map<MapEpoch, TimePoint> start_times;
  std::vector<BlocklistEntry> expired_entries;
  for (const auto& [id, entry] : blocklist.get_entries()) {
    const auto known = start_times_.find(entry.epoch);
    const TimePoint start_time = start_times[entry.epoch] = known != start_times_.end() ? known->second : now;
    if (now - start_time >= entry.duration) expired_entries.push_back(entry);
  }
  start_times_ = std::move(start_times);
  return expired_entries;
}

Duration BlocklistTimers::get_remaining_time(const BlocklistEntry& entry, TimePoint now) const {
  const auto known = start_times_.find(entry.epoch);
  if (known == start_times_.end()) return entry.duration;
  return std::max(Duration::zero(), entry.duration - (now - known->second));
}

}  // namespace seqlink::map
