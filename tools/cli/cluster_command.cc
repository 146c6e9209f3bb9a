// seqlink cluster up|down: the commands that run a cluster's processes on this machine.
#include "cli/cluster_command.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/client_command.h"
#include "cli/cluster_status.h"
#include "cli/deploy/local_processes.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

using deploy::ClusterLayout;

struct ProcessArguments {
  std::filesystem::path directory;
  std::vector<std::string> names;
  CreationOptions creation;
  double rate_per_s = 20;
  double timeout_s = 60;
};

std::vector<std::string> select_names(const ClusterLayout& layout, std::string_view role,
                                      const std::vector<std::string>& requested_names) {
  std::vector<std::string> names = layout.list_names(role);
  std::erase_if(names, [&](const std::string& name) {
    return !requested_names.empty() && std::ranges::find(requested_names, name) == requested_names.end();
  });
  return names;
}

Result<ClusterLayout> prepare_layout(const CLI::App& command, const ProcessArguments& arguments,
                                     const StopSignal& stop) {
  const CreationOptions& options = arguments.creation;
  auto layout = open_cluster_layout(arguments.directory, arguments.names);
  if (!layout && arguments.names.empty()) {
    const auto spec = deploy::make_local_cluster_spec(options.monitor_count, options.daemon_count);
    SEQLINK_RETURN_IF_ERROR(spec);
    return create_cluster(arguments.directory, *spec, options, stop);
  }
  SEQLINK_RETURN_IF_ERROR(layout);
  const std::size_t monitor_count = layout->list_names("monitor").size();
  const std::size_t daemon_count = layout->list_names("daemon").size();
  if ((command.count("--monitors") > 0 && monitor_count != options.monitor_count) ||
      (command.count("--daemons") > 0 && daemon_count != options.daemon_count)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} already holds {} monitors and {} daemons. Use another --directory, or add a "
                    "daemon with `seqlink cluster issue`",
                    layout->directory.string(), monitor_count, daemon_count));
  }
  if (options.first_metrics_port != 0) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("--metrics-port applies to a new cluster. Set metrics_address in the files of {}",
                    layout->directory.string()));
  }
  return layout;
}

// Returns the names of those that were running. Daemons go first, so that the monitors record their shutdown.
Result<std::vector<std::string>> stop_processes(const ClusterLayout& layout,
                                                const std::vector<std::string>& requested_names) {
  std::vector<std::string> stopped_names;
  for (const std::string_view role : {"daemon", "monitor"}) {
    const auto names = deploy::stop_background_processes(layout, select_names(layout, role, requested_names));
    SEQLINK_RETURN_IF_ERROR(names);
    stopped_names.insert(stopped_names.end(), names->begin(), names->end());
  }
  return stopped_names;
}

Result<void> check_processes_running(const ClusterLayout& layout, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (deploy::is_process_running(layout, name)) continue;
    return make_error(ErrorCode::io_error,
                      fmt::format("{} exited. The last line of {} is: {}", name,
                                  layout.get_log_path(name).string(), layout.read_last_log_line(name)));
  }
  return {};
}

// A daemon that has just been started is ready only under an incarnation above its entry in
// `old_incarnations`.
bool is_process_ready(const ClusterStatus& status, const std::string& name,
                      const std::map<std::string, Incarnation>& old_incarnations) {
  if (!status.daemons) return false;
  if (status.members->find_member(name) != nullptr)
    return status.is_following(name) && status.is_disk_verified(name);
  // A monitor outside the member list has nothing to wait for.
  if (name.starts_with("monitor.")) return true;
  const auto daemon = std::ranges::find(status.daemons->daemons, name, &DaemonInfo::name);
  const auto old_entry = old_incarnations.find(name);
  return daemon != status.daemons->daemons.end() && daemon->state == DaemonState::up &&
         (old_entry == old_incarnations.end() || daemon->incarnation > old_entry->second);
}

// The leader enables a feature version in a commit of its own, shortly after it has heard from every member.
bool is_feature_version_pending(const ClusterStatus& status) {
  std::uint64_t enabled_version = 0;
  for (const MonitorStatus& monitor : status.monitors)
    enabled_version = std::max(enabled_version, monitor.feature_version);
  return std::ranges::all_of(status.monitors, [&](const MonitorStatus& monitor) {
    return monitor.max_feature_version > enabled_version;
  });
}

// Starts the monitors and then the daemons, and waits for each group.
class ClusterStarter {
 public:
  ClusterStarter(const ClusterLayout& layout, const ProcessArguments& arguments, MonitorClient& client,
                 const StopSignal& stop)
      : layout_(layout),
        arguments_(arguments),
        client_(client),
        stop_(stop),
        deadline_(Clock::now() + to_duration(arguments.timeout_s)) {}

  // After an error, stops the processes that it started, unless they only need more time.
  Result<Report> start_cluster() {
    Result<Report> report = start_groups();
    if (report || report.error().code == ErrorCode::unavailable || started_names_.empty()) return report;
    SEQLINK_RETURN_IF_ERROR(stop_processes(layout_, started_names_));
    report.error().message += ". The processes that this command started are stopped";
    return report;
  }

