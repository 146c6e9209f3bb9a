#include <vector>

#include "cli/command.h"

namespace seqlink::cli {
namespace {

auto& get_registered_commands() {
  static std::vector<void (*)(CLI::App&, int&)> commands;
  return commands;
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&, int&)) {
  get_registered_commands().push_back(add_command);
}

}  // namespace seqlink::cli

int main(int argc, char** argv) {
  CLI::App app("Operates, tests and measures a seqlink cluster.", "seqlink");
  app.set_version_flag("--version", SEQLINK_VERSION);
  app.require_subcommand(1);
  int exit_status = 0;
  for (const auto add_command : seqlink::cli::get_registered_commands()) add_command(app, exit_status);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : seqlink::cli::kExitUsageError;
  }
  return exit_status;
}
