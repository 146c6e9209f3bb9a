// seqlink kv get|put|delete|cas|list
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cli/client_command.h"
#include "client/limited_file.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

struct KeyValueArguments {
  std::string key;
  std::string value;
  std::filesystem::path value_file;
  std::uint64_t expected_version = 0;
  std::string expected_value;
  ListOptions list;
  std::uint64_t max_entries = std::numeric_limits<std::uint64_t>::max();
};

Result<std::string> read_value(const KeyValueArguments& arguments) {
  if (arguments.value_file.empty()) return arguments.value;
  return client::read_limited_file(arguments.value_file == "-" ? "/dev/stdin" : arguments.value_file,
                                   kMaxValueBytes);
}

Json to_json(const KeyValue& entry, bool has_value) {
  Json json;
  set_bytes_field(json, "key", entry.key);
  if (has_value) set_bytes_field(json, "value", entry.value);
  json["version"] = entry.version;
  return json;
}

Error make_missing_key_error(const std::string& key) {
  return {ErrorCode::not_found, fmt::format("key \"{}\" does not exist", key)};
}

Report make_write_report(const WriteResult& result) {
  return {.json = {{"is_applied", result.is_applied},
                   {"index", result.index},
                   {"previous_version", result.previous_version}},
          .text = result.is_applied
                      ? fmt::format("committed at index {}\n", result.index)
                      : fmt::format("not applied: the condition failed, and the key has version {}\n",
                                    result.previous_version),
          .exit_status = result.is_applied ? 0 : kExitFailure};
}

Result<Report> run_get(MonitorClient& client, const std::string& key) {
  const auto result = client.get_value(key);
  SEQLINK_RETURN_IF_ERROR(result);
  if (!result->entry) return tl::make_unexpected(make_missing_key_error(key));
  const std::string& value = result->entry->value;
  return Report{.json = to_json(*result->entry, true),
                .text = ::isatty(STDOUT_FILENO) ? value + "\n" : value};
}

Result<Report> run_delete(MonitorClient& client, const std::string& key) {
  const auto result = client.delete_key(key);
  SEQLINK_RETURN_IF_ERROR(result);
  if (!result->is_applied) return tl::make_unexpected(make_missing_key_error(key));
  return make_write_report(*result);
}

Result<Report> run_list(MonitorClient& client, ListOptions options, std::uint64_t max_entries) {
  Json entries = Json::array();
  std::vector<std::vector<std::string>> rows{{"KEY", "VERSION", options.keys_only ? "" : "VALUE"}};
  bool has_more = true;
  while (has_more && entries.size() < max_entries) {
    options.limit = std::min<std::uint64_t>(max_entries - entries.size(), kMaxListEntries);
    const auto page = client.list_keys(options);
    SEQLINK_RETURN_IF_ERROR(page);
    for (const KeyValue& entry : page->entries) {
      entries.push_back(to_json(entry, !options.keys_only));
      rows.push_back({entry.key, std::to_string(entry.version), entry.value});
      options.start_after = entry.key;
    }
    has_more = page->has_more;
  }
  return Report{.json = {{"entries", std::move(entries)}, {"has_more", has_more}},
                .text = format_table(std::move(rows)) + (has_more ? "(more keys follow)\n" : "")};
}

CLI::App& add_key_command(CLI::App& parent, const char* name, const char* description, std::string& key) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("KEY", key, "1 to 4096 bytes")->required();
  return command;
}

void add_value_options(CLI::App& command, KeyValueArguments& arguments) {
  command.add_option("VALUE", arguments.value, "At most 16 MiB");
  command.add_option("--file", arguments.value_file, "Read the value from a file, or - for standard input")
      ->excludes("VALUE");
}

Result<void> require_one_option(const CLI::App& command, const std::vector<std::string>& names) {
  if (std::ranges::count_if(names, [&](const auto& name) { return command.count(name) > 0; }) == 1) return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("expected exactly one of {}", fmt::join(names, ", ")));
}

Result<Report> run_put(MonitorClient& client, const CLI::App& command, const KeyValueArguments& arguments) {
  SEQLINK_RETURN_IF_ERROR(require_one_option(command, {"VALUE", "--file"}));
  auto value = read_value(arguments);
  SEQLINK_RETURN_IF_ERROR(value);
  return client.put_value(arguments.key, std::move(*value)).map(make_write_report);
}

Result<Report> run_compare_and_set(MonitorClient& client, const CLI::App& command,
                                   const KeyValueArguments& arguments) {
  SEQLINK_RETURN_IF_ERROR(require_one_option(command, {"VALUE", "--file", "--delete"}));
  SEQLINK_RETURN_IF_ERROR(require_one_option(command, {"--if-version", "--if-value", "--if-absent"}));
  auto value = read_value(arguments);
  SEQLINK_RETURN_IF_ERROR(value);
  WriteCondition condition = ExpectedVersion{arguments.expected_version};
  if (command.count("--if-value") > 0) condition = ExpectedValue{arguments.expected_value};
  return client
      .compare_and_set(arguments.key, std::move(condition),
                       command.count("--delete") > 0 ? std::nullopt : std::optional(std::move(*value)))
      .map(make_write_report);
}

void add_key_value_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("kv", "Read and write the monitors' key-value store")->require_subcommand(1);
  const auto arguments = std::make_shared<KeyValueArguments>();

  set_client_action(add_key_command(parent, "get", "Print a key's value", arguments->key), exit_status,
                    [=](const ClientContext& context) { return run_get(context.client, arguments->key); });

  CLI::App* put = &add_key_command(parent, "put", "Set a key", arguments->key);
  add_value_options(*put, *arguments);
  set_client_action(*put, exit_status,
                    [=](const ClientContext& context) { return run_put(context.client, *put, *arguments); });

  set_client_action(add_key_command(parent, "delete", "Delete a key", arguments->key), exit_status,
                    [=](const ClientContext& context) { return run_delete(context.client, arguments->key); });

  CLI::App* cas = &add_key_command(parent, "cas", "Set or delete a key if a condition holds", arguments->key);
  add_value_options(*cas, *arguments);
  cas->add_flag("--delete")->description("Delete the key instead of setting it");
  cas->add_option("--if-version", arguments->expected_version, "The key must have this version")
      ->check(CLI::NonNegativeNumber);
  cas->add_option("--if-value", arguments->expected_value, "The key must have this value");
  cas->add_flag("--if-absent")->description("The key must not exist");
  set_client_action(*cas, exit_status, [=](const ClientContext& context) {
    return run_compare_and_set(context.client, *cas, *arguments);
  });

  CLI::App& list = *parent.add_subcommand("list", "List keys in byte order");
  list.add_option("PREFIX", arguments->list.prefix, "Only keys that start with this");
  list.add_option("--start-after", arguments->list.start_after, "Only keys that sort after this");
  list.add_option("--limit", arguments->max_entries, "At most this many keys")->check(CLI::PositiveNumber);
  list.add_flag("--keys-only", arguments->list.keys_only, "Leave out the values");
  set_client_action(list, exit_status, [=](const ClientContext& context) {
    return run_list(context.client, arguments->list, arguments->max_entries);
  });
}

const CommandRegistration kRegistration(add_key_value_commands);

}  // namespace
}  // namespace seqlink::cli
