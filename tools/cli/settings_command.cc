// seqlink settings list|set|reset, and seqlink maintenance start|end
#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/daemon_report.h"
#include "map/cluster_record.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::cli {
namespace {

Report make_maintenance_report(const ClusterSettings& settings) {
  return {.json = {{"is_in_maintenance", settings.is_in_maintenance},
                   {"maintenance_hosts", settings.maintenance_hosts}},
          .text = describe_maintenance(settings)};
}

Report make_settings_report(const ClusterSettings& settings) {
  using Seconds = std::chrono::duration<double>;
  Report report = make_maintenance_report(settings);
  const ClusterSettings defaults;
  std::vector<std::vector<std::string>> rows{{"SETTING", "VALUE", "DEFAULT", "RANGE"}};
  for (const map::TimerDefinition& timer : map::kTimerDefinitions) {
    const std::string name(timer.name);
    const double seconds = Seconds(settings.*timer.member).count();
    report.json[name] = seconds;
    rows.push_back({name, fmt::to_string(seconds), fmt::to_string(Seconds(defaults.*timer.member).count()),
                    fmt::format("{} to {}", timer.minimum.count(), timer.maximum.count())});
  }
  report.text.insert(0, format_table(std::move(rows)));
  return report;
}

void add_settings_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("settings", "Show and change the failure detector's timers")->require_subcommand(1);
  set_client_action(*parent.add_subcommand("list", "Print the settings"), exit_status,
                    [](const ClientContext& context) {
                      return context.client.list_daemons().map(
                          [](const DaemonList& list) { return make_settings_report(list.settings); });
                    });

  const auto name = std::make_shared<std::string>();
  const auto seconds = std::make_shared<double>();
  CLI::App& set = *parent.add_subcommand("set", "Change a timer in the whole cluster, without a restart");
  set.add_option("NAME", *name, "The setting")->required();
  set.add_option("SECONDS", *seconds, "Its new value")->required()->check(make_range_validator(0.001, 1e9));
  set_client_action(set, exit_status, [=](const ClientContext& context) {
    return DaemonAdmin(context.client).set_timers({{*name, to_duration(*seconds)}}).map(make_settings_report);
  });

  CLI::App& reset = *parent.add_subcommand("reset", "Restore a timer's default");
  reset.add_option("NAME", *name, "The setting")->required();
  set_client_action(reset, exit_status, [=](const ClientContext& context) {
    return DaemonAdmin(context.client).set_timers({{*name, std::nullopt}}).map(make_settings_report);
  });
}

void add_maintenance_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent = *app.add_subcommand("maintenance", "Suspend the retirement of daemons that stay down")
                          ->require_subcommand(1);
  const auto hosts = std::make_shared<std::vector<std::string>>();
  const auto add_command = [&](const char* name, const char* description, auto change) {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("HOST", *hosts, "The hosts (default: the flag of the whole cluster)");
    set_client_action(command, exit_status, [=](const ClientContext& context) {
      DaemonAdmin admin(context.client);
      return (admin.*change)(*hosts).map(make_maintenance_report);
    });
  };
  add_command("start", "Set the maintenance flag", &DaemonAdmin::start_maintenance);
  add_command("end", "Clear the maintenance flag", &DaemonAdmin::end_maintenance);
}

const CommandRegistration kSettingsRegistration(add_settings_commands);
const CommandRegistration kMaintenanceRegistration(add_maintenance_commands);

}  // namespace
}  // namespace seqlink::cli
