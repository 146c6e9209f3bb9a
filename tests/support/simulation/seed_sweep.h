// The command line and the worker threads of a simulator program. mutate.py reads its output.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

namespace seqlink::test {

struct SweepOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = 1;
  std::uint64_t max_violations = 10;
  bool is_traced = false;
};

void add_sweep_options(CLI::App& app, SweepOptions& options);

// Calls `run_seed` from job_count threads. It returns "PROPERTY: DETAILS" for a violation, or else an empty
// string. Prints "seed N: VIOLATION" for each one, also for a crash, and returns the exit status.
[[nodiscard]] int run_sweep(const SweepOptions& options,
                            const std::function<std::string(std::uint64_t)>& run_seed);

}  // namespace seqlink::test
