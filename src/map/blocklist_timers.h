// When the blocklist's entries may expire, by one monitor's clock. Owned by the map service's thread.
//
// A monitor counts from the time at which it first sees an entry, which is never before the commit. So no
// entry expires early, whichever monitor leads, and only a restart of that monitor delays an expiry.
#pragma once

#include <map>
#include <vector>

#include "map/blocklist.h"

namespace seqlink::map {

class BlocklistTimers {
 public:
  // Call at each tick. Returns the expired entries, at most once a second, so that they share an epoch.
  [[nodiscard]] std::vector<BlocklistEntry> update_timers(const Blocklist& blocklist, TimePoint now);
  [[nodiscard]] Duration get_remaining_time(const BlocklistEntry& entry, TimePoint now) const;

 private:
  std::map<MapEpoch, TimePoint> start_times_;  // By the epoch of an entry.
  TimePoint next_update_time_;
};

}  // namespace seqlink::map
