#include "simulation/monitor/fault_injector.h"

#include <utility>

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;
using consensus::MessageType;
using consensus::Role;

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload)
    : cluster_(cluster), random_(cluster.scheduler), workload_(workload) {
  cluster_.network.conditions = {.max_latency = random_.draw_choice({1ms, 2ms, 10ms}),
                                 .loss_per_mille = random_.draw_choice({0, 0, 0, 20, 100}),
                                 .reorder_per_mille = random_.draw_choice({0, 0, 50}),
                                 .duplicate_per_mille = random_.draw_choice({0, 0, 30})};
  // Any number of empty disks is safe if none is stale.
  if (has_fixed_members_ && random_.draw_chance(30)) {
    loses_majority_ = random_.draw_chance(500);
    if (!loses_majority_) damaged_limit_ = machine_count_;
    stale_limit_ = 0;
  } else if (has_fixed_members_ && tolerated_count_ > 0) {
    gives_up_history_ = random_.draw_chance(150);
    initializes_again_ = !gives_up_history_ && random_.draw_chance(150);
  }
}

void FaultInjector::run_phase() {
  const MonitorId focus = choose_focus();
  inject_fault(focus);
  inject_operator_action();
  const MonitorSet group = partition_around(focus);
  if (random_.draw_chance(disconnect_rate_)) report_disconnects(group);
  Network& network = cluster_.network;
  network.held_kinds.reset();
  while (random_.draw_chance(hold_rate_)) network.held_kinds.set(draw_kind());
  if (random_.draw_chance(drop_rate_)) network.drop_held_packets();
  network.release_packets(random_.draw_choice({0, 500, 1000, 1000}));
  run_until_trigger();
  const MonitorId id = random_.draw_below(machine_count_);
  if (random_.draw_chance(400)) cluster_.save_disk_image(id);
  cluster_.resume_monitor(id);
  if (random_.draw_chance(15)) cluster_.upgrade_monitors();
}

bool FaultInjector::end_faults() {
  has_ended_ = true;
  cluster_.observe_delivery = nullptr;
  cluster_.settings.disk_stall_per_mille = 0;
  cluster_.network.conditions = {};
  cluster_.settings.max_disk_latency = 2ms;
  cluster_.network.held_kinds.reset();
  cluster_.network.heal_partitions();
  cluster_.network.release_packets();
  repair_machines();
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (full_disks_[id] && cluster_.is_in_use(id)) cluster_.restart_monitor(id);
  }
  // A process that a retired machine had replaced learns of it first, so that stabilize_cluster restarts it.
  if (gives_up_history_ || initializes_again_) random_.run_for(300ms);
  if ((gives_up_history_ || initializes_again_) && stabilize_cluster()) {
    // The clients' history is linearizable only until writes are given up.
    workload_.verify_history(cluster_);
    if (stabilize_cluster()) {
      if (!gives_up_history_) return initialize_again();
      require_stable_versions_if_upgraded();
      return random_.draw_chance(300) ? cut_power_repeatedly() : give_up_history();
    }
  }
  if (cluster_.settings.min_voter_count == 1 && stabilize_cluster()) revert_former_only_voter();
  if (cluster_.checker.get_members().all.count() == 1 && stabilize_cluster()) return reinstate_only_member();
  if (loses_majority_) {
    const MonitorSet wiped = extend_group({}, tolerated_count_ + 1);
    for (MonitorId id = 0; id < machine_count_; ++id) {
      if (wiped[id]) cluster_.restart_monitor(id, Damage::empty);
    }
  }
  // A monitor learns only from its peers that a retired machine had replaced it.
  for (const Duration delay : {1s, 3s, 5s})
    random_.schedule_after(delay, [this] { restart_fenced_monitors(); });
  MonitorSet down;
  for (MonitorId id = 0; id < machine_count_; ++id)
    down[id] = cluster_.is_in_use(id) && random_.draw_chance(200);
  if (!is_progress_expected(down)) down.reset();
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (down[id]) cluster_.kill_monitor(id);
  }
  return is_progress_expected(down) || force_recovery();
}

void FaultInjector::restart_fenced_monitors() {
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (cluster_.is_running(id) && cluster_.get_status(id).is_fenced) cluster_.restart_monitor(id);
  }
}

void FaultInjector::repair_machines() {
  for (MonitorId id = name_count_; id < machine_count_; ++id) resolve_duplicate(id);
  for (MonitorId id = 0; id < machine_count_; ++id) {
    const bool was_edited = cluster_.has_edited_list(id);
    cluster_.edit_configured_list(id, {});
    cluster_.resume_monitor(id);
    cluster_.set_disk_full(id, false);
    if (cluster_.is_in_use(id) && (!cluster_.is_running(id) || was_edited)) cluster_.restart_monitor(id);
  }
  restart_fenced_monitors();
}

