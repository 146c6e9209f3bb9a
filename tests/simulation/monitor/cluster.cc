#include "simulation/monitor/cluster.h"

#include <fmt/core.h>

#include <utility>

namespace seqlink::monitor_simulation {
namespace {

using consensus::Role;

MonitorSet select_first(MonitorId count) { return (1U << count) - 1; }

void run_first_task(std::deque<std::function<void()>>& tasks) {
  const std::function<void()> task = std::move(tasks.front());
  tasks.pop_front();
  task();
}

std::string describe_packet(const Packet& packet) {
  const std::string text = packet.kind < kSyncRequestKind
                               ? to_string(consensus::decode_message(packet.message.payload).value())
                               : fmt::format("kind={} bytes={}", packet.kind, packet.message.payload.size());
  return fmt::format("  {} -> {} {}", packet.sender, packet.recipient, text);
}

}  // namespace

Cluster::Cluster(std::uint64_t seed, const ClusterSettings& initial_settings, Workload& workload)
    : settings(initial_settings),
      scheduler(seed),
      network(scheduler, [this](const Packet& packet) { deliver_packet(packet); }),
      checker(scheduler, settings.monitor_count, get_name_count()),
      machines_(get_machine_count()) {
  const MonitorSet members = select_first(settings.is_list_initialized ? settings.monitor_count : 0);
  std::vector<Damage> damages;
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    machines_[id].process = workload.create_process(*this, id);
    damages.push_back(get_monitor_id(id) < settings.monitor_count ? initialize_disk(id, members, 0)
                                                                  : Damage::empty);
    save_disk_image(id);
    machines_[id].is_in_use = id < get_name_count();
  }
  for (MonitorId id = 0; id < get_name_count(); ++id) start_monitor(id, damages[id]);
}

Damage Cluster::initialize_disk(MonitorId id, MonitorSet members, MonitorId source_id) {
  Process& process = get_process(id);
  if (settings.has_one_source && get_monitor_id(id) != source_id) {
    process.erase_disk();
    return Damage::empty;
  }
  process.initialize_disk(make_membership(members));
  process.edit_log([&](consensus::LogWrite& write) {
    write.metadata.first_candidate = settings.has_one_source ? std::optional(source_id) : std::nullopt;
    if (settings.has_log_id || has_started(id)) return;
    write.entries = {{{1}, {1}, {}}};
    write.metadata.term = {1};
    write.metadata.last_index = {1};
  });
  return Damage::none;
}

Cluster::~Cluster() {
  scheduler.trace = nullptr;
  for (MonitorId id = 0; id < get_machine_count(); ++id) kill_monitor(id);
}

consensus::ReplicaStatus Cluster::get_status(MonitorId id) const {
  return machines_[id].process->get_replica().get_status();
}

consensus::Config Cluster::get_consensus_config() const {
  consensus::Config config = settings.consensus;
  if (settings.is_earlier_release) config.window_entries = 0;
  return config;
}

consensus::Member Cluster::make_member(MonitorId id, bool is_voter) {
  return {fmt::format("monitor.{}", id), fmt::format("192.0.2.{}:7100", id + 1), is_voter};
}

consensus::Membership Cluster::make_membership(MonitorSet ids) {
  consensus::Membership membership;
  for (MonitorId id = 0; id < ids.size(); ++id) {
    if (ids[id]) membership.members[id] = make_member(id);
  }
  return membership;
}

bool Cluster::is_leading(MonitorId id) const {
  return is_running(id) && !is_foreign(id) && get_status(id).role == Role::leader;
}

std::optional<MonitorId> Cluster::find_leader() const {
  std::optional<MonitorId> leader;
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    if (!is_leading(id)) continue;
    if (!leader || get_status(id).term > get_status(*leader).term) leader = id;
  }
  return leader;
}

