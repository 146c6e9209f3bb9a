#include "map/daemon_map.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"

namespace seqlink::map {

DaemonMap::DaemonMap(const DaemonMap& other)
    : epoch_(other.epoch_), cluster_record_(other.cluster_record_), entries_(other.entries_) {
  for (auto& [name, entry] : entries_) index_.emplace(name, &entry);
}

Result<std::vector<const MapEntry*>> DaemonMap::apply_update(const proto::MapUpdate& update) {
  if (update.base_epoch() > epoch_.value || update.epoch() <= epoch_.value) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("update from epoch {} to {} does not apply to epoch {}",
                                  update.base_epoch(), update.epoch(), epoch_.value));
  }
  std::vector<MapEntry> decoded;
  decoded.reserve(static_cast<std::size_t>(update.records_size()));
  for (const std::string& record : update.records()) {
    auto entry = decode_record(record);
    SEQLINK_RETURN_IF_ERROR(entry);
    if (entry->changed_epoch.value <= update.base_epoch() || entry->changed_epoch.value > update.epoch()) {
      return make_error(
          ErrorCode::corrupt_data,
          fmt::format("changed_epoch {} of {} is outside the update from epoch {} to {}",
                      entry->changed_epoch.value, entry->name, update.base_epoch(), update.epoch()));
    }
    if (entry->changed_epoch > epoch_) decoded.push_back(std::move(*entry));
  }
  if (!update.cluster_record().empty()) {
    auto record = decode_cluster_record(update.cluster_record());
    SEQLINK_RETURN_IF_ERROR(record);
    cluster_record_ = std::move(*record);
  }

  std::vector<const MapEntry*> changed;
  changed.reserve(decoded.size());
  contact_changes_.clear();
  for (MapEntry& entry : decoded) {
    auto found = index_.find(entry.name);
    if (found == index_.end()) {
      // Updates are sorted by name, so the hint is right for each entry of a whole map.
      auto& [name, added] = *entries_.try_emplace(entries_.end(), entry.name);
      found = index_.emplace(name, &added).first;
    }
    const MapEntry& previous = *found->second;
    if (previous.address != entry.address || previous.incarnation != entry.incarnation ||
        entry.state == DaemonState::retired) {
      contact_changes_.push_back(&previous);
    }
    *found->second = std::move(entry);
    changed.push_back(found->second);
  }
  epoch_ = {update.epoch()};
  return changed;
}

proto::MapUpdate DaemonMap::make_update(MapEpoch base_epoch) const {
  proto::MapUpdate update;
  update.set_base_epoch(base_epoch.value);
  update.set_epoch(epoch_.value);
  for (const auto& [name, entry] : entries_) {
    if (entry.changed_epoch > base_epoch) update.add_records(encode_record(entry));
  }
  if (cluster_record_.changed_epoch > base_epoch)
    update.set_cluster_record(encode_cluster_record(cluster_record_));
  return update;
}

const MapEntry* DaemonMap::find_entry(std::string_view name) const {
  const auto found = index_.find(name);
  return found == index_.end() ? nullptr : found->second;
}

Incarnation DaemonMap::get_boot_floor(std::string_view name) const {
  const MapEntry* entry = find_entry(name);
  return std::max(cluster_record_.incarnation_floor,
                  entry == nullptr ? Incarnation{} : map::get_boot_floor(*entry));
}

std::string_view get_failure_domain(const DaemonInfo& daemon) {
  const auto rack = daemon.labels.find("rack");
  return rack == daemon.labels.end() ? daemon.host : rack->second;
}

Incarnation get_boot_floor(const DaemonInfo& daemon) {
  return daemon.state == DaemonState::retired ? daemon.incarnation.get_next() : daemon.incarnation;
}

bool is_status_of_entry(const proto::DaemonStatus& status, const MapEntry& entry) {
  return status.incarnation() == entry.incarnation.value && status.boot_nonce() == entry.boot_nonce;
}

}  // namespace seqlink::map
