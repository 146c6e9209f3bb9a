#include "simulation/monitor/slow_disk_faults.h"

#include <fmt/core.h>

#include <set>

#include "monitor/environment.h"

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kLogLane = static_cast<std::size_t>(monitor::Lane::log);

void require_commit(Cluster& cluster, Workload& workload, Duration timeout, std::string_view fault) {
  Scheduler& scheduler = cluster.scheduler;
  const consensus::LogIndex index = cluster.checker.get_commit_index();
  const TimePoint deadline = scheduler.get_time() + timeout;
  while (scheduler.get_violation().empty() && cluster.checker.get_commit_index() <= index) {
    if (scheduler.get_time() >= deadline) {
      return scheduler.report_violation(fmt::format("slow_election: no commit for {} s {}",
                                                    std::chrono::duration<double>(timeout).count(), fault));
    }
    workload.submit_operation(cluster);
    scheduler.run_for(200ms);
  }
}

void report_disconnects(Cluster& cluster, MonitorId machine) {
  for (MonitorId observer = 0; observer < cluster.get_machine_count(); ++observer)
    cluster.report_disconnect(observer, cluster.get_monitor_id(machine));
}

// Judged by the list of every running monitor, because a change may be under way.
bool has_majority_without(Cluster& cluster, MonitorId excluded) {
  MonitorSet running;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (id != excluded && cluster.is_running(id)) running.set(cluster.get_monitor_id(id));
  }
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (!cluster.is_running(id) || !cluster.checker.get_members().all[cluster.get_monitor_id(id)]) continue;
    const consensus::Membership& membership = cluster.get_process(id).get_replica().get_membership();
    if (!membership.has_majority([&](MonitorId voter) { return running[voter]; })) return false;
  }
  return true;
}

// The writes that the slowest running voter needs for its backlog. Each takes half of max_inflight_bytes or
// more.
std::int64_t count_backlog_writes(const Cluster& cluster) {
  std::set<consensus::LogIndex> indexes;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (cluster.is_running(id) && cluster.checker.get_members().voters[cluster.get_monitor_id(id)])
      indexes.insert(cluster.get_status(id).last_position.index);
  }
  const std::uint64_t entry_count = indexes.empty() ? 0 : indexes.rbegin()->value - indexes.begin()->value;
  return static_cast<std::int64_t>(2 * entry_count * consensus::kEntryOverheadBytes /
                                   cluster.settings.consensus.max_inflight_bytes);
}

}  // namespace

void require_election_on_slow_disks(Cluster& cluster, Workload& workload, Duration max_write_time,
                                    std::size_t max_kill_count) {
  Scheduler& scheduler = cluster.scheduler;
  const bool are_disks_equal = scheduler.draw_chance(200);
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    const Duration delay = scheduler.draw_chance(500) ? scheduler.draw_duration(max_write_time) : 0s;
    cluster.set_lane_delay(id, kLogLane, are_disks_equal ? max_write_time : delay);
  }
  workload.submit_operation(cluster);
  scheduler.run_for(scheduler.draw_duration(max_write_time));
  const MonitorId first_id = cluster.find_leader().value_or(0);
  const bool is_disconnect_reported = scheduler.draw_chance(700);
  for (MonitorId offset = 0; offset < cluster.get_machine_count() && max_kill_count > 0; ++offset) {
    const MonitorId id = (first_id + offset) % cluster.get_machine_count();
    if (!cluster.is_running(id)) continue;
    if (!has_majority_without(cluster, id)) break;
    cluster.kill_monitor(id);
    if (is_disconnect_reported) report_disconnects(cluster, id);
    --max_kill_count;
  }
  // Two pending writes, a vote, an entry, and one write for each of a few split votes.
  require_commit(cluster, workload, (10 + count_backlog_writes(cluster)) * max_write_time + 5s,
                 "on slow disks");
}

void require_commit_after_disk_stall(Cluster& cluster, Workload& workload, Duration stall_time) {
  Scheduler& scheduler = cluster.scheduler;
  const TimePoint end_time = scheduler.get_time() + stall_time;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) cluster.stall_lane(id, kLogLane, end_time);
  // The stalled writes then hold votes.
  if (const std::optional<MonitorId> leader = cluster.find_leader(); leader && scheduler.draw_chance(500)) {
    cluster.pause_monitor(*leader);
    report_disconnects(cluster, *leader);
    scheduler.run_for(1s);
    cluster.resume_monitor(*leader);
  }
  scheduler.run_for(end_time - scheduler.get_time());
  require_commit(cluster, workload, 5s, "after a disk stall");
}

}  // namespace seqlink::monitor_simulation
