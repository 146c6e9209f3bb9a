#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/daemon/background_load.h"
#include "bench/daemon/load_daemon.h"
#include "bench/daemon/messenger_transport.h"
#include "cli/command_line.h"
#include "cli/standard_streams.h"
#include "seqlink/secure_memory.h"

int main(int argc, char** argv) {
  seqlink::enable_openssl_memory_erasure();
  using namespace seqlink::bench;
  CLI::App app("The load daemon that `seqlink bench` and `seqlink cluster up` start.", "seqlink-load");
  BackgroundLoadOptions options;
  app.add_option("--config", options.config_path, "Join the cluster of this daemon configuration file");
  app.add_option("--rate", options.operations_per_second, "Replicated writes per second")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  app.add_option("--peers", options.max_peer_count, "Maximum number of peers to write to")
      ->capture_default_str();
  DaemonArguments arguments;
  add_daemon_options(app, arguments);
  try {
    seqlink::cli::parse_command_line(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  if (!arguments.run_directory.empty()) return run_workload_daemon(arguments, create_messenger_transport);
  if (options.config_path.empty()) return app.exit(CLI::RequiredError("--config"));
  const auto result = run_background_load(options);
  if (!result) seqlink::cli::write_standard_error(fmt::format("error: {}\n", result.error().message));
  return result ? 0 : 1;
}
