// The cluster map in memory, as a monitor or a daemon holds it.
//
// Entries are never deleted, because a name's last incarnation must outlive its process. So the change since
// any earlier epoch is the set of entries with a higher changed_epoch, and no history is needed to compute
// it.
//
// Each daemon has a small row. Its MapEntry is decoded from that when it is first needed, and is kept current
// from then on, so a subscriber pays for the entries of its peers only. Pointers to entries stay valid for
// the life of the map. Const functions may run concurrently.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "map/blocklist.h"
#include "map/cluster_record.h"
#include "map/daemon_table.h"
#include "map/map_message.h"
#include "map/map_values.h"

namespace seqlink::map {

// What one update has changed.
struct MapChanges : TableChanges {
  std::vector<MapValue> values;
  std::vector<BlocklistEntry> blocklist;
};

enum class UpdateFormat {
  records,  // Whole records, as in the log.
  compact,  // For subscribers.
};

class DaemonMap {
 public:
  using Entries = std::map<std::string, MapEntry, std::less<>>;

  // An error leaves the map unchanged.
  // Errors: invalid_argument (the map's epoch is outside the update's range), corrupt_data.
  [[nodiscard]] Result<MapChanges> apply_update(const proto::MapUpdate& update);
  [[nodiscard]] proto::MapUpdate make_update(MapEpoch base_epoch,
                                             UpdateFormat format = UpdateFormat::records) const;

  // In a map from compact updates, only the subscriber's own entry has boot_nonce and superseded_boots.
  [[nodiscard]] const MapEntry* find_entry(std::string_view name) const;
  // Keeps no decoded entry, so an application can look up every daemon.
  [[nodiscard]] std::optional<MapEntry> copy_entry(std::string_view name) const;
  // For monitors. It would multiply the memory of a subscriber's map by five.
  [[nodiscard]] const Entries& get_entries() const;
  // Sorted by name.
  [[nodiscard]] std::vector<const MapEntry*> list_changed_entries(MapEpoch after_epoch) const;

  [[nodiscard]] const DaemonTable& get_table() const { return table_; }
  [[nodiscard]] const MapValues& get_values() const { return values_; }
  [[nodiscard]] const Blocklist& get_blocklist() const { return blocklist_; }
  [[nodiscard]] MapEpoch get_epoch() const { return epoch_; }
  [[nodiscard]] const ClusterRecord& get_cluster_record() const { return cluster_record_; }
  [[nodiscard]] const ClusterSettings& get_settings() const { return cluster_record_.settings; }
  // A boot of `name` is accepted only above this.
  [[nodiscard]] Incarnation get_boot_floor(std::string_view name) const;

 private:
  struct DecodedEntries {
    DecodedEntries() = default;
    DecodedEntries(const DecodedEntries& other);
    DecodedEntries(DecodedEntries&& other) noexcept { *this = std::move(other); }
    DecodedEntries& operator=(DecodedEntries&& other) noexcept;

    const MapEntry& store_entry(MapEntry entry);

    mutable std::mutex mutex;  // Const functions of the map hold it.
    Entries by_name;
    // A daemon looks up each of its peers every second, and a search of by_name misses the cache at each
    // level.
    std::unordered_map<std::string_view, MapEntry*> index;
  };

  MapEpoch epoch_;
  ClusterRecord cluster_record_;
  DaemonTable table_;
  MapValues values_;
  Blocklist blocklist_;
  mutable DecodedEntries decoded_;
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

[[nodiscard]] inline bool is_stalled_by_network(const DaemonInfo& daemon) {
  return daemon.is_stalled && daemon.stall_cause == StallCause::network;
}

// Empty if it has no such label.
[[nodiscard]] std::string_view get_label(const DaemonInfo& daemon, std::string_view key);
// Its rack label, or its host if it has none.
[[nodiscard]] std::string_view get_failure_domain(const DaemonInfo& daemon);

// Whether `status` comes from the process whose boot `entry` records.
[[nodiscard]] bool is_status_of_entry(const proto::DaemonStatus& status, const MapEntry& entry);

}  // namespace seqlink::map
