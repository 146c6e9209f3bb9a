// Runs a range of seeds of the monitor simulator. Exit status: 0 if every property held, 1 if not.
#include <fmt/core.h>

#include <mutex>

#include "seqlink/log.h"
#include "simulation/monitor/advice_run.h"
#include "simulation/monitor/damage_run.h"
#include "support/simulation/seed_sweep.h"

int main(int argc, char** argv) {
  namespace simulation = seqlink::monitor_simulation;
  seqlink::test::SweepOptions options;
  std::string subject = "core";
  CLI::App app("Runs the monitors on virtual time, network and disk, with one fault schedule for each seed.");
  app.add_option("--subject", subject,
                 "core: the consensus core; node: the whole monitor; fence: with a blocklist; damage: its "
                 "repairs; advice: with an operator")
      ->check(CLI::IsMember({"core", "node", "fence", "damage", "advice"}))
      ->capture_default_str();
  seqlink::test::add_sweep_options(app, options);
  CLI11_PARSE(app, argc, argv);

  seqlink::set_log_level(seqlink::LogLevel::error);
  std::mutex mutex;
  simulation::Coverage total;
  const int exit_status = seqlink::test::run_sweep(options, [&](std::uint64_t seed) {
    const simulation::RunResult result =
        subject == "advice" ? simulation::run_advice_schedule(seed, options.is_traced)
        : subject == "damage"
            ? simulation::run_damage_schedule(seed, options.is_traced)
            : run_random_schedule(seed, *simulation::create_workload(subject), options.is_traced);
    const std::scoped_lock lock(mutex);
    total += result.coverage;
    return result.violation;
  });
  fmt::print(
      "commits={} elections={} damaged_recoveries={} syncs={} reads={} failed_writes={} "
      "membership_changes={} fenced_processes={} forks={} undecided_forks={} conflicts={} second_inits={} "
      "interrupted_recoveries={} repeated_recoveries={} reverted_only_voters={} reinstates={}\n",
      total.commit_count, total.election_count, total.damaged_recovery_count, total.sync_count,
      total.read_count, total.failed_write_count, total.membership_change_count, total.fenced_count,
      total.fork_count, total.undecided_fork_count, total.conflict_count, total.second_init_count,
      total.interrupted_recovery_count, total.repeated_recovery_count, total.reverted_only_voter_count,
      total.reinstate_count);
  return exit_status;
}
