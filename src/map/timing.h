// The timers of the failure detector, which daemons and monitors must agree on.
// docs/concepts/failure-detection.md explains the rules that use them.
#pragma once

#include <chrono>
#include <cstddef>

#include "seqlink/types.h"

namespace seqlink::map {

// Daemon.
inline constexpr Duration kStatusInterval = std::chrono::seconds(1);
// A peer that has been silent for less counts as heard.
inline constexpr Duration kHeardThreshold = std::chrono::seconds(4);
// A peer that has been silent for longer is reported.
inline constexpr Duration kReportThreshold = std::chrono::seconds(6);
// Replaces kReportThreshold until a session's first connection: a cold start queues handshakes for seconds.
inline constexpr Duration kFirstConnectionReportThreshold = std::chrono::seconds(20);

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
// Without a status for this long, a daemon is unheard, and its peers are asked whether they hear it.
inline constexpr Duration kUnheardThreshold = std::chrono::seconds(3);
// An unheard daemon that no peer hears for this long is marked down.
inline constexpr Duration kPeerQueryTimeout = std::chrono::seconds(5);
// A peer's statement that it hears a daemon keeps that daemon up, or unretired, for this long.
inline constexpr Duration kHeardLifetime = std::chrono::seconds(4);
// Replaces kPeerQueryTimeout while the leader may itself be cut off from the daemons.
inline constexpr Duration kIsolatedLeaderTimeout = std::chrono::seconds(300);
inline constexpr Duration kRetirementTimeout = std::chrono::seconds(60);

// The "several hosts" that report a daemon, and that a daemon reaches before it asks to be marked up.
inline constexpr std::size_t kRequiredHostCount = 2;

inline constexpr Duration kDetectionBound = std::chrono::seconds(10);
static_assert(kReportThreshold + kStatusInterval + kForwardInterval + kEvaluationInterval < kDetectionBound);
static_assert(kUnheardThreshold + kPeerQueryTimeout + 3 * kEvaluationInterval < kDetectionBound);
static_assert(kHeardThreshold + kHeardLifetime + kForwardInterval + kEvaluationInterval < kDetectionBound);
// The query reaches a peer in the answer to one status, and the peer answers with the next.
static_assert(2 * kStatusInterval + 2 * kForwardInterval < kPeerQueryTimeout);

}  // namespace seqlink::map
