#include "cli/cluster_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/daemon_report.h"
#include "common/result.h"

namespace seqlink::cli {
namespace {

bool is_voter(const MonitorStatus& monitor) {
  return monitor.state == "leader" || monitor.state == "follower" || monitor.state == "candidate";
}

// A deposed leader can claim the role until it notices, so the highest term wins.
const MonitorStatus* find_leader(const std::vector<MonitorStatus>& monitors) {
  const MonitorStatus* leader = nullptr;
  for (const MonitorStatus& monitor : monitors) {
    if (monitor.state == "leader" && (leader == nullptr || monitor.term > leader->term)) leader = &monitor;
  }
  return leader;
}

Json to_json(const MonitorStatus& monitor) {
  Json json{{"name", monitor.name},
            {"address", to_string(monitor.address)},
            {"state", monitor.state},
            {"wait_reason", monitor.wait_reason}};
  if (monitor.state == "unreachable") return json;
  json.update({{"waiting_for", monitor.waiting_for},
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

std::string describe_monitor(const MonitorStatus& monitor) {
  std::vector<std::string> parts;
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
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

bool is_serving(const MonitorStatus& monitor) { return is_voter(monitor) && !monitor.leader_name.empty(); }

std::size_t ClusterStatus::count_voters() const { return std::ranges::count_if(monitors, is_voter); }

bool ClusterStatus::is_healthy() const {
  return daemons && std::ranges::all_of(monitors, is_serving) &&
         std::ranges::all_of(daemons->daemons, is_daemon_healthy);
}

Result<ClusterStatus> collect_cluster_status(MonitorClient& client, Duration timeout) {
  auto monitors = client.get_monitor_statuses(timeout);
  SEQLINK_RETURN_IF_ERROR(monitors);
  ClusterStatus status{.monitors = std::move(*monitors),
                       .daemons = make_error(ErrorCode::unavailable, "no monitor leads")};
  if (find_leader(status.monitors) != nullptr) status.daemons = client.list_daemons();
  return status;
}

Report make_status_report(const ClusterStatus& status) {
  const MonitorStatus* leader = status.daemons ? find_leader(status.monitors) : nullptr;
  const std::size_t majority_count = status.monitors.size() / 2 + 1;
  Report report{.json = {{"has_quorum", leader != nullptr},
                         {"is_healthy", status.is_healthy()},
                         {"leader", leader ? Json(leader->name) : Json()},
                         {"voter_count", status.count_voters()},
                         {"monitors", Json::array()}},
                .exit_status = leader ? 0 : kExitUnavailable};
  report.text = fmt::format("quorum: {}, {} of {} monitors vote, {} needed\n",
                            leader ? "led by " + leader->name : "none", status.count_voters(),
                            status.monitors.size(), majority_count);
  std::vector<std::vector<std::string>> rows{
      {"MONITOR", "ADDRESS", "STATE", "TERM", "APPLIED", "KEYS", "DETAIL"}};
  for (const MonitorStatus& monitor : status.monitors) {
    const auto format_count = [&](std::uint64_t count) {
      return monitor.state == "unreachable" ? "-" : std::to_string(count);
    };
    report.json["monitors"].push_back(to_json(monitor));
    rows.push_back({monitor.name, to_string(monitor.address), monitor.state, format_count(monitor.term),
                    format_count(monitor.applied_index), format_count(monitor.key_count),
                    describe_monitor(monitor)});
  }
  report.text += format_table(std::move(rows));
  append_daemon_summary(report, status.daemons);
  return report;
}

}  // namespace seqlink::cli
