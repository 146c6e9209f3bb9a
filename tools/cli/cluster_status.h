// What `seqlink status` collects and prints.
#pragma once

#include <map>
#include <vector>

#include "cli/output.h"
#include "client/monitor_admin.h"

namespace seqlink::cli {

// Writes commit, but a monitor or a daemon is unhealthy.
inline constexpr int kExitDegraded = 5;

// It reports itself as a voter that knows the leader.
[[nodiscard]] bool is_serving(const MonitorStatus& monitor);

struct ClusterStatus {
  std::vector<MonitorStatus> monitors;
  Result<MonitorMemberList> members;          // Has a value only if the leader committed a write for it.
  Result<DaemonList> daemons;                 // Has a value only if `members` has.
  std::vector<std::string> configured_names;  // Of the command's own [[monitors]] tables.

  // It votes, it answered, and it stored that write.
  [[nodiscard]] bool is_following(const std::string& monitor_name) const;
  // The first verification of its disk has ended, or its release has none.
  [[nodiscard]] bool is_disk_verified(const std::string& monitor_name) const;
  // A write commits, every member outside `allowed_down_names` is following on a verified, intact disk, and
  // every daemon is healthy.
  [[nodiscard]] bool is_healthy(const std::vector<std::string>& allowed_down_names = {}) const;
};

// What `seqlink monitor recover` would do.
struct RecoveryPlan {
  std::vector<std::string> reachable_names;
  std::string source_name;  // Has the most recent log among them.
  std::string condition;    // Under which the operator should recover.
  std::string description;  // States what could be lost.
};

// The error says why the command cannot help. It is timed_out if the answer depends on an unfinished
// verification of a disk.
[[nodiscard]] Result<RecoveryPlan> plan_recovery(const ClusterStatus& status);

// Waits up to `timeout` for monitors that do not answer. Only plan_recovery depends on `configured_monitors`.
[[nodiscard]] Result<ClusterStatus> collect_cluster_status(
    MonitorClient& client, Duration timeout, const std::map<std::string, Address>& configured_monitors);

[[nodiscard]] Report make_status_report(const ClusterStatus& status);

}  // namespace seqlink::cli
