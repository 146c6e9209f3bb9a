#include "cli/cluster_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/daemon_report.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

bool is_voter(const MonitorStatus& monitor) {
  return monitor.state == "leader" || monitor.state == "follower" || monitor.state == "candidate";
}

// A follower forwards to a leader that the client cannot reach.
bool has_leader(const std::vector<MonitorStatus>& monitors) {
  return std::ranges::any_of(monitors, is_serving);
}

Json to_json(const MonitorStatus& monitor) {
  Json json{{"name", monitor.name},
            {"address", to_string(monitor.address)},
            {"state", monitor.state},
            {"wait_reason", monitor.wait_reason}};
  if (monitor.state == "unreachable") return json;
  json.update({{"waiting_for", monitor.waiting_for},
               {"version", monitor.version},
               {"feature_version", monitor.feature_version},
               {"max_feature_version", monitor.max_feature_version},
               {"is_rollback_reported", monitor.is_rollback_reported},
               {"is_disk_abstaining", monitor.is_disk_abstaining},
               {"is_disk_unverified", monitor.is_disk_unverified},
               {"session_refusal", monitor.session_refusal},
               {"disk_damage", monitor.disk_damage},
               {"has_intact_peer", monitor.has_intact_peer},
               {"is_store_behind_log", monitor.is_store_behind_log},
               {"available_bytes", monitor.available_bytes ? Json(*monitor.available_bytes) : Json()},
               {"store_bytes", monitor.store_bytes},
               {"space_warning", monitor.space_warning},
               {"is_full", monitor.is_full},
               {"archives", monitor.archive_names},
               {"member_names", monitor.member_names},
               {"member_list_mismatch", monitor.member_list_mismatch},
               {"cluster_id", monitor.cluster_id},
               {"leader", monitor.leader_name},
               {"incarnation", monitor.incarnation},
               {"term", monitor.term},
               {"commit_index", monitor.commit_index},
               {"applied_index", monitor.applied_index},
               {"digest", monitor.digest},
               {"key_count", monitor.key_count},
               {"map_epoch", monitor.map_epoch},
               {"sync_provider", monitor.sync_provider},
               {"sync_received_bytes", monitor.sync_received_bytes},
               {"sync_received_keys", monitor.sync_received_keys},
               {"sync_total_keys", monitor.sync_total_keys},
               {"sync_requesters", monitor.sync_requesters},
               {"commit_count", monitor.commit_count},
               {"election_count", monitor.election_count},
               {"completed_sync_count", monitor.completed_sync_count},
               {"completed_sync_bytes", monitor.completed_sync_bytes},
               {"completed_sync_us", monitor.completed_sync_us},
               {"max_sync_us", monitor.max_sync_us}});
  return json;
}

std::string describe_monitor(const MonitorStatus& monitor, bool is_following) {
  std::vector<std::string> parts;
  if (is_serving(monitor) && monitor.wait_reason.empty() && !is_following)
    parts.emplace_back("did not store the test write");
  if (!monitor.wait_reason.empty()) parts.push_back(monitor.wait_reason);
  const auto is_named = [&](const std::string& name) {
    return monitor.wait_reason.find(name) != std::string::npos;
  };
  if (!std::ranges::all_of(monitor.waiting_for, is_named)) {
    parts.push_back(fmt::format("waiting for {}", fmt::join(monitor.waiting_for, ", ")));
  }
  if (!monitor.sync_provider.empty()) {
    parts.push_back(fmt::format("{} of {} keys ({} MiB) received from {}", monitor.sync_received_keys,
                                monitor.sync_total_keys, monitor.sync_received_bytes >> 20,
                                monitor.sync_provider));
  }
  if (!monitor.sync_requesters.empty()) {
    parts.push_back(fmt::format("providing a sync to {}", fmt::join(monitor.sync_requesters, ", ")));
  }
  if (monitor.is_disk_unverified && is_serving(monitor)) parts.emplace_back("verifying its disk");
  if (!monitor.disk_damage.empty()) parts.push_back("its disk is damaged: " + monitor.disk_damage);
  if (!monitor.space_warning.empty()) parts.push_back(monitor.space_warning);
  if (!monitor.session_refusal.empty()) parts.push_back(monitor.session_refusal);
  if (monitor.is_rollback_reported) parts.emplace_back("a client has seen writes that the cluster has lost");
  if (!monitor.member_list_mismatch.empty() && monitor.member_list_mismatch != monitor.wait_reason)
    parts.push_back(monitor.member_list_mismatch);
  return fmt::format("{}", fmt::join(parts, "; "));
}

