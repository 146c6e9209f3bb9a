#include "map/blocklist.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"

namespace seqlink::map {
namespace {

using std::chrono::milliseconds;

// A monitor keeps this many removals, or one for each entry. So a subscriber that is one epoch behind gets
// the whole list only if that is shorter than the removals.
constexpr std::size_t kMinKeptRemovalCount = 1024;

}  // namespace

Result<void> validate_blocklist_duration(std::string_view name, std::chrono::duration<double> duration) {
  if (duration >= kMinBlocklistDuration && duration <= kMaxBlocklistDuration) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{} {} s must be from {} to {} s", name, duration.count(),
                                kMinBlocklistDuration.count(), kMaxBlocklistDuration.count()));
}

Result<void> validate_blocklist_change(std::string_view client_id, std::uint64_t duration_ms) {
  SEQLINK_RETURN_IF_ERROR(validate_client_id(client_id));
  if (duration_ms == 0) return {};
  return validate_blocklist_duration("duration",
                                     std::chrono::duration<std::uint64_t, std::milli>(duration_ms));
}

std::string encode_blocklist_record(const BlocklistEntry& entry) {
  proto::BlocklistRecord record;
  record.set_client_id(entry.client_id);
  record.set_duration_ms(static_cast<std::uint64_t>(entry.duration / milliseconds(1)));
  record.set_changed_epoch(entry.epoch.value);
  return record.SerializeAsString();
}

Result<std::vector<BlocklistEntry>> decode_blocklist_records(
    const google::protobuf::RepeatedPtrField<std::string>& records) {
  std::vector<BlocklistEntry> entries;
  for (const std::string& encoded : records) {
    proto::BlocklistRecord record;
    if (!record.ParseFromString(encoded) ||
        !validate_blocklist_change(record.client_id(), record.duration_ms())) {
      return make_error(ErrorCode::corrupt_data,
                        fmt::format("blocklist record of {} bytes is malformed", encoded.size()));
    }
    entries.push_back({record.client_id(), milliseconds(record.duration_ms()), {record.changed_epoch()}});
  }
  return entries;
}

Result<void> record_fences(const proto::MapUpdate& update, MapEpoch known_epoch, FenceHistory& history) {
  const Result<std::vector<BlocklistEntry>> records = decode_blocklist_records(update.blocklist_records());
  SEQLINK_RETURN_IF_ERROR(records);
  if (update.removed_entry_epoch() > known_epoch.value)
    history.add_unknown_fences({update.removed_entry_epoch()});
  for (const BlocklistEntry& record : *records) {
    if (record.epoch <= known_epoch) continue;
    // A removal can be all that the update shows of its entry.
    history.add_fence(record.client_id, {record.epoch.value - (is_removal(record) ? 1 : 0)});
  }
  return {};
}

Result<std::vector<BlocklistEntry>> Blocklist::list_changes(const proto::MapUpdate& update,
                                                            MapEpoch known_epoch) const {
  Result<std::vector<BlocklistEntry>> records = decode_blocklist_records(update.blocklist_records());
  SEQLINK_RETURN_IF_ERROR(records);
  BlocklistEntries changes;
  if (update.is_whole_blocklist()) {
    for (const auto& [id, entry] : entries_) changes[id] = {.client_id = id, .epoch = {update.epoch()}};
  }
  for (const BlocklistEntry& record : *records) {
    if (record.epoch.value > update.epoch()) {
      return make_error(ErrorCode::corrupt_data,
                        fmt::format("changed_epoch {} of {} follows the update's epoch {}",
                                    record.epoch.value, record.client_id, update.epoch()));
    }
    if (record.epoch > known_epoch && (!is_removal(record) || entries_.contains(record.client_id))) {
      changes[record.client_id] = record;
    } else {
      changes.erase(record.client_id);
    }
  }
  std::vector<BlocklistEntry> sorted_changes;
  for (auto& [id, change] : changes) sorted_changes.push_back(std::move(change));
  return sorted_changes;
}

Result<MissedFences> Blocklist::list_missed_fences(const proto::MapUpdate& update,
                                                   MapEpoch known_epoch) const {
  if (known_epoch == MapEpoch{}) return MissedFences();  // No session opens before the first map.
  const Result<std::vector<BlocklistEntry>> records = decode_blocklist_records(update.blocklist_records());
  SEQLINK_RETURN_IF_ERROR(records);
  MissedFences missed{.has_unknown_clients = update.removed_entry_epoch() > known_epoch.value};
  for (const BlocklistEntry& record : *records) {
    if (is_removal(record) && record.epoch > known_epoch && !entries_.contains(record.client_id))
      missed.client_ids.push_back(record.client_id);
  }
  return missed;
}

void Blocklist::apply_changes(const proto::MapUpdate& update, const std::vector<BlocklistEntry>& changes) {
  for (const BlocklistEntry& change : changes) {
    if (is_removal(change)) {
      if (const auto removed = entries_.extract(change.client_id))
        removed_entry_epoch_ = std::max(removed_entry_epoch_, removed.mapped().epoch);
      // Only a monitor makes updates, and it applies one epoch at a time.
      if (!update.has_compact_records()) removals_.push_back(change);
    } else {
      entries_.insert_or_assign(change.client_id, change);
      addition_epoch_ = std::max(addition_epoch_, change.epoch);
    }
  }
  removed_entry_epoch_ = std::max(removed_entry_epoch_, MapEpoch{update.removed_entry_epoch()});
  if (update.is_whole_blocklist() || update.has_compact_records()) forgotten_epoch_ = {update.epoch()};
  for (; removals_.size() > std::max(kMinKeptRemovalCount, entries_.size()); removals_.pop_front())
    forgotten_epoch_ = std::max(forgotten_epoch_, removals_.front().epoch);
}

void Blocklist::add_changes(proto::MapUpdate& update) const {
  const MapEpoch base_epoch{update.base_epoch()};
  const bool is_whole = base_epoch < forgotten_epoch_;
  update.set_is_whole_blocklist(is_whole);
  if (is_whole) update.set_removed_entry_epoch(removed_entry_epoch_.value);
  // Of several records for one client, the last counts.
  for (const BlocklistEntry& removal : removals_) {
    if (!is_whole && removal.epoch > base_epoch)
      update.add_blocklist_records(encode_blocklist_record(removal));
  }
  if (!is_whole && addition_epoch_ <= base_epoch) return;
  for (const auto& [id, entry] : entries_) {
    if (is_whole || entry.epoch > base_epoch) update.add_blocklist_records(encode_blocklist_record(entry));
  }
}

const BlocklistEntry* Blocklist::find_entry(std::string_view client_id) const {
  const auto found = entries_.find(client_id);
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace seqlink::map
