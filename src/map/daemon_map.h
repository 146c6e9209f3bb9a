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

#include "map/cluster_record.h"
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

  // Of the entries that the last update changed, those with another address or incarnation, or a retirement.
  // A messenger needs only these, and a storm's mark-downs and recoveries are none of them.
  [[nodiscard]] const std::vector<const MapEntry*>& get_contact_changes() const { return contact_changes_; }

  [[nodiscard]] const MapEntry* find_entry(std::string_view name) const;
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  [[nodiscard]] MapEpoch get_epoch() const { return epoch_; }
  [[nodiscard]] const ClusterRecord& get_cluster_record() const { return cluster_record_; }
  [[nodiscard]] const ClusterSettings& get_settings() const { return cluster_record_.settings; }
  // A boot of `name` is accepted only above this.
  [[nodiscard]] Incarnation get_boot_floor(std::string_view name) const;

 private:
  MapEpoch epoch_;
  ClusterRecord cluster_record_;
  Entries entries_;
  std::vector<const MapEntry*> contact_changes_;
  // A daemon looks up each of its peers every second, and a search of entries_ misses the cache at each
  // level.
  std::unordered_map<std::string_view, MapEntry*> index_;
};

// The lowest incarnation that peers accept. They record a retired incarnation n as n + 1.
[[nodiscard]] Incarnation get_boot_floor(const DaemonInfo& daemon);

// Such a daemon is not expected to run. Any other that is not up makes the cluster unhealthy.
[[nodiscard]] inline bool is_retired_by_administrator(const DaemonInfo& daemon) {
  return daemon.state == DaemonState::retired && daemon.cause == StateCause::administrator;
}

[[nodiscard]] inline bool is_in_maintenance(const DaemonInfo& daemon, const ClusterSettings& settings) {
  return settings.is_in_maintenance || settings.maintenance_hosts.contains(daemon.host);
}

// Its rack label, or its host if it has none.
[[nodiscard]] std::string_view get_failure_domain(const DaemonInfo& daemon);

// Whether `status` comes from the process whose boot `entry` records.
[[nodiscard]] bool is_status_of_entry(const proto::DaemonStatus& status, const MapEntry& entry);

}  // namespace seqlink::map
