// The operator's actions among a random run's faults: changes of the member list, reverted disks, and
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
  // The empty disks of a first start can exceed the budget of a shorter list.
  MonitorId damaged_count = 0;
  for (MonitorId id = 0; id < cluster_.get_name_count(); ++id)
    damaged_count += cluster_.checker.get_budget_damage(id) != Damage::none ? 1 : 0;
  if (damaged_count > damaged_limit_) return;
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

// Its disk is a quorum by itself, so only the rule for an only voter keeps it from leading.
void FaultInjector::revert_former_only_voter() {
  const MonitorId id = find_next_voter(random_.draw_below(machine_count_));
  const std::vector<std::size_t>& images = cluster_.list_only_voter_images(id);
  const bool lists_every_monitor = cluster_.settings.spare_count <= cluster_.settings.monitor_count;
  if (images.empty() || !lists_every_monitor || get_voting_machines().count() < 3) return;
  ++cluster_.checker.coverage.reverted_only_voter_count;
  cluster_.reboot_machine(id);
  cluster_.network.partition_monitors(MonitorSet(random_.draw_random()));
  cluster_.restart_monitor(id, Damage::stale, images[random_.draw_below(images.size())]);
  submit_operations(10, 100ms);
  cluster_.network.heal_partitions();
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
