#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <vector>

#include "cli/command_line.h"
#include "cli/output.h"
#include "cli/standard_streams.h"
#include "seqlink/secure_memory.h"
#include "seqlink/version.h"

namespace seqlink::cli {
namespace {

auto& get_registered_commands() {
  static std::vector<void (*)(CLI::App&, int&)> commands;
  return commands;
}

// CLI11 reports a misspelled subcommand as a missing one, and lists no alternative.
std::string describe_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string command_line = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_line += " " + command->get_name();
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    if (!subcommand->get_group().empty()) names.push_back(subcommand->get_name());
  }
  std::string cause = error.what();
  if (!names.empty() && dynamic_cast<const CLI::ValidationError*>(&error) == nullptr) {
    const std::vector<std::string> remaining = command->remaining();
    cause = fmt::format("expected one of {}{}", fmt::join(names, ", "),
                        remaining.empty() ? "" : fmt::format(", found \"{}\"", remaining.front()));
  }
  return fmt::format("{}. See `{} --help`", cause, command_line);
}

int run_command(int argc, char** argv) {
  reserve_standard_descriptors();
  // If it were inherited as ignored, the kernel would discard the exit status of each child.
  std::signal(SIGCHLD, SIG_DFL);
  CLI::App app("Operates, tests and measures a seqlink cluster.", "seqlink");
  app.set_version_flag("--version", std::string(seqlink::kVersion));
  app.require_subcommand(1);
  int exit_status = 0;
  for (const auto add_command : get_registered_commands()) add_command(app, exit_status);
  try {
    parse_command_line(app, argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    const bool is_json = std::ranges::count(std::span(argv, argc), std::string_view("--json")) > 0;
    return print_report(make_error(ErrorCode::invalid_argument, describe_usage_error(app, error)), is_json);
  }
  return exit_status;
}

}  // namespace

CommandRegistration::CommandRegistration(void (*add_command)(CLI::App&, int&)) {
  get_registered_commands().push_back(add_command);
}

}  // namespace seqlink::cli

int main(int argc, char** argv) {
  seqlink::enable_openssl_memory_erasure();
  return seqlink::cli::run_command(argc, argv);
}
