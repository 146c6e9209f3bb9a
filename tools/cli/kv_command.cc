// seqlink kv get|put|delete|cas|list|watch. kv_transaction_command.cc has `kv transaction`.
#include "cli/kv_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cli/client_command.h"
#include "cli/value_source.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

struct KeyValueArguments : ValueSource {
  std::string key;
  std::uint64_t expected_version = 0;
  std::string expected_value;
  LeaseId lease_id;
  ListOptions list;
  std::optional<std::uint64_t> after_version;
  std::uint64_t max_entries = std::numeric_limits<std::uint64_t>::max();
};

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

Result<Report> run_get(const ClientContext& context, const std::string& key) {
  auto result = context.client.get_value(key);
  SEQLINK_RETURN_IF_ERROR(result);
  if (!result->entry) return tl::make_unexpected(make_missing_key_error(key));
  if (context.is_json) return Report{.json = to_json(std::move(*result->entry), true)};
  if (::isatty(STDOUT_FILENO)) result->entry->value += '\n';
  return Report{.text = std::move(result->entry->value)};
}

Result<Report> run_delete(MonitorClient& client, const std::string& key) {
  const auto result = client.delete_key(key);
  SEQLINK_RETURN_IF_ERROR(result);
  if (!result->is_applied) return tl::make_unexpected(make_missing_key_error(key));
  return make_write_report(*result);
}

std::string format_page_text(ListPage& page, bool has_values, bool is_first_page) {
  std::vector<std::vector<std::string>> rows;
  if (is_first_page) rows.push_back({"KEY", "VERSION", has_values ? "VALUE" : ""});
  for (KeyValue& entry : page.entries) {
    rows.push_back({std::move(entry.key), std::to_string(entry.version), std::move(entry.value)});
  }
  return format_table(std::move(rows));
}

std::string format_page_json(ListPage& page, bool has_values, bool is_first_page) {
  std::string text = is_first_page ? "{\n  \"entries\": [" : "";
  for (KeyValue& entry : page.entries) {
    text += is_first_page && &entry == page.entries.data() ? "\n    " : ",\n    ";
    text += format_json(to_json(std::move(entry), has_values));
  }
  return text;
}

// Ends the document that format_page_json began, with the members of `report`.
Result<Report> finish_list_json(const Report& report) {
  SEQLINK_RETURN_IF_ERROR(write_standard_output("\n  ]," + format_json(report.json, 2).substr(1) + "\n"));
  return Report{.exit_status = report.exit_status};
}

// Prints each page when it arrives, so that the store may be larger than memory.
Result<Report> run_list(const ClientContext& context, ListOptions options, std::uint64_t max_entries) {
  const auto format_page = context.is_json ? format_page_json : format_page_text;
  bool has_more = true;
  std::uint64_t first_page_index = 0;
  for (std::uint64_t entry_count = 0; has_more && entry_count < max_entries;) {
    options.limit = std::min<std::uint64_t>(max_entries - entry_count, kMaxListEntries);
    auto page = context.client.list_keys(options);
    if (!page && context.is_json && entry_count > 0) return finish_list_json(report_error(page.error()));
    SEQLINK_RETURN_IF_ERROR(page);
    if (entry_count == 0) first_page_index = page->index;
    if (!page->entries.empty()) options.start_after = page->entries.back().key;
    SEQLINK_RETURN_IF_ERROR(write_standard_output(format_page(*page, !options.keys_only, entry_count == 0)));
    entry_count += page->entries.size();
    has_more = page->has_more;
  }
  if (context.is_json)
    return finish_list_json({.json = {{"has_more", has_more}, {"index", first_page_index}}});
  return Report{.text = has_more ? "(more keys follow)\n" : ""};
}

std::string format_change(KeyChange change, bool is_json) {
  const bool is_put = change.value.has_value();
  if (!is_json) {
    return fmt::format("{}\t{}\t{}{}\n", change.version, is_put ? "put" : "delete", escape_text(change.key),
                       is_put ? "\t" + escape_text(*change.value) : "");
  }
  Json json = to_json({std::move(change.key), std::move(change.value).value_or(""), change.version}, is_put);
  json["is_deleted"] = !is_put;
  json["is_last_in_batch"] = change.is_last_in_batch;
  return format_json(json) + "\n";
}

