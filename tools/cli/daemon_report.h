// The daemons' part of `seqlink status`, and the output of `seqlink daemon list`.
#pragma once

#include "cli/output.h"
#include "seqlink/cluster_map.h"

namespace seqlink::cli {

// It is up, not stalled, and answers probes, or an administrator has retired it.
[[nodiscard]] bool is_daemon_healthy(const DaemonInfo& daemon);

// Its flags, hold, maintenance and labels, on one line. Empty if it has none.
[[nodiscard]] std::string describe_details(const DaemonInfo& daemon, const ClusterSettings& settings);
// One line.
[[nodiscard]] std::string describe_maintenance(const ClusterSettings& settings);
// Adds the count of each state, and the entries of the unhealthy daemons.
void append_daemon_summary(Report& report, const Result<DaemonList>& daemons);
[[nodiscard]] Report make_daemon_report(DaemonList list);

}  // namespace seqlink::cli
