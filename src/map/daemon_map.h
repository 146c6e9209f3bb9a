// The cluster map in memory, as a monitor or a daemon holds it.
//
// Entries are never removed, because a name's last incarnation must outlive its process. So the change since
// any earlier epoch is the set of entries with a higher changed_epoch, and no history is needed to compute
// it. Pointers to entries stay valid for the life of the map. Not thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "map/map_message.h"

namespace seqlink::map {

class DaemonMap {
 public:
  using Entries = std::map<std::string, MapEntry, std::less<>>;

  DaemonMap() = default;
  DaemonMap(const DaemonMap& other);
  DaemonMap(DaemonMap&&) = default;
  DaemonMap& operator=(DaemonMap&&) = default;

  // Returns the entries that changed. An error leaves the map unchanged.
  // Errors: invalid_argument (the map's epoch is outside the update's range), corrupt_data.
  [[nodiscard]] Result<std::vector<const MapEntry*>> apply_update(const proto::MapUpdate& update);
  [[nodiscard]] proto::MapUpdate make_update(MapEpoch base_epoch) const;

  [[nodiscard]] const MapEntry* find_entry(std::string_view name) const;
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  [[nodiscard]] MapEpoch get_epoch() const { return epoch_; }

 private:
  MapEpoch epoch_;
  Entries entries_;
  // A daemon looks up each of its peers every second, and a search of entries_ misses the cache at each
  // level.
  std::unordered_map<std::string_view, MapEntry*> index_;
};

// A boot is accepted only above this. Peers record a retired incarnation n as n + 1.
[[nodiscard]] Incarnation get_boot_floor(const DaemonInfo& daemon);

// Whether `status` comes from the process whose boot `entry` records.
[[nodiscard]] bool is_status_of_entry(const proto::DaemonStatus& status, const MapEntry& entry);

}  // namespace seqlink::map
