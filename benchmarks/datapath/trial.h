// Runs one trial in child processes. The daemon gets the first usable cores, and the peers share the others.
#pragma once

#include <string>

#include "options.h"

namespace seqlink::datapath {

struct TrialResult {
  double writes_per_second = 0;
  double gigabytes_per_second = 0;
  double p50_us = 0;
  double p99_us = 0;
  // The rest is of the daemon.
  double used_core_count = 0;
  double user_us_per_write = 0;
  double kernel_us_per_write = 0;
  double socket_writes_per_write = 0;  // 0 for ZeroMQ and gRPC.
};

// Throws std::runtime_error if a process fails, as it does for a wrong payload, or if no write completes.
// Precondition: this process has only one thread.
[[nodiscard]] TrialResult run_trial(const Options& options);

// One line of NAME=VALUE pairs.
[[nodiscard]] std::string format_result(const TrialResult& result);

}  // namespace seqlink::datapath
