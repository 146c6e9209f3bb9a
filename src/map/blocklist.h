// The fenced clients at one epoch of the map, and the encoding of their records. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/fence_history.h"
#include "map/map.pb.h"
#include "seqlink/cluster_map.h"

namespace seqlink::map {

// A write grant for this prefix and a client ID allows changes of that client's entry.
inline constexpr std::string_view kBlocklistGrantPrefix = "blocklist:";

using BlocklistEntries = std::map<ClientId, BlocklistEntry, std::less<>>;

[[nodiscard]] inline bool is_removal(const BlocklistEntry& change) {
  return change.duration == Duration::zero();
}

// `name` is that of the parameter. Errors: invalid_argument.
[[nodiscard]] Result<void> validate_blocklist_duration(std::string_view name,
                                                       std::chrono::duration<double> duration);
// A `duration_ms` of 0 stands for a removal. Errors: invalid_argument.
[[nodiscard]] Result<void> validate_blocklist_change(std::string_view client_id, std::uint64_t duration_ms);
[[nodiscard]] std::string encode_blocklist_record(const BlocklistEntry& entry);
// Errors: corrupt_data.
[[nodiscard]] Result<std::vector<BlocklistEntry>> decode_blocklist_records(
    const google::protobuf::RepeatedPtrField<std::string>& records);

// Adds each fence that `update` shows to a daemon at `known_epoch`. Errors: corrupt_data.
[[nodiscard]] Result<void> record_fences(const proto::MapUpdate& update, MapEpoch known_epoch,
                                         FenceHistory& history);

// The entries that were both added and removed after a subscriber's epoch. A daemon must still end the
// sessions that those clients have, because they can hold requests from before the fence.
struct MissedFences {
  std::vector<ClientId> client_ids;
  bool has_unknown_clients = false;  // The monitor has forgotten which clients they were.
};

class Blocklist {
 public:
  // What `update` changes in this list, which is that of `known_epoch`. Errors: corrupt_data.
  [[nodiscard]] Result<std::vector<BlocklistEntry>> list_changes(const proto::MapUpdate& update,
                                                                 MapEpoch known_epoch) const;
  // Errors: corrupt_data.
  [[nodiscard]] Result<MissedFences> list_missed_fences(const proto::MapUpdate& update,
                                                        MapEpoch known_epoch) const;
  // `changes` is the result of list_changes.
  void apply_changes(const proto::MapUpdate& update, const std::vector<BlocklistEntry>& changes);
  // Adds the changes after update.base_epoch, or the whole list if some of the removals are forgotten.
  void add_changes(proto::MapUpdate& update) const;

  [[nodiscard]] const BlocklistEntry* find_entry(std::string_view client_id) const;
  [[nodiscard]] const BlocklistEntries& get_entries() const { return entries_; }
  // On a monitor, the last epoch that has added or removed an entry.
  [[nodiscard]] MapEpoch get_changed_epoch() const {
    return std::max(addition_epoch_, removals_.empty() ? MapEpoch{} : removals_.back().epoch);
  }
  // The highest epoch that an entry had at its removal.
  [[nodiscard]] MapEpoch get_removed_entry_epoch() const { return removed_entry_epoch_; }

 private:
  BlocklistEntries entries_;
  std::deque<BlocklistEntry> removals_;  // In the order of their epochs. All those after forgotten_epoch_.
  MapEpoch forgotten_epoch_;
  MapEpoch addition_epoch_;
  MapEpoch removed_entry_epoch_;
};

}  // namespace seqlink::map
