// seqlink quota set|remove|list
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cli/client_command.h"
#include "client/quota_table.h"

namespace seqlink::cli {
namespace {

using client::kQuotaFields;
using client::QuotaField;

constexpr double kBytesPerMebibyte = 1 << 20;

// The command takes and prints these in MiB.
bool is_byte_limit(const QuotaField& field) { return std::string_view(field.name).ends_with("_bytes"); }

std::string get_option_name(const QuotaField& field) {
  return "--" + absl::StrReplaceAll(field.name, {{"_bytes", "-mib"}, {"_", "-"}});
}

std::string format_mebibytes(std::uint64_t byte_count) {
  return fmt::format("{:.3f}", static_cast<double>(byte_count) / kBytesPerMebibyte);
}

std::string format_limit(const QuotaField& field, std::uint64_t value) {
  return is_byte_limit(field) ? fmt::format("{}", static_cast<double>(value) / kBytesPerMebibyte)
                              : std::to_string(value);
}

// As the options that set them.
std::string format_limits(const Quota& quota) {
  std::vector<std::string> options;
  for (const QuotaField& field : kQuotaFields) {
    if (const auto& value = quota.*field.member)
      options.push_back(get_option_name(field) + " " + format_limit(field, *value));
  }
  return fmt::to_string(fmt::join(options, " "));
}

Json convert_to_json(const Quota& quota) {
  Json json{{"name", quota.name}};
  for (const QuotaField& field : kQuotaFields) {
    if (const auto& value = quota.*field.member) json[field.name] = *value;
  }
  return json;
}

Report make_list_report(const QuotaList& list) {
  Report report{.json = {{"quotas", Json::array()}, {"usages", Json::array()}}};
  std::vector<std::vector<std::string>> rows{
      {"NAME", "STORED_MIB", "RESULTS_MIB", "MAX_MIB", "LEASES", "WATCHES"}};
  for (const auto& [name, stored_bytes, result_bytes, lease_count, watch_count, limits] : list.usages) {
    Json& json = report.json["usages"].emplace_back(convert_to_json(limits));
    json.update({{"stored_bytes", stored_bytes},
                 {"result_bytes", result_bytes},
                 {"lease_count", lease_count},
                 {"watch_count", watch_count}});
    rows.push_back({name, format_mebibytes(stored_bytes), format_mebibytes(result_bytes),
                    format_mebibytes(limits.max_bytes.value_or(0)),
                    fmt::format("{}/{}", lease_count, limits.max_leases.value_or(0)),
                    fmt::format("{}/{}", watch_count, limits.max_watches.value_or(0))});
  }
  report.text = format_table(std::exchange(rows, {{"QUOTA", "LIMITS"}}));
  for (const Quota& quota : list.quotas) {
    report.json["quotas"].push_back(convert_to_json(quota));
    rows.push_back({quota.name, format_limits(quota)});
  }
  if (rows.size() > 1) report.text += "\n" + format_table(rows);
  return report;
}

void add_limit_option(CLI::App& command, const QuotaField& field, std::optional<std::uint64_t>& limit) {
  const std::string help =
      fmt::format("{} (default: {})", field.description,
                  field.default_value ? format_limit(field, *field.default_value) : "a fair share");
  const double unit = is_byte_limit(field) ? kBytesPerMebibyte : 1;
  CLI::Option& option = *command.add_option_function<double>(
      get_option_name(field),
      [&limit, unit](double value) { limit = static_cast<std::uint64_t>(value * unit); }, help);
  option.check(make_range_validator(static_cast<double>(field.minimum) / unit,
                                    static_cast<double>(field.maximum) / unit));
  if (!is_byte_limit(field)) option.transform(make_decimal_validator())->type_name("UINT");
}

void add_quota_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent = *app.add_subcommand("quota", "Limit what a tenant, which is a certificate name, may use")
                          ->require_subcommand(1);
  const auto quota = std::make_shared<Quota>();
  constexpr const char* kNameHelp = "A certificate name, or the start of one followed by *";

  CLI::App& set = *parent.add_subcommand("set", "Set limits for each matching name, and keep its others");
  set.add_option("NAME", quota->name, kNameHelp)->required();
  for (const QuotaField& field : kQuotaFields) add_limit_option(set, field, *quota.*field.member);
  set_client_action(set, exit_status, [=](const ClientContext& context) {
    return context.client.set_quota(*quota).map([&] {
      return Report{.json = convert_to_json(*quota),
                    .text = fmt::format("set the quota of {}: {}\n", quota->name, format_limits(*quota))};
    });
  });

  CLI::App& remove = *parent.add_subcommand("remove", "Remove all limits that were set for NAME");
  remove.add_option("NAME", quota->name, kNameHelp)->required();
  set_client_action(remove, exit_status, [=](const ClientContext& context) {
    return context.client.remove_quota(quota->name).map([&] {
      return Report{.json = {{"name", quota->name}},
                    .text = fmt::format("removed the quota of {}\n", quota->name)};
    });
  });

  set_client_action(
      *parent.add_subcommand("list", "List what each name uses at the monitors, and the quotas"), exit_status,
      [](const ClientContext& context) { return context.client.list_quotas().map(make_list_report); });
}

const CommandRegistration kRegistration(add_quota_commands);

}  // namespace
}  // namespace seqlink::cli