bool is_reachable(const MonitorStatus& monitor) {
  return monitor.state != "unreachable" && monitor.state != "failed";
}

bool counts_as_empty(const MonitorStatus& monitor) {
  return !monitor.is_disk_initialized || monitor.is_disk_abstaining;
}

// Returns nullptr if every monitor that answers has an empty disk.
const MonitorStatus* find_most_recent_log(const std::vector<MonitorStatus>& monitors) {
  const MonitorStatus* source = nullptr;
  for (const MonitorStatus& monitor : monitors) {
    if (!is_reachable(monitor) || !monitor.is_disk_initialized) continue;
    if (source == nullptr || std::tie(monitor.last_log_term, monitor.last_log_index) >
                                 std::tie(source->last_log_term, source->last_log_index)) {
      source = &monitor;
    }
  }
  return source;
}

// The voters by which the monitors judge a recovery. If none reports them, every monitor counts.
std::vector<std::string> list_voter_names(const std::vector<MonitorStatus>& monitors) {
  const MonitorStatus* source = find_most_recent_log(monitors);
  if (source != nullptr && !source->voter_names.empty()) return source->voter_names;
  std::vector<std::string> names;
  std::ranges::transform(monitors, std::back_inserter(names), &MonitorStatus::name);
  return names;
}

// Whether `monitor` could apply the log of `source` to its own store. One that is behind its log, or is
// waiting for a sync, could not.
bool can_apply_log(const MonitorStatus& monitor, const MonitorStatus& source) {
  return &monitor != &source && is_reachable(monitor) && monitor.is_disk_initialized &&
         !monitor.is_store_behind_log && monitor.state != "syncing" &&
         monitor.last_log_index >= source.log_base_index;
}

enum class UnverifiedStores { intact, damaged };

// Whether a majority could join the log of `source` without a copy of that monitor's store.
bool has_store_for_log(const std::vector<MonitorStatus>& monitors, const MonitorStatus& source,
                       UnverifiedStores assumption) {
  std::size_t damaged_count = 0;
  for (const MonitorStatus& monitor : monitors) {
    if (!can_apply_log(monitor, source)) continue;
    const bool may_be_damaged = monitor.is_disk_unverified && assumption == UnverifiedStores::damaged;
    if (!monitor.has_unreadable_record && !may_be_damaged) return true;
    ++damaged_count;
  }
  // No monitor can copy those stores, so they and the source must be the majority.
  return (damaged_count > 0 || !source.is_store_behind_log) &&
         2 * (damaged_count + 1) > list_voter_names(monitors).size();
}

// Whether its log has a committed entry that its own store has failed to apply, and no other store can help.
bool has_unappliable_entry(const std::vector<MonitorStatus>& monitors, const MonitorStatus& monitor) {
  const auto may_apply_entry = [&monitor](const MonitorStatus& other) {
    return is_reachable(other) && other.is_disk_initialized && !other.is_store_behind_log &&
           (!other.has_unreadable_record || other.applied_index >= monitor.commit_index ||
            (is_serving(other) && !other.has_blocking_entry));
  };
  return is_reachable(monitor) && monitor.has_blocking_entry &&
         std::ranges::none_of(monitors, may_apply_entry);
}

