// The records of the clients' keys. Stateless; the functions block on storage.
//
// A record of Family::key_value holds a version and a value, and a scan reads both. So a large value's
// version is repeated in Family::large_value, which lets a list of keys skip its record. A value that was
// written before kLargeValueFeatureVersion has no such copy.
#pragma once

#include "client/protocol.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

struct VersionedValue {
  std::uint64_t version = 0;
  std::string_view value;
};

// Decodes a record of either family. `ranges` are the store's.
[[nodiscard]] VersionedValue decode_versioned_value(std::string_view stored, const VersionRanges& ranges);

struct KeySummary {
  std::uint64_t version = 0;  // 0 if the key does not exist.
  std::size_t value_bytes = 0;
};

[[nodiscard]] Result<KeySummary> read_key_summary(StoreTransaction& store, std::string_view key);
// The result is valid until the next access of the key. Precondition: the key exists.
[[nodiscard]] Result<std::string_view> read_key_value(StoreTransaction& store, std::string_view key);
// A null `value` deletes the key.
[[nodiscard]] Result<void> write_key(StoreTransaction& store, std::string_view key, const std::string* value,
                                     std::uint64_t version);

// Adds one page of entries to `response`.
[[nodiscard]] Result<void> execute_list(const Snapshot& snapshot, const VersionRanges& ranges,
                                        const client::proto::List& list, client::proto::Response& response);

}  // namespace seqlink::monitor
