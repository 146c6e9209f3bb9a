// seqlink cluster init|issue|renew|set-address: the commands that write a cluster's files.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "cli/client_command.h"
#include "cli/cluster_command.h"
#include "cli/options.h"
#include "common/address.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "transport/source_selector.h"

namespace seqlink::cli {
namespace {

using deploy::ClusterLayout;

struct FileArguments {
  std::filesystem::path directory;
  CreationOptions creation;
  std::vector<std::string> monitor_addresses;
  std::vector<std::string> daemon_addresses;
  std::string security = "encrypted";
  std::filesystem::path backup_file;
  std::uint64_t min_version = 0;
  std::string name;
  std::string role;
  std::vector<std::string> names;
  std::string address;
  std::string host;
  std::string metrics_address;
  int validity_days = 3650;
};

Report make_files_report(const ClusterLayout& layout, const std::vector<std::string>& names,
                         std::string_view summary) {
  Json configs = Json::object();
  for (const std::string& name : names) configs[name] = layout.get_config_path(name).string();
  return {.json = {{"directory", layout.directory.string()}, {"configs", std::move(configs)}},
          .text = fmt::format("{} in {}\n", summary, layout.directory.string())};
}

Result<std::vector<deploy::ProcessSpec>> parse_processes(std::string_view role,
                                                         const std::vector<std::string>& addresses) {
  std::vector<deploy::ProcessSpec> processes;
  for (const std::string& text : addresses) {
    const auto address = parse_host_port(text);
    SEQLINK_RETURN_IF_ERROR(address);
    processes.push_back({.name = fmt::format("{}.{}", role, processes.size()), .address = *address});
  }
  return processes;
}

Result<deploy::ClusterSpec> make_cluster_spec(const FileArguments& arguments) {
  if (arguments.monitor_addresses.empty()) {
    return deploy::make_local_cluster_spec(arguments.creation.monitor_count, arguments.creation.daemon_count);
  }
  const auto monitors = parse_processes("monitor", arguments.monitor_addresses);
  SEQLINK_RETURN_IF_ERROR(monitors);
  const auto daemons = parse_processes("daemon", arguments.daemon_addresses);
  SEQLINK_RETURN_IF_ERROR(daemons);
  return deploy::ClusterSpec{.monitors = *monitors, .daemons = *daemons};
}

void assign_metrics_addresses(deploy::ClusterSpec& spec, std::uint16_t first_port) {
  std::map<std::string, std::uint16_t> next_ports;  // By IP address.
  for (auto* processes : {&spec.monitors, &spec.daemons}) {
    for (deploy::ProcessSpec& process : *processes) {
      const std::string& ip = process.address.ip;
      process.metrics_address = Address{ip, next_ports.try_emplace(ip, first_port).first->second++};
    }
  }
}

Result<Report> run_init(const FileArguments& arguments) {
  auto spec = make_cluster_spec(arguments);
  SEQLINK_RETURN_IF_ERROR(spec);
  spec->security = arguments.security == "crc" ? Security::crc : Security::encrypted;
  spec->backup_file = arguments.backup_file;
  spec->min_version = arguments.min_version;
  const auto lock = lock_cluster_directory(arguments.directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto stop = StopSignal::create();
  SEQLINK_RETURN_IF_ERROR(stop);
  const auto layout = create_cluster(arguments.directory, *spec, arguments.creation, *stop);
  SEQLINK_RETURN_IF_ERROR(layout);
  Report report =
      make_files_report(*layout, layout->list_names(""),
                        fmt::format("created {} monitors, {} daemons and {}", spec->monitors.size(),
                                    spec->daemons.size(), deploy::kAdminName));
  if (spec->backup_file.empty()) return report;
  const std::string line = layout->read_last_log_line(spec->monitors.front().name);
  const std::uint64_t first_version = std::strtoull(line.substr(line.rfind(' ') + 1).c_str(), nullptr, 10);
  report.json["first_version"] = first_version;
  report.text += fmt::format("the restored store starts at version {}\n", first_version);
  return report;
}

// The role is a function of the name. A name without a prefix is a daemon's, which must not happen by
// accident.
Result<void> validate_role(const std::string& name, const std::string& requested_role) {
  SEQLINK_RETURN_IF_ERROR(deploy::validate_process_name(name));
  const std::string role(config::get_role(name));
  if (requested_role == role || (requested_role.empty() && name.starts_with(role + "."))) return {};
  return make_error(
      ErrorCode::invalid_argument,
      requested_role.empty()
          ? fmt::format(
                "name {0} states no role: use client.{0}, admin.{0} or daemon.{0}, or add --role daemon",
                name)
      : requested_role == "daemon"
          ? fmt::format("name {} has the role {}, not daemon", name, role)
          : fmt::format("with --role {0}, the name must start with \"{0}.\", and it is {1}", requested_role,
                        name));
}

// A daemon of a local cluster listens only on loopback and is a host of its own, like those of `cluster
// init`.
Result<deploy::ProcessSpec> make_process_spec(const ClusterLayout& layout, const FileArguments& arguments) {
  deploy::ProcessSpec process{.name = arguments.name, .address = {"0.0.0.0", 0}, .host = arguments.host};
  if (!arguments.address.empty()) {
    const auto address = parse_host_port(arguments.address);
    SEQLINK_RETURN_IF_ERROR(address);
    process.address = *address;
    return process;
  }
  const auto config = config::read_config_file(layout.find_reference_config_path());
  SEQLINK_RETURN_IF_ERROR(config);
  const std::map<std::string, Address>& monitors = config->messenger.peer_addresses;
  if (std::ranges::all_of(monitors,
                          [](const auto& entry) { return transport::is_loopback_ip(entry.second.ip); })) {
    process.address.ip = monitors.begin()->second.ip;
    if (process.host.empty()) process.host = process.name;
  }
  return process;
}

Result<Report> run_issue(const FileArguments& arguments) {
  SEQLINK_RETURN_IF_ERROR(validate_role(arguments.name, arguments.role));
  const auto layout = open_cluster_layout(arguments.directory);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto lock = lock_cluster_directory(layout->directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  auto process = make_process_spec(*layout, arguments);
  SEQLINK_RETURN_IF_ERROR(process);
  if (!arguments.metrics_address.empty()) {
    const auto metrics_address = parse_host_port(arguments.metrics_address);
    SEQLINK_RETURN_IF_ERROR(metrics_address);
    process->metrics_address = *metrics_address;
  }
  SEQLINK_RETURN_IF_ERROR(deploy::add_process(*layout, *process));
  return make_files_report(*layout, {arguments.name}, "created " + arguments.name);
}

Result<Report> run_renew(const FileArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, arguments.names);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto lock = lock_cluster_directory(layout->directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto names = arguments.names.empty() ? layout->list_names("") : arguments.names;
  SEQLINK_RETURN_IF_ERROR(
      deploy::renew_certificates(*layout, names, {.not_after = std::chrono::days(arguments.validity_days)}));
  return make_files_report(*layout, names, fmt::format("renewed {} certificates", names.size()));
}

Result<Report> run_set_address(const FileArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, {arguments.name});
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto lock = lock_cluster_directory(layout->directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto address = parse_host_port(arguments.address);
  SEQLINK_RETURN_IF_ERROR(address);
  SEQLINK_RETURN_IF_ERROR(deploy::set_monitor_address(*layout, arguments.name, *address));
  return make_files_report(*layout, layout->list_names(""),
                           fmt::format("set the address of {} to {}", arguments.name, to_string(*address)));
}

}  // namespace

void add_creation_options(CLI::App& command, CreationOptions& options) {
  command.add_option("--monitors", options.monitor_count, "Monitors of a new local cluster (default: 5)")
      ->check(make_range_validator(1, 9));
  command.add_option("--daemons", options.daemon_count, "Daemons of a new local cluster (default: 8)")
      ->check(make_range_validator(0, 10000));
  command
      .add_option("--metrics-port", options.first_metrics_port,
                  "Serve Prometheus metrics on this port, and on the next ones for processes that share an "
                  "IP address")
      ->check(make_range_validator(1, 50000));
}

Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create directory " + directory.string(), error.value());
  FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)) != 0) {
    return make_system_error("lock " + directory.string());
  }
  return lock;
}

