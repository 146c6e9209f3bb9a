// The operator initializes the disks again, with the same cluster ID and list, and old disks return.
#include <fmt/core.h>

#include "simulation/monitor/fault_injector.h"

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;
using consensus::Role;

bool FaultInjector::commit_next_entry() {
  const consensus::LogIndex index = cluster_.checker.get_commit_index().get_next();
  for (int count = 0; count < 100 && !cluster_.has_converged(index); ++count) submit_operations(1, 100ms);
  return cluster_.has_converged(index);
}

bool FaultInjector::initialize_again() {
  // Each old disk holds a write.
  if (!commit_next_entry()) return true;
  workload_.verify_history(cluster_);

  const MonitorSet voters = get_voting_machines();
  const MonitorSet old = extend_group({}, 1 + random_.draw_below(tolerated_count_));
  // No request of the old clients may reach the new cluster.
  cluster_.network.drop_held_packets();
  random_.run_for(300ms);
  for (MonitorId id = 0; id < machine_count_; ++id) cluster_.save_disk_image(id);
  const bool do_old_monitors_run = random_.draw_chance(400);
  Network& network = cluster_.network;
  network.partition_monitors(do_old_monitors_run ? old : MonitorSet());
  cluster_.initialize_again(do_old_monitors_run ? old : MonitorSet());
  workload_.forget_history();
  network.drop_held_packets();
  if (do_old_monitors_run) {
    cluster_.checker.allow_loss();
    force_recovery_of(voters & ~old);
  } else {
    // One delayed message of the old cluster makes an unused disk abstain.
    random_.run_for(50ms);
    for (MonitorId id = 0; id < machine_count_; ++id) {
      if (cluster_.is_running(id) && cluster_.get_status(id).is_abstaining) repeat_recovery_if_stuck();
    }
  }
  // Until the new cluster has committed a write, an old disk may as well bring back the old log.
  if (!commit_next_entry() || !commit_next_entry()) return true;
  submit_operations(random_.draw_choice({0, 3, 40}), 10ms);

  if (random_.draw_chance(500)) network.drop_held_packets();
  network.heal_partitions();
  network.release_packets();
  std::map<MonitorId, consensus::Position> old_positions;
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (!old[id]) continue;
    if (!do_old_monitors_run) cluster_.restart_on_old_disk(id);
    old_positions[id] = cluster_.get_status(id).last_position;
  }
  cluster_.observe_delivery = [&](const Packet& packet) {
    if (old[packet.recipient])
      check_old_monitor(packet.recipient, old_positions.at(packet.recipient), do_old_monitors_run);
  };
  // Meanwhile monitors recover, sync and elect, and so choose between the logs.
  bool may_wipe = old.count() < tolerated_count_;
  for (int count = random_.draw_choice({0, 1, 3}); count > 0; --count) {
    const MonitorId id = find_next_voter(random_.draw_below(machine_count_));
    if (old[id]) continue;
    const bool is_wiped = random_.draw_chance(600) && std::exchange(may_wipe, false);
    cluster_.restart_monitor(id, is_wiped ? Damage::empty : Damage::none);
    report_disconnects(~MonitorSet().set(id));
    submit_operations(3, random_.draw_choice({1ms, 100ms}));
  }
  require_progress_beside(old);
  cluster_.observe_delivery = nullptr;
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (old[id]) cluster_.restart_monitor(id, Damage::empty);
  }
  return true;
}

// The checker covers the new cluster. The old one has no majority, so its logs must stay as they were.
void FaultInjector::check_old_monitor(MonitorId id, consensus::Position old_position, bool has_kept_running) {
  if (!cluster_.is_running(id)) return;
  const consensus::ReplicaStatus status = cluster_.get_status(id);
  const bool has_old_log = status.last_position.term == old_position.term &&
                           status.last_position >= old_position && status.commit_index <= old_position.index;
  if (has_old_log && (has_kept_running || status.role == Role::recovering)) return;
  random_.report_violation(
      fmt::format("mixed_logs: monitor {} takes part in the new cluster on its old disk", id));
}

void FaultInjector::require_progress_beside(MonitorSet old) {
  if (!commit_next_entry()) random_.report_violation("no_progress: old disks stop the new cluster");
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (old[id] && !random_.run_until([&] { return !cluster_.get_process(id).ignores_other_log(); }, 5s))
      random_.report_violation(
          fmt::format("second_cluster: monitor {} reports no conflict on its old disk", id));
  }
}

}  // namespace seqlink::monitor_simulation