bool FaultInjector::is_progress_expected(MonitorSet down) const {
  if (!has_fixed_members_) return down.none();
  // A first start needs every monitor.
  if (cluster_.checker.coverage.election_count == 0 && down.any()) return false;
  std::size_t empty_count = 0;
  std::size_t unproven_count = 0;
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (down[id] || !cluster_.is_running(id)) continue;
    if (cluster_.checker.is_proven(id)) continue;
    const consensus::ReplicaStatus status = cluster_.get_status(id);
    ++(status.is_initialized && !status.is_abstaining ? unproven_count : empty_count);
  }
  if (down.none()) return empty_count <= tolerated_count_;
  const std::size_t stale_count =
      std::min<std::size_t>({unproven_count, tolerated_count_, cluster_.settings.consensus.max_stale_disks});
  return down.count() + empty_count + stale_count <= tolerated_count_;
}

MonitorSet FaultInjector::get_voting_machines() const {
  MonitorSet machines;
  for (MonitorId id = 0; id < machine_count_; ++id) {
    machines[id] =
        cluster_.is_in_use(id) && cluster_.checker.get_members().voters[cluster_.get_monitor_id(id)];
  }
  return machines;
}

PacketKind FaultInjector::draw_kind() {
  if (random_.draw_chance(120))
    return random_.draw_choice({kSyncRequestKind, kSyncManifestKind, kSyncChunkKind});
  return get_kind(random_.draw_choice({MessageType::probe_reply, MessageType::probe_reply, MessageType::copy,
                                       MessageType::copy_reply, MessageType::confirm,
                                       MessageType::confirm_reply, MessageType::vote, MessageType::vote_reply,
                                       MessageType::append, MessageType::append_reply}));
}

MonitorId FaultInjector::choose_focus() {
  if (trigger_ && random_.draw_chance(800))
    return random_.draw_chance(700) ? trigger_->sender : trigger_->recipient;
  const MonitorId first = random_.draw_below(machine_count_);
  // Serving recovering monitors first keeps the fault budget available for new damage.
  for (MonitorId offset = 0; offset < machine_count_; ++offset) {
    const MonitorId id = (first + offset) % machine_count_;
    if (get_voting_machines()[id] && !is_voter(id) && random_.draw_chance(400)) return id;
  }
  return first;
}

void FaultInjector::inject_fault(MonitorId id) {
  if (!cluster_.is_in_use(id)) return;
  if (!cluster_.is_running(id)) {
    if (random_.draw_chance(800)) cluster_.set_disk_full(id, false);
    return restart_within_budget(id);
  }
  if (!random_.draw_chance(trigger_ ? 2 * fault_rate_ : fault_rate_)) return;
  const std::uint32_t choice = random_.draw_below(100);
  if (choice < 8) return cluster_.kill_monitor(id);
  if (choice < 16) return cluster_.pause_monitor(id);
  if (choice < 20) {
    full_disks_.set(id);
    return cluster_.set_disk_full(id, true);
  }
  if (choice >= 96) {
    full_disks_.set(id);  // The restart in end_faults also cancels a failure that is still pending.
    return cluster_.fail_next_sync(id, /*is_data_kept=*/choice % 2 == 0);
  }
  if (choice >= 23) return restart_within_budget(id);
  for (MonitorId other = 0; other < machine_count_; ++other) cluster_.kill_monitor(other);
  for (MonitorId offset = 0; offset < machine_count_; ++offset)
    restart_within_budget((id + offset) % machine_count_);
}

void FaultInjector::restart_within_budget(MonitorId id) {
  restart_within_budget(
      id, random_.draw_choice({Damage::none, Damage::empty, Damage::empty, Damage::stale, Damage::stale}));
}

bool FaultInjector::is_within_budget(MonitorId id, Damage damage) const {
  MonitorId damaged_count = 1;
  MonitorId stale_count = damage == Damage::stale ? 1 : 0;
  for (MonitorId peer = 0; peer < name_count_; ++peer) {
    if (peer == cluster_.get_monitor_id(id)) continue;
    if (cluster_.checker.get_budget_damage(peer) != Damage::none) ++damaged_count;
    if (cluster_.checker.get_budget_damage(peer) == Damage::stale) ++stale_count;
  }
  return damaged_count <= damaged_limit_ && stale_count <= stale_limit_;
}