// Otherwise a recovery would give up every write, or start a history that no monitor can join.
Result<void> check_source_is_usable(const std::vector<MonitorStatus>& monitors, const MonitorStatus& source) {
  if (source.last_log_index == 0 && !source.archive_names.empty()) {
    return make_error(
        ErrorCode::unavailable,
        "no monitor that answers has a readable prefix of the writes; start any other, or restore a backup");
  }
  if (has_unappliable_entry(monitors, source)) {
    return make_error(ErrorCode::unavailable,
                      fmt::format("no store can apply the most recent log; before a recovery, stop {}, run "
                                  "`seqlink-monitor reinstate`, and start it",
                                  source.name));
  }
  if (source.log_base_index == 0 || has_store_for_log(monitors, source, UnverifiedStores::damaged)) return {};
  if (!source.is_store_behind_log && !source.is_disk_unverified && !source.has_unreadable_record) return {};
  if (has_store_for_log(monitors, source, UnverifiedStores::intact)) {
    return make_error(
        ErrorCode::timed_out,
        "each monitor with a usable store is still verifying its disk; repeat the command. If a "
        "verification fails, that monitor logs the cause");
  }
  if (source.is_store_behind_log) {
    return make_error(ErrorCode::unavailable,
                      fmt::format("no store reaches the most recent log; before a recovery, stop {}, run "
                                  "`seqlink-monitor reinstate`, and start it. If that command fails, move "
                                  "its data directory away instead",
                                  source.name));
  }
  if (source.is_disk_unverified) {
    return make_error(ErrorCode::timed_out,
                      fmt::format("{} has the only usable store, and is still verifying its disk; repeat the "
                                  "command. If the verification fails, that monitor logs the cause",
                                  source.name));
  }
  return make_error(ErrorCode::unavailable,
                    fmt::format("{0} has the most recent log, but cannot provide its damaged store. Start "
                                "any monitor that is down. To recover from an earlier log instead, stop {0}, "
                                "move its data directory away, and start it",
                                source.name));
}

bool has_monitor_waiting_for_disks(const std::vector<MonitorStatus>& monitors) {
  const std::vector<std::string> voter_names = list_voter_names(monitors);
  return std::ranges::any_of(monitors, [&](const MonitorStatus& monitor) {
    const bool is_listed_voter = std::ranges::count(voter_names, monitor.name) > 0;
    // An empty disk takes itself for a nonmember until it learns of a committed list that includes it.
    if (monitor.state != "recovering" &&
        !(monitor.state == "nonmember" && is_listed_voter && !monitor.is_disk_initialized))
      return false;
    // With one or two voters, a majority needs this monitor's own disk, which it does not list.
    const bool lacks_own_disk = counts_as_empty(monitor) && monitor.sync_provider.empty() &&
                                voter_names.size() <= 2 && is_listed_voter;
    return lacks_own_disk || !monitor.waiting_for.empty() || monitor.needs_list_confirmation;
  });
}

// The monitors that a configuration file lists, and the known member list does not. Each was either removed
// before that list or added after it.
struct UnlistedMonitors {
  std::set<std::string> names;
  std::set<std::string> file_owners;
};

UnlistedMonitors find_unlisted_monitors(const ClusterStatus& status) {
  UnlistedMonitors unlisted;
  const auto add_names = [&](const std::string& file_owner, const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (std::ranges::count(status.monitors, name, &MonitorStatus::name) > 0) continue;
      unlisted.names.insert(name);
      unlisted.file_owners.insert(file_owner);
    }
  };
  add_names("this command", status.configured_names);
  for (const MonitorStatus& monitor : status.monitors) add_names(monitor.name, monitor.configured_names);
  return unlisted;
}

