#include "map/daemon_map.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "map/compact_records.h"

namespace seqlink::map {
namespace {

Result<void> check_changed_epoch(std::string_view name, MapEpoch changed_epoch,
                                 const proto::MapUpdate& update) {
  if (changed_epoch.value > update.base_epoch() && changed_epoch.value <= update.epoch()) return {};
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("changed_epoch {} of {} is outside the update from epoch {} to {}",
                                changed_epoch.value, name, update.base_epoch(), update.epoch()));
}

// Those that have changed after `known_epoch`.
Result<DaemonMap::Entries> decode_records(const proto::MapUpdate& update, MapEpoch known_epoch) {
  DaemonMap::Entries entries;
  for (const std::string& record : update.records()) {
    auto entry = decode_record(record);
    SEQLINK_RETURN_IF_ERROR(entry);
    SEQLINK_RETURN_IF_ERROR(check_changed_epoch(entry->name, entry->changed_epoch, update));
    if (entry->changed_epoch <= known_epoch) continue;
    MapEntry& added = entries.try_emplace(entries.end(), entry->name)->second;
    added = std::move(*entry);
  }
  return entries;
}

TableUpdate make_table_update(const DaemonMap::Entries& entries, DaemonTable& table) {
  TableUpdate update;
  for (const auto& [name, entry] : entries) update.rows.push_back(table.make_row(entry));
  std::ranges::sort(update.rows, {}, &DaemonRow::get_key);
  return update;
}

}  // namespace

DaemonMap::DecodedEntries::DecodedEntries(const DecodedEntries& other) {
  const std::lock_guard lock(other.mutex);
  for (const auto& [name, entry] : other.by_name) store_entry(entry);
}

DaemonMap::DecodedEntries& DaemonMap::DecodedEntries::operator=(DecodedEntries&& other) noexcept {
  by_name = std::move(other.by_name);
  index = std::move(other.index);
  return *this;
}

const MapEntry& DaemonMap::DecodedEntries::store_entry(MapEntry entry) {
  auto found = index.find(entry.name);
  if (found == index.end()) {
    auto& [name, added] = *by_name.try_emplace(by_name.end(), entry.name);
    found = index.emplace(name, &added).first;
  }
  return *found->second = std::move(entry);
}

Result<MapChanges> DaemonMap::apply_update(const proto::MapUpdate& update) {
  if (update.base_epoch() > epoch_.value || update.epoch() <= epoch_.value) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("update from epoch {} to {} does not apply to epoch {}",
                                  update.base_epoch(), update.epoch(), epoch_.value));
  }
  Result<Entries> entries = decode_records(update, epoch_);
  SEQLINK_RETURN_IF_ERROR(entries);
  Result<TableUpdate> table_update = update.has_compact_records() ? decode_compact_records(update, table_)
                                                                  : make_table_update(*entries, table_);
  SEQLINK_RETURN_IF_ERROR(table_update);
  Result<std::vector<MapValue>> values = decode_value_records(update.value_records());
  SEQLINK_RETURN_IF_ERROR(values);
  for (const MapValue& value : *values)
    SEQLINK_RETURN_IF_ERROR(check_changed_epoch(value.key, value.epoch, update));
  Result<std::vector<BlocklistEntry>> blocklist_changes = blocklist_.list_changes(update, epoch_);
  SEQLINK_RETURN_IF_ERROR(blocklist_changes);
  if (!update.cluster_record().empty()) {
    auto record = decode_cluster_record(update.cluster_record());
    SEQLINK_RETURN_IF_ERROR(record);
    cluster_record_ = std::move(*record);
  }

  MapChanges changes{table_.apply_update(std::move(*table_update), epoch_),
                     values_.apply_update(update, std::move(*values), epoch_), std::move(*blocklist_changes)};
  blocklist_.apply_changes(update, changes.blocklist);
  if (update.has_compact_records()) {
    for (const DaemonRow* row : changes.rows) {
      const auto found = decoded_.index.find(row->name);
      if (found == decoded_.index.end()) continue;
      if (row->description_epoch > epoch_) {
        *found->second = decode_row(*row);
      } else {
        copy_row_state(*row, *found->second);
      }
    }
  }
  for (auto& [name, entry] : *entries) decoded_.store_entry(std::move(entry));
  epoch_ = {update.epoch()};
  return changes;
}

proto::MapUpdate DaemonMap::make_update(MapEpoch base_epoch, UpdateFormat format) const {
  proto::MapUpdate update;
  update.set_base_epoch(base_epoch.value);
  update.set_epoch(epoch_.value);
  if (format == UpdateFormat::compact) {
    update.set_compact_records(encode_compact_records(table_, base_epoch, epoch_));
    values_.add_changes(update);
    blocklist_.add_changes(update);
  } else {
    for (const MapEntry* entry : list_changed_entries(base_epoch)) update.add_records(encode_record(*entry));
  }
  if (cluster_record_.changed_epoch > base_epoch)
    update.set_cluster_record(encode_cluster_record(cluster_record_));
  return update;
}

const MapEntry* DaemonMap::find_entry(std::string_view name) const {
  const std::lock_guard lock(decoded_.mutex);
  if (const auto found = decoded_.index.find(name); found != decoded_.index.end()) return found->second;
  const DaemonRow* row = table_.find_row(name);
  return row == nullptr ? nullptr : &decoded_.store_entry(decode_row(*row));
}

std::optional<MapEntry> DaemonMap::copy_entry(std::string_view name) const {
  const std::lock_guard lock(decoded_.mutex);
  if (const auto found = decoded_.index.find(name); found != decoded_.index.end()) return *found->second;
  const DaemonRow* row = table_.find_row(name);
  return row == nullptr ? std::nullopt : std::optional(decode_row(*row));
}

const DaemonMap::Entries& DaemonMap::get_entries() const {
  const std::lock_guard lock(decoded_.mutex);
  if (decoded_.index.size() == table_.get_rows().size()) return decoded_.by_name;
  for (const DaemonRow& row : table_.get_rows()) {
    if (!decoded_.index.contains(row.name)) decoded_.store_entry(decode_row(row));
  }
  return decoded_.by_name;
}

std::vector<const MapEntry*> DaemonMap::list_changed_entries(MapEpoch after_epoch) const {
  std::vector<const MapEntry*> entries;
  for (const DaemonRow& row : table_.get_rows()) {
    if (row.changed_epoch > after_epoch) entries.push_back(find_entry(row.name));
  }
  std::ranges::sort(entries, {}, &MapEntry::name);
  return entries;
}

Incarnation DaemonMap::get_boot_floor(std::string_view name) const {
  const MapEntry* entry = find_entry(name);
  return std::max(cluster_record_.incarnation_floor,
                  entry == nullptr ? Incarnation{} : map::get_boot_floor(*entry));
}

std::string_view get_label(const DaemonInfo& daemon, std::string_view key) {
  const auto label = daemon.labels.find(key);
  return label == daemon.labels.end() ? std::string_view() : label->second;
}

std::string_view get_failure_domain(const DaemonInfo& daemon) {
  const std::string_view rack = get_label(daemon, "rack");
  return rack.empty() ? daemon.host : rack;
}

Incarnation get_boot_floor(const DaemonInfo& daemon) {
  return daemon.state == DaemonState::retired ? daemon.incarnation.get_next() : daemon.incarnation;
}

bool is_status_of_entry(const proto::DaemonStatus& status, const MapEntry& entry) {
  return status.incarnation() == entry.incarnation.value && status.boot_nonce() == entry.boot_nonce;
}

}  // namespace seqlink::map
