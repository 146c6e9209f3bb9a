// seqlink map get|set|delete|list|history
#include <fmt/format.h>
#include <unistd.h>

#include "cli/blocklist_report.h"
#include "cli/client_command.h"
#include "cli/daemon_report.h"
#include "cli/value_source.h"
#include "common/result.h"
#include "map/cluster_record.h"

namespace seqlink::cli {
namespace {

struct MapArguments {
  std::string key;
  ValueSource source;
  std::optional<std::uint64_t> map_epoch;
  std::optional<std::uint64_t> value_epoch;
  std::optional<std::uint64_t> after_epoch;
};

std::optional<MapEpoch> to_epoch(std::optional<std::uint64_t> number) {
  return number ? std::optional(MapEpoch{*number}) : std::nullopt;
}

Json to_json(const MapValue& value) {
  Json json{{"key", value.key}, {"epoch", value.epoch.value}, {"is_deleted", !value.value}};
  if (value.value) set_bytes_field(json, "value", *value.value);
  return json;
}

Json to_json(const std::vector<MapValue>& values) {
  Json json = Json::array();
  for (const MapValue& value : values) json.push_back(to_json(value));
  return json;
}

Result<Report> run_get(MonitorClient& client, const std::string& key) {
  const Result<std::optional<MapValue>> value = client.get_map_value(key);
  SEQLINK_RETURN_IF_ERROR(value);
  if (!*value) return make_error(ErrorCode::not_found, fmt::format("map value {} does not exist", key));
  return Report{.json = to_json(**value), .text = *(*value)->value + (::isatty(STDOUT_FILENO) ? "\n" : "")};
}

Result<Report> run_change(MonitorClient& client, const MapArguments& arguments,
                          std::optional<std::string> value) {
  const Result<MapValueResult> result = client.set_map_value(
      arguments.key, std::move(value), {to_epoch(arguments.map_epoch), to_epoch(arguments.value_epoch)});
  SEQLINK_RETURN_IF_ERROR(result);
  return Report{
      .json = {{"is_applied", result->is_applied}, {"epoch", result->epoch.value}},
      .text = fmt::format("{} map epoch {}\n",
                          result->is_applied ? "committed in" : "not applied: the condition failed at",
                          result->epoch.value),
      .exit_status = result->is_applied ? 0 : kExitFailure};
}

Report make_list_report(const DaemonList& map) {
  std::vector<std::vector<std::string>> rows{{"KEY", "EPOCH", "BYTES"}};
  for (const MapValue& value : map.values)
    rows.push_back(
        {value.key, std::to_string(value.epoch.value), std::to_string(value.value.value_or("").size())});
  return {.json = {{"epoch", map.epoch.value}, {"values", to_json(map.values)}},
          .text = format_table(std::move(rows))};
}

Report make_history_report(const std::vector<MapChange>& changes) {
  Json epochs = Json::array();
  std::vector<std::vector<std::string>> rows{{"EPOCH", "KIND", "NAME", "CHANGE"}};
  for (const MapChange& change : changes) {
    const std::string epoch = std::to_string(change.epoch.value);
    for (const DaemonInfo& daemon : change.daemons) {
      const std::string details = describe_details(daemon, {});
      rows.push_back(
          {epoch, "daemon", daemon.name,
           fmt::format("{}, cause {}, at {}{}{}", get_display_state(daemon), get_display_cause(daemon),
                       to_string(daemon.address), details.empty() ? "" : ", ", details)});
    }
    for (const std::string& name : change.removed_daemons) rows.push_back({epoch, "daemon", name, "removed"});
    for (const MapValue& value : change.values)
      rows.push_back({epoch, "value", value.key,
                      value.value ? fmt::format("{} bytes", value.value->size()) : "deleted"});
    Json blocklist = Json::array();
    for (const BlocklistEntry& entry : change.blocklist) {
      rows.push_back(
          {epoch, "blocklist", entry.client_id,
           entry.duration == Duration::zero() ? "removed" : fmt::format("{} s", to_seconds(entry.duration))});
      blocklist.push_back(cli::to_json(entry));
    }
    if (change.settings) rows.push_back({epoch, "settings", "-", map::describe_settings(*change.settings)});

    Json daemons = std::move(make_daemon_report({.daemons = change.daemons}).json["daemons"]);
    for (Json& daemon : daemons)
      daemon.erase("is_in_maintenance");  // It depends on the settings of that epoch.
    epochs.push_back({{"epoch", change.epoch.value},
                      {"daemons", std::move(daemons)},
                      {"removed_daemons", change.removed_daemons},
                      {"values", to_json(change.values)},
                      {"blocklist", std::move(blocklist)},
                      {"settings", change.settings ? Json(rows.back().back()) : Json()}});
  }
  return {.json = {{"changes", std::move(epochs)}}, .text = format_table(std::move(rows))};
}

void add_map_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("map", "Read and write the cluster map's values, and read its history")
           ->require_subcommand(1);
  const auto arguments = std::make_shared<MapArguments>();
  const auto add_key_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("KEY", arguments->key, "1 to 64 letters, digits, '.', '_' and '-'")->required();
    return command;
  };
  const auto add_change_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = add_key_command(name, description);
    command.add_option("--if-map-epoch", arguments->map_epoch, "Only if the map has this epoch")
        ->transform(make_decimal_validator());
    command
        .add_option("--if-value-epoch", arguments->value_epoch,
                    "Only if the value was set in this epoch, or with 0 does not exist")
        ->transform(make_decimal_validator());
    return command;
  };

  set_client_action(add_key_command("get", "Print a value"), exit_status,
                    [=](const ClientContext& context) { return run_get(context.client, arguments->key); });
  CLI::App& set = add_change_command("set", "Set a value, which every daemon and client receives");
  add_value_options(set, arguments->source, "At most 256 KiB, with all other values");
  set_client_action(set, exit_status, [=, &set](const ClientContext& context) -> Result<Report> {
    SEQLINK_RETURN_IF_ERROR(require_one_option(set, {"VALUE", "--file"}));
    Result<std::string> value = read_value(arguments->source);
    SEQLINK_RETURN_IF_ERROR(value);
    return run_change(context.client, *arguments, std::move(*value));
  });
  set_client_action(
      add_change_command("delete", "Delete a value, if it exists"), exit_status,
      [=](const ClientContext& context) { return run_change(context.client, *arguments, std::nullopt); });
  set_client_action(
      *parent.add_subcommand("list", "List the values"), exit_status,
      [](const ClientContext& context) { return context.client.list_daemons().map(make_list_report); });

  CLI::App& history = *parent.add_subcommand("history", "Print what each of the last 500 epochs has changed");
  history.add_option("--after", arguments->after_epoch, "Only the epochs after this one")
      ->transform(make_decimal_validator());
  set_client_action(history, exit_status, [=](const ClientContext& context) {
    return context.client.list_map_changes(to_epoch(arguments->after_epoch)).map(make_history_report);
  });
}

const CommandRegistration kRegistration(add_map_commands);

}  // namespace
}  // namespace seqlink::cli