bool Cluster::has_converged(consensus::LogIndex index) const {
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    if (!is_running(id) || has_old_disk(id) || !checker.get_members().all[get_monitor_id(id)]) continue;
    if (machines_[id].process->get_store_summary().applied.index < index ||
        get_status(id).role == Role::recovering || !checker.get_members().voters[get_monitor_id(id)]) {
      return false;
    }
  }
  return true;
}

RecoveryRequest Cluster::plan_recovery(const std::vector<MonitorId>& reachable_ids) {
  RecoveryRequest request{.monitors = reachable_ids,
                          .time = get_wall_time(),
                          .id = {scheduler.draw_random() | 1},
                          .deadline = scheduler.get_time() + std::chrono::seconds(10)};
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    if (!is_running(id) || std::ranges::count(reachable_ids, get_monitor_id(id)) == 0) continue;
    const consensus::RecoveryOutlook outlook =
        get_process(id).get_replica().get_recovery_outlook(request.make_command().monitors);
    request.highest_term = std::max(request.highest_term, outlook.highest_term);
    request.run_numbers[id] = machines_[id].run_number;
  }
  return request;
}

void Cluster::deliver_recovery(MonitorId id, const RecoveryRequest& request) {
  if (!request.run_numbers.contains(id) || request.run_numbers.at(id) != machines_[id].run_number) return;
  deliver_input(id, [this, id, request] {
    get_process(id).force_recovery(request);
    const consensus::Term term = request.make_command().term;
    if (get_process(id).get_replica().get_metadata().promised_term != term) {
      ++checker.coverage.refused_recovery_count;
      return;
    }
    if (scheduler.trace) scheduler.trace(fmt::format("monitor {} is fenced for term {}", id, term.value));
    checker.observe_fence(id, term, get_status(id));
  });
}

void Cluster::force_recovery(const std::vector<MonitorId>& reachable_ids) {
  const RecoveryRequest request = plan_recovery(reachable_ids);
  for (MonitorId id = 0; id < get_machine_count(); ++id) deliver_recovery(id, request);
}

void Cluster::send_to_monitor(Packet packet) {
  for (; packet.recipient < get_machine_count(); packet.recipient += get_name_count()) {
    if (is_in_use(packet.recipient)) network.send_packet(packet);
  }
}

void Cluster::observe_step(MonitorId id) {
  if (is_foreign(id)) return;
  const consensus::Replica& replica = get_process(id).get_replica();
  MemberSets members{.index = replica.get_membership().index, .forks = replica.get_membership().forks};
  for (const auto& [member_id, member] : replica.get_membership().members) {
    members.all.set(member_id);
    members.voters.set(member_id, member.is_voter);
  }
  checker.observe_step(id, replica.get_status(), get_process(id).get_store_summary(), members,
                       replica.get_metadata().generation);
}

void Cluster::deliver_input(MonitorId id, const std::function<void()>& input) {
  Machine& machine = machines_[id];
  if (!machine.is_running) return;
  if (machine.is_paused) return machine.paused_inputs.push_back(input);
  input();
  finish_step(id);
}

void Cluster::finish_step(MonitorId id) {
  Process& process = get_process(id);
  if (!process.has_failed()) process.flush_output();
  if (!process.has_failed()) return observe_step(id);
  if (!machines_[id].was_disk_full && !process.has_sync_failed()) {
    scheduler.report_violation(fmt::format("unexpected_stop: monitor {} stopped on a working disk", id));
  }
  ++(machines_[id].was_disk_full ? checker.coverage.failed_write_count
                                 : checker.coverage.failed_fdatasync_count);
  kill_monitor(id);
}

void Cluster::deliver_packet(const Packet& packet) {
  Machine& machine = machines_[packet.recipient];
  if (!machine.is_running) return;
  if (machine.is_paused) {
    return machine.paused_inputs.push_back([&machine, packet] { machine.process->handle_packet(packet); });
  }
  if (scheduler.trace) scheduler.trace(describe_packet(packet));
  machine.process->handle_packet(packet);
  finish_step(packet.recipient);
  if (observe_delivery) observe_delivery(packet);
}

