// seqlink cluster up|down: the commands that run a cluster's processes on this machine.
#include "cli/cluster_command.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/client_command.h"
#include "cli/cluster_status.h"
#include "cli/deploy/local_processes.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

using deploy::ClusterLayout;

struct ProcessArguments {
  std::filesystem::path directory;
  std::vector<std::string> names;
  LocalClusterSize size;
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

Result<ClusterLayout> prepare_layout(const CLI::App& command, const ProcessArguments& arguments) {
  auto layout = open_cluster_layout(arguments.directory, arguments.names);
  if (!layout && arguments.names.empty()) {
    const auto spec =
        deploy::make_local_cluster_spec(arguments.size.monitor_count, arguments.size.daemon_count);
    SEQLINK_RETURN_IF_ERROR(spec);
    return deploy::create_cluster_layout(arguments.directory, *spec);
  }
  SEQLINK_RETURN_IF_ERROR(layout);
  const LocalClusterSize size{layout->list_names("monitor").size(), layout->list_names("daemon").size()};
  if ((command.count("--monitors") > 0 && size.monitor_count != arguments.size.monitor_count) ||
      (command.count("--daemons") > 0 && size.daemon_count != arguments.size.daemon_count)) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("{} already holds {} monitors and {} daemons. Use another --directory, or add a "
                    "daemon with `seqlink cluster issue`",
                    layout->directory.string(), size.monitor_count, size.daemon_count));
  }
  return layout;
}

Result<void> check_processes_running(const ClusterLayout& layout, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (deploy::is_process_running(layout, name)) continue;
    std::string log = read_file(layout.get_log_path(name)).value_or("");
    log.erase(log.find_last_not_of('\n') + 1);
    return make_error(ErrorCode::io_error,
                      fmt::format("{} exited. The last line of {} is: {}", name,
                                  layout.get_log_path(name).string(), log.substr(log.rfind('\n') + 1)));
  }
  return {};
}

// A daemon that has just been started is ready only under an incarnation above its entry in
// `old_incarnations`.
bool is_process_ready(const ClusterStatus& status, const std::string& name,
                      const std::map<std::string, Incarnation>& old_incarnations) {
  if (!status.daemons) return false;
  if (const auto monitor = std::ranges::find(status.monitors, name, &MonitorStatus::name);
      monitor != status.monitors.end()) {
    return monitor->state == "leader" || (monitor->state == "follower" && !monitor->leader_name.empty());
  }
  const auto daemon = std::ranges::find(status.daemons->daemons, name, &DaemonInfo::name);
  const auto old_entry = old_incarnations.find(name);
  return daemon != status.daemons->daemons.end() && daemon->state == DaemonState::up &&
         (old_entry == old_incarnations.end() || daemon->incarnation > old_entry->second);
}

// Starts the monitors and then the daemons, and waits for each group.
class ClusterStarter {
 public:
  ClusterStarter(const ClusterLayout& layout, const ProcessArguments& arguments, MonitorClient& client)
      : layout_(layout),
        arguments_(arguments),
        client_(client),
        deadline_(Clock::now() + to_duration(arguments.timeout_s)) {}

  Result<Report> start_cluster() {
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

 private:
  Result<void> start_processes(const std::vector<std::string>& names,
                               const std::vector<std::string>& extra_arguments) {
    for (const std::string& name : names) {
      if (deploy::is_process_running(layout_, name)) continue;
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
      auto status = collect_cluster_status(client_, std::chrono::milliseconds(500));
      SEQLINK_RETURN_IF_ERROR(status);
      SEQLINK_RETURN_IF_ERROR(check_processes_running(layout_, names));
      std::vector<std::string> waiting_names = names;
      std::erase_if(waiting_names,
                    [&](const auto& name) { return is_process_ready(*status, name, old_incarnations); });
      if (status->daemons && waiting_names.empty()) return status;
      if (Clock::now() >= deadline_) {
        return make_error(
            ErrorCode::unavailable,
            fmt::format(
                "{} after {} s. The processes keep running; `seqlink status` says why they wait",
                status->daemons ? fmt::format("{} not ready", fmt::join(waiting_names, ", ")) : "no quorum",
                arguments_.timeout_s));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }

  const ClusterLayout& layout_;
  const ProcessArguments& arguments_;
  MonitorClient& client_;
  const TimePoint deadline_;
  std::vector<std::string> started_names_;
};

Result<Report> run_up(const CLI::App& command, const ProcessArguments& arguments) {
  const auto layout = prepare_layout(command, arguments);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto config = load_process_config(layout->get_config_path(deploy::kAdminName));
  SEQLINK_RETURN_IF_ERROR(config);
  const auto client = create_quiet_client(*config, std::chrono::seconds(2));
  SEQLINK_RETURN_IF_ERROR(client);
  return ClusterStarter(*layout, arguments, **client).start_cluster();
}

Result<Report> run_down(const ProcessArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, arguments.names);
  SEQLINK_RETURN_IF_ERROR(layout);
  std::vector<std::string> stopped_names;
  // Daemons go first, so that the monitors record their shutdown.
  for (const std::string_view role : {"daemon", "monitor"}) {
    const auto names =
        deploy::stop_background_processes(*layout, select_names(*layout, role, arguments.names));
    SEQLINK_RETURN_IF_ERROR(names);
    stopped_names.insert(stopped_names.end(), names->begin(), names->end());
  }
  return Report{.json = {{"stopped", stopped_names}},
                .text = fmt::format("stopped {} processes; their data stays in {}\n", stopped_names.size(),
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
  add_size_options(*up, arguments->size);
  up->add_option("--rate", arguments->rate_per_s, "Writes a second of each load daemon (default: 20)")
      ->check(CLI::Range(0.0, 1e6));
  up->add_option("--timeout", arguments->timeout_s, "Seconds to wait until they are ready (default: 60)")
      ->check(CLI::Range(0.0, 1e6));
  set_command_action(*up, exit_status, [=] { return run_up(*up, *arguments); });

  CLI::App& down = *parent.add_subcommand("down", "Stop the processes that `up` started");
  add_directory_option(down, arguments->directory);
  down.add_option("NAME", arguments->names, "Default: every monitor and daemon");
  set_command_action(down, exit_status, [=] { return run_down(*arguments); });
}

const CommandRegistration kRegistration(add_cluster_commands);

}  // namespace

void add_size_options(CLI::App& command, LocalClusterSize& size) {
  command.add_option("--monitors", size.monitor_count, "Monitors of a new local cluster (default: 5)")
      ->check(CLI::Range(1, 9));
  command.add_option("--daemons", size.daemon_count, "Daemons of a new local cluster (default: 8)")
      ->check(CLI::Range(0, 10000));
}

Result<ClusterLayout> open_cluster_layout(const std::filesystem::path& directory,
                                          const std::vector<std::string>& names) {
  const ClusterLayout layout{std::filesystem::absolute(directory)};
  const std::vector<std::string> known_names = layout.list_names("");
  if (known_names.empty()) {
    return make_error(ErrorCode::not_found, fmt::format("{} holds no cluster", layout.directory.string()));
  }
  for (const std::string& name : names) {
    if (std::ranges::find(known_names, name) != known_names.end()) continue;
    return make_error(ErrorCode::not_found,
                      fmt::format("{} has no process {}", layout.directory.string(), name));
  }
  return layout;
}

}  // namespace seqlink::cli
