// The options and the set-up that the commands which talk to a cluster share.
#pragma once

#include <filesystem>
#include <functional>

#include "cli/deploy/layout.h"
#include "cli/options.h"
#include "cli/output.h"
#include "seqlink/monitor_client.h"

namespace seqlink::cli {

struct ClientContext {
  MonitorClient& client;
  const ProcessConfig& config;
  Duration timeout;
  bool is_json;
};

// The cluster directory that holds the client's configuration file, if it is in one.
[[nodiscard]] std::optional<deploy::ClusterLayout> find_layout(const ClientContext& context);

// Adds --directory, which stores into `directory`.
void add_directory_option(CLI::App& command, std::filesystem::path& directory);

// Adds --directory, --config, --timeout and --json, and makes `command` call `run` with a client.
void set_client_action(CLI::App& command, int& exit_status,
                       std::function<Result<Report>(const ClientContext&)> run);

// Creates a client that does not log connection errors, because a command's own error includes them.
[[nodiscard]] Result<std::unique_ptr<MonitorClient>> create_quiet_client(const ProcessConfig& config,
                                                                         Duration timeout);

}  // namespace seqlink::cli
