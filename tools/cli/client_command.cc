#include "cli/client_command.h"

#include <cstdlib>

#include "cli/deploy/layout.h"
#include "common/result.h"
#include "seqlink/log.h"

namespace seqlink::cli {
namespace {

struct ClientArguments {
  std::filesystem::path directory;
  std::filesystem::path config_path;
  double timeout_s = 10;
};

Result<ProcessConfig> load_client_config(const ClientArguments& arguments) {
  if (!arguments.config_path.empty()) return load_process_config(arguments.config_path);
  auto config =
      load_process_config(deploy::ClusterLayout{arguments.directory}.get_config_path(deploy::kAdminName));
  if (!config && config.error().code == ErrorCode::not_found) {
    config.error().message += ". Pass --config or --directory, or create a cluster with `seqlink cluster up`";
  }
  return config;
}

}  // namespace

Result<std::unique_ptr<MonitorClient>> create_quiet_client(const ProcessConfig& config, Duration timeout) {
  if (std::getenv("SEQLINK_LOG") == nullptr) set_log_level(LogLevel::error);
  return MonitorClient::create(config, {.request_timeout = timeout});
}

std::optional<deploy::ClusterLayout> find_layout(const ClientContext& context) {
  std::error_code error;
  const deploy::ClusterLayout layout{absolute(context.config.path, error).parent_path().parent_path()};
  return is_directory(layout.get_authority_directory(), error) ? std::optional(layout) : std::nullopt;
}

void add_directory_option(CLI::App& command, std::filesystem::path& directory) {
  // With Option::envname, a sibling subcommand that shares `directory` would overwrite the argument.
  const char* variable = std::getenv("SEQLINK_DIRECTORY");
  directory = variable != nullptr && *variable != '\0' ? variable : "seqlink-cluster";
  command
      .add_option("-d,--directory", directory,
                  "The cluster's directory (default: $SEQLINK_DIRECTORY, or seqlink-cluster)")
      ->check(make_non_empty_validator());
}

void set_client_action(CLI::App& command, int& exit_status,
                       std::function<Result<Report>(const ClientContext&)> run) {
  const auto arguments = std::make_shared<ClientArguments>();
  add_directory_option(command, arguments->directory);
  command
      .add_option("-c,--config", arguments->config_path,
                  "The client's configuration file (default: DIRECTORY/admin.0/seqlink.toml)")
      ->check(make_non_empty_validator());
  command.add_option("--timeout", arguments->timeout_s, "Seconds to retry a request (default: 10)")
      ->check(make_range_validator(0.001, static_cast<double>(kMaxRequestTimeout.count())));
  set_command_action(command, exit_status, [&command, arguments, run = std::move(run)]() -> Result<Report> {
    const auto config = load_client_config(*arguments);
    SEQLINK_RETURN_IF_ERROR(config);
    const Duration timeout = to_duration(arguments->timeout_s);
    const auto client = create_quiet_client(*config, timeout);
    SEQLINK_RETURN_IF_ERROR(client);
    return run({**client, *config, timeout, command.count("--json") > 0});
  });
}

}  // namespace seqlink::cli
