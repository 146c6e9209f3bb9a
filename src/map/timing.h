// The fixed timers of the failure detector, which daemons and monitors must agree on. Those that an
// administrator changes are in ClusterSettings. docs/concepts/failure-detection.md explains the rules.
#pragma once

#include <chrono>
#include <cstddef>

#include "seqlink/types.h"

namespace seqlink::map {

// Daemon.
inline constexpr Duration kStatusInterval = std::chrono::seconds(1);
// Reports that must not wait for the next status are merged over this interval.
inline constexpr Duration kUrgentStatusInterval = std::chrono::milliseconds(50);
// A peer that has been silent for less counts as heard.
inline constexpr Duration kHeardThreshold = std::chrono::seconds(4);

// Any monitor. A lossless session can deliver a status minutes late, so failure reports count only if they
// answer a heartbeat that is at most this old.
inline constexpr Duration kMaxEchoAge = std::chrono::seconds(3);

// Follower.
inline constexpr Duration kForwardInterval = std::chrono::milliseconds(250);
// Without an acknowledgement from the leader for this long, it stops answering its daemons.
inline constexpr Duration kLeaderContactTimeout = std::chrono::seconds(1);

// Leader.
inline constexpr Duration kEvaluationInterval = std::chrono::milliseconds(250);
inline constexpr Duration kReportLifetime = std::chrono::seconds(3);
// A new leader collects reports for this long before it concludes that a daemon is no longer reported.
inline constexpr Duration kReportCollectionTime = std::chrono::milliseconds(2500);
// Reports of paths without progress arrive up to a reconnect apart, and outlast a repair by up to a
// keepalive. They count against a daemon once they have been attributed to it for this long.
inline constexpr Duration kAttributionTime = std::chrono::seconds(4);
// A daemon whose statuses show the same outdated epoch for this long is stalled: its path passes statuses,
// which are small, but no update. A longer gap than kMaxStatusGap is an ordinary outage, and restarts the
// timeout.
inline constexpr Duration kMapProgressTimeout = std::chrono::seconds(20);
inline constexpr Duration kMaxStatusGap = std::chrono::seconds(10);
// A peer's statement that it hears a daemon keeps that daemon up for this long.
inline constexpr Duration kHeardLifetime = std::chrono::seconds(4);
// The same for a retirement. The longer lifetime lets that peer change its monitor.
inline constexpr Duration kRetirementHeardLifetime = std::chrono::seconds(10);

// The first status to a monitor has no heartbeat to echo, so the second one carries the reports.
static_assert(2 * kStatusInterval + kForwardInterval < kReportCollectionTime);
static_assert(2 * kStatusInterval + kForwardInterval < kReportLifetime);

// The "several hosts" that report a daemon, and that a daemon reaches before it asks to be marked up.
inline constexpr std::size_t kRequiredHostCount = 2;

}  // namespace seqlink::map
