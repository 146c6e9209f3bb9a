#include "map/map_store.h"

#include "common/log.h"
#include "common/result.h"

namespace seqlink::map {
namespace {

constexpr std::string_view kDaemonKeyPrefix = "daemon/";

std::string make_epoch_key(MapEpoch epoch) { return fmt::format("epoch/{:020}", epoch.value); }

}  // namespace

Result<void> MapStore::load_map(const StoreScanner& scan_store) {
  proto::MapUpdate whole_map;
  std::map<MapEpoch, std::string> commands;
  std::optional<std::string> invalid_key;
  SEQLINK_RETURN_IF_ERROR(scan_store([&](std::string_view key, std::string_view value) {
    if (key.starts_with(kDaemonKeyPrefix)) {
      whole_map.add_records(std::string(value));
    } else if (const auto body = decode_map_message(value);
               body && key == make_epoch_key({body->update().epoch()})) {
      commands[{body->update().epoch()}] = value;
    } else {
      invalid_key = key;
    }
  }));
  if (invalid_key) {
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("map key \"{:.80}\" has an invalid value", *invalid_key));
  }

  DaemonMap map;
  if (!commands.empty()) whole_map.set_epoch(commands.rbegin()->first.value);
  if (!commands.empty() || !whole_map.records().empty()) {
    if (const auto changed = map.apply_update(whole_map); !changed) {
      return make_error(ErrorCode::corrupt_data, "stored map: " + changed.error().message);
    }
  }
  map_ = std::move(map);
  commands_ = std::move(commands);
  return {};
}

std::vector<StoreWrite> MapStore::apply_command(std::string_view command) {
  const auto body = decode_map_message(command);
  if (!body) {
    SEQLINK_LOG(error, "ignoring a committed map command: {}", body.error().message);
    return {};
  }
  const proto::MapUpdate& update = body->update();
  const MapEpoch epoch = map_.get_epoch().get_next();
  if (update.base_epoch() != map_.get_epoch().value || update.epoch() != epoch.value ||
      update.records().empty()) {
    return {};
  }
  const auto changed = map_.apply_update(update);
  if (!changed) {
    SEQLINK_LOG(error, "ignoring the committed map command for epoch {}: {}", epoch.value,
                changed.error().message);
    return {};
  }

  // In an update of one epoch every record is a change, so `changed` is in the order of the records.
  std::vector<StoreWrite> writes;
  int record_index = 0;
  for (const MapEntry* entry : *changed) {
    writes.push_back({std::string(kDaemonKeyPrefix) + entry->name, update.records(record_index++)});
  }
  writes.push_back({make_epoch_key(epoch), commands_[epoch] = command});
  if (commands_.size() > kRetainedEpochCount) {
    writes.push_back({make_epoch_key(commands_.begin()->first), std::nullopt});
    commands_.erase(commands_.begin());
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
    return reply;
  });
}

}  // namespace seqlink::map
