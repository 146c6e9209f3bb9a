// What a daemon's status says about its path to one peer. Stateless.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "map/map.pb.h"

namespace seqlink::map {

// Each flag is one list of a DaemonStatus, where map.proto defines it.
using PathFlags = std::uint16_t;

// Bad.
inline constexpr PathFlags kSilent = 1 << 0;
inline constexpr PathFlags kNoProgress = 1 << 1;
inline constexpr PathFlags kSlow = 1 << 2;
inline constexpr PathFlags kUnreachable = 1 << 3;
inline constexpr PathFlags kClientUnreachable = 1 << 4;
inline constexpr PathFlags kBadFlags = kSilent | kNoProgress | kSlow | kUnreachable | kClientUnreachable;
// Not good, and not bad yet.
inline constexpr PathFlags kRefusing = 1 << 5;
inline constexpr PathFlags kOverdue = 1 << 6;
inline constexpr PathFlags kImpairedFlags = kBadFlags | kRefusing | kOverdue;
// Good.
inline constexpr PathFlags kHeard = 1 << 7;
inline constexpr PathFlags kConfirming = 1 << 8;
inline constexpr PathFlags kReachable = 1 << 9;
inline constexpr PathFlags kClientReachable = 1 << 10;

void add_path_report(proto::DaemonStatus& status, const std::string& peer_name, PathFlags flags);
void clear_path_reports(proto::DaemonStatus& status, PathFlags flags);
[[nodiscard]] bool has_path_report(const proto::DaemonStatus& status, PathFlags flags);
// Calls `visit` for each name in each list.
void visit_path_reports(const proto::DaemonStatus& status,
                        const std::function<void(const std::string& peer_name, PathFlags flag)>& visit);

}  // namespace seqlink::map
