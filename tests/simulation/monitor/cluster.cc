#include "simulation/monitor/cluster.h"

#include <fmt/core.h>

#include <utility>

namespace seqlink::monitor_simulation {
namespace {

using consensus::Role;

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
      checker(scheduler, get_monitor_count()),
      machines_(get_monitor_count()) {
  for (MonitorId id = 0; id < get_monitor_count(); ++id) {
    machines_[id].process = workload.create_process(*this, id);
    save_disk_image(id);
    restart_monitor(id);
  }
}

Cluster::~Cluster() {
  scheduler.trace = nullptr;
  for (MonitorId id = 0; id < get_monitor_count(); ++id) kill_monitor(id);
}

consensus::ReplicaStatus Cluster::get_status(MonitorId id) const {
  return machines_[id].process->get_replica().get_status();
}

std::optional<MonitorId> Cluster::find_leader() const {
  std::optional<MonitorId> leader;
  for (MonitorId id = 0; id < get_monitor_count(); ++id) {
    if (!is_running(id) || get_status(id).role != Role::leader) continue;
    if (!leader || get_status(id).term > get_status(*leader).term) leader = id;
  }
  return leader;
}

bool Cluster::has_converged(consensus::LogIndex index) const {
  return std::ranges::all_of(machines_, [index](const Machine& machine) {
    return !machine.is_running || (machine.process->get_store_summary().applied.index >= index &&
                                   machine.process->get_replica().get_status().role != Role::recovering);
  });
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
  if (!process.has_failed()) {
    return checker.observe_step(id, process.get_replica().get_status(), process.get_store_summary());
  }
  if (!machines_[id].was_disk_full) {
    scheduler.report_violation(fmt::format("unexpected_stop: monitor {} stopped on a working disk", id));
  }
  ++checker.coverage.failed_write_count;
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
                                std::function<void()> done) {
  Machine& machine = machines_[id];
  Lane& lane = machine.lanes.at(lane_number);
  const auto draw_latency = [this] {
    const int factor = scheduler.draw_chance(settings.disk_stall_per_mille) ? 50 : 1;
    return scheduler.draw_duration(factor * settings.max_disk_latency / 2);
  };
  // A crash can fall before the write, or between the write and the report of it.
  lane.work_time = std::max(lane.work_time, scheduler.get_time()) + draw_latency();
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
  if (scheduler.trace) {
    constexpr std::array kDiskNames = {"its own", "an empty", "a stale"};
    scheduler.trace(
        fmt::format("monitor {} starts on {} disk", id, kDiskNames[static_cast<std::size_t>(damage)]));
  }
  checker.observe_start(id, damage);
  machine.is_running = true;
  machine.was_disk_full = machine.is_disk_full;
  machine.process->set_disk_full(machine.is_disk_full);
  machine.process->start_process();
  schedule_tick(id);
  if (!machine.process->has_failed()) {
    checker.observe_step(id, get_status(id), machine.process->get_store_summary());
  }
  finish_step(id);
}

void Cluster::report_disconnect(MonitorId observer, MonitorId peer) {
  if (observer == peer) return;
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

std::size_t Cluster::save_disk_image(MonitorId id) {
  get_process(id).save_disk_image();
  return machines_[id].image_count++;
}

}  // namespace seqlink::monitor_simulation
