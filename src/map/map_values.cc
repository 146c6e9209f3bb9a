#include "map/map_values.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::map {

Result<void> validate_value(std::string_view key, std::size_t value_bytes) {
  if (const Result<void> validation = validate_name(key); !validation)
    return make_error(ErrorCode::invalid_argument, "key of a map value: " + validation.error().message);
  if (value_bytes <= kMaxMapValueBytes) return {};
  return make_error(ErrorCode::invalid_argument, fmt::format("map value {} has {} bytes, expected at most {}",
                                                             key, value_bytes, kMaxMapValueBytes));
}

std::string encode_value_record(const MapValue& value) {
  proto::ValueRecord record;
  record.set_key(value.key);
  if (value.value) record.set_value(*value.value);
  record.set_changed_epoch(value.epoch.value);
  return record.SerializeAsString();
}

Result<std::vector<MapValue>> decode_value_records(
    const google::protobuf::RepeatedPtrField<std::string>& records) {
  std::vector<MapValue> values;
  for (const std::string& encoded : records) {
    proto::ValueRecord record;
    if (!record.ParseFromString(encoded) || !validate_value(record.key(), record.value().size())) {
      return make_error(ErrorCode::corrupt_data,
                        fmt::format("value record of {} bytes is malformed", encoded.size()));
    }
    values.push_back({.key = record.key(), .epoch = {record.changed_epoch()}});
    if (record.has_value()) values.back().value = std::move(*record.mutable_value());
  }
  return values;
}

std::vector<MapValue> MapValues::apply_update(const proto::MapUpdate& update, std::vector<MapValue> records,
                                              MapEpoch known_epoch) {
  std::erase_if(records, [&](const MapValue& record) { return record.epoch <= known_epoch; });
  if (update.has_remaining_values()) {
    deletion_epoch_ = {update.epoch()};
    for (const auto& [key, value] : values_) {
      if (std::ranges::count(update.remaining_values().keys(), key) == 0)
        records.push_back({.key = key, .epoch = deletion_epoch_});
    }
  }
  for (const MapValue& record : records) {
    if (record.value) {
      values_.insert_or_assign(record.key, record);
    } else {
      values_.erase(record.key);
      deletion_epoch_ = {update.epoch()};
    }
  }
  if (!records.empty()) changed_epoch_ = {update.epoch()};
  return records;
}

void MapValues::add_changes(proto::MapUpdate& update) const {
  for (const auto& [key, value] : values_) {
    if (value.epoch.value > update.base_epoch()) update.add_value_records(encode_value_record(value));
  }
  if (deletion_epoch_.value <= update.base_epoch()) return;
  proto::MapUpdate::ValueKeys& remaining = *update.mutable_remaining_values();
  for (const auto& [key, value] : values_) remaining.add_keys(key);
}

const MapValue* MapValues::find_value(std::string_view key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? nullptr : &found->second;
}

}  // namespace seqlink::map
