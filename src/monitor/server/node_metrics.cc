#include "monitor/server/node_metrics.h"

namespace seqlink::monitor {

std::vector<metrics::Metric> collect_metrics(const Node& node, std::uint64_t refused_session_count) {
  using metrics::MetricType;
  const client::proto::MonitorStatus status = node.get_status();
  const NodeCounters& counters = node.get_counters();
  const map::MapSummary map = node.get_map_summary();
  std::vector<metrics::Metric> result;
  const auto add_gauge = [&](const char* name, const char* help, auto value,
                             std::map<std::string, std::string> labels = {}) {
    result.push_back({name, help, MetricType::gauge, static_cast<double>(value), std::move(labels)});
  };
  const auto add_counter = [&](const char* name, const char* help, auto value) {
    result.push_back({name, help, MetricType::counter, static_cast<double>(value)});
  };
  const auto count_seconds = [](Duration duration) {
    return std::chrono::duration<double>(duration).count();
  };

  for (const char* state :
       {"recovering", "syncing", "follower", "candidate", "leader", "learner", "nonmember", "failed"}) {
    add_gauge("seqlink_monitor_state", "1 for the monitor's current state.", status.state() == state,
              {{"state", state}});
  }
  add_gauge("seqlink_monitor_has_leader", "1 if the monitor knows a leader.", !status.leader_name().empty());
  const consensus::Membership& membership = node.get_replica().get_membership();
  add_gauge("seqlink_monitor_can_commit",
            "1 on a leader whose disk works and whose entries a majority stores.",
            node.count_following_voters(Node::StalledStores::included) >= membership.get_majority());
  add_gauge("seqlink_monitor_members", "Monitors in the member list, learners included.",
            membership.members.size());
  add_gauge("seqlink_monitor_following_voters",
            "On the leader: the voters that store and apply its entries, itself included.",
            node.count_following_voters());
  add_gauge("seqlink_monitor_term", "The current term.", status.term());
  add_gauge("seqlink_monitor_commit_index", "The last log index known to be committed.",
            status.commit_index());
  add_gauge("seqlink_monitor_applied_index", "The last log index applied to the store.",
            status.applied_index());
  add_gauge("seqlink_monitor_log_bytes", "Size of the retained log.",
            node.get_replica().get_status().log_bytes);
  add_gauge("seqlink_monitor_store_keys", "Keys in the store, of all families.", status.key_count());
  add_gauge("seqlink_monitor_store_bytes", "Size of the store's keys and values.",
            node.get_store_state().digest.byte_count);
  add_gauge("seqlink_monitor_disk_available_bytes", "Free space of the data directory's file system.",
            status.available_bytes());
  add_gauge("seqlink_monitor_space_low", "1 if the disk is nearly full, or the store is near max_store_mib.",
            !status.space_warning().empty());
  add_gauge("seqlink_monitor_full",
            "1 if this monitor makes the leader refuse writes that enlarge the store.", status.is_full());
  add_gauge("seqlink_monitor_disk_damaged", "1 if the last verification of the disk found damage.",
            !status.disk_damage().empty());
  add_gauge("seqlink_monitor_disk_quarantined", "1 if this process quarantined a damaged disk at its start.",
            node.has_quarantined_disk());
  add_gauge("seqlink_monitor_sync_received_bytes", "Progress of the running sync.",
            status.sync_received_bytes());
  add_counter("seqlink_monitor_applied_entries_total", "Log entries applied.", counters.applied_entry_count);
  add_counter("seqlink_monitor_elections_won_total", "Elections that this monitor won.",
              counters.won_election_count);
  add_counter("seqlink_monitor_log_writes_total", "Synced log writes.", counters.log_write_count);
  add_counter("seqlink_monitor_log_write_seconds_total", "Time in synced log writes.",
              count_seconds(counters.log_write_time));
  add_counter("seqlink_monitor_syncs_total", "Stores copied from a peer.", counters.sync_count);
  add_counter("seqlink_monitor_sync_seconds_total", "Time in completed syncs.",
              count_seconds(counters.sync_time));
  add_counter("seqlink_monitor_sync_provided_bytes_total", "Store bytes sent to peers.",
              node.get_sync_provider().get_sent_bytes());
  add_counter("seqlink_monitor_cross_checks_total", "Comparisons with the leader's digest.",
              node.get_cross_check().get_comparison_count());
  add_counter("seqlink_monitor_refused_sessions_total",
              "Sessions refused or evicted at the limit for their role.", refused_session_count);
  const LeaseTable& leases = node.get_client_service().get_lease_table();
  add_gauge("seqlink_monitor_leases", "Leases in the store.", leases.get_lease_count());
  add_counter("seqlink_monitor_expired_leases_total", "Leases that have expired while this monitor led.",
              leases.get_expiry_count());
  const ClientCounters& requests = node.get_client_service().get_counters();
  add_counter("seqlink_monitor_overloaded_requests_total", "Requests refused at a limit on pending work.",
              requests.overloaded_count);
  add_counter("seqlink_monitor_denied_requests_total",
              "Requests refused for their role, grant or cluster_id.", requests.permission_denied_count);
  add_counter("seqlink_monitor_lost_write_reports_total",
              "Probes from clients that saw a write which the cluster has lost.",
              requests.cluster_behind_count);
  add_gauge("seqlink_monitor_map_epoch", "Epoch of the cluster map.", map.epoch.value);
  add_gauge("seqlink_monitor_map_subscribers",
            "Daemons and clients that follow the map through this monitor.", map.subscriber_count);
  for (const auto& [state, count] : {std::pair("up", map.up_count - map.stalled_count),
                                     {"stalled", map.stalled_count},
                                     {"down", map.down_count},
                                     {"retired", map.retired_count}}) {
    add_gauge("seqlink_monitor_daemons", "Daemons in the map, by state.", count, {{"state", state}});
  }
  add_gauge("seqlink_monitor_unresponsive_daemons",
            "Daemons that are up, and flagged because they answer no probes.", map.unresponsive_count);
  add_gauge("seqlink_monitor_slow_daemons", "Daemons that are up, and flagged because they answer slowly.",
            map.slow_count);
  add_gauge("seqlink_monitor_connecting_daemons",
            "Daemons that have booted or returned, and get no work until their sessions are ready.",
            map.connecting_count);
  add_gauge(
      "seqlink_monitor_unhealthy_daemons",
      "Daemons that are unheard, unverified, stalled, unresponsive, down, or retired other than by an "
      "administrator.",
      map.unheard_count + map.unverified_count + map.impaired_count + map.down_count + map.missing_count);
  return result;
}

}  // namespace seqlink::monitor
