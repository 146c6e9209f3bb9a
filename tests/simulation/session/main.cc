// Runs a range of seeds of the session simulator. Exit status: 0 if every property held, 1 if not.
#include <mutex>

#include "simulation/session/simulation.h"
#include "support/simulation/seed_sweep.h"

int main(int argc, char** argv) {
  namespace simulation = seqlink::session::simulation;
  seqlink::test::SweepOptions options;
  CLI::App app(
      "Runs the session core on virtual time and network, with one random fault schedule for each seed.");
  seqlink::test::add_sweep_options(app, options);
  std::size_t alignment_bytes = 1;
  app.add_option("--alignment", alignment_bytes, "payload_alignment_bytes of every process")
      ->check(CLI::IsMember({1, 64, 512, 4096}));
  CLI11_PARSE(app, argc, argv);

  std::mutex mutex;
  simulation::Statistics total;
  const int exit_status = seqlink::test::run_sweep(options, [&](std::uint64_t seed) -> std::string {
    try {
      const simulation::Statistics statistics =
          simulation::run_seed(seed, options.is_traced, alignment_bytes);
      const std::lock_guard lock(mutex);
      total.add_statistics(statistics);
      return {};
    } catch (const std::exception& violation) {
      return violation.what();
    }
  });
  fmt::print(
      "steps={} deliveries={} refusals={} activations={} reused_connections={} early_messages={} replays={} "
      "never_sent={} maybe_delivered={}\n",
      total.steps, total.deliveries, total.refusals, total.activations, total.reused_connections,
      total.early_messages, total.replays, total.never_sent_messages, total.maybe_delivered_messages);
  fmt::print("replied_calls={} rejected_calls={} deferred_messages={} worker_waits={} selectively_acked={}\n",
             total.replied_calls, total.rejected_calls, total.deferred_messages, total.worker_waits,
             total.selectively_acked_messages);
  fmt::print("overload_refusals={} tenant_rejections={}\n", total.overload_refusals, total.tenant_rejections);
  for (const auto& [error, count] : total.withdrawals)
    fmt::print("withdrawn_{}={}\n", to_string(error), count);
  for (const auto& [reason, count] : total.notices) fmt::print("{}={}\n", to_string(reason), count);
  return exit_status;
}