Result<ClusterLayout> create_cluster(const std::filesystem::path& directory, deploy::ClusterSpec spec,
                                     const CreationOptions& options, const StopSignal& stop) {
  if (options.first_metrics_port != 0) assign_metrics_addresses(spec, options.first_metrics_port);
  spec.check_not_cancelled = [&] { return stop.check_not_stopped(); };
  return deploy::create_cluster_layout(directory, spec);
}

Result<ClusterLayout> open_cluster_layout(const std::filesystem::path& directory,
                                          const std::vector<std::string>& names) {
  ClusterLayout layout{std::filesystem::absolute(directory)};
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

void add_cluster_file_commands(CLI::App& parent, int& exit_status) {
  const auto arguments = std::make_shared<FileArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    add_directory_option(command, arguments->directory);
    set_command_action(command, exit_status, [=] { return run(*arguments); });
    return command;
  };

  CLI::App& init =
      add_command("init", "Create the authority, certificates, configurations and monitor disks", run_init);
  add_creation_options(init, arguments->creation);
  init.add_option("--monitor", arguments->monitor_addresses, "HOST:PORT of each monitor of a deployment")
      ->excludes("--monitors", "--daemons");
  init.add_option("--daemon", arguments->daemon_addresses,
                  "HOST:PORT of each daemon; port 0 picks a free one")
      ->needs("--monitor");
  init.add_option("--security", arguments->security, "Default: encrypted")
      ->check(CLI::IsMember({"encrypted", "crc"}));
  init.add_option("--restore", arguments->backup_file, "Fill the store from a `seqlink backup` file")
      ->check(CLI::ExistingFile);
  init.add_option("--min-version", arguments->min_version,
                  "The lowest version at which the restored store continues")
      ->transform(make_decimal_validator())
      ->check(make_range_validator(0, kMaxRestoreTimeUs))
      ->needs("--restore");

  CLI::App& issue =
      add_command("issue", "Add a daemon.*, client.*, admin.* or monitor.* to the directory", run_issue);
  issue.add_option("NAME", arguments->name, "The new name")->required();
  issue.add_option("--role", arguments->role, "Required for a daemon whose name does not start with daemon.")
      ->check(CLI::IsMember({"daemon", "client", "admin", "monitor"}));
  issue.add_option(
      "--address", arguments->address,
      "Where a monitor or daemon listens (a daemon's default: 0.0.0.0:0, or loopback in a local cluster)");
  issue.add_option(
      "--host", arguments->host,
      "A daemon's failure domain (default: its IP address or host name, or NAME in a local cluster)");
  issue.add_option("--metrics-address", arguments->metrics_address,
                   "Where a monitor or daemon serves Prometheus metrics");

  CLI::App& renew = add_command("renew", "Replace certificates, which running processes reload", run_renew);
  renew.add_option("NAME", arguments->names, "Default: every process");
  renew.add_option("--days", arguments->validity_days, "Validity (default: 3650)")
      ->check(CLI::Range(1, 36500));

  CLI::App& set_address =
      add_command("set-address", "Change a monitor's address in every configuration", run_set_address);
  set_address.add_option("NAME", arguments->name, "The monitor")->required();
  set_address.add_option("ADDRESS", arguments->address, "HOST:PORT")->required();
}

}  // namespace seqlink::cli
