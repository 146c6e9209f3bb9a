#include "map/map_store.h"

#include <algorithm>
#include <charconv>

#include "common/log.h"
#include "common/result.h"
#include "map/daemon_requests.h"

namespace seqlink::map {
namespace {

constexpr std::string_view kDaemonKeyPrefix = "daemon/";
constexpr std::string_view kValueKeyPrefix = "value/";
constexpr std::string_view kBlocklistKeyPrefix = "blocklist/";
constexpr std::string_view kClusterKey = "cluster";
constexpr std::string_view kRemovedEntryKey = "removed_entry";
constexpr std::string_view kReservedEpochKey = "reserved";
// A page ends with the command that reaches this size. It shares a channel with urgent updates.
constexpr std::size_t kHistoryPageBytes = std::size_t{256} << 10;
// Incarnations follow the wall clock in microseconds, so this covers clocks that are up to 8 years ahead.
constexpr std::uint64_t kIncarnationMargin = std::uint64_t{1} << 48;
// Releases before 0.4.0 added one margin for each history, so this covers 8 of theirs that a backup lacks.
constexpr std::uint64_t kMinMarginCount = 8;
// Covers the boots that were given up, if the clock has hardly advanced since the last history started.
constexpr std::uint64_t kMinIncarnationGap = std::uint64_t{1} << 20;
constexpr std::uint64_t kMaxCountedIncarnationRange = std::uint64_t{1} << 40;  // Over 16 million boots.

// FNV-1a, which is the same in every release and on every platform. Never 0.
std::uint64_t compute_digest(std::string_view command) {
  std::uint64_t digest = 0xcbf29ce484222325;
  for (const char character : command)
    digest = (digest ^ static_cast<unsigned char>(character)) * 0x100000001b3;
  return std::max<std::uint64_t>(digest, 1);
}

std::string make_skip_key(MapEpoch epoch) { return fmt::format("{}{:020}", kSkipKeyPrefix, epoch.value); }

// Whether `command` starts a history, and moves the changes of its base_epoch there. See
// make_history_command.
bool renumbers_base_epoch(const proto::MapMessage& command) {
  const proto::MapUpdate& update = command.update();
  return !command.repeats_base_changes() && update.base_epoch() != 0 &&
         update.epoch() > update.base_epoch() + 1 &&
         (!update.records().empty() || !update.value_records().empty() ||
          !update.blocklist_records().empty());
}

// Adds the deletions of `base_command` to `command`, which repeats only the records that the map still has.
std::string merge_deletions(std::string_view base_command, std::string_view command) {
  const proto::MapUpdate base = decode_map_message(base_command)->update();
  proto::MapMessage body = *decode_map_message(command);
  proto::MapUpdate& update = *body.mutable_update();
  update.set_base_epoch(base.base_epoch());
  for (MapValue& value : decode_value_records(base.value_records()).value_or(std::vector<MapValue>())) {
    value.epoch = {update.epoch()};
    if (!value.value) update.add_value_records(encode_value_record(value));
  }
  for (BlocklistEntry& change :
       decode_blocklist_records(base.blocklist_records()).value_or(std::vector<BlocklistEntry>())) {
    change.epoch = {update.epoch()};
    if (is_removal(change)) update.add_blocklist_records(encode_blocklist_record(change));
  }
  return std::string(encode_map_message(std::move(body)).payload.get_text());
}

// The record with which a history starts at `epoch`.
ClusterRecord make_first_cluster_record(const DaemonMap& map, MapEpoch epoch, Incarnation min_incarnation) {
  ClusterRecord cluster = map.get_cluster_record();
  Incarnation highest = std::max(min_incarnation, cluster.incarnation_floor);
  for (const auto& [name, entry] : map.get_entries()) highest = std::max(highest, entry.incarnation);
  // An incarnation far above the last floor comes from a daemon's clock, and so can those that were given up.
  const bool is_from_clock = highest.value - cluster.incarnation_floor.value > kMaxCountedIncarnationRange;
  const std::uint64_t gap = is_from_clock ? kIncarnationMargin / 2 : kMinIncarnationGap;
  // min_incarnation follows the clock. So must the floor, to exceed those of histories that `map` lacks.
  const std::uint64_t margin_count =
      std::max(kMinMarginCount, 1 + (highest.value + gap - min_incarnation.value) / kIncarnationMargin);
  cluster.incarnation_floor = {min_incarnation.value + margin_count * kIncarnationMargin};
  cluster.changed_epoch = epoch;
  return cluster;
}

}  // namespace

std::optional<std::pair<MapEpoch, MapEpoch>> find_renumbering(std::string_view command) {
  const auto body = decode_map_message(command);
  if (!body || !renumbers_base_epoch(*body)) return std::nullopt;
  return std::pair{MapEpoch{body->update().base_epoch()}, MapEpoch{body->update().epoch()}};
}

std::string make_epoch_key(MapEpoch epoch) { return fmt::format("{}{:020}", kEpochKeyPrefix, epoch.value); }

bool has_new_epoch(const std::vector<StoreWrite>& writes) {
  return std::ranges::any_of(writes,
                             [](const StoreWrite& write) { return write.key.starts_with(kEpochKeyPrefix); });
}

Result<void> MapStore::load_map(const StoreScanner& scan_store) {
  proto::MapUpdate whole_map;
  std::map<MapEpoch, std::string> commands;
  std::map<MapEpoch, MapEpoch> skips;
  std::map<MapEpoch, std::uint64_t> base_digests;
  MapEpoch reserved_epoch;
  std::optional<std::string> invalid_key;
  SEQLINK_RETURN_IF_ERROR(scan_store([&](std::string_view key, std::string_view value) {
    if (key.starts_with(kDaemonKeyPrefix)) {
      whole_map.add_records(std::string(value));
    } else if (key.starts_with(kValueKeyPrefix)) {
      whole_map.add_value_records(std::string(value));
    } else if (key.starts_with(kBlocklistKeyPrefix)) {
      whole_map.add_blocklist_records(std::string(value));
    } else if (key == kRemovedEntryKey) {
      std::uint64_t epoch = 0;
      if (std::from_chars(value.data(), value.data() + value.size(), epoch).ec != std::errc{})
        invalid_key = key;
      whole_map.set_removed_entry_epoch(epoch);
    } else if (key == kReservedEpochKey) {
      if (std::from_chars(value.data(), value.data() + value.size(), reserved_epoch.value).ec != std::errc{})
        invalid_key = key;
    } else if (key == kClusterKey) {
      whole_map.set_cluster_record(std::string(value));
    } else if (const auto body = decode_map_message(value);
               body && key == make_epoch_key({body->update().epoch()})) {
      commands[{body->update().epoch()}] = value;
    } else if (body && key == make_skip_key({body->update().epoch()})) {
      skips[{body->update().epoch()}] = {body->update().base_epoch()};
      base_digests[{body->update().base_epoch()}] = body->base_digest();
    } else {
      invalid_key = key;
    }
  }));
  if (invalid_key) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("map key \"{:.80}\" has an invalid value", *invalid_key));
  }

  DaemonMap map;
  whole_map.mutable_remaining_values();  // Any earlier epoch may have deleted a value that a subscriber has.
  whole_map.set_is_whole_blocklist(true);
  if (!commands.empty()) whole_map.set_epoch(commands.rbegin()->first.value);
  if (!commands.empty() || !whole_map.records().empty()) {
    if (const auto changed = map.apply_update(whole_map); !changed) {
      return make_error(ErrorCode::corrupt_data, "stored map: " + changed.error().message);
    }
  }
  map_ = std::move(map);
  commands_ = std::move(commands);
  skips_ = std::move(skips);
  base_digests_ = std::move(base_digests);
  reserved_epoch_ = reserved_epoch;
  epochs_by_request_id_.clear();
  deletion_epochs_.clear();
  renumbered_epochs_.clear();
  undecided_epochs_.clear();
  repeating_epochs_.clear();
  digests_.clear();
  for (const auto& [epoch, command] : commands_) {
    digests_[epoch] = compute_digest(command);
    index_command(*decode_map_message(command));
  }
  return {};
}

