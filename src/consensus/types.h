// Value types of the replicated log, and the settings of a replica.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "seqlink/message.h"
#include "seqlink/types.h"

namespace seqlink::consensus {

using Term = Counter<struct TermTag>;
// The first entry has index 1. 0 means none.
using LogIndex = Counter<struct LogIndexTag>;
// Numbers the linearizable reads of one Replica, from 1.
using ReadId = Counter<struct ReadIdTag>;

// Index of a monitor in the cluster's fixed member list.
using MonitorId = std::uint32_t;
inline constexpr MonitorId kMaxMonitors = 9;
inline constexpr MonitorId kNoVote = std::numeric_limits<MonitorId>::max();
// Refuses every candidate of the current term.
inline constexpr MonitorId kAbstained = kNoVote - 1;

// Random, never stored, and compared only for equality. All zero means none.
using RunId = std::array<std::uint64_t, 2>;

// Ordered as logs are in an election.
struct Position {
  Term term;
  LogIndex index;

  friend constexpr auto operator<=>(const Position&, const Position&) = default;
};

struct Entry {
  Term term;
  LogIndex index;
  Payload data;  // Empty in the entry with which a leader starts its term.

  [[nodiscard]] Position get_position() const { return {term, index}; }
};

// What an entry counts against each byte limit, in addition to its data.
inline constexpr std::size_t kEntryOverheadBytes = 256;
[[nodiscard]] inline std::size_t get_charged_bytes(const Entry& entry) {
  return entry.data.size() + kEntryOverheadBytes;
}

struct Config {
  MonitorId id = 0;
  MonitorId monitor_count = 1;
  // At most monitor_count - majority takes effect.
  std::uint32_t max_stale_disks = 1;

  // Also the interval of probes and of other retries.
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A follower starts a pre-vote after 1 to 2 times this long without a message from its leader.
  Duration election_timeout = std::chrono::milliseconds(1500);
  // Replaces election_timeout once the leader is known to be disconnected. Doubles after each attempt.
  Duration failover_timeout = std::chrono::milliseconds(30);
  // A leader whose log write takes this long steps down, so that a monitor with a working disk takes over.
  Duration disk_stall_timeout = std::chrono::seconds(10);
  Duration strict_recovery_timeout = std::chrono::seconds(2);
  // How long a recovering monitor waits for one part of a log copy before it probes again.
  Duration copy_timeout = std::chrono::seconds(5);

  // A message or a batch holds at least one entry, so each limit can be exceeded by one entry.
  std::size_t max_message_bytes = std::size_t{1} << 20;
  std::size_t max_inflight_bytes = std::size_t{8} << 20;  // Sent to one follower and not acknowledged.
  std::size_t max_pending_bytes = std::size_t{32} << 20;  // Proposed, and not yet durable and applied.
  std::size_t max_apply_bytes = std::size_t{8} << 20;     // Returned as committed and not yet applied.
  std::size_t cache_bytes = std::size_t{32} << 20;        // Durable entries that stay in memory.
  // The log is trimmed to retained_log_bytes, or to max_retained_log_bytes while a peer catches up.
  std::uint64_t retained_log_bytes = std::uint64_t{128} << 20;
  std::uint64_t max_retained_log_bytes = std::uint64_t{4} << 30;

  [[nodiscard]] MonitorId get_majority() const { return monitor_count / 2 + 1; }
};

}  // namespace seqlink::consensus
