// What `seqlink status` and `seqlink daemon list` collect and print.
#pragma once

#include <vector>

#include "cli/output.h"
#include "seqlink/monitor_client.h"

namespace seqlink::cli {

// It is a voter that knows the leader.
[[nodiscard]] bool is_serving(const MonitorStatus& monitor);

struct ClusterStatus {
  std::vector<MonitorStatus> monitors;
  Result<DaemonList> daemons;  // Read through the leader, so it has a value only with a quorum.

  [[nodiscard]] std::size_t count_voters() const;
  // Every monitor is serving, and every daemon is healthy.
  [[nodiscard]] bool is_healthy() const;
};

// Waits up to `timeout` for monitors that do not answer.
[[nodiscard]] Result<ClusterStatus> collect_cluster_status(MonitorClient& client, Duration timeout);

[[nodiscard]] Report make_status_report(const ClusterStatus& status);

}  // namespace seqlink::cli
