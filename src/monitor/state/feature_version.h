// The feature version: which commands a log may hold. It is one record of the replicated store, so a sync, a
// backup and a restore carry it. Only a committed CommandKind::enable_features raises it. Stateless.
//
// A monitor stops at an entry of an unknown kind, but ignores an unknown field of a known one, and its store
// would diverge. So a released command never gains a meaning, except under a new feature version.
#pragma once

#include "monitor/storage/store.h"

namespace seqlink::monitor {

using FeatureVersion = Counter<struct FeatureVersionTag>;

inline constexpr FeatureVersion kInitialFeatureVersion{1};  // All that release 0.4.0 supports.
inline constexpr FeatureVersion kTransactionFeatureVersion{2};
inline constexpr FeatureVersion kLargeValueFeatureVersion{2};  // See key_values.h.
inline constexpr FeatureVersion kQuotaFeatureVersion{2};
inline constexpr FeatureVersion kEventFeatureVersion{2};
inline constexpr FeatureVersion kStagingFeatureVersion{2};
inline constexpr FeatureVersion kLeaseAccessFeatureVersion{3};       // See Proposal.writable_prefixes.
inline constexpr FeatureVersion kEventNumberFeatureVersion{3};       // See skip_event_numbers.
inline constexpr FeatureVersion kEpochReservationFeatureVersion{3};  // See map::MapLeader.
inline constexpr FeatureVersion kTakeOverFeatureVersion{
    4};  // No leader then admits a daemon of 0.5.1 beside a fence.
inline constexpr FeatureVersion kLatestFeatureVersion{4};

// The body of CommandKind::enable_features, and the stored record.
[[nodiscard]] std::string encode_feature_version(FeatureVersion version);
// Returns kInitialFeatureVersion if `encoded` is empty.
[[nodiscard]] FeatureVersion decode_feature_version(std::string_view encoded);

// Errors of these: those of storage, and protocol_error if the version exceeds kLatestFeatureVersion.
[[nodiscard]] Result<FeatureVersion> read_feature_version(const Snapshot& snapshot);
[[nodiscard]] Result<FeatureVersion> read_feature_version(StoreTransaction& transaction);
[[nodiscard]] Result<void> raise_feature_version(StoreTransaction& transaction, FeatureVersion version);

}  // namespace seqlink::monitor
