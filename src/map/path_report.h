// What a daemon's status says about its path to one peer. Stateless.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "map/map.pb.h"
#include "map/name_hash.h"

namespace seqlink::map {

// map.proto defines each flag.
using PathFlags = std::uint16_t;

// Good. These are the low bits of an element of DaemonStatus.good_paths.
inline constexpr PathFlags kHeard = 1 << 0;
inline constexpr PathFlags kConfirming = 1 << 1;
inline constexpr PathFlags kReachable = 1 << 2;
inline constexpr PathFlags kClientReachable = 1 << 3;
inline constexpr PathFlags kGoodFlags = kHeard | kConfirming | kReachable | kClientReachable;
// Bad.
inline constexpr PathFlags kSilent = 1 << 4;
inline constexpr PathFlags kNoProgress = 1 << 5;
inline constexpr PathFlags kSlow = 1 << 6;
inline constexpr PathFlags kUnreachable = 1 << 7;
inline constexpr PathFlags kClientUnreachable = 1 << 8;
inline constexpr PathFlags kBadFlags = kSilent | kNoProgress | kSlow | kUnreachable | kClientUnreachable;
// Each accompanies the bad flag of its address.
inline constexpr PathFlags kMisaddressed = 1 << 9;
inline constexpr PathFlags kClientMisaddressed = 1 << 10;
// Not good, and not bad yet.
inline constexpr PathFlags kRefusing = 1 << 11;
inline constexpr PathFlags kOverdue = 1 << 12;
inline constexpr PathFlags kImpairedFlags = kBadFlags | kRefusing | kOverdue;

// Identifies a peer in the reports.
[[nodiscard]] constexpr std::uint64_t get_peer_key(std::string_view name) {
  return hash_name(name) & ~std::uint64_t{kGoodFlags};
}

void add_path_report(proto::DaemonStatus& status, const std::string& peer_name, PathFlags flags);
// Keeps only kHeard.
void clear_path_reports(proto::DaemonStatus& status);
[[nodiscard]] bool has_impaired_path(const proto::DaemonStatus& status);
// A peer can occur several times.
void visit_path_reports(const proto::DaemonStatus& status,
                        const std::function<void(std::uint64_t peer_key, PathFlags flags)>& visit);

}  // namespace seqlink::map