Result<Report> run_watch(const ClientContext& context, const KeyValueArguments& arguments) {
  const Result<Watch> watch = context.client.watch_prefix(arguments.list.prefix, arguments.after_version);
  SEQLINK_RETURN_IF_ERROR(watch);
  bool was_unavailable = false;
  bool is_in_batch = false;  // Its changes share a version, so no later watch could continue from there.
  for (std::uint64_t change_count = 0; change_count < arguments.max_entries || is_in_batch;) {
    auto change = watch->wait_for_change(context.timeout);
    const bool is_unavailable = !change && change.error().code == ErrorCode::unavailable;
    if (!std::exchange(was_unavailable, is_unavailable) && is_unavailable)
      std::ignore = report_error(change.error());
    if (is_unavailable) continue;
    SEQLINK_RETURN_IF_ERROR(change);
    if (!*change) continue;
    is_in_batch = !(*change)->is_last_in_batch;
    SEQLINK_RETURN_IF_ERROR(write_standard_output(format_change(std::move(**change), context.is_json)));
    ++change_count;
  }
  return Report{};
}

CLI::App& add_key_command(CLI::App& parent, const char* name, const char* description, std::string& key) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("KEY", key, "1 to 4096 bytes")->required();
  return command;
}

Result<Report> run_put(MonitorClient& client, const CLI::App& command, const KeyValueArguments& arguments) {
  SEQLINK_RETURN_IF_ERROR(require_one_option(command, {"VALUE", "--file"}));
  auto value = read_value(arguments);
  SEQLINK_RETURN_IF_ERROR(value);
  if (arguments.lease_id == LeaseId{})
    return client.put_value(arguments.key, std::move(*value)).map(make_write_report);
  const auto result = client.commit_transaction(
      {.operations = {PutValue{arguments.key, std::move(*value), arguments.lease_id}}});
  SEQLINK_RETURN_IF_ERROR(result);
  Report report = make_write_report({.index = result->index, .is_applied = true});
  report.json.erase("previous_version");  // A transaction does not return it.
  return report;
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
                    [=](const ClientContext& context) { return run_get(context, arguments->key); });

  CLI::App* put = &add_key_command(parent, "put", "Set a key", arguments->key);
  add_value_options(*put, *arguments, "At most 16 MiB");
  add_lease_option(*put, "--lease", arguments->lease_id, "Delete the key when this lease ends");
  set_client_action(*put, exit_status,
                    [=](const ClientContext& context) { return run_put(context.client, *put, *arguments); });

  set_client_action(add_key_command(parent, "delete", "Delete a key", arguments->key), exit_status,
                    [=](const ClientContext& context) { return run_delete(context.client, arguments->key); });

  CLI::App* cas = &add_key_command(parent, "cas", "Set or delete a key if a condition holds", arguments->key);
  add_value_options(*cas, *arguments, "At most 16 MiB");
  cas->add_flag("--delete")->description("Delete the key instead of setting it");
  cas->add_option("--if-version", arguments->expected_version, "The key must have this version")
      ->transform(make_decimal_validator());
  cas->add_option("--if-value", arguments->expected_value, "The key must have this value");
  cas->add_flag("--if-absent")->description("The key must not exist");
  set_client_action(*cas, exit_status, [=](const ClientContext& context) {
    return run_compare_and_set(context.client, *cas, *arguments);
  });

  add_transaction_command(parent, exit_status);

  CLI::App& list = *parent.add_subcommand("list", "List keys in byte order");
  list.add_option("PREFIX", arguments->list.prefix, "Only keys that start with this");
  list.add_option("--start-after", arguments->list.start_after, "Only keys that sort after this");
  list.add_option("--limit", arguments->max_entries, "At most this many keys")
      ->transform(make_decimal_validator())
      ->check(make_range_validator(1, 1e18));
  list.add_flag("--keys-only", arguments->list.keys_only, "Leave out the values");
  set_client_action(list, exit_status, [=](const ClientContext& context) {
    return run_list(context, arguments->list, arguments->max_entries);
  });

  CLI::App& watch = *parent.add_subcommand("watch", "Print each change of a key, one per line");
  watch.add_option("PREFIX", arguments->list.prefix, "Only keys that start with this");
  watch.add_option("--after-version", arguments->after_version, "Start after this version (default: now)")
      ->transform(make_decimal_validator());
  watch
      .add_option("--limit", arguments->max_entries,
                  "Exit after this many changes, and the rest of their batch")
      ->transform(make_decimal_validator())
      ->check(make_range_validator(1, 1e18));
  set_client_action(watch, exit_status,
                    [=](const ClientContext& context) { return run_watch(context, *arguments); });
}

const CommandRegistration kRegistration(add_key_value_commands);

}  // namespace

Json to_json(KeyValue entry, bool has_value) {
  Json json;
  set_bytes_field(json, "key", std::move(entry.key));
  if (has_value) set_bytes_field(json, "value", std::move(entry.value));
  json["version"] = entry.version;
  return json;
}

}  // namespace seqlink::cli