void MapStore::index_command(const proto::MapMessage& command) {
  const MapEpoch epoch{command.update().epoch()};
  if (renumbers_base_epoch(command)) {
    const MapEpoch base_epoch{command.update().base_epoch()};
    renumbered_epochs_.insert(base_epoch);
    for (auto& [id, request_epoch] : epochs_by_request_id_) {
      if (request_epoch == base_epoch) request_epoch = epoch;
    }
  }
  if (command.repeats_base_changes()) repeating_epochs_[{command.update().base_epoch()}] = epoch;
  if (command.is_base_undecided()) undecided_epochs_.insert({command.update().base_epoch()});
  for (const std::uint64_t id : command.request_ids()) epochs_by_request_id_[id] = epoch;
  for (const MapValue& value :
       decode_value_records(command.update().value_records()).value_or(std::vector<MapValue>())) {
    if (!value.value) deletion_epochs_[value.key] = epoch;
  }
}

void MapStore::apply_reservation(const proto::MapMessage& command, std::vector<StoreWrite>& writes) {
  if (!command.reserves_next_epoch() || reserved_epoch_ == map_.get_epoch().get_next()) return;
  reserved_epoch_ = map_.get_epoch().get_next();
  writes.push_back({std::string(kReservedEpochKey), std::to_string(reserved_epoch_.value)});
}