void Cluster::run_in_background(MonitorId id, std::size_t lane_number, std::function<void()> work,
                                std::function<void()> done, int latency_divisor) {
  Machine& machine = machines_[id];
  Lane& lane = machine.lanes.at(lane_number);
  const auto draw_latency = [this, latency_divisor] {
    const int factor = scheduler.draw_chance(settings.disk_stall_per_mille) ? 50 : 1;
    return scheduler.draw_duration(factor * settings.max_disk_latency / 2 / latency_divisor);
  };
  // A crash can fall before the write, or between the write and the report of it.
  lane.work_time = std::max(lane.work_time, scheduler.get_time()) + lane.delay + draw_latency();
  lane.done_time = std::max(lane.done_time, lane.work_time + draw_latency());
  lane.work.push_back(std::move(work));
  lane.done.push_back(std::move(done));
  scheduler.schedule_at(lane.work_time, [&machine, &lane, run_number = machine.run_number] {
    if (machine.run_number == run_number) run_first_task(lane.work);
  });
  scheduler.schedule_at(lane.done_time, [this, id, &lane, run_number = machine.run_number] {
    if (machines_[id].run_number == run_number) deliver_input(id, [&lane] { run_first_task(lane.done); });
  });
}

void Cluster::schedule_tick(MonitorId id) {
  const Duration delay = settings.tick_interval / 2 + scheduler.draw_duration(settings.tick_interval);
  scheduler.schedule_after(delay, [this, id, run_number = machines_[id].run_number] {
    if (machines_[id].run_number != run_number) return;
    schedule_tick(id);
    if (!machines_[id].is_paused) deliver_input(id, [this, id] { get_process(id).handle_tick(); });
  });
}

void Cluster::kill_monitor(MonitorId id) {
  Machine& machine = machines_[id];
  if (!std::exchange(machine.is_running, false)) return;
  if (scheduler.trace) scheduler.trace(fmt::format("monitor {} is killed", id));
  ++machine.run_number;
  machine.is_paused = false;
  machine.paused_inputs.clear();
  for (Lane& lane : machine.lanes) {
    lane.work.clear();
    lane.done.clear();
    lane.work_time = lane.done_time = {};
  }
  machine.process->kill_process();
}

void Cluster::restart_monitor(MonitorId id, Damage damage, std::size_t image) {
  kill_monitor(id);
  Machine& machine = machines_[id];
  if (damage == Damage::empty) machine.process->erase_disk();
  if (damage == Damage::stale) machine.process->restore_disk_image(image);
  machine.is_foreign &= damage == Damage::none;
  machine.has_old_disk &= damage == Damage::none;
  start_monitor(id, damage);
}

void Cluster::upgrade_monitors() {
  if (!std::exchange(settings.is_earlier_release, false)) return;
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    if (is_running(id) && !is_foreign(id)) restart_monitor(id);
  }
}

void Cluster::reinstate_image(MonitorId id, std::size_t image) {
  reboot_machine(id);
  get_process(id).restore_disk_image(image);
  get_process(id).accept_lost_writes();
  start_monitor(id, Damage::stale);
}

void Cluster::reboot_machine(MonitorId id) {
  kill_monitor(id);
  if (scheduler.trace) scheduler.trace(fmt::format("machine {} reboots", id));
  get_process(id).write_marker = 0;
  checker.observe_reboot(id);
}

void Cluster::start_on_copied_disk(MonitorId id, MonitorId source) {
  kill_monitor(id);
  get_process(id).copy_disk_from(get_process(source));
  machines_[id].is_foreign = false;
  start_monitor(id, Damage::stale);
}

void Cluster::start_foreign_monitor(MonitorId id, MonitorSet other_ids) {
  kill_monitor(id);
  if (scheduler.trace) scheduler.trace(fmt::format("machine {} forms a separate cluster", id));
  get_process(id).initialize_disk(make_membership(other_ids.set(get_monitor_id(id))));
  machines_[id].is_foreign = true;
  start_monitor(id, Damage::none);
}

