// Forced recoveries among a random run's faults, and what interrupts them.
#include "simulation/monitor/fault_injector.h"

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;

bool FaultInjector::force_recovery() {
  std::vector<MonitorId> ids;
  MonitorSet holders;
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    if (!cluster_.is_running(machine)) continue;
    ids.push_back(cluster_.get_monitor_id(machine));
    const consensus::ReplicaStatus status = cluster_.get_status(machine);
    holders[machine] =
        status.is_initialized && cluster_.checker.contains_committed_entries(status.last_position);
  }
  if (holders.none()) return false;
  // At first, only the operator reaches the most recent logs.
  cluster_.network.partition_monitors(holders);
  random_.run_for(1s);
  random_.schedule_after(500ms, [this] { cluster_.network.heal_partitions(); });
  cluster_.force_recovery(ids);
  supervise_recovery();
  return true;
}

void FaultInjector::submit_operations(int count, Duration interval) {
  for (; count > 0; --count) {
    workload_.submit_operation(cluster_);
    random_.run_for(interval);
  }
}

void FaultInjector::force_recovery_of(MonitorSet reachable) {
  std::vector<MonitorId> ids;
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    if (reachable[machine]) ids.push_back(cluster_.get_monitor_id(machine));
  }
  const RecoveryRequest request = cluster_.plan_recovery(ids);
  last_command_time_ = random_.get_time();
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    if (!reachable[machine]) continue;
    random_.schedule_after(random_.draw_duration(random_.draw_choice({1ms, 300ms})),
                           [this, machine, request] { cluster_.deliver_recovery(machine, request); });
  }
}

void FaultInjector::run_until_random_step() {
  int remaining_count = 1 + static_cast<int>(random_.draw_below(random_.draw_choice({30, 300})));
  cluster_.observe_delivery = [&remaining_count](const Packet&) { --remaining_count; };
  random_.run_until([&] { return remaining_count <= 0; }, 2s);
  cluster_.observe_delivery = nullptr;
}

void FaultInjector::interrupt_recovery(MonitorSet fenced) {
  run_until_random_step();
  ++cluster_.checker.coverage.interrupted_recovery_count;
  MonitorId id = random_.draw_below(machine_count_);
  while (!fenced[id]) id = find_next_voter(id);
  const std::uint32_t choice = random_.draw_below(4);
  if (choice == 0) return force_recovery_of(fenced);
  if (choice == 1) {
    // A second operator reaches another majority.
    const MonitorSet others = extend_group(get_voting_machines() & ~fenced, name_count_ - tolerated_count_);
    if (random_.draw_chance(500)) cluster_.network.partition_monitors(others);
    return force_recovery_of(others);
  }
  if (choice == 2) cluster_.reboot_machine(id);
  cluster_.restart_monitor(id);
}

bool FaultInjector::have_recovered(MonitorSet machines) const {
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (machines[id] && !is_voter(id)) return false;
  }
  return true;
}

void FaultInjector::supervise_recovery() {
  last_command_time_ = random_.get_time();
  for (int count = 1; count <= 100; ++count) {
    random_.schedule_after(count * 200ms, [this] {
      repair_conflicts();
      repeat_recovery_if_stuck();
    });
  }
}

void FaultInjector::repeat_recovery_if_stuck() {
  MonitorSet reachable;
  for (MonitorId id = 0; id < machine_count_; ++id) reachable[id] = cluster_.is_running(id);
  if (random_.get_time() - last_command_time_ >= 4s && !is_progress_expected({})) {
    Coverage& coverage = cluster_.checker.coverage;
    if (++coverage.repeated_recovery_count > coverage.interrupted_recovery_count +
                                                 coverage.refused_recovery_count + coverage.conflict_count +
                                                 coverage.second_init_count)
      random_.report_violation("repeated_recovery: an undisturbed recovery needs another command");
    force_recovery_of(reachable);
  }
}

void FaultInjector::repair_conflicts() {
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (cluster_.get_process(id).has_conflict()) cluster_.restart_monitor(id, Damage::empty);
    // Only a monitor that returns may know that a second machine had replaced this one.
    const MonitorId second = cluster_.get_monitor_id(id) + name_count_;
    if (second < machine_count_ && cluster_.has_started(second) && cluster_.is_running(id) &&
        cluster_.get_status(id).is_fenced)
      cluster_.restart_monitor(id);
  }
}

void FaultInjector::require_stable_versions_if_upgraded() {
  if (cluster_.settings.is_earlier_release) return;
  // A heartbeat reports the padded term.
  random_.run_for(3 * cluster_.settings.consensus.heartbeat_interval);
  cluster_.checker.require_stable_versions();
}

