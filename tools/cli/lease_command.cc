// seqlink lease grant|renew|revoke|list
#include <fmt/format.h>

#include "cli/kv_command.h"
#include "cli/stop_signal.h"
#include "client/lease_access.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

struct LeaseArguments {
  LeaseId id;
  double ttl_s = 0;
  bool is_repeated = false;
};

Json to_json(const LeaseInfo& info) {
  return {{"lease_id", to_string(info.id)},
          {"owner", info.owner_name},
          {"ttl_s", to_seconds(info.ttl)},
          {"remaining_s", to_seconds(info.remaining_ttl)},
          {"key_count", info.key_count}};
}

Result<Report> run_grant(MonitorClient& client, double ttl_s) {
  const Result<Lease> lease = client.grant_lease(to_duration(ttl_s));
  SEQLINK_RETURN_IF_ERROR(lease);
  lease->detach();
  const std::string id = to_string(lease->get_id());
  return Report{.json = {{"lease_id", id}, {"ttl_s", ttl_s}}, .text = id + "\n"};
}

// Returns the result of the first renewal.
Result<LeaseInfo> renew_until_signal(MonitorClient& client, LeaseId id) {
  constexpr auto kCheckInterval = std::chrono::milliseconds(100);
  const auto adopted = detail::LeaseAccess::adopt_lease(client, id);
  SEQLINK_RETURN_IF_ERROR(adopted);
  const Lease& lease = adopted->first;
  const Result<StopSignal> stop = StopSignal::create();
  SEQLINK_RETURN_IF_ERROR(stop);
  while (stop->check_not_stopped(kCheckInterval)) {
    if (lease.is_valid()) continue;
    // The background renewals report no error.
    const Result<LeaseInfo> renewed = client.renew_lease(id);
    if (!renewed && renewed.error().code != ErrorCode::unavailable) SEQLINK_RETURN_IF_ERROR(renewed);
    if (renewed && lease.has_ended())
      return make_error(ErrorCode::fenced,
                        fmt::format("a fence has stopped the renewals of {}", to_string(id)));
  }
  return adopted->second;
}

Result<Report> run_renew(MonitorClient& client, const LeaseArguments& arguments) {
  const Result<LeaseInfo> info =
      arguments.is_repeated ? renew_until_signal(client, arguments.id) : client.renew_lease(arguments.id);
  SEQLINK_RETURN_IF_ERROR(info);
  return Report{
      .json = to_json(*info),
      .text = fmt::format("renewed lease {} for {} s\n", to_string(info->id), to_seconds(info->ttl))};
}

Report make_list_report(const std::vector<LeaseInfo>& leases) {
  Report report{.json = {{"leases", Json::array()}}};
  std::vector<std::vector<std::string>> rows{{"LEASE", "OWNER", "TTL_S", "REMAINING_S", "KEYS"}};
  for (const LeaseInfo& info : leases) {
    report.json["leases"].push_back(to_json(info));
    rows.push_back({to_string(info.id), info.owner_name, fmt::to_string(to_seconds(info.ttl)),
                    fmt::format("{:.1f}", to_seconds(info.remaining_ttl)), std::to_string(info.key_count)});
  }
  report.text = format_table(std::move(rows));
  return report;
}

void add_lease_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent = *app.add_subcommand("lease", "Manage leases, whose keys are deleted when they end")
                          ->require_subcommand(1);
  const auto arguments = std::make_shared<LeaseArguments>();

  CLI::App& grant = *parent.add_subcommand("grant", "Create a lease, and print its ID");
  grant.add_option("TTL", arguments->ttl_s, "Seconds without a renewal after which it expires")
      ->required()
      ->check(make_ttl_validator());
  set_client_action(grant, exit_status, [=](const ClientContext& context) {
    return run_grant(context.client, arguments->ttl_s);
  });

  CLI::App& renew = *parent.add_subcommand("renew", "Give a lease its full TTL again");
  add_lease_option(renew, "LEASE", arguments->id, "The lease's ID")->required();
  renew.add_flag("--repeat", arguments->is_repeated, "Keep renewing it until a signal, or until it ends");
  set_client_action(renew, exit_status,
                    [=](const ClientContext& context) { return run_renew(context.client, *arguments); });

  CLI::App& revoke = *parent.add_subcommand("revoke", "End a lease, and delete its keys");
  add_lease_option(revoke, "LEASE", arguments->id, "The lease's ID")->required();
  set_client_action(revoke, exit_status, [=](const ClientContext& context) {
    return context.client.revoke_lease(arguments->id).map([id = to_string(arguments->id)] {
      return Report{.json = {{"lease_id", id}}, .text = fmt::format("revoked lease {}\n", id)};
    });
  });

  set_client_action(
      *parent.add_subcommand("list", "List the leases that this certificate can use"), exit_status,
      [](const ClientContext& context) { return context.client.list_leases().map(make_list_report); });
}

const CommandRegistration kRegistration(add_lease_commands);

}  // namespace

CLI::Option* add_lease_option(CLI::App& command, const char* name, LeaseId& id, const char* description) {
  const auto parse_id = [name, &id](const std::string& text) {
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id.value, 16);
    if (error != std::errc{} || *end != '\0' || id == LeaseId{})
      throw CLI::ValidationError(name, fmt::format("{:?} is not the ID of a lease, in hexadecimal", text));
  };
  return command.add_option_function<std::string>(name, parse_id, description);
}

CLI::Validator make_ttl_validator() {
  return make_range_validator(to_seconds(kMinLeaseTtl), to_seconds(kMaxLeaseTtl));
}

}  // namespace seqlink::cli