void Cluster::initialize_again(MonitorSet skipped) {
  if (scheduler.trace) scheduler.trace("second init, except on " + skipped.to_string());
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    machines_[id].is_foreign = machines_[id].has_old_disk = skipped[id];
    if (!is_in_use(id) || skipped[id]) continue;
    kill_monitor(id);
  }
  checker.forget_history();
  MonitorId source_id = 0;
  while (skipped[is_in_use(source_id) ? source_id : source_id + get_name_count()]) ++source_id;
  for (MonitorId id = 0; id < get_machine_count(); ++id) {
    if (!is_in_use(id) || skipped[id]) continue;
    reboot_machine(id);
    start_monitor(id, initialize_disk(id, checker.get_members().voters, source_id));
  }
}

void Cluster::restart_on_old_disk(MonitorId id) {
  kill_monitor(id);
  get_process(id).restore_disk_image(get_image_count(id) - 1);
  machines_[id].is_foreign = machines_[id].has_old_disk = true;
  checker.observe_start(id, Damage::empty);
  start_monitor(id, Damage::stale);
}

void Cluster::retire_machine(MonitorId id) {
  kill_monitor(id);
  if (scheduler.trace) scheduler.trace(fmt::format("machine {} is retired", id));
  machines_[id].is_in_use = false;
  checker.observe_retirement(id);
}

void Cluster::start_monitor(MonitorId id, Damage damage) {
  Machine& machine = machines_[id];
  if (scheduler.trace) {
    constexpr std::array kDiskNames = {"its own", "an empty", "a stale"};
    scheduler.trace(
        fmt::format("monitor {} starts on {} disk", id, kDiskNames[static_cast<std::size_t>(damage)]));
  }
  if (!machine.is_foreign) checker.observe_start(id, damage);
  machine.is_in_use = machine.is_running = true;
  machine.was_disk_full = machine.is_disk_full;
  machine.process->set_disk_full(machine.is_disk_full);
  // A new disk refuses a configured list of which it omits a majority.
  const bool omits_spares =
      get_monitor_id(id) < settings.monitor_count && settings.spare_count > settings.monitor_count;
  const MonitorSet correct_list = select_first(omits_spares ? settings.monitor_count : get_name_count());
  machine.process->start_process(make_membership(has_edited_list(id) ? machine.edited_list : correct_list));
  schedule_tick(id);
  if (!machine.process->has_failed()) observe_step(id);
  finish_step(id);
}

void Cluster::report_disconnect(MonitorId observer, MonitorId peer) {
  if (get_monitor_id(observer) == peer) return;
  deliver_input(observer, [this, observer, peer] { get_process(observer).handle_disconnect(peer); });
}

void Cluster::resume_monitor(MonitorId id) {
  Machine& machine = machines_[id];
  if (!std::exchange(machine.is_paused, false)) return;
  // The tick comes first, as when a timer fires before the sockets are read.
  deliver_input(id, [&machine] { machine.process->handle_tick(); });
  while (!machine.paused_inputs.empty())
    deliver_input(id, [&machine] { run_first_task(machine.paused_inputs); });
}

void Cluster::set_disk_full(MonitorId id, bool is_full) {
  machines_[id].is_disk_full = is_full;
  machines_[id].was_disk_full |= is_full;
  get_process(id).set_disk_full(is_full);
}

void Cluster::fail_next_sync(MonitorId id, bool is_data_kept) {
  if (scheduler.trace) scheduler.trace(fmt::format("the next fdatasync of monitor {} fails", id));
  get_process(id).fail_next_sync(is_data_kept);
}

std::size_t Cluster::save_disk_image(MonitorId id) {
  if (is_foreign(id)) return machines_[id].image_count - 1;
  get_process(id).save_disk_image();
  if (is_leading(id) && get_process(id).get_replica().get_committed_membership().count_voters() == 1)
    machines_[id].only_voter_images.push_back(machines_[id].image_count);
  return machines_[id].image_count++;
}

}  // namespace seqlink::monitor_simulation
