// seqlink daemon list|down|retire
#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/daemon_report.h"

namespace seqlink::cli {
namespace {

void add_daemon_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("daemon", "List daemons and change their states")->require_subcommand(1);
  const auto names = std::make_shared<std::vector<std::string>>();

  CLI::App& list = *parent.add_subcommand("list", "Print the cluster map");
  list.add_option("NAME", *names, "Only these daemons");
  set_client_action(list, exit_status, [=](const ClientContext& context) {
    return context.client.list_daemons(*names).map(make_daemon_report);
  });

  const auto add_change_command = [&](const char* name, const char* description, const char* state,
                                      auto change) {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("NAME", *names, "The daemons")->required();
    set_client_action(command, exit_status, [=](const ClientContext& context) {
      return (context.client.*change)(*names).map([&](MapEpoch epoch) {
        return Report{
            .json = {{"epoch", epoch.value}, {"state", state}, {"names", *names}},
            .text = fmt::format("{}: {} in map epoch {}\n", fmt::join(*names, ", "), state, epoch.value)};
      });
    });
  };
  add_change_command("down", "Mark daemons down. A live one is marked up again", "down",
                     &MonitorClient::mark_daemons_down);
  add_change_command("retire", "End daemons' incarnations, which resets their sessions", "retired",
                     &MonitorClient::retire_daemons);
}

const CommandRegistration kRegistration(add_daemon_commands);

}  // namespace
}  // namespace seqlink::cli
