#include "monitor/state/feature_version.h"

#include <fmt/core.h>

#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

Result<void> check_support(FeatureVersion version) {
  if (version <= kLatestFeatureVersion) return {};
  return make_error(
      ErrorCode::protocol_error,
      fmt::format("the cluster has feature version {}, and this program supports only {}; upgrade it",
                  version.value, kLatestFeatureVersion.value));
}

Result<FeatureVersion> decode_record(const std::optional<std::string>& stored) {
  const FeatureVersion version = decode_feature_version(stored.value_or(""));
  return check_support(version).map([version] { return version; });
}

}  // namespace

std::string encode_feature_version(FeatureVersion version) { return encode_integer(version.value); }

FeatureVersion decode_feature_version(std::string_view encoded) {
  return {consume_integer<std::uint64_t>(encoded).value_or(kInitialFeatureVersion.value)};
}

Result<FeatureVersion> read_feature_version(const Snapshot& snapshot) {
  return snapshot.read_value(make_store_key(Family::feature, "")).and_then(decode_record);
}

Result<FeatureVersion> read_feature_version(StoreTransaction& transaction) {
  return transaction.read_value(Family::feature, "").and_then([](const auto* stored) {
    return decode_record(*stored);
  });
}

Result<void> raise_feature_version(StoreTransaction& transaction, FeatureVersion version) {
  SEQLINK_RETURN_IF_ERROR(check_support(version));
  const Result<FeatureVersion> stored_version = read_feature_version(transaction);
  SEQLINK_RETURN_IF_ERROR(stored_version);
  if (version <= *stored_version) return {};
  return transaction.write_value(Family::feature, "", encode_feature_version(version));
}

}  // namespace seqlink::monitor
