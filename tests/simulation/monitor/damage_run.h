// One seed of damage on any number of disks, beside lagging monitors, and with crashes during the repairs.
// Besides the properties of every run, it checks these:
//
// - last_copy: a confirmed write that was readable on some disk after the damage stays readable on some disk.
// - no_progress, lost_write: if the intact parts of the disks hold every write, the cluster repairs itself.
//   Otherwise, a forced recovery keeps every write that an intact store held.
// - unrepaired_disk: after a repair without loss, no damage and no archive remains.
#pragma once

#include "simulation/monitor/node_workload.h"
#include "simulation/monitor/random_run.h"

namespace seqlink::monitor_simulation {

[[nodiscard]] ClusterSettings draw_damage_settings(Scheduler& random);

// Requires progress, and then each of `values` in the store of each of `ids`.
void require_stored_values(Cluster& cluster, NodeWorkload& workload, const std::vector<MonitorId>& ids,
                           const std::vector<std::string>& values);

[[nodiscard]] RunResult run_damage_schedule(std::uint64_t seed, bool is_traced = false);

}  // namespace seqlink::monitor_simulation