std::vector<StoreWrite> MapStore::apply_command(std::string_view command) {
  const auto body = decode_map_message(command);
  if (!body) {
    SEQLINK_LOG(error, "ignoring a committed map command: {}", body.error().message);
    return {};
  }
  const proto::MapUpdate& update = body->update();
  const MapEpoch epoch{update.epoch()};
  const bool starts_history = epoch > map_.get_epoch().get_next() && !update.cluster_record().empty();
  if (update.base_epoch() != map_.get_epoch().value ||
      (epoch != map_.get_epoch().get_next() && !starts_history)) {
    return {};
  }
  std::vector<StoreWrite> writes;
  if (!has_changes(update)) {
    apply_reservation(*body, writes);
    return writes;
  }
  const auto changed = map_.apply_update(update);
  if (!changed) {
    SEQLINK_LOG(error, "ignoring the committed map command for epoch {}: {}", epoch.value,
                changed.error().message);
    return {};
  }

  apply_reservation(*body, writes);
  for (const std::string& record : update.records())
    writes.push_back({std::string(kDaemonKeyPrefix) + decode_record(record)->name, record});
  // In an update of one epoch every record is a change, so changed->values is in the order of the records.
  for (int index = 0; index < update.value_records_size(); ++index) {
    const MapValue& value = changed->values[static_cast<std::size_t>(index)];
    writes.push_back({std::string(kValueKeyPrefix) + value.key,
                      value.value ? std::optional(update.value_records(index)) : std::nullopt});
  }
  const std::vector<BlocklistEntry> blocklist_changes = *decode_blocklist_records(update.blocklist_records());
  for (int index = 0; index < update.blocklist_records_size(); ++index) {
    const BlocklistEntry& change = blocklist_changes[static_cast<std::size_t>(index)];
    writes.push_back({std::string(kBlocklistKeyPrefix) + change.client_id,
                      is_removal(change) ? std::nullopt : std::optional(update.blocklist_records(index))});
  }
  if (std::ranges::any_of(blocklist_changes, is_removal)) {
    writes.push_back({std::string(kRemovedEntryKey),
                      std::to_string(map_.get_blocklist().get_removed_entry_epoch().value)});
  }
  if (!update.cluster_record().empty()) writes.push_back({std::string(kClusterKey), update.cluster_record()});
  if (starts_history) {
    skips_[epoch] = {update.base_epoch()};
    base_digests_[{update.base_epoch()}] = body->base_digest();
    writes.push_back({make_skip_key(epoch), std::string(command)});
  }
  digests_[epoch] = compute_digest(command);
  writes.push_back({make_epoch_key(epoch), commands_[epoch] = command});
  index_command(*body);
  if (commands_.size() > kRetainedEpochCount) {
    const auto is_of_oldest_epoch = [this](const auto& item) {
      return item.second == commands_.begin()->first;
    };
    std::erase_if(epochs_by_request_id_, is_of_oldest_epoch);
    std::erase_if(deletion_epochs_, is_of_oldest_epoch);
    writes.push_back({make_epoch_key(commands_.begin()->first), std::nullopt});
    commands_.erase(commands_.begin());
    digests_.erase(digests_.begin());
  }
  return writes;
}

