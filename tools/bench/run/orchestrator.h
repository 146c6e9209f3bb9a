// Runs a workload once on this machine: start-up, load, faults, drain and shutdown.
#pragma once

#include "bench/run/run_config.h"
#include "check/report.h"

namespace seqlink::bench {

struct RunOutcome {
  // What only the orchestrator can measure, as keys to add to the report.
  check::Report measurements;
  // Processes that ended by themselves, or did not end when told to.
  std::vector<std::string> process_failures;
  std::vector<double> failure_times_unix_s;
};

// Leaves the history in config.history_directory. Precondition: EventLoop::block_handled_signals was called.
// Throws std::filesystem::filesystem_error.
[[nodiscard]] Result<RunOutcome> run_workload(const RunConfig& config);

}  // namespace seqlink::bench