void FaultInjector::restart_within_budget(MonitorId id, Damage damage) {
  if (!cluster_.is_in_use(id) || cluster_.is_foreign(id)) return;
  if (!is_within_budget(id, damage)) damage = Damage::none;
  if (random_.draw_chance(reboot_rate_)) cluster_.reboot_machine(id);
  // A disk that stores no list has nothing to compare an edited one with.
  if (random_.draw_chance(edit_rate_) && cluster_.settings.is_list_initialized) {
    cluster_.edit_configured_list(
        id, MonitorSet(random_.draw_below(1U << name_count_)).set(cluster_.get_monitor_id(id)));
  }
  const std::size_t image_count = cluster_.get_image_count(id);
  const std::size_t age = random_.draw_below(random_.draw_chance(500) ? 1 : image_count);
  cluster_.restart_monitor(id, damage, image_count - 1 - age);
}

MonitorSet FaultInjector::partition_around(MonitorId focus) {
  const bool is_recovering =
      cluster_.is_running(focus) && cluster_.get_status(focus).role == Role::recovering;
  const int offset =
      is_recovering ? random_.draw_choice({-1, 0, 1, 1, 1}) : random_.draw_choice({-1, 0, 0, 1});
  const std::size_t size = static_cast<int>(cluster_.checker.get_members().voters.count() / 2 + 1) + offset;
  MonitorSet group;
  group.set(focus);
  const std::optional<MonitorId> leader = cluster_.find_leader();
  if (leader && random_.draw_chance(300)) group.set(*leader);
  group = extend_group(group, size) | (MonitorSet(random_.draw_random()) & ~get_voting_machines());
  if (random_.draw_chance(heal_rate_)) group.set();
  cluster_.network.partition_monitors(group);
  for (int count = random_.draw_choice({0, 0, 0, 2, 5}); count > 0; --count) {
    const MonitorId sender = random_.draw_below(machine_count_);
    const MonitorId recipient = random_.draw_below(machine_count_);
    cluster_.network.set_link(sender, recipient, group[sender] != group[recipient]);
  }
  if (random_.trace) random_.trace("group " + group.to_string());
  return group;
}

void FaultInjector::report_disconnects(MonitorSet group) {
  for (MonitorId observer = 0; observer < machine_count_; ++observer) {
    if (!group[observer] || !cluster_.is_running(observer)) continue;
    const std::optional<MonitorId> leader = cluster_.get_status(observer).leader;
    if (!leader) continue;
    const MonitorId machine = cluster_.is_in_use(*leader) ? *leader : *leader + name_count_;
    if (!group[machine] || random_.draw_chance(100)) cluster_.report_disconnect(observer, *leader);
  }
}

void FaultInjector::run_until_trigger() {
  trigger_.reset();
  const PacketKind kind = random_.draw_chance(trigger_rate_) ? draw_kind() : kOtherKind + 1;
  cluster_.observe_delivery = [this, kind, count = 1 + random_.draw_below(3)](const Packet& packet) mutable {
    if (packet.kind == kind && --count == 0) trigger_ = packet;
  };
  const Duration duration = random_.draw_choice({30ms, 120ms, 120ms, 250ms, 250ms, 700ms});
  for (int count = random_.draw_choice({0, 1, 1, 3, operation_count_}); count > 0; --count) {
    random_.schedule_after(random_.draw_duration(duration / 2), [this] {
      if (has_ended_) return;
      workload_.submit_operation(cluster_);
      if (random_.draw_chance(membership_rate_ / 3)) change_membership();
    });
  }
  random_.run_until([this] { return trigger_.has_value(); }, duration);
}

bool FaultInjector::is_voter(MonitorId id) const {
  return cluster_.is_running(id) && cluster_.get_status(id).role != Role::recovering;
}

MonitorSet FaultInjector::extend_group(MonitorSet group, std::size_t size) {
  const MonitorSet voters = get_voting_machines();
  while ((group & voters).count() < std::min(size, voters.count())) {
    group |= MonitorSet().set(random_.draw_below(machine_count_)) & voters;
  }
  return group;
}

bool FaultInjector::stabilize_cluster() {
  cluster_.observe_delivery = nullptr;
  cluster_.network.held_kinds.reset();
  cluster_.network.heal_partitions();
  repair_machines();
  const auto is_stable = [this] {
    const std::optional<MonitorId> leader = cluster_.find_leader();
    return leader && cluster_.has_converged(cluster_.get_status(*leader).last_position.index);
  };
  if (!random_.run_until(is_stable, 1s)) return false;
  for (MonitorId id = 0; id < machine_count_; ++id) cluster_.save_disk_image(id);
  return true;
}

std::optional<Packet> FaultInjector::wait_for_packet(MessageType type, MonitorId sender) {
  trigger_.reset();
  cluster_.observe_delivery = [this, type, sender](const Packet& packet) {
    if (packet.kind == get_kind(type) && packet.sender == sender) trigger_ = packet;
  };
  random_.run_until([this] { return trigger_.has_value(); }, 300ms);
  cluster_.observe_delivery = nullptr;
  return std::exchange(trigger_, std::nullopt);
}

