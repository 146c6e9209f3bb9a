// The settings of a replica.
#pragma once

#include <algorithm>
#include <chrono>
#include <functional>

#include "consensus/log_id.h"
#include "consensus/membership.h"

namespace seqlink::consensus {

// The host stores these apart from the log, before it reports a LogWrite that changes them as completed.
struct RecordedLists {
  LogId log_id;
  Membership committed;
  Membership latest;
  friend bool operator==(const RecordedLists&, const RecordedLists&) = default;
};

struct Config {
  MonitorId id = 0;
  // The monitors of the configuration file. Recovery probes them, and they form the cluster if no disk stores
  // a member list.
  Membership configured_membership;
  // As of the start. They replace the lists of a log that has lost them, until the monitor has recovered.
  RecordedLists recorded_lists;
  // At most a minority of the voters takes effect.
  std::uint32_t max_stale_disks = kMaxMonitors / 2;

  // Whether the leader may make a learner that has caught up a voter. It must not call the replica.
  std::function<bool(const Member&)> may_promote_learner = [](const Member&) { return true; };
  // Whether a recovery that no operator has forced may copy a log that ends after this position, which ends
  // the own log. It must not call the replica.
  std::function<bool(Position)> may_extend_log = [](Position) { return true; };

  // Also the interval of probes and of other retries.
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  // A follower suspects a leader that sends nothing for this long, or for get_punctual_timeout.
  Duration election_timeout = std::chrono::milliseconds(600);
  // Once the leader is suspected, the voters start pre-votes this far apart. Doubles after each attempt.
  Duration failover_timeout = std::chrono::milliseconds(30);
  // A leader whose log write takes this long steps down, so that a monitor with a working disk takes over.
  // If the followers commit without it, StallDetector decides sooner.
  Duration disk_stall_timeout = std::chrono::seconds(10);
  // An idle monitor rewrites its log metadata this often, so that a hung disk is noticed without client
  // writes.
  Duration disk_probe_interval = std::chrono::seconds(2);
  // A recovering monitor probes again after this long without a sign that the requested entries are arriving.
  Duration copy_timeout = std::chrono::seconds(5);

  // A leader appends a command at most this far above its commit index, and starts its term with as many
  // empty entries, so two commands never have the same index. Every monitor and every release must use the
  // same value. 0, for tests, turns both rules off, which gives the logs of release 0.3.0.
  std::uint64_t window_entries = 1024;

  // A message or a batch holds at least one entry, so each limit can be exceeded by one entry.
  std::size_t max_message_bytes = std::size_t{1} << 20;
  std::size_t max_inflight_bytes = std::size_t{8} << 20;  // Sent to one follower and not acknowledged.
  std::size_t max_pending_bytes = std::size_t{32} << 20;  // Proposed, and not yet durable and applied.
  std::size_t max_apply_bytes = std::size_t{8} << 20;     // Returned as committed and not yet applied.
  std::size_t cache_bytes = std::size_t{32} << 20;        // Durable entries that stay in memory.
  // The log is trimmed to retained_log_bytes, or to max_retained_log_bytes while a peer catches up.
  std::uint64_t retained_log_bytes = std::uint64_t{128} << 20;
  std::uint64_t max_retained_log_bytes = std::uint64_t{4} << 30;

  // Replaces election_timeout while neither the leader's messages nor the follower itself have been late.
  // Load shows as short delays before it causes a long one.
  [[nodiscard]] Duration get_punctual_timeout() const {
    return std::min(std::max(election_timeout * 11 / 20, 3 * heartbeat_interval), election_timeout);
  }
  // A leader that no majority has answered for this long is isolated.
  [[nodiscard]] Duration get_isolation_timeout() const { return election_timeout / 2; }
  // The least that one trim removes. The log is trimmed once it exceeds retained_log_bytes by this much.
  [[nodiscard]] std::uint64_t get_trim_step_bytes() const { return retained_log_bytes / 4; }
  // A peer that has not answered for this long counts as silent.
  [[nodiscard]] Duration get_silence_timeout() const { return 5 * election_timeout / 2; }
};

}  // namespace seqlink::consensus
