// seqlink daemon list|down|retire|hold|release|remove
#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/daemon_report.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::cli {
namespace {

using Names = std::vector<std::string>;
using ChangeFunction = Result<MapEpoch> (*)(MonitorClient&, const Names&);

void add_daemon_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("daemon", "List daemons and change their states")->require_subcommand(1);
  const auto names = std::make_shared<Names>();

  CLI::App& list = *parent.add_subcommand("list", "Print the cluster map");
  list.add_option("NAME", *names, "Only these daemons");
  set_client_action(list, exit_status, [=](const ClientContext& context) {
    return context.client.list_daemons(*names).map(make_daemon_report);
  });

  const auto add_change_command = [&](const char* name, const char* description, const char* state,
                                      ChangeFunction change) {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("NAME", *names, "The daemons")->required();
    set_client_action(command, exit_status, [=](const ClientContext& context) {
      return change(context.client, *names).map([&](MapEpoch epoch) {
        return Report{
            .json = {{"epoch", epoch.value}, {"state", state}, {"names", *names}},
            .text = fmt::format("{}: {} in map epoch {}\n", fmt::join(*names, ", "), state, epoch.value)};
      });
    });
  };
  add_change_command(
      "down", "Mark daemons down. A live one is marked up again", "down",
      [](MonitorClient& client, const Names& targets) { return client.mark_daemons_down(targets); });
  add_change_command(
      "retire", "End daemons' incarnations and sessions, and stop expecting them to run", "retired",
      [](MonitorClient& client, const Names& targets) { return client.retire_daemons(targets); });
  add_change_command(
      "hold", "Keep daemons down, also across their restarts, until they are released", "held",
      [](MonitorClient& client, const Names& targets) { return DaemonAdmin(client).hold_daemons(targets); });
  add_change_command("release", "Let held daemons be marked up again", "released",
                     [](MonitorClient& client, const Names& targets) {
                       return DaemonAdmin(client).release_daemons(targets);
                     });
  add_change_command("remove", "Remove retired daemons from the map", "removed",
                     [](MonitorClient& client, const Names& targets) {
                       return DaemonAdmin(client).remove_daemons(targets);
                     });
}

const CommandRegistration kRegistration(add_daemon_commands);

}  // namespace
}  // namespace seqlink::cli
