// The fixed timers of the failure detector, which daemons and monitors must agree on. Those that an
// administrator changes are in ClusterSettings. docs/concepts/failure-detection.md explains the rules.
#pragma once

#include <chrono>
#include <cstddef>

#include "seqlink/types.h"

namespace seqlink::map {

// Daemon.
inline constexpr Duration kStatusInterval = std::chrono::seconds(1);
// Reports that must not wait for the next status are merged over these intervals: refused dials, which writes
// wait for, and the return of a peer that is down or has refused.
inline constexpr Duration kRefusalStatusInterval = std::chrono::milliseconds(10);
inline constexpr Duration kRecoveryStatusInterval = std::chrono::milliseconds(100);
// A refusal by a peer that is still up is reported again after this time. See kMinRepeatedRefusalDelay.
inline constexpr Duration kRefusalRepeatDelay = std::chrono::milliseconds(650);
// Of an observed peer. A probe starts when a keepalive is overdue, and the timeouts count from the last
// frame.
inline constexpr Duration kKeepaliveInterval = std::chrono::seconds(2);
// A peer that has been silent for less counts as heard. This exceeds the interval of an observed peer's
// keepalives, which also carry its progress.
inline constexpr Duration kHeardThreshold = std::chrono::seconds(3);
// The peers that a daemon observes closely.
inline constexpr std::size_t kObservedPeerCount = 16;
// The other hosts that probe a daemon's addresses without a session.
inline constexpr std::size_t kNeighborHostCount = 3;

// Daemon and leader. After an outage, every session has reconnected within this time.
inline constexpr Duration kWitnessHoldTime = std::chrono::seconds(10);

// Any monitor. A lossless session can deliver a status minutes late, so failure reports count only if they
// answer a heartbeat that is at most this old.
inline constexpr Duration kMaxEchoAge = std::chrono::seconds(3);
// A messenger can report a closed connection before it delivers that connection's last messages.
inline constexpr Duration kLateDeliveryInterval = std::chrono::milliseconds(100);

// Follower.
inline constexpr Duration kForwardInterval = std::chrono::milliseconds(250);
// Without an acknowledgement from the leader for this long, it stops answering its daemons.
inline constexpr Duration kLeaderContactTimeout = std::chrono::seconds(1);

// Leader.
inline constexpr Duration kEvaluationInterval = std::chrono::milliseconds(250);
inline constexpr Duration kReportLifetime = std::chrono::seconds(3);
// A new leader collects reports for this long before it concludes that a daemon is no longer reported.
inline constexpr Duration kReportCollectionTime = std::chrono::milliseconds(2500);
// Blame must last until every daemon has sent another status, which may contradict it.
inline constexpr Duration kAttributionTime = std::chrono::milliseconds(1500);
// A query reaches the observers with a heartbeat, and their probes end within the next two statuses.
inline constexpr Duration kAddressQueryTime = std::chrono::seconds(4);
// A live daemon whose connection closes has sent its next status, and dialed its observed peers, within this
// time.
inline constexpr Duration kCrashConfirmationTime = std::chrono::milliseconds(750);
// That time proves nothing if the leader was cut off during it. So each witness must also report its refusal
// in a status that arrives at least this long after the close.
inline constexpr Duration kMinRepeatedRefusalDelay = std::chrono::milliseconds(500);
// Without a verdict or a status this long after the close, the leader asks witnesses to probe the daemon. It
// decides no earlier than kCrashReportTime after that, so that one answer can refute every refusal.
inline constexpr Duration kCrashQueryDelay = std::chrono::milliseconds(400);
inline constexpr Duration kCrashReportTime = kCrashConfirmationTime - kCrashQueryDelay;
// A daemon becomes stalled, and ceases to be, once its paths have been bad or good for this long.
inline constexpr Duration kStallHysteresis = std::chrono::milliseconds(2500);
// An unresponsive daemon that has returned keeps its flag for at most this long while its sessions reconnect.
inline constexpr Duration kMaxReconnectTime = std::chrono::seconds(5);
// A daemon that shares its CPUs with overloaded ones is not down for silence until its last status is this
// old.
inline constexpr Duration kOverloadTimeout = std::chrono::seconds(60);
// A daemon whose statuses show the same outdated epoch for this long is stalled: its path passes statuses,
// which are small, but no update. A longer gap than kMaxStatusGap is an ordinary outage, and restarts the
// timeout.
inline constexpr Duration kMapProgressTimeout = std::chrono::seconds(20);
inline constexpr Duration kMaxStatusGap = std::chrono::seconds(10);
// A peer's statement that it hears a daemon keeps that daemon up for this long.
inline constexpr Duration kHeardLifetime = std::chrono::seconds(4);
// The same for a retirement. The minimum lets that peer change its monitor. The maximum, which applies unless
// retirement_timeout is shorter, covers a pause of 30 s and the reconnect after it.
inline constexpr Duration kMinRetirementHeardLifetime = std::chrono::seconds(10);
inline constexpr Duration kMaxRetirementHeardLifetime = std::chrono::seconds(45);
// An address is unverified once no answer of it has been reported for this long.
inline constexpr Duration kVerificationLifetime = std::chrono::seconds(10);

// An answer is reported for up to kHeardThreshold.
static_assert(kStatusInterval + kHeardThreshold + kForwardInterval + kVerificationLifetime <
                  std::chrono::seconds(15),
              "the bound for an unhealthy status");
// The first status to a monitor has no heartbeat to echo, so the second one carries the reports.
static_assert(2 * kStatusInterval + kForwardInterval < kReportCollectionTime);
static_assert(2 * kStatusInterval + kForwardInterval < kReportLifetime);
static_assert(kStatusInterval + kForwardInterval < kAttributionTime);
static_assert(2 * kStatusInterval + kForwardInterval < kStallHysteresis);
// A live daemon sends a status 2 * kLateDeliveryInterval after the close, and so before that witness.
static_assert(2 * kLateDeliveryInterval + kForwardInterval < kMinRepeatedRefusalDelay);
static_assert(kMinRepeatedRefusalDelay < kRefusalRepeatDelay);
static_assert(kRefusalRepeatDelay + kForwardInterval < std::chrono::seconds(1), "the bound for a crash");

// The "several hosts" that report a daemon, and that a daemon reaches before it asks to be marked up.
inline constexpr std::size_t kRequiredHostCount = 2;

}  // namespace seqlink::map
