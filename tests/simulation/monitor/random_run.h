// One random run: settings, a sequence of faults within the fault budget, then a fault-free phase that must
// make progress. The seed determines all of it.
#pragma once

#include <string>

#include "simulation/monitor/cluster.h"

namespace seqlink::monitor_simulation {

struct RunResult {
  std::string violation;  // Empty if every property held.
  Coverage coverage;
  std::uint64_t fingerprint = 0;
};

// `subject` is "core", "node", or "fence", which adds a FenceWorkload to the nodes.
[[nodiscard]] std::unique_ptr<Workload> create_workload(std::string_view subject);

// Prints every event to standard output if `is_traced`.
void enable_trace(Scheduler& scheduler);  // To standard output.
[[nodiscard]] RunResult run_random_schedule(std::uint64_t seed, Workload& workload, bool is_traced = false);

// Submits operations until every running monitor is a voter and has applied a new entry, and then verifies
// the workload's history. Reports a violation if that takes longer than `timeout`.
void require_progress(Cluster& cluster, Workload& workload, Duration timeout = std::chrono::seconds(10));

}  // namespace seqlink::monitor_simulation