Result<proto::AdminReply> MapStore::read_epoch(MapEpoch epoch) const {
  const auto found = commands_.find(epoch);
  if (found == commands_.end()) {
    return make_error(ErrorCode::not_found,
                      fmt::format("map epoch {} is not among the last {} epochs up to the current epoch {}",
                                  epoch.value, commands_.size(), map_.get_epoch().value));
  }
  return decode_map_message(found->second).map([&](const proto::MapMessage& body) {
    proto::AdminReply reply;
    reply.set_epoch(epoch.value);
    *reply.mutable_records() = body.update().records();
    reply.set_cluster_record(body.update().cluster_record());
    return reply;
  });
}

proto::HistoryPage MapStore::read_history(std::optional<MapEpoch> after_epoch) const {
  proto::HistoryPage page;
  page.set_current_epoch(map_.get_epoch().value);
  page.set_oldest_after_epoch(commands_.empty() ? 0 : commands_.begin()->first.value - 1);
  page.set_after_epoch(after_epoch ? after_epoch->value : page.oldest_after_epoch());
  // What has followed an epoch of a history that was given up is unknown.
  if (after_epoch && (is_skipped_epoch(*after_epoch) || undecided_epochs_.contains(*after_epoch)))
    page.set_oldest_after_epoch(
        std::max(page.oldest_after_epoch(), skips_.upper_bound(*after_epoch)->first.value));
  if (page.after_epoch() < page.oldest_after_epoch()) return page;
  std::size_t byte_count = 0;
  for (auto next = commands_.upper_bound({page.after_epoch()}); next != commands_.end(); ++next) {
    std::string& command = *page.add_commands() = next->second;
    while (renumbered_epochs_.contains(next->first)) command = merge_deletions(command, (++next)->second);
    byte_count += command.size();
    // The next page could not start after an undecided epoch.
    if (byte_count >= kHistoryPageBytes && !undecided_epochs_.contains(next->first)) break;
  }
  return page;
}

bool MapStore::is_value_deleted_after(const std::string& key, MapEpoch epoch) const {
  const auto found = deletion_epochs_.find(key);
  return found != deletion_epochs_.end() && found->second > epoch;
}

std::uint64_t MapStore::get_digest(MapEpoch epoch) const {
  const auto found = digests_.find(epoch);
  return found == digests_.end() ? 0 : found->second;
}

Result<std::optional<MapEpoch>> MapStore::find_request_epoch(std::uint64_t request_id,
                                                             MapEpoch prepared_epoch) const {
  if (const auto found = epochs_by_request_id_.find(request_id); found != epochs_by_request_id_.end())
    return found->second;
  if (commands_.size() < kRetainedEpochCount || commands_.begin()->first <= prepared_epoch.get_next())
    return std::nullopt;
  return make_error(ErrorCode::timed_out,
                    fmt::format("it was prepared at map epoch {}, and the epochs before {} are not retained",
                                prepared_epoch.value, commands_.begin()->first.value));
}

MapEpoch MapStore::find_last_repetition(MapEpoch epoch) const {
  while (repeating_epochs_.contains(epoch)) epoch = repeating_epochs_.at(epoch);
  return epoch;
}

bool MapStore::is_skipped_epoch(MapEpoch epoch) const {
  const auto skip = skips_.upper_bound(epoch);
  if (skip == skips_.end() || epoch == MapEpoch{}) return false;
  return epoch > skip->second || (epoch == skip->second && !digests_.contains(epoch));
}

bool MapStore::contains_epoch(MapEpoch epoch, std::uint64_t digest) const {
  const auto base = base_digests_.find(epoch);
  const std::uint64_t own_digest =
      base != base_digests_.end() && base->second != 0 ? base->second : get_digest(epoch);
  if (own_digest != 0) return digest == 0 || digest == own_digest;
  return epoch <= map_.get_epoch() && !is_skipped_epoch(epoch);
}

