// The application's values in the map: their encoding, their limits, and the set of them at one epoch. Not
// thread-safe.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "map/map.pb.h"
#include "seqlink/cluster_map.h"

namespace seqlink::map {

// A write grant for this prefix and a value's key allows changes of that value.
inline constexpr std::string_view kValueGrantPrefix = "map:";

using ValuesByKey = std::map<std::string, MapValue, std::less<>>;

// Errors: invalid_argument.
[[nodiscard]] Result<void> validate_value(std::string_view key, std::size_t value_bytes);
[[nodiscard]] std::string encode_value_record(const MapValue& value);
// Errors: corrupt_data.
[[nodiscard]] Result<std::vector<MapValue>> decode_value_records(
    const google::protobuf::RepeatedPtrField<std::string>& records);

class MapValues {
 public:
  // Returns the changes after `known_epoch`. `records` are the decoded value_records of `update`.
  [[nodiscard]] std::vector<MapValue> apply_update(const proto::MapUpdate& update,
                                                   std::vector<MapValue> records, MapEpoch known_epoch);
  // Adds the changes after update.base_epoch.
  void add_changes(proto::MapUpdate& update) const;

  [[nodiscard]] const MapValue* find_value(std::string_view key) const;
  [[nodiscard]] const ValuesByKey& get_values_by_key() const { return values_; }
  [[nodiscard]] MapEpoch get_changed_epoch() const { return changed_epoch_; }

 private:
  ValuesByKey values_;       // Without deleted ones.
  MapEpoch changed_epoch_;   // No value has changed after it.
  MapEpoch deletion_epoch_;  // No key has been deleted after it.
};

}  // namespace seqlink::map
