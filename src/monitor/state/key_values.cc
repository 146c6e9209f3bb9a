#include "monitor/state/key_values.h"

#include "client/protocol.h"
#include "common/result.h"
#include "monitor/state/feature_version.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kMinLargeValueBytes = std::size_t{16} << 10;  // A part of the store's format.
// Bounds the work for one page of keys. A page of the default 1,000 entries never reaches it.
constexpr std::size_t kMaxOmittedValueBytes = 1024 * kMinLargeValueBytes;

class PageBuilder {
 public:
  PageBuilder(const VersionRanges& ranges, const client::proto::List& list, client::proto::Response& response)
      : ranges_(ranges), list_(list), response_(response) {}

  // Returns false, and adds nothing, if the page is full.
  bool add_record(std::string_view key, std::string_view stored) {
    const std::uint32_t limit =
        list_.limit() == 0 ? kMaxListEntries : std::min(list_.limit(), kMaxListEntries);
    if (static_cast<std::uint32_t>(response_.entries_size()) >= limit ||
        page_bytes_ > client::kMaxListPageBytes || omitted_bytes_ > kMaxOmittedValueBytes) {
      response_.set_has_more(true);
      return false;
    }
    const VersionedValue decoded = decode_versioned_value(stored, ranges_);
    client::proto::Entry& entry = *response_.add_entries();
    entry.mutable_key()->assign(key);
    entry.set_version(decoded.version);
    if (!list_.keys_only()) entry.mutable_value()->assign(decoded.value);
    page_bytes_ += key.size() + sizeof(decoded.version);
    (list_.keys_only() ? omitted_bytes_ : page_bytes_) += decoded.value.size();
    return true;
  }

 private:
  const VersionRanges& ranges_;
  const client::proto::List& list_;
  client::proto::Response& response_;
  std::size_t page_bytes_ = 0;
  std::size_t omitted_bytes_ = 0;
};

}  // namespace

VersionedValue decode_versioned_value(std::string_view stored, const VersionRanges& ranges) {
  const std::uint64_t version = consume_integer<std::uint64_t>(stored).value_or(0);
  return {get_current_version(ranges, version), stored};
}

Result<KeySummary> read_key_summary(StoreTransaction& store, std::string_view key) {
  const Result<RecordSummary> record = store.read_summary(Family::key_value, key);
  SEQLINK_RETURN_IF_ERROR(record);
  if (!record->has_record()) return KeySummary{};
  return KeySummary{get_current_version(store.get_state().version_ranges, record->leading_integer),
                    record->digest.byte_count - sizeof(Family) - key.size() - sizeof(KeySummary::version)};
}

Result<std::string_view> read_key_value(StoreTransaction& store, std::string_view key) {
  return store.read_value(Family::key_value, key).map([](const std::optional<std::string>* stored) {
    return decode_versioned_value(**stored, {}).value;
  });
}

Result<void> write_key(StoreTransaction& store, std::string_view key, const std::string* value,
                       std::uint64_t version) {
  const Result<KeySummary> old = read_key_summary(store, key);
  SEQLINK_RETURN_IF_ERROR(old);
  if (value != nullptr && value->size() >= kMinLargeValueBytes) {
    const Result<FeatureVersion> feature_version = read_feature_version(store);
    SEQLINK_RETURN_IF_ERROR(feature_version);
    if (*feature_version >= kLargeValueFeatureVersion)
      SEQLINK_RETURN_IF_ERROR(store.write_value(Family::large_value, key, encode_integer(version)));
  } else if (old->value_bytes >= kMinLargeValueBytes) {
    SEQLINK_RETURN_IF_ERROR(store.write_value(Family::large_value, key, std::nullopt));
  }
  std::optional<std::string> stored;
  if (value != nullptr) stored = concatenate(encode_integer(version), *value);
  return store.write_value(Family::key_value, key, std::move(stored));
}

Result<void> execute_list(const Snapshot& snapshot, const VersionRanges& ranges,
                          const client::proto::List& list, client::proto::Response& response) {
  PageBuilder page(ranges, list, response);
  const RecordVisitor add_record = std::bind_front(&PageBuilder::add_record, &page);
  std::string start_key = std::max(list.prefix(), list.start_after() + '\0');
  if (list.keys_only()) {
    Result<void> scanned;
    const auto add_records_through = [&](std::string_view large_key, std::string_view version) {
      scanned = scan_keys(snapshot, Family::key_value, start_key, large_key, add_record);
      start_key = std::string(large_key) + '\0';
      return scanned && add_record(large_key, version);
    };
    SEQLINK_RETURN_IF_ERROR(scan_prefix(snapshot, Family::large_value, list.prefix(), std::string(start_key),
                                        add_records_through));
    if (!scanned || response.has_more()) return scanned;
  }
  return scan_prefix(snapshot, Family::key_value, list.prefix(), start_key, add_record);
}

}  // namespace seqlink::monitor