std::string MapStore::make_history_command(MapEpoch first_epoch, bool is_epoch_settled) const {
  proto::MapMessage body;
  body.set_base_digest(get_digest(map_.get_epoch()));
  proto::MapUpdate& update = *body.mutable_update();
  update.set_base_epoch(map_.get_epoch().value);
  update.set_epoch(first_epoch.value);
  const ClusterRecord cluster = make_first_cluster_record(map_, first_epoch, {first_epoch.value});
  update.set_cluster_record(encode_cluster_record(cluster));
  if (is_epoch_settled || commands_.empty())
    return std::string(encode_map_message(std::move(body)).payload.get_text());
  const proto::MapMessage base = *decode_map_message(commands_.rbegin()->second);
  // Only a leader below feature version 3, a restore or an earlier move creates values that must move.
  const bool must_move_values = !base.update().value_records().empty() && !base.has_unique_values();
  body.set_is_base_undecided(!must_move_values);
  body.set_repeats_base_changes(!must_move_values);
  for (auto [name, entry] : map_.get_entries()) {
    if (entry.changed_epoch != map_.get_epoch()) continue;
    if (entry.state_epoch == map_.get_epoch()) entry.state_epoch = first_epoch;
    entry.changed_epoch = first_epoch;
    update.add_records(encode_record(entry));
  }
  for (auto [key, value] : map_.get_values().get_values_by_key()) {
    if (!must_move_values || value.epoch != map_.get_epoch()) continue;
    value.epoch = first_epoch;
    update.add_value_records(encode_value_record(value));
  }
  for (auto [id, entry] : map_.get_blocklist().get_entries()) {
    if (entry.epoch != map_.get_epoch()) continue;
    entry.epoch = first_epoch;
    update.add_blocklist_records(encode_blocklist_record(entry));
  }
  return std::string(encode_map_message(std::move(body)).payload.get_text());
}

Result<std::vector<StoreWrite>> make_restored_map(const StoreScanner& scan_store, std::uint64_t min_epoch,
                                                  Incarnation min_incarnation) {
  MapStore store;
  SEQLINK_RETURN_IF_ERROR(store.load_map(scan_store));
  const DaemonMap& map = store.get_map();
  const MapEpoch epoch = std::max(map.get_epoch(), MapEpoch{min_epoch}).get_next();
  const ClusterRecord cluster = make_first_cluster_record(map, epoch, min_incarnation);

  proto::MapMessage body;
  proto::MapUpdate& update = *body.mutable_update();
  update.set_epoch(epoch.value);
  update.set_cluster_record(encode_cluster_record(cluster));
  std::vector<StoreWrite> writes{{std::string(kClusterKey), update.cluster_record()}};
  for (auto [name, entry] : map.get_entries()) {
    if (!is_retired_by_administrator(entry)) entry.cause = StateCause::restore;
    entry.state = DaemonState::retired;
    entry.is_stalled = false;
    set_unresponsive(entry, std::nullopt);
    entry.incarnation = cluster.incarnation_floor;  // Peers then refuse every process of the old cluster.
    entry.state_epoch = entry.changed_epoch = epoch;
    writes.push_back({std::string(kDaemonKeyPrefix) + name, *update.add_records() = encode_record(entry)});
  }
  for (auto [key, value] : map.get_values().get_values_by_key()) {
    value.epoch = epoch;
    writes.push_back(
        {std::string(kValueKeyPrefix) + key, *update.add_value_records() = encode_value_record(value)});
  }
  for (auto [id, entry] : map.get_blocklist().get_entries()) {
    entry.epoch = epoch;
    writes.push_back({std::string(kBlocklistKeyPrefix) + id,
                      *update.add_blocklist_records() = encode_blocklist_record(entry)});
  }
  writes.push_back(
      {make_epoch_key(epoch), std::string(encode_map_message(std::move(body)).payload.get_text())});
  return writes;
}

}  // namespace seqlink::map
