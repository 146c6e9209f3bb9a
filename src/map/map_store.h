// The map, its recent epochs, and their keys in the replicated store:
//
//   blocklist/ID  a proto::BlocklistRecord
//   cluster       a proto::ClusterRecord, once it has changed
//   daemon/NAME   a proto::DaemonRecord
//   epoch/NUMBER  the command that created the epoch, for the last kRetainedEpochCount; NUMBER has 20 digits
//   removed_entry Blocklist::get_removed_entry_epoch in decimal, once an entry has been removed
//   reserved      MapStore::get_reserved_epoch in decimal, once an epoch has been reserved
//   skip/NUMBER   the command of epoch/NUMBER, permanently, if it started a history and so skipped epochs
//   value/KEY     a proto::ValueRecord
//
// Stored values are bytes of the committed command and are never re-encoded, so the stores of monitors with
// different protobuf versions have equal digests. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "map/daemon_map.h"
#include "map/map_host.h"

namespace seqlink::map {

inline constexpr std::uint64_t kRetainedEpochCount = kMapHistoryEpochCount;
inline constexpr std::string_view kEpochKeyPrefix = "epoch/";

// The value of each key with this prefix is the command that started a history.
inline constexpr std::string_view kSkipKeyPrefix = "skip/";

// The epoch whose changes such a command has moved, and the one that has them now.
[[nodiscard]] std::optional<std::pair<MapEpoch, MapEpoch>> find_renumbering(std::string_view command);

// The last stored key with kEpochKeyPrefix is that of the current epoch.
[[nodiscard]] std::string make_epoch_key(MapEpoch epoch);

// A command without a change creates no epoch.
[[nodiscard]] inline bool has_changes(const proto::MapUpdate& update) {
  return !update.records().empty() || !update.cluster_record().empty() || !update.value_records().empty() ||
         !update.blocklist_records().empty();
}

// Whether the command for which MapStore::apply_command has returned `writes` has created an epoch.
[[nodiscard]] bool has_new_epoch(const std::vector<StoreWrite>& writes);

class MapStore {
 public:
  // An error leaves the object unchanged. Success invalidates pointers to the map's entries.
  [[nodiscard]] Result<void> load_map(const StoreScanner& scan_store);
  // See MapService::apply_command.
  [[nodiscard]] std::vector<StoreWrite> apply_command(std::string_view command);
  // The records that changed in `epoch`. Errors: not_found.
  [[nodiscard]] Result<proto::AdminReply> read_epoch(MapEpoch epoch) const;
  // The next commands after `after_epoch`, or the oldest retained ones. A change that a forced recovery has
  // moved to a new epoch is only in that epoch's command, and find_request_epoch returns that epoch too.
  [[nodiscard]] proto::HistoryPage read_history(std::optional<MapEpoch> after_epoch) const;
  // Whether a retained epoch after `epoch` has deleted the value.
  [[nodiscard]] bool is_value_deleted_after(const std::string& key, MapEpoch epoch) const;
  // Identifies the command that created `epoch`. 0 unless the epoch is retained.
  [[nodiscard]] std::uint64_t get_digest(MapEpoch epoch) const;

  // The epoch whose command has recorded `request_id`, if any. Precondition: none through `prepared_epoch`
  // has. Errors: timed_out (a later epoch than `prepared_epoch` is no longer retained).
  [[nodiscard]] Result<std::optional<MapEpoch>> find_request_epoch(std::uint64_t request_id,
                                                                   MapEpoch prepared_epoch) const;

  // The latest epoch in which forced recoveries have repeated the changes of `epoch` other than values, or
  // `epoch` itself.
  [[nodiscard]] MapEpoch find_last_repetition(MapEpoch epoch) const;

  // Whether a history that was given up can have had `epoch`, and no digest tells it from a kept one.
  [[nodiscard]] bool is_skipped_epoch(MapEpoch epoch) const;
  // See MapService::contains_epoch.
  [[nodiscard]] bool contains_epoch(MapEpoch epoch, std::uint64_t digest) const;
  // See MapService::make_history_command.
  [[nodiscard]] std::string make_history_command(MapEpoch first_epoch, bool is_epoch_settled) const;

  [[nodiscard]] const DaemonMap& get_map() const { return map_; }
  // The last epoch that a leader has reserved for changes of values, or 0. See MapLeader.
  [[nodiscard]] MapEpoch get_reserved_epoch() const { return reserved_epoch_; }

 private:
  void index_command(const proto::MapMessage& command);
  void apply_reservation(const proto::MapMessage& command, std::vector<StoreWrite>& writes);

  DaemonMap map_;
  std::map<MapEpoch, std::string> commands_;
  std::map<MapEpoch, std::uint64_t> digests_;  // Has the keys of commands_.
  std::map<MapEpoch, MapEpoch> skips_;         // From the first epoch of a history to the epoch before it.
  std::map<MapEpoch, std::uint64_t> base_digests_;          // Of the values of skips_. 0 if unknown.
  std::map<std::uint64_t, MapEpoch> epochs_by_request_id_;  // The latest of commands_ that records each ID.
  std::map<std::string, MapEpoch> deletion_epochs_;         // Likewise, for the deletion of each value.
  std::set<MapEpoch> renumbered_epochs_;  // The next of commands_ repeats the changes of each.
  std::set<MapEpoch> undecided_epochs_;   // A recovery has kept each, and a lost history may have had it too.
  std::map<MapEpoch, MapEpoch> repeating_epochs_;  // By the epoch whose changes each repeats.
  MapEpoch reserved_epoch_;
};

// Returns the whole key family of a cluster that is restored from the store of `scan_store`. Its epoch is
// above `min_epoch`, every daemon is retired, and every later boot is above `min_incarnation` and above any
// incarnation that the old cluster can have reached since. Errors: those of MapStore::load_map.
[[nodiscard]] Result<std::vector<StoreWrite>> make_restored_map(const StoreScanner& scan_store,
                                                                std::uint64_t min_epoch,
                                                                Incarnation min_incarnation = {});

}  // namespace seqlink::map
