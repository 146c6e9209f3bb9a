// seqlink blocklist add|remove|list
#include <fmt/format.h>

#include "cli/blocklist_report.h"
#include "cli/client_command.h"
#include "common/client_id.h"

namespace seqlink::cli {
namespace {

struct BlocklistArguments {
  ClientId client_id;
  double duration_s = to_seconds(kDefaultBlocklistDuration);

  // `seqlink sessions` and the logs show peer names. An incomplete one names no process, so it stays as it
  // is, and is refused.
  [[nodiscard]] ClientId get_id() const {
    const ClientId id = get_client_id(client_id);
    return id.empty() || is_shared_client_id(id) ? client_id : id;
  }
};

Report make_change_report(const ClientId& id, MapEpoch epoch, std::string_view state) {
  return {.json = {{"client_id", id}, {"epoch", epoch.value}},
          .text = fmt::format("{} is {} from map epoch {}\n", id, state, epoch.value)};
}

Report make_list_report(const std::vector<BlocklistEntry>& entries) {
  Report report{.json = {{"blocklist", Json::array()}}};
  std::vector<std::vector<std::string>> rows{{"CLIENT", "EPOCH", "DURATION_S", "REMAINING_S"}};
  for (const BlocklistEntry& entry : entries) {
    Json json = to_json(entry);
    json["remaining_s"] = to_seconds(entry.remaining_time);
    report.json["blocklist"].push_back(std::move(json));
    rows.push_back({entry.client_id, std::to_string(entry.epoch.value),
                    fmt::to_string(to_seconds(entry.duration)),
                    fmt::format("{:.0f}", to_seconds(entry.remaining_time))});
  }
  report.text = format_table(std::move(rows));
  return report;
}

void add_blocklist_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent = *app.add_subcommand("blocklist", "Fence client processes")->require_subcommand(1);
  const auto arguments = std::make_shared<BlocklistArguments>();
  const auto add_client_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("CLIENT", arguments->client_id, "A client ID, or a peer name from `seqlink sessions`")
        ->required();
    return command;
  };

  CLI::App& add = add_client_command("add", "Make the daemons and the monitors refuse a client process");
  add.add_option("--duration", arguments->duration_s, "Seconds until the entry expires")
      ->capture_default_str()
      ->check(make_range_validator(to_seconds(kMinBlocklistDuration), to_seconds(kMaxBlocklistDuration)));
  set_client_action(add, exit_status, [=](const ClientContext& context) {
    const ClientId id = arguments->get_id();
    return context.client.blocklist_client(id, to_duration(arguments->duration_s)).map([&](MapEpoch epoch) {
      return make_change_report(id, epoch, "blocklisted");
    });
  });
  set_client_action(add_client_command("remove", "End an entry, if it exists"), exit_status,
                    [=](const ClientContext& context) {
                      const ClientId id = arguments->get_id();
                      return context.client.unblocklist_client(id).map(
                          [&](MapEpoch epoch) { return make_change_report(id, epoch, "not blocklisted"); });
                    });
  set_client_action(
      *parent.add_subcommand("list", "List the fenced clients"), exit_status,
      [](const ClientContext& context) { return context.client.list_blocklist().map(make_list_report); });
}

const CommandRegistration kRegistration(add_blocklist_commands);

}  // namespace
}  // namespace seqlink::cli
