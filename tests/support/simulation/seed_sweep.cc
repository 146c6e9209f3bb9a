#include "support/simulation/seed_sweep.h"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <thread>

namespace seqlink::test {
namespace {

// Formatted before each run, because a signal handler cannot format.
thread_local std::array<char, 64> crash_report;

void report_crash(int /*signal_number*/) {
  std::ignore = ::write(STDOUT_FILENO, crash_report.data(), std::strlen(crash_report.data()));
  ::_exit(1);
}

}  // namespace

void add_sweep_options(CLI::App& app, SweepOptions& options) {
  app.add_option("--first-seed", options.first_seed)->capture_default_str();
  app.add_option("--seed-count", options.seed_count)->capture_default_str();
  app.add_option("--jobs", options.job_count, "Threads")->check(CLI::Range(1, 1024))->capture_default_str();
  app.add_option("--max-violations", options.max_violations, "Stop after this many")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--trace", options.is_traced, "Print every event");
}

int run_sweep(const SweepOptions& options, const std::function<std::string(std::uint64_t)>& run_seed) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGABRT, report_crash);
  std::signal(SIGSEGV, report_crash);
  std::atomic<std::uint64_t> next_offset = 0;
  std::atomic<std::uint64_t> violation_count = 0;
  const auto run_worker = [&] {
    while (violation_count < options.max_violations) {
      const std::uint64_t offset = next_offset++;
      if (offset >= options.seed_count) return;
      const std::uint64_t seed = options.first_seed + offset;
      *fmt::format_to(crash_report.data(), "seed {}: crash: fatal signal\n", seed) = '\0';
      const std::string violation = run_seed(seed);
      if (violation.empty()) continue;
      ++violation_count;
      fmt::print("seed {}: {}\n", seed, violation);
    }
  };
  std::vector<std::jthread> workers(options.job_count);
  for (std::jthread& worker : workers) worker = std::jthread(run_worker);
  workers.clear();
  fmt::print("runs={} violations={}\n", std::min(next_offset.load(), options.seed_count),
             violation_count.load());
  return violation_count == 0 ? 0 : 1;
}

}  // namespace seqlink::test