// A damaged monitor repairs itself, unless no monitor has what it lacks.
void append_damage_advice(Report& report, const ClusterStatus& status) {
  const MonitorStatus* source = find_most_recent_log(status.monitors);
  std::vector<std::string> behind_names;
  bool has_usable_store = false;
  bool has_damaged_store = false;
  for (const MonitorStatus& monitor : status.monitors) {
    for (const std::uint64_t name : monitor.archive_names) {
      report.text += fmt::format(
          "{} keeps archive {} of damaged or replaced data; see `seqlink-monitor list-archives`.\n",
          monitor.name, name);
    }
    const bool is_damaged = !monitor.disk_damage.empty();
    const bool blocks_recovery = &monitor == source &&
                                 !has_store_for_log(status.monitors, monitor, UnverifiedStores::intact) &&
                                 has_monitor_waiting_for_disks(status.monitors);
    if ((monitor.is_store_behind_log && (is_serving(monitor) || blocks_recovery)) ||
        has_unappliable_entry(status.monitors, monitor))
      behind_names.push_back(monitor.name);
    has_damaged_store |= is_serving(monitor) && is_damaged && !monitor.is_store_behind_log;
    has_usable_store |= (is_serving(monitor) && !is_damaged) || monitor.sync_total_keys > 0;
  }
  if (has_usable_store) return;
  if (has_damaged_store) {
    report.text +=
        "No running monitor has an intact disk. Wipe none: start any that is down, copy the readable keys "
        "with a client, or restore a backup.\n";
  }
  if (!behind_names.empty()) {
    report.json["reinstate_names"] = behind_names;
    report.text += fmt::format(
        "No serving monitor has a store that can apply the log of {}. Start any monitor that is down. If "
        "none "
        "provides one, stop each of these, run `seqlink-monitor reinstate`, and start it. That archives the "
        "entries that it cannot apply. If the command finds no readable prefix, move that data directory "
        "away, and keep it.\n",
        fmt::join(behind_names, ", "));
  }
}

void append_feature_version(Report& report, const ClusterStatus& status) {
  std::uint64_t enabled_version = 0;
  std::uint64_t latest_version = 0;
  for (const MonitorStatus& monitor : status.monitors) {
    enabled_version = std::max(enabled_version, monitor.feature_version);
    latest_version = std::max(latest_version, monitor.max_feature_version);
  }
  if (enabled_version == 0) return;  // No monitor has answered.
  std::vector<std::string> excluded_names;
  for (const MonitorStatus& monitor : status.monitors) {
    if (monitor.state != "unreachable" && monitor.max_feature_version < enabled_version)
      excluded_names.push_back(monitor.name);
  }
  report.json["feature_version"] = enabled_version;
  report.text += fmt::format("feature version: {}", enabled_version);
  if (latest_version > enabled_version)
    report.text += fmt::format(", and {} once every monitor runs a release that supports it", latest_version);
  if (!excluded_names.empty())
    report.text += fmt::format("; {} cannot join without an upgrade", fmt::join(excluded_names, ", "));
  report.text += '\n';
}

void append_recovery_advice(Report& report, const ClusterStatus& status) {
  const bool are_all_empty =
      std::ranges::any_of(status.monitors, is_reachable) && find_most_recent_log(status.monitors) == nullptr;
  if (status.members || (!are_all_empty && !has_monitor_waiting_for_disks(status.monitors))) return;
  constexpr std::string_view kCommand = "seqlink monitor recover --yes";
  const Result<RecoveryPlan> plan = plan_recovery(status);
  if (plan) report.json["recovery_command"] = kCommand;
  report.text += plan ? fmt::format("If {}, run: {}\n{}\n", plan->condition, kCommand, plan->description)
                      : plan.error().message + '\n';
}

}  // namespace

bool is_serving(const MonitorStatus& monitor) { return is_voter(monitor) && !monitor.leader_name.empty(); }

bool ClusterStatus::is_following(const std::string& monitor_name) const {
  const MonitorMember* member = members ? members->find_member(monitor_name) : nullptr;
  const auto monitor = std::ranges::find(monitors, monitor_name, &MonitorStatus::name);
  return member != nullptr && member->is_voter && member->is_following && monitor != monitors.end() &&
         is_serving(*monitor) && monitor->wait_reason.empty();
}

bool ClusterStatus::is_disk_verified(const std::string& monitor_name) const {
  const auto monitor = std::ranges::find(monitors, monitor_name, &MonitorStatus::name);
  return monitor != monitors.end() && !monitor->is_disk_unverified;
}