// Every machine loses power under load, also while the last recovery is still settling. Only some disks
// survive.
bool FaultInjector::cut_power_repeatedly() {
  const MonitorSet voters = get_voting_machines();
  for (int count = 1 + static_cast<int>(random_.draw_below(3)); count > 0; --count) {
    const MonitorSet survivors = extend_group(
        MonitorSet().set(cluster_.find_leader().value_or(find_next_voter(0)), random_.draw_chance(600)),
        1 + random_.draw_below(tolerated_count_));
    if (random_.draw_chance(500)) {
      cluster_.network.partition_monitors(survivors);
      report_disconnects(~survivors);
    }
    submit_operations(random_.draw_choice({3, 20}), random_.draw_choice({1ms, 10ms, 60ms}));
    cluster_.checker.allow_loss();
    for (MonitorId id = 0; id < machine_count_; ++id) cluster_.reboot_machine(id);
    cluster_.network.drop_held_packets();
    random_.run_for(50ms);
    cluster_.network.heal_partitions();
    for (MonitorId id = 0; id < machine_count_; ++id) {
      if (voters[id]) cluster_.restart_monitor(id, survivors[id] ? Damage::none : Damage::empty);
    }
    random_.run_for(50ms);
    force_recovery_of(voters);
    for (const Duration delay : {1s, 2s, 4s}) random_.schedule_after(delay, [this] { repair_conflicts(); });
    if (!random_.run_until([&] { return !cluster_.checker.is_loss_allowed() && have_recovered(voters); },
                           10s))
      break;
  }
  supervise_recovery();
  return true;
}

bool FaultInjector::reinstate_only_member() {
  workload_.verify_history(cluster_);
  const MonitorId id = find_next_voter(0);
  const std::size_t image = cluster_.save_disk_image(id);
  submit_operations(random_.draw_choice({3, 20}), 10ms);
  if (cluster_.checker.get_members().all.count() > 1) return true;
  cluster_.checker.allow_loss();
  cluster_.reinstate_image(id, image);
  supervise_recovery();
  random_.run_until([this] { return !cluster_.checker.is_loss_allowed(); }, 5s);
  submit_operations(20, 10ms);
  return true;
}

bool FaultInjector::give_up_history() {
  Network& network = cluster_.network;
  const MonitorSet voters = get_voting_machines();
  const MonitorId leader = *cluster_.find_leader();
  for (MonitorId id = 0; id < machine_count_; ++id) cluster_.save_disk_image(id);
  // The old leader appends entries that never commit, while the majority commits others at their indexes.
  const MonitorSet survivors = extend_group(MonitorSet().set(leader, random_.draw_chance(400)),
                                            1 + random_.draw_below(tolerated_count_));
  network.partition_monitors(survivors);
  report_disconnects(~survivors);
  submit_operations(random_.draw_choice({0, 5, 20}), random_.draw_choice({10ms, 60ms}));
  // Each unproven start claims a generation that the survivors never learn.
  const MonitorId rebooted = find_next_voter(random_.draw_below(machine_count_));
  for (int count = random_.draw_choice({0, 0, 6}); count > 0; --count) {
    cluster_.reboot_machine(rebooted);
    cluster_.restart_monitor(rebooted);
    random_.run_for(50ms);
  }
  MonitorSet returning = voters & ~survivors & MonitorSet(random_.draw_random());
  for (MonitorId id = 0; returning.count() > tolerated_count_; ++id) returning.reset(id);

  cluster_.checker.allow_loss();
  network.partition_monitors(returning);
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (!voters[id]) continue;
    if (!survivors[id] && !returning[id]) {
      cluster_.restart_monitor(id, Damage::empty);
    } else if (survivors[id] && random_.draw_chance(150)) {
      cluster_.restart_monitor(id, Damage::stale, cluster_.get_image_count(id) - 1);
    } else if (random_.draw_chance(500)) {
      cluster_.restart_monitor(id);
    }
  }
  network.drop_held_packets();
  random_.run_for(random_.draw_choice({50ms, 1000ms}));
  force_recovery_of(voters & ~returning);
  const auto has_forked = [this] { return !cluster_.checker.get_committed_forks().empty(); };
  while (random_.draw_chance(300)) interrupt_recovery(voters & ~returning);
  if (random_.draw_chance(600)) {
    random_.run_until(has_forked, 5s);
  } else {
    run_until_random_step();
    network.heal_partitions();
  }
  submit_operations(random_.draw_choice({0, 3, 20}), random_.draw_choice({10ms, 100ms}));

  // A sync, while the monitors that return offer their stores.
  if (has_forked() && returning.count() < tolerated_count_ && have_recovered(voters & ~returning)) {
    const MonitorId id = find_next_voter(random_.draw_below(machine_count_));
    network.drop_held_packets();
    cluster_.restart_monitor(id, Damage::empty);
    for (MonitorId peer = 0; peer < machine_count_; ++peer) {
      network.set_link(id, peer, true);
      network.set_link(peer, id, true);
    }
    random_.run_for(random_.draw_choice({0ms, 700ms}));
  }
  network.held_kinds.set(get_kind(consensus::MessageType::append), random_.draw_chance(300));
  network.heal_partitions();
  network.release_packets();
  submit_operations(5, 100ms);
  network.held_kinds.reset();
  network.release_packets();
  supervise_recovery();
  random_.run_until(has_forked, 5s);
  return true;
}

}  // namespace seqlink::monitor_simulation
