// seqlink quota set|remove|list
#include <fmt/format.h>

#include "cli/client_command.h"

namespace seqlink::cli {
namespace {

constexpr double kBytesPerMebibyte = 1 << 20;

struct QuotaArguments {
  std::string name;
  double max_mib = 0;
};

std::string format_mebibytes(std::uint64_t byte_count) {
  return fmt::format("{:.3f}", static_cast<double>(byte_count) / kBytesPerMebibyte);
}

Report make_list_report(const QuotaList& list) {
  Report report{.json = {{"quotas", Json::array()}, {"usages", Json::array()}}};
  std::vector<std::vector<std::string>> rows{{"NAME", "STORED_MIB", "MAX_MIB"}};
  for (const auto& [name, stored_bytes, max_bytes] : list.usages) {
    report.json["usages"].push_back(
        {{"name", name}, {"stored_bytes", stored_bytes}, {"max_bytes", max_bytes}});
    rows.push_back({name, format_mebibytes(stored_bytes), format_mebibytes(max_bytes)});
  }
  report.text = format_table(std::exchange(rows, {{"QUOTA", "MAX_MIB"}}));
  for (const auto& [name, max_bytes] : list.quotas) {
    report.json["quotas"].push_back({{"name", name}, {"max_bytes", max_bytes}});
    rows.push_back({name, format_mebibytes(max_bytes)});
  }
  if (rows.size() > 1) report.text += "\n" + format_table(rows);
  return report;
}

void add_quota_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("quota", "Limit the bytes that a certificate name stores in the monitors")
           ->require_subcommand(1);
  const auto arguments = std::make_shared<QuotaArguments>();
  constexpr const char* kNameHelp = "A certificate name, or the start of one followed by *";

  CLI::App& set = *parent.add_subcommand(
      "set", fmt::format("Replace the default of {} MiB for each matching name", kDefaultQuotaBytes >> 20));
  set.add_option("NAME", arguments->name, kNameHelp)->required();
  set.add_option("MIB", arguments->max_mib, "The limit in MiB")
      ->required()
      ->check(make_range_validator(0, 1e9));
  set_client_action(set, exit_status, [=](const ClientContext& context) {
    const Quota quota{arguments->name, static_cast<std::uint64_t>(arguments->max_mib * kBytesPerMebibyte)};
    return context.client.set_quota(quota).map([&] {
      return Report{.json = {{"name", quota.name}, {"max_bytes", quota.max_bytes}},
                    .text = fmt::format("{} may store {} MiB\n", quota.name, arguments->max_mib)};
    });
  });

  CLI::App& remove = *parent.add_subcommand("remove", "Remove a quota that was set");
  remove.add_option("NAME", arguments->name, kNameHelp)->required();
  set_client_action(remove, exit_status, [=](const ClientContext& context) {
    return context.client.remove_quota(arguments->name).map([&] {
      return Report{.json = {{"name", arguments->name}},
                    .text = fmt::format("removed the quota of {}\n", arguments->name)};
    });
  });

  set_client_action(
      *parent.add_subcommand("list", "List what each name stores, and the quotas"), exit_status,
      [](const ClientContext& context) { return context.client.list_quotas().map(make_list_report); });
}

const CommandRegistration kRegistration(add_quota_commands);

}  // namespace
}  // namespace seqlink::cli
