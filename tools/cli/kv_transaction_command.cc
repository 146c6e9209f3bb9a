// seqlink kv transaction
#include <fmt/format.h>

#include "cli/kv_command.h"
#include "common/result.h"
#include "config/limited_file.h"

namespace seqlink::cli {
namespace {

// `values` are those of one occurrence of the option.
Result<void> add_item(Transaction& transaction, const std::string& option_name,
                      std::vector<std::string> values) {
  auto& [conditions, operations] = transaction;
  if (option_name == "--if-version")
    conditions.emplace_back(KeyVersionEquals{values[0], std::stoull(values[1])});
  if (option_name == "--if-absent") conditions.emplace_back(KeyVersionEquals{values[0], 0});
  if (option_name == "--if-value") conditions.emplace_back(KeyValueEquals{values[0], values[1]});
  if (option_name == "--if-map-epoch") conditions.emplace_back(MapEpochEquals{{std::stoull(values[0])}});
  if (option_name == "--get") operations.emplace_back(GetValue{values[0]});
  if (option_name == "--put") operations.emplace_back(PutValue{values[0], values[1]});
  if (option_name == "--delete") operations.emplace_back(DeleteKey{values[0]});
  if (option_name == "--delete-prefix") operations.emplace_back(DeletePrefix{values[0]});
  if (option_name != "--put-file") return {};
  return config::read_limited_file(values[1], kMaxValueBytes).map([&](std::string&& value) {
    operations.emplace_back(PutValue{values[0], std::move(value)});
  });
}

Result<Transaction> parse_transaction(const CLI::App& command,
                                      const std::set<const CLI::Option*>& item_options) {
  Transaction transaction;
  std::map<const CLI::Option*, std::size_t> used_counts;
  std::vector<std::string> values;
  // An option occurs in parse_order once for each of its values.
  for (const CLI::Option* option : command.parse_order()) {
    if (!item_options.contains(option)) continue;
    values.push_back(option->results().at(used_counts[option]++));
    if (std::ssize(values) < option->get_type_size()) continue;
    const std::string name = option->get_name();
    if (name == "--if-version" || name == "--if-map-epoch") {
      if (const std::string error = make_decimal_validator()(values.back()); !error.empty())
        return make_error(ErrorCode::invalid_argument, fmt::format("{}: {}", name, error));
    }
    SEQLINK_RETURN_IF_ERROR(add_item(transaction, name, std::exchange(values, {})));
  }
  if (transaction.conditions.empty() && transaction.operations.empty())
    return make_error(ErrorCode::invalid_argument, "expected at least one condition or operation");
  return transaction;
}

Report make_transaction_report(TransactionResult&& result) {
  Report report{.json = {{"is_applied", result.is_applied},
                         {"index", result.index},
                         {"failed_condition_index", nullptr},
                         {"deleted_key_count", result.deleted_key_count},
                         {"entries", Json::array()}},
                .text = fmt::format("committed at index {}; deleted keys: {}\n", result.index,
                                    result.deleted_key_count)};
  if (result.failed_condition_index) {
    report.json["failed_condition_index"] = *result.failed_condition_index;
    report.text =
        fmt::format("not applied: the condition at index {} failed\n", *result.failed_condition_index);
    report.exit_status = kExitFailure;
  }
  std::vector<std::vector<std::string>> rows{{"KEY", "VERSION", "VALUE"}};
  for (std::optional<KeyValue>& entry : result.entries) {
    if (entry) rows.push_back({entry->key, std::to_string(entry->version), entry->value});
    report.json["entries"].push_back(entry ? to_json(std::move(*entry), /*has_value=*/true) : Json());
  }
  if (!result.entries.empty()) report.text += format_table(std::move(rows));
  return report;
}

}  // namespace

void add_transaction_command(CLI::App& parent, int& exit_status) {
  CLI::App* command =
      parent.add_subcommand("transaction", "Change several keys atomically, if conditions hold");
  command->footer(
      "Conditions and operations may repeat. The operations run in their order. If a condition fails, only "
      "--get runs.");
  std::set<const CLI::Option*> item_options;
  const auto add_option = [&](const char* name, const std::string& value_names, const char* description) {
    const auto value_count = static_cast<int>(1 + std::ranges::count(value_names, ' '));
    item_options.insert(command->add_option(name)
                            ->description(description)
                            ->type_name(value_names)
                            ->type_size(value_count)
                            ->take_all());
  };
  add_option("--if-version", "KEY VERSION", "The key must have this version");
  add_option("--if-absent", "KEY", "The key must not exist");
  add_option("--if-value", "KEY VALUE", "The key must have this value");
  add_option("--if-map-epoch", "EPOCH", "The cluster map must have this epoch");
  add_option("--get", "KEY", "Print a key, if it exists");
  add_option("--put", "KEY VALUE", "Set a key");
  add_option("--put-file", "KEY PATH", "Set a key to the contents of a file");
  add_option("--delete", "KEY", "Delete a key, if it exists");
  add_option("--delete-prefix", "PREFIX", "Delete the keys that start with this");
  const auto lease_id = std::make_shared<LeaseId>();
  add_lease_option(*command, "--lease", *lease_id, "Delete the keys of all puts when this lease ends");
  set_client_action(*command, exit_status, [=](const ClientContext& context) {
    return parse_transaction(*command, item_options)
        .and_then([&](Transaction&& transaction) {
          for (Transaction::Operation& operation : transaction.operations) {
            if (auto* put = std::get_if<PutValue>(&operation)) put->lease_id = *lease_id;
          }
          return context.client.commit_transaction(std::move(transaction));
        })
        .map(make_transaction_report);
  });
}

}  // namespace seqlink::cli
