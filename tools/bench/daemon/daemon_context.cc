#include "bench/daemon/daemon_context.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/workload/traffic_plan.h"
#include "common/result.h"

namespace seqlink::bench {

void add_daemon_options(CLI::App& app, DaemonArguments& arguments) {
  const std::string group = "Options set by `seqlink bench`";
  app.add_option("--run-directory", arguments.run_directory, "Holds the workload and the control file")
      ->group(group);
  app.add_option("--history", arguments.history_directory, "History directory")->group(group);
  app.add_option("--authority", arguments.authority_directory,
                 "Holds the authority that issues the certificate")
      ->group(group);
  app.add_option("--data-directory", arguments.data_directory, "The daemon's data directory")->group(group);
  app.add_option("--daemon-index", arguments.daemon_index, "The daemon's index in the workload")
      ->group(group);
}

Result<DaemonContext> load_daemon_context(const DaemonArguments& arguments) {
  auto control = ControlBlock::open(arguments.run_directory / kControlFileName);
  SEQLINK_RETURN_IF_ERROR(control);
  auto workload = load_workload(arguments.run_directory / kWorkloadFileName);
  SEQLINK_RETURN_IF_ERROR(workload);
  const RunSettings& settings = control->get_header().settings;
  if (arguments.daemon_index >= settings.daemon_count) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("--daemon-index {} is not below the daemon count {}",
                                  arguments.daemon_index, settings.daemon_count));
  }
  workload->seed = settings.seed;
  workload->cluster.monitor_count = settings.monitor_count;
  for (TrafficSpec& traffic : workload->traffic) traffic.rate_per_daemon *= settings.rate_scale;

  Topology topology(workload->cluster, workload->seed);
  if (const auto pins = list_pinned_daemons(*workload, topology); pins.contains(arguments.daemon_index))
    workload->application.dispatch_thread_count = pins.at(arguments.daemon_index).dispatch_thread_count;
  const std::span<const DaemonSlot> slots = control->get_slots();
  TransportConfig transport_config{
      .daemon_index = arguments.daemon_index,
      .name = get_daemon_name(arguments.daemon_index),
      .listen_address = get_listen_address(slots[arguments.daemon_index].address.load_address(),
                                           slots[arguments.daemon_index].listens_on_any_ip),
      .send_queue_limit_bytes = workload->application.send_queue_limit_bytes,
      .has_sender_threads = workload->application.sender_thread_count > 0 ||
                            workload->application.lock_hold_time > Duration::zero(),
  };
  for (const std::uint32_t peer : topology.get_peers(arguments.daemon_index)) {
    transport_config.peers.push_back({peer, get_daemon_name(peer), slots[peer].address.load_address()});
  }

  auto recorder = check::Recorder::create(arguments.history_directory, arguments.daemon_index);
  SEQLINK_RETURN_IF_ERROR(recorder);
  return DaemonContext{arguments,           std::move(*workload),        std::move(topology),
                       std::move(*control), std::move(transport_config), std::move(*recorder)};
}

}  // namespace seqlink::bench
