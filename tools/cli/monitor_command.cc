// seqlink monitor list|add|remove|recover
#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/cluster_command.h"
#include "cli/cluster_status.h"
#include "cli/deploy/layout.h"
#include "cli/status_wait.h"
#include "common/address.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(100);

struct MonitorArguments {
  std::string name;
  std::string address;
  double wait_s = 0;
  bool is_confirmed = false;
};

Report make_member_report(const MonitorMemberList& list) {
  Json members = Json::array();
  std::vector<std::vector<std::string>> rows{{"MONITOR", "ADDRESS", "ROLE", "FOLLOWING"}};
  for (const MonitorMember& member : list.members) {
    members.push_back({{"name", member.name},
                       {"address", member.address},
                       {"is_voter", member.is_voter},
                       {"is_following", member.is_following},
                       {"address_error", member.address_error}});
    const char* role = member.name == list.leader_name ? "leader" : member.is_voter ? "voter" : "learner";
    rows.push_back({member.name, member.address, role, member.is_following ? "yes" : "no"});
  }
  std::string text = format_table(std::move(rows));
  for (const MonitorMember& member : list.members) {
    if (member.address_error.empty()) continue;
    text += fmt::format("the leader cannot reach {} at {}; to correct its address, add it again\n",
                        member.name, member.address_error);
  }
  return {.json = {{"version", list.version}, {"leader", list.leader_name}, {"monitors", std::move(members)}},
          .text = std::move(text)};
}

std::map<std::string, Address> list_member_addresses(const MonitorMemberList& list) {
  std::map<std::string, Address> members;
  for (const MonitorMember& member : list.members) {
    if (const Result<Address> parsed = parse_host_port(member.address)) members[member.name] = *parsed;
  }
  return members;
}

Result<void> update_config_files(const deploy::ClusterLayout& layout,
                                 const std::function<Result<void>()>& edit_files) {
  const Result<void> result =
      lock_cluster_directory(layout.directory).and_then([&](const FileDescriptor&) { return edit_files(); });
  if (result) return {};
  // The exit status of a usage error would say that the command had no effect.
  return make_error(
      ErrorCode::io_error,
      "the member list has changed, but the configuration files have not: " + result.error().message);
}

Result<Report> run_add(const ClientContext& context, const MonitorArguments& arguments) {
  const Result<Address> address = parse_host_port(arguments.address);
  SEQLINK_RETURN_IF_ERROR(address);
  MonitorAdmin admin(context.client);
  Result<MonitorMemberList> list = admin.add_member(arguments.name, *address);
  SEQLINK_RETURN_IF_ERROR(list);
  if (const auto layout = find_layout(context)) {
    SEQLINK_RETURN_IF_ERROR(update_config_files(*layout, [&] {
      return set_monitor_address(*layout, arguments.name, *address, list_member_addresses(*list));
    }));
  }
  const auto is_voter = [&] {
    const MonitorMember* member = list->find_member(arguments.name);
    return member != nullptr && member->is_voter;
  };
  for (const TimePoint deadline = Clock::now() + to_duration(arguments.wait_s);
       !is_voter() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    Result<MonitorMemberList> current_list = admin.list_members();
    // The addition has committed, and `unavailable` would say that it had no effect.
    if (!current_list && current_list.error().code == ErrorCode::unavailable) continue;
    SEQLINK_RETURN_IF_ERROR(current_list);
    list = std::move(current_list);
  }
  Report report = make_member_report(*list);
  if (is_voter()) return report;
  report.text += fmt::format("{} votes once it runs at its address and has caught up\n", arguments.name);
  if (arguments.wait_s > 0) report.exit_status = kExitUnavailable;
  return report;
}

Result<Report> run_remove(const ClientContext& context, const MonitorArguments& arguments) {
  MonitorAdmin admin(context.client);
  Result<MonitorMemberList> list = admin.list_members();
  SEQLINK_RETURN_IF_ERROR(list);
  const auto layout = find_layout(context);
  // After an interrupted removal, any of the files may still list the monitor.
  if (list->find_member(arguments.name) == nullptr &&
      !context.config.messenger.peer_addresses.contains(arguments.name) &&
      (!layout || !is_monitor_configured(*layout, arguments.name))) {
    return make_error(ErrorCode::not_found, arguments.name + " is not in the member list");
  }
  list = admin.remove_member(arguments.name);
  SEQLINK_RETURN_IF_ERROR(list);
  if (layout) {
    SEQLINK_RETURN_IF_ERROR(update_config_files(*layout, [&] {
      return remove_monitor_address(*layout, arguments.name, list_member_addresses(*list));
    }));
  }
  Report report = make_member_report(*list);
  report.text += fmt::format("{} is removed. Stop it, and delete its data directory\n", arguments.name);
  return report;
}

Result<RecoveryPlan> wait_for_recovery_plan(const ClientContext& context) {
  const TimePoint deadline = Clock::now() + context.timeout;
  while (true) {
    const Result<ClusterStatus> status = wait_for_cluster_status(context, deadline);
    SEQLINK_RETURN_IF_ERROR(status);
    Result<RecoveryPlan> plan = plan_recovery(*status);
    if (plan || plan.error().code != ErrorCode::timed_out || Clock::now() >= deadline) return plan;
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<Report> run_recover(const ClientContext& context, const MonitorArguments& arguments) {
  const Result<RecoveryPlan> plan = wait_for_recovery_plan(context);
  SEQLINK_RETURN_IF_ERROR(plan);
  if (!arguments.is_confirmed) {
    return make_error(ErrorCode::permission_denied,
                      plan->description + " Nothing was changed; repeat with --yes to accept this");
  }
  SEQLINK_RETURN_IF_ERROR(MonitorAdmin(context.client).force_recovery(plan->reachable_names));
  return Report{
      .json = {{"source", plan->source_name}, {"monitors", plan->reachable_names}},
      .text = plan->description + "\nThe monitors are recovering. Follow them with `seqlink status`.\n"};
}

void add_monitor_commands(CLI::App& app, int& exit_status) {
  CLI::App& parent =
      *app.add_subcommand("monitor", "List, add, remove and recover monitors")->require_subcommand(1);
  const auto arguments = std::make_shared<MonitorArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) {
    CLI::App* command = parent.add_subcommand(name, description);
    set_client_action(*command, exit_status,
                      [=](const ClientContext& context) { return run(context, *arguments); });
    return command;
  };
  add_command("list", "Print the member list", [](const ClientContext& context, const MonitorArguments&) {
    return MonitorAdmin(context.client).list_members().map(make_member_report);
  });
  CLI::App* add = add_command("add", "Add a monitor, which votes once it has caught up", run_add);
  CLI::App* remove =
      add_command("remove", "Remove a monitor, unless the rest would have no quorum", run_remove);
  for (CLI::App* command : {add, remove})
    command->add_option("NAME", arguments->name, "The monitor")->required();
  add->add_option("ADDRESS", arguments->address, "Its HOST:PORT")->required();
  add->add_option("--wait", arguments->wait_s, "Seconds to wait until it votes")
      ->check(make_range_validator(0, 1e6));
  add_command("recover", "Let monitors that wait for missing disks continue from the most recent log",
              run_recover)
      ->add_flag("--yes", arguments->is_confirmed, "Accept the stated risk");
}

const CommandRegistration kMonitorRegistration(add_monitor_commands);

}  // namespace
}  // namespace seqlink::cli