void FaultInjector::recover_without(MonitorId id, MonitorId collector) {
  cluster_.network.partition_monitors(MonitorSet().set(collector));
  random_.run_until([this, id] { return is_voter(id); }, 300ms);
}

void FaultInjector::reconnect_collector(MonitorId collector, MonitorId replier) {
  Network& network = cluster_.network;
  network.held_kinds.reset();
  MonitorSet group = MonitorSet().set(collector).set(replier);
  for (std::size_t size = 2; size <= get_voting_machines().count(); ++size) {
    group = extend_group(group, size);
    if (random_.draw_chance(300)) continue;
    network.partition_monitors(group);
    network.release_packets();
    random_.run_for(random_.draw_choice({10ms, 40ms, 130ms}));
  }
}

void FaultInjector::lose_acknowledgement(MonitorId leader, MonitorId replier) {
  cluster_.network.partition_monitors(MonitorSet().set(leader).set(replier));
  workload_.submit_operation(cluster_);
  if (!wait_for_packet(MessageType::append_reply, replier)) return;
  restart_within_budget(replier);
  recover_without(replier, leader);
  reconnect_collector(leader, replier);
}

void FaultInjector::lose_vote(MonitorId leader, MonitorId replier) {
  Network& network = cluster_.network;
  const MonitorSet followers = ~MonitorSet().set(leader);
  network.partition_monitors(followers);
  network.held_kinds.set(get_kind(MessageType::vote));
  report_disconnects(followers);
  // The follower after the leader starts first.
  const MonitorId candidate = find_next_voter(leader);
  const auto is_candidate = [&] {
    return is_voter(candidate) && cluster_.get_status(candidate).role == Role::candidate;
  };
  if (candidate == replier || !random_.run_until(is_candidate, 100ms)) return;
  network.held_kinds.reset();
  network.partition_monitors(MonitorSet().set(candidate).set(replier));
  if (!wait_for_packet(MessageType::vote_reply, replier)) return;
  restart_within_budget(replier);
  recover_without(replier, candidate);
  reconnect_collector(candidate, replier);
}

void FaultInjector::collect_stale_probe_replies(MonitorId leader) {
  Network& network = cluster_.network;
  const MonitorSet holders = extend_group(MonitorSet().set(leader), get_voting_machines().count() / 2 + 1);
  network.partition_monitors(holders);
  workload_.submit_operation(cluster_);
  random_.run_for(50ms);
  network.drop_held_packets();
  restart_within_budget(leader, Damage::empty);
  // Only the replies after the collector's claim of a generation count.
  network.held_kinds.set(get_kind(MessageType::append)).set(get_kind(MessageType::pre_vote));
  network.heal_partitions();
  const auto has_claimed = [&] {
    return !cluster_.is_running(leader) ||
           cluster_.get_process(leader).get_replica().get_metadata().generation.value != 0;
  };
  random_.run_until(has_claimed, 100ms);
  network.partition_monitors(MonitorSet().set(leader));
  network.held_kinds.reset();
  network.drop_held_packets();
  std::optional<MonitorId> previous;
  for (MonitorId id = 0; id < machine_count_; ++id) {
    if (!holders[id] || id == leader) continue;
    if (previous) recover_without(*previous, leader);
    restart_within_budget(id, Damage::stale);
    network.partition_monitors(MonitorSet().set(leader).set(id));
    network.release_packets();
    wait_for_packet(MessageType::probe_reply, id);
    previous = id;
  }
  reconnect_collector(leader, *previous);
}

MonitorId FaultInjector::find_next_voter(MonitorId id) const {
  do {
    id = (id + 1) % machine_count_;
  } while (!get_voting_machines()[id]);
  return id;
}

void FaultInjector::run_lost_reply_sequence() {
  if (tolerated_count_ == 0 || !stabilize_cluster()) return;
  const MonitorId leader = *cluster_.find_leader();
  MonitorId replier = leader;
  for (auto count = 1 + random_.draw_below(get_voting_machines().count() - 1); count > 0; --count) {
    replier = find_next_voter(replier);
  }
  if (name_count_ < machine_count_ && random_.draw_chance(500)) return replace_running_monitor();
  if (!has_fixed_members_ && random_.draw_chance(500)) return propose_competing_lists(leader);
  const std::uint32_t choice = random_.draw_below(3);
  if (choice == 0) lose_acknowledgement(leader, replier);
  if (choice == 1) lose_vote(leader, replier);
  if (choice == 2) collect_stale_probe_replies(leader);
}

}  // namespace seqlink::monitor_simulation
