// seqlink cluster init|issue|renew|set-address: the commands that write a cluster's files.
#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/cluster_command.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

using deploy::ClusterLayout;

struct FileArguments {
  std::filesystem::path directory;
  LocalClusterSize size;
  std::vector<std::string> monitor_addresses;
  std::vector<std::string> daemon_addresses;
  std::string security = "encrypted";
  std::filesystem::path backup_file;
  std::string name;
  std::vector<std::string> names;
  std::string address = "0.0.0.0:0";
  std::string host;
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
    const auto address = parse_address(text);
    SEQLINK_RETURN_IF_ERROR(address);
    processes.push_back({.name = fmt::format("{}.{}", role, processes.size()), .address = *address});
  }
  return processes;
}

Result<deploy::ClusterSpec> make_cluster_spec(const FileArguments& arguments) {
  if (arguments.monitor_addresses.empty()) {
    return deploy::make_local_cluster_spec(arguments.size.monitor_count, arguments.size.daemon_count);
  }
  const auto monitors = parse_processes("monitor", arguments.monitor_addresses);
  SEQLINK_RETURN_IF_ERROR(monitors);
  const auto daemons = parse_processes("daemon", arguments.daemon_addresses);
  SEQLINK_RETURN_IF_ERROR(daemons);
  return deploy::ClusterSpec{.monitors = *monitors, .daemons = *daemons};
}

Result<Report> run_init(const FileArguments& arguments) {
  auto spec = make_cluster_spec(arguments);
  SEQLINK_RETURN_IF_ERROR(spec);
  spec->security = arguments.security == "crc" ? Security::crc : Security::encrypted;
  spec->backup_file = arguments.backup_file;
  const auto layout = deploy::create_cluster_layout(arguments.directory, *spec);
  SEQLINK_RETURN_IF_ERROR(layout);
  return make_files_report(*layout, layout->list_names(""),
                           fmt::format("created {} monitors, {} daemons and {}", spec->monitors.size(),
                                       spec->daemons.size(), deploy::kAdminName));
}

Result<Report> run_issue(const FileArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto address = parse_address(arguments.address);
  SEQLINK_RETURN_IF_ERROR(address);
  SEQLINK_RETURN_IF_ERROR(
      deploy::add_process(*layout, {.name = arguments.name, .address = *address, .host = arguments.host}));
  return make_files_report(*layout, {arguments.name}, "created " + arguments.name);
}

Result<Report> run_renew(const FileArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, arguments.names);
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto names = arguments.names.empty() ? layout->list_names("") : arguments.names;
  for (const std::string& name : names) {
    SEQLINK_RETURN_IF_ERROR(
        deploy::renew_certificate(*layout, name, {.not_after = std::chrono::days(arguments.validity_days)}));
  }
  return make_files_report(*layout, names, fmt::format("renewed {} certificates", names.size()));
}

Result<Report> run_set_address(const FileArguments& arguments) {
  const auto layout = open_cluster_layout(arguments.directory, {arguments.name});
  SEQLINK_RETURN_IF_ERROR(layout);
  const auto address = parse_address(arguments.address);
  SEQLINK_RETURN_IF_ERROR(address);
  SEQLINK_RETURN_IF_ERROR(deploy::set_monitor_address(*layout, arguments.name, *address));
  return make_files_report(*layout, layout->list_names(""),
                           fmt::format("set the address of {} to {}", arguments.name, to_string(*address)));
}

}  // namespace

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
  add_size_options(init, arguments->size);
  init.add_option("--monitor", arguments->monitor_addresses, "HOST:PORT of each monitor of a deployment")
      ->excludes("--monitors", "--daemons");
  init.add_option("--daemon", arguments->daemon_addresses,
                  "HOST:PORT of each daemon; port 0 picks a free one")
      ->needs("--monitor");
  init.add_option("--security", arguments->security, "Default: encrypted")
      ->check(CLI::IsMember({"encrypted", "crc"}));
  init.add_option("--restore", arguments->backup_file, "Fill the store from a `seqlink-monitor backup` file")
      ->check(CLI::ExistingFile);

  CLI::App& issue =
      add_command("issue", "Add a daemon, an admin.* or a client.* to the directory", run_issue);
  issue.add_option("NAME", arguments->name, "The new name")->required();
  issue.add_option("--address", arguments->address, "Where a daemon listens (default: 0.0.0.0:0)");
  issue.add_option("--host", arguments->host,
                   "A daemon's failure domain (default: its IP address or host name)");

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
