// The operator's actions among a random run's faults: changes of the member list, forced recoveries, and
// second machines that run under a monitor's name.
#include "simulation/monitor/fault_injector.h"

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;

void FaultInjector::inject_operator_action() {
  if (random_.draw_chance(membership_rate_)) change_membership();
  if (name_count_ == machine_count_ || !random_.draw_chance(duplicate_rate_)) return;
  const MonitorId second = name_count_ + random_.draw_below(machine_count_ - name_count_);
  const MonitorId first = cluster_.get_monitor_id(second);
  if (cluster_.is_in_use(first) && cluster_.is_in_use(second)) return resolve_duplicate(second);
  cluster_.is_in_use(first) ? start_duplicate(first, second) : start_duplicate(second, first);
}

// Every leader gets a request of its own, so that deposed leaders propose competing lists.
void FaultInjector::change_membership() {
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    if (!cluster_.is_leading(machine)) continue;
    cluster_.deliver_input(machine, [this, machine, id = random_.draw_below(name_count_)] {
      Process& process = cluster_.get_process(machine);
      const consensus::Membership& membership = process.get_replica().get_membership();
      if (membership.has_voter(id) && membership.count_voters() <= cluster_.settings.min_voter_count) return;
      process.change_membership(id, !membership.members.contains(id));
    });
  }
}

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
  const consensus::RecoveryCommand command = cluster_.plan_recovery(ids);
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    cluster_.deliver_input(
        machine, [this, machine, command] { cluster_.get_process(machine).force_recovery(command); });
  }
  schedule_conflict_wipes();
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
  const consensus::RecoveryCommand command = cluster_.plan_recovery(ids);
  for (MonitorId machine = 0; machine < machine_count_; ++machine) {
    if (!reachable[machine]) continue;
    random_.schedule_after(
        random_.draw_duration(random_.draw_choice({1ms, 300ms})), [this, machine, command] {
          cluster_.deliver_input(
              machine, [this, machine, command] { cluster_.get_process(machine).force_recovery(command); });
        });
  }
}

bool FaultInjector::have_recovered(MonitorSet machines) const {
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (machines[id] && !is_voter(id)) return false;
  }
  return true;
}

void FaultInjector::wipe_if_conflicting(MonitorId id) {
  if (cluster_.get_process(id).has_conflict()) cluster_.restart_monitor(id, Damage::empty);
}

void FaultInjector::schedule_conflict_wipes() {
  for (const Duration delay : {1s, 2s, 4s}) {
    random_.schedule_after(delay, [this] {
      for (MonitorId id = 0; id < machine_count_; ++id) wipe_if_conflicting(id);
    });
  }
}

void FaultInjector::repair_conflicts() {
  for (MonitorId id = 0; id < machine_count_; ++id) {
    wipe_if_conflicting(id);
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
  return true;
}

bool FaultInjector::give_up_history() {
  Network& network = cluster_.network;
  const MonitorSet voters = get_voting_machines();
  const MonitorId leader = *cluster_.find_leader();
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
    } else if (random_.draw_chance(500)) {
      cluster_.restart_monitor(id);
    }
  }
  network.drop_held_packets();
  random_.run_for(random_.draw_choice({50ms, 1000ms}));
  force_recovery_of(voters & ~returning);
  const auto has_forked = [this] { return !cluster_.checker.get_committed_forks().empty(); };
  if (random_.draw_chance(700)) random_.run_until(has_forked, 10s);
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
  for (int count = 1; count <= 60; ++count)
    random_.schedule_after(count * 200ms, [this] { repair_conflicts(); });
  random_.run_until(has_forked, 5s);
  return true;
}

void FaultInjector::start_duplicate(MonitorId source, MonitorId target) {
  // Whichever machine recovers last makes the other's disk stale.
  if (!is_within_budget(source, Damage::stale)) return;
  const std::uint32_t choice = random_.draw_below(100);
  if (choice < 20) return cluster_.restart_monitor(target, Damage::empty);
  if (choice < 30 && cluster_.settings.is_list_initialized && !cluster_.is_foreign(target)) {
    cluster_.edit_configured_list(target, MonitorSet().set(cluster_.get_monitor_id(target), choice < 27));
    cluster_.start_foreign_monitor(target);
    return cluster_.edit_configured_list(target, {});
  }
  if (random_.draw_chance(600)) cluster_.retire_machine(source);
  // The target's own disk has the write marker of its last run there.
  if (choice < 65 && cluster_.has_started(target) && !cluster_.is_foreign(target))
    return cluster_.restart_monitor(target);
  cluster_.start_on_copied_disk(target, source);
}

void FaultInjector::resolve_duplicate(MonitorId second) {
  const MonitorId first = cluster_.get_monitor_id(second);
  if (!cluster_.is_in_use(first) || !cluster_.is_in_use(second)) return;
  const bool is_first_kept =
      cluster_.is_foreign(second) || (!cluster_.is_foreign(first) && random_.draw_chance(500));
  cluster_.retire_machine(is_first_kept ? second : first);
}

// The replacement recovers beside the fewest monitors that allow it, and the replaced process then gets a
// majority of its own, which includes all the others.
void FaultInjector::replace_running_monitor() {
  MonitorId target = name_count_ + random_.draw_below(machine_count_ - name_count_);
  MonitorId source = cluster_.get_monitor_id(target);
  if (!cluster_.is_in_use(source)) std::swap(source, target);
  if (!get_voting_machines()[source] || !is_within_budget(source, Damage::stale)) return;
  const std::size_t voter_count = get_voting_machines().count();
  const MonitorSet uninformed = extend_group(MonitorSet().set(source), (voter_count - 1) / 2);
  Network& network = cluster_.network;
  network.partition_monitors(uninformed);
  cluster_.start_on_copied_disk(target, source);
  if (!random_.run_until([&] { return is_voter(target); }, 500ms)) return;
  network.drop_held_packets();
  const MonitorSet old_group = extend_group(uninformed, voter_count / 2 + 1);
  if (random_.draw_chance(300)) cluster_.restart_monitor(source);
  network.partition_monitors(old_group);
  report_disconnects(old_group);
  report_disconnects(~old_group);
  for (int count = 0; count < 3; ++count) {
    workload_.submit_operation(cluster_);
    random_.run_for(100ms);
  }
}

// A leader changes the list inside a minority, and its successor changes it differently as soon as it is
// elected.
void FaultInjector::propose_competing_lists(MonitorId leader) {
  Network& network = cluster_.network;
  const std::size_t voter_count = get_voting_machines().count();
  const MonitorSet minority = extend_group(
      MonitorSet().set(leader), 1 + random_.draw_below(std::max<std::size_t>(1, (voter_count - 1) / 2)));
  network.partition_monitors(minority);
  for (int count = 0; count < 4; ++count) change_membership();
  report_disconnects(~minority);
  if (!random_.run_until([&] { return cluster_.find_leader().value_or(leader) != leader; }, 300ms)) return;
  const MonitorSet group = extend_group(MonitorSet().set(*cluster_.find_leader()), voter_count / 2);
  network.drop_held_packets();
  network.partition_monitors(group);
  for (int count = 0; count < 3; ++count) change_membership();
  random_.run_for(random_.draw_choice({200ms, 1200ms}));
}

}  // namespace seqlink::monitor_simulation
