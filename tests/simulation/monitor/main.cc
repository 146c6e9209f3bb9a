// Runs a range of seeds of the monitor simulator. Exit status: 0 if every property held, 1 if not.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "seqlink/log.h"
#include "simulation/monitor/random_run.h"

namespace seqlink::monitor_simulation {
namespace {

struct Options {
  std::string subject = "core";
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = 1;
  std::uint64_t max_violations = 10;
  bool is_traced = false;
};

// Formatted before each run, because a signal handler cannot format.
thread_local std::array<char, 64> crash_report;

void report_crash(int /*signal_number*/) {
  std::ignore = ::write(STDOUT_FILENO, crash_report.data(), std::strlen(crash_report.data()));
  ::_exit(1);
}

class Sweep {
 public:
  explicit Sweep(const Options& options) : options_(options) {}

  // Returns whether every property held.
  bool run_seeds() {
    std::vector<std::jthread> workers(options_.job_count);
    for (std::jthread& worker : workers) worker = std::jthread([this] { run_worker(); });
    workers.clear();
    fmt::print(
        "runs={} violations={} commits={} elections={} damaged_recoveries={} syncs={} reads={} "
        "failed_writes={}\n",
        run_count_, violation_count_.load(), total_.commit_count, total_.election_count,
        total_.damaged_recovery_count, total_.sync_count, total_.read_count, total_.failed_write_count);
    return violation_count_ == 0;
  }

 private:
  void run_worker() {
    while (violation_count_ < options_.max_violations) {
      const std::uint64_t offset = next_offset_++;
      if (offset >= options_.seed_count) return;
      const std::uint64_t seed = options_.first_seed + offset;
      *fmt::format_to(crash_report.data(), "seed {}: crash: fatal signal\n", seed) = '\0';
      const auto workload = create_workload(options_.subject);
      record_result(seed, run_random_schedule(seed, *workload, options_.is_traced));
    }
  }

  void record_result(std::uint64_t seed, const RunResult& result) {
    const std::scoped_lock lock(mutex_);
    ++run_count_;
    total_ += result.coverage;
    if (result.violation.empty()) return;
    ++violation_count_;
    fmt::print("seed {}: {}\n", seed, result.violation);
  }

  const Options& options_;
  std::atomic<std::uint64_t> next_offset_ = 0;
  std::atomic<std::uint64_t> violation_count_ = 0;
  std::mutex mutex_;  // Guards the members below.
  std::uint64_t run_count_ = 0;
  Coverage total_;
};

}  // namespace
}  // namespace seqlink::monitor_simulation

int main(int argc, char** argv) {
  namespace simulation = seqlink::monitor_simulation;
  simulation::Options options;
  CLI::App app(
      "Runs the monitors on virtual time, network and disk, with one random fault schedule for each seed.");
  app.add_option("--subject", options.subject, "core: the consensus core; node: the whole monitor")
      ->check(CLI::IsMember({"core", "node"}))
      ->capture_default_str();
  app.add_option("--first-seed", options.first_seed)->capture_default_str();
  app.add_option("--seed-count", options.seed_count)->capture_default_str();
  app.add_option("--jobs", options.job_count, "Threads")->check(CLI::Range(1, 1024))->capture_default_str();
  app.add_option("--max-violations", options.max_violations, "Stop after this many")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--trace", options.is_traced, "Print every event");
  CLI11_PARSE(app, argc, argv);

  seqlink::set_log_level(seqlink::LogLevel::error);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGABRT, simulation::report_crash);
  std::signal(SIGSEGV, simulation::report_crash);
  return simulation::Sweep(options).run_seeds() ? 0 : 1;
}