bool ClusterStatus::is_healthy(const std::vector<std::string>& allowed_down_names) const {
  const auto is_acceptable = [&](const MonitorMember& member) {
    if (std::ranges::count(allowed_down_names, member.name) > 0) return true;
    return is_following(member.name) && is_disk_verified(member.name) &&
           std::ranges::find(monitors, member.name, &MonitorStatus::name)->disk_damage.empty();
  };
  return daemons && daemons->unheard_daemons.empty() && daemons->unverified_daemons.empty() &&
         std::ranges::none_of(monitors, &MonitorStatus::is_rollback_reported) &&
         std::ranges::none_of(monitors, &MonitorStatus::is_full) &&
         std::ranges::all_of(monitors, &std::string::empty, &MonitorStatus::session_refusal) &&
         std::ranges::all_of(members->members, is_acceptable) &&
         std::ranges::all_of(daemons->daemons, is_daemon_healthy);
}

Result<RecoveryPlan> plan_recovery(const ClusterStatus& status) {
  if (status.members)
    return make_error(ErrorCode::invalid_argument, "the cluster commits writes, so it needs no recovery");
  RecoveryPlan plan;
  const MonitorStatus* source = find_most_recent_log(status.monitors);
  std::vector<std::string> missing_names;
  for (const MonitorStatus& monitor : status.monitors) {
    if (is_reachable(monitor)) plan.reachable_names.push_back(monitor.name);
    if (!is_reachable(monitor) || counts_as_empty(monitor)) missing_names.push_back(monitor.name);
  }
  const std::vector<std::string> voter_names = list_voter_names(status.monitors);
  const auto reachable_count = std::ranges::count_if(voter_names, [&](const std::string& name) {
    return std::ranges::count(plan.reachable_names, name) > 0;
  });
  if (2 * reachable_count <= std::ssize(voter_names)) {
    return make_error(
        ErrorCode::unavailable,
        fmt::format("only {} of {} monitors answer; start a majority, on empty disks where theirs are lost",
                    reachable_count, voter_names.size()));
  }
  // The log can lack additions and promotions, after which each monitor that does not answer may vote.
  const auto unreachable_count = std::ssize(status.monitors) - std::ssize(plan.reachable_names);
  if (unreachable_count > reachable_count) {
    return make_error(
        ErrorCode::unavailable,
        fmt::format("only {} of {} monitors answer, and the others could form a quorum; start more, on "
                    "empty disks where theirs are lost",
                    plan.reachable_names.size(), status.monitors.size()));
  }
  if (source == nullptr)
    return make_error(ErrorCode::unavailable,
                      "every monitor that answers has an empty disk; restore a backup");
  SEQLINK_RETURN_IF_ERROR(check_source_is_usable(status.monitors, *source));
  if (!has_monitor_waiting_for_disks(status.monitors)) {
    return make_error(ErrorCode::unavailable, "no monitor waits for a missing disk");
  }
  if (const UnlistedMonitors unlisted = find_unlisted_monitors(status);
      unreachable_count + std::ssize(unlisted.names) > reachable_count) {
    return make_error(
        ErrorCode::unavailable,
        fmt::format(
            "the configuration files of {} also list {}; if those were added after the log of {} ends, "
            "the missing monitors could form a quorum. Start a monitor whose disk has the later "
            "member list. If they were removed, or every missing disk is erased, delete their "
            "[[monitors]] tables from those files, restart each monitor whose file changed, and "
            "repeat the command",
            fmt::join(unlisted.file_owners, ", "), fmt::join(unlisted.names, ", "), source->name));
  }
  plan.source_name = source->name;
  if (std::ranges::any_of(status.monitors, &MonitorStatus::needs_list_confirmation)) {
    plan.description = fmt::format(
        "No disk stores a member list. The list becomes [{}]; confirmed writes are lost if it omits a "
        "monitor.",
        fmt::join(source->member_names, ", "));
    plan.condition = "this member list is complete";
    if (missing_names.empty()) return plan;
    plan.description += ' ';
  }
  plan.condition = "the missing monitors or disks cannot return";
  plan.description += fmt::format(
      "The most recent log is that of {}, at term {} and index {}. A confirmed write is lost if only {}, or "
      "a disk that was rolled back, held it.",
      source->name, source->last_log_term, source->last_log_index, fmt::join(missing_names, ", "));
  if (missing_names.empty())
    return make_error(ErrorCode::unavailable,
                      "every monitor answers and has a disk, so they recover once they reach each other");
  return plan;
}

