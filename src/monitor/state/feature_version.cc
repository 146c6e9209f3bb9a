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

}  // namespace

std::string encode_feature_version(FeatureVersion version) { return encode_integer(version.value); }

FeatureVersion decode_feature_version(std::string_view encoded) {
  return {consume_integer<std::uint64_t>(encoded).value_or(kInitialFeatureVersion.value)};
}

Result<FeatureVersion> read_feature_version(const Snapshot& snapshot) {
  const auto stored = snapshot.read_value(make_store_key(Family::feature, ""));
  SEQLINK_RETURN_IF_ERROR(stored);
  const FeatureVersion version = decode_feature_version(stored->value_or(""));
  return check_support(version).map([version] { return version; });
}

Result<void> raise_feature_version(StoreTransaction& transaction, FeatureVersion version) {
  SEQLINK_RETURN_IF_ERROR(check_support(version));
  const auto stored = transaction.read_value(Family::feature, "");
  SEQLINK_RETURN_IF_ERROR(stored);
  if (version <= decode_feature_version((*stored)->value_or(""))) return {};
  return transaction.write_value(Family::feature, "", encode_feature_version(version));
}

}  // namespace seqlink::monitor
