// Disks that are slow or stall, but work. Each function reports a violation if the cluster commits too late.
//
// Precondition for both: no other fault is active, and every running member has converged.
#pragma once

#include "simulation/monitor/cluster.h"

namespace seqlink::monitor_simulation {

// Gives each running monitor's log a write time of 0 or up to `max_write_time`, and kills a minority of up to
// `max_kill_count` voters, starting with the leader. An election and a commit must take a bounded number of
// such writes.
void require_election_on_slow_disks(Cluster& cluster, Workload& workload, Duration max_write_time,
                                    std::size_t max_kill_count);

// Stalls every log for `stall_time`, in some runs with an election under way. The time to the
// next commit must not depend on `stall_time`.
void require_commit_after_disk_stall(Cluster& cluster, Workload& workload, Duration stall_time);

}  // namespace seqlink::monitor_simulation