Result<ClusterStatus> collect_cluster_status(MonitorClient& client, Duration timeout,
                                             const std::map<std::string, Address>& configured_monitors) {
  auto monitors = client.get_monitor_statuses(timeout);
  SEQLINK_RETURN_IF_ERROR(monitors);
  // The answers may have taught the client a member list that differs from its configuration file's.
  const auto is_unasked = [&](const std::string& name) {
    return std::ranges::count(*monitors, name, &MonitorStatus::name) == 0;
  };
  const auto has_other_list = [&](const MonitorStatus& monitor) {
    return !monitor.member_names.empty() && (monitor.member_names.size() != monitors->size() ||
                                             std::ranges::any_of(monitor.member_names, is_unasked));
  };
  if (std::ranges::any_of(*monitors, has_other_list)) monitors = client.get_monitor_statuses(timeout);
  SEQLINK_RETURN_IF_ERROR(monitors);
  ClusterStatus status{.monitors = std::move(*monitors),
                       .members = make_error(ErrorCode::unavailable, "no monitor leads")};
  for (const auto& [name, address] : configured_monitors) status.configured_names.push_back(name);
  if (has_leader(status.monitors)) status.members = MonitorAdmin(client).list_members();
  status.daemons = status.members.and_then([&](const MonitorMemberList&) { return client.list_daemons(); });
  return status;
}

Report make_status_report(const ClusterStatus& status) {
  const std::size_t voter_count =
      status.members ? std::ranges::count(status.members->members, true, &MonitorMember::is_voter)
                     : list_voter_names(status.monitors).size();
  const std::size_t following_count = std::ranges::count_if(
      status.monitors, [&](const MonitorStatus& monitor) { return status.is_following(monitor.name); });
  Report report{.json = {{"has_quorum", status.members.has_value()},
                         {"is_healthy", status.is_healthy()},
                         {"leader", status.members ? Json(status.members->leader_name) : Json()},
                         {"voter_count", following_count},
                         {"monitors", Json::array()}},
                .exit_status = status.is_healthy() ? 0
                               : status.daemons    ? kExitDegraded
                                                   : kExitUnavailable};
  report.text = fmt::format("quorum: {}, {} of {} monitors vote, {} needed\n",
                            status.members ? "led by " + status.members->leader_name : "none",
                            following_count, voter_count, voter_count / 2 + 1);
  std::vector<std::vector<std::string>> rows{
      {"MONITOR", "ADDRESS", "STATE", "TERM", "APPLIED", "KEYS", "FREE_MIB", "VERSION", "DETAIL"}};
  for (const MonitorStatus& monitor : status.monitors) {
    const auto format_count = [&](std::uint64_t count) {
      return monitor.state == "unreachable" ? "-" : std::to_string(count);
    };
    const bool is_following = status.is_following(monitor.name);
    report.json["monitors"].emplace_back(to_json(monitor))["is_following"] = is_following;
    rows.push_back({monitor.name, to_string(monitor.address), monitor.state, format_count(monitor.term),
                    format_count(monitor.applied_index), format_count(monitor.key_count),
                    monitor.available_bytes ? std::to_string(*monitor.available_bytes >> 20) : "-",
                    monitor.version.empty() ? "-" : monitor.version,
                    describe_monitor(monitor, is_following)});
  }
  report.text += format_table(std::move(rows));
  append_feature_version(report, status);
  append_damage_advice(report, status);
  append_recovery_advice(report, status);
  append_daemon_summary(report, status.daemons);
  return report;
}

}  // namespace seqlink::cli