 private:
  Result<Report> start_groups() {
    const auto monitor_names = select_names(layout_, "monitor", arguments_.names);
    SEQLINK_RETURN_IF_ERROR(start_processes(monitor_names, {}));
    auto status = wait_until_ready(monitor_names, {});
    SEQLINK_RETURN_IF_ERROR(status);

    const auto daemon_names = select_names(layout_, "daemon", arguments_.names);
    std::map<std::string, Incarnation> old_incarnations;
    for (const DaemonInfo& daemon : status->daemons->daemons) {
      if (!deploy::is_process_running(layout_, daemon.name))
        old_incarnations[daemon.name] = daemon.incarnation;
    }
    SEQLINK_RETURN_IF_ERROR(
        start_processes(daemon_names, {"--rate", fmt::format("{}", arguments_.rate_per_s)}));
    if (!daemon_names.empty()) status = wait_until_ready(daemon_names, old_incarnations);
    SEQLINK_RETURN_IF_ERROR(status);

    const Report report = make_status_report(*status);
    return Report{.json = {{"directory", layout_.directory.string()},
                           {"started", started_names_},
                           {"status", report.json}},
                  .text = fmt::format("started {} processes in {}\n{}", started_names_.size(),
                                      layout_.directory.string(), report.text)};
  }

  Result<void> start_processes(const std::vector<std::string>& names,
                               const std::vector<std::string>& extra_arguments) {
    for (const std::string& name : names) {
      if (deploy::is_process_running(layout_, name)) continue;
      SEQLINK_RETURN_IF_ERROR(stop_.check_not_stopped());
      auto command_line = deploy::make_process_arguments(layout_, name);
      command_line.insert(command_line.end(), extra_arguments.begin(), extra_arguments.end());
      SEQLINK_RETURN_IF_ERROR(deploy::start_background_process(layout_, name, command_line));
      started_names_.push_back(name);
    }
    return {};
  }

  Result<ClusterStatus> wait_until_ready(const std::vector<std::string>& names,
                                         const std::map<std::string, Incarnation>& old_incarnations) {
    while (true) {
      auto status = collect_cluster_status(client_, std::chrono::milliseconds(500), {});
      SEQLINK_RETURN_IF_ERROR(status);
      SEQLINK_RETURN_IF_ERROR(stop_.check_not_stopped());
      SEQLINK_RETURN_IF_ERROR(check_processes_running(layout_, names));
      std::vector<std::string> waiting_names = names;
      std::erase_if(waiting_names,
                    [&](const auto& name) { return is_process_ready(*status, name, old_incarnations); });
      if (status->daemons && waiting_names.empty() &&
          (!is_feature_version_pending(*status) || Clock::now() >= deadline_))
        return status;
      if (Clock::now() >= deadline_) {
        return make_error(
            ErrorCode::unavailable,
            fmt::format(
                "{} after {} s. The processes keep running; `seqlink status` says why they wait",
                status->daemons ? fmt::format("{} not ready", fmt::join(waiting_names, ", ")) : "no quorum",
                arguments_.timeout_s));
      }
      SEQLINK_RETURN_IF_ERROR(stop_.check_not_stopped(std::chrono::milliseconds(20)));
    }
  }

  const ClusterLayout& layout_;
  const ProcessArguments& arguments_;
  MonitorClient& client_;
  const StopSignal& stop_;
  const TimePoint deadline_;
  std::vector<std::string> started_names_;
};

Result<Report> run_up(const CLI::App& command, const ProcessArguments& arguments) {
  const auto lock = lock_cluster_directory(arguments.directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto stop = StopSignal::create();
  SEQLINK_RETURN_IF_ERROR(stop);
  const auto layout = prepare_layout(command, arguments, *stop);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto config = load_process_config(layout->find_reference_config_path());
  SEQLINK_RETURN_IF_ERROR(config);
  const auto client = create_quiet_client(*config, std::chrono::seconds(2));
  SEQLINK_RETURN_IF_ERROR(client);
  return ClusterStarter(*layout, arguments, **client, *stop).start_cluster();
}

Result<Report> run_down(const ProcessArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, arguments.names);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto stopped_names = stop_processes(*layout, arguments.names);
  SEQLINK_RETURN_IF_ERROR(stopped_names);
  return Report{.json = {{"stopped", *stopped_names}},
                .text = fmt::format("stopped {} processes; their data stays in {}\n", stopped_names->size(),
                                    layout->directory.string())};
}

void add_cluster_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("cluster", "Create, start and stop a cluster")->require_subcommand(1);
  add_cluster_file_commands(parent, exit_status);
  const auto arguments = std::make_shared<ProcessArguments>();

  CLI::App* up = parent.add_subcommand("up", "Start monitors and load daemons here, after `init` if needed");
  add_directory_option(*up, arguments->directory);
  up->add_option("NAME", arguments->names, "Default: every monitor and daemon");
  add_creation_options(*up, arguments->creation);
  up->add_option("--rate", arguments->rate_per_s, "Writes a second of each load daemon (default: 20)")
      ->check(make_range_validator(0, 1e6));
  up->add_option("--timeout", arguments->timeout_s, "Seconds to wait until they are ready (default: 60)")
      ->check(make_range_validator(0, 1e6));
  set_command_action(*up, exit_status, [=] { return run_up(*up, *arguments); });

  CLI::App& down = *parent.add_subcommand("down", "Stop the processes that `up` started");
  add_directory_option(down, arguments->directory);
  down.add_option("NAME", arguments->names, "Default: every monitor and daemon");
  set_command_action(down, exit_status, [=] { return run_down(*arguments); });
}

const CommandRegistration kRegistration(add_cluster_commands);

}  // namespace

}  // namespace seqlink::cli
