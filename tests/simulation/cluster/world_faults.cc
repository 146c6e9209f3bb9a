#include <algorithm>

#include "map/timing.h"
#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {

using map::proto::AdminRequest;

namespace {

// The causes for which the host at the other end of the fault could be down, if the fault were its own.
std::vector<StateCause> list_apparent_causes(const HostFault& fault) {
  const bool is_outgoing = fault.direction != Direction::incoming;
  switch (fault.kind) {
    case PathFault::all_packets:
      return {StateCause::peer_reports, StateCause::no_progress, StateCause::unreachable_address};
    case PathFault::large_packets:  // Data that cannot pass also blocks the keepalives behind it.
      return {StateCause::no_progress, StateCause::peer_reports};
    case PathFault::client_packets:
      return {StateCause::unreachable_address};
    case PathFault::dropped_dials:
    case PathFault::rejected_dials:
    case PathFault::client_dials:
      if (!is_outgoing) return {};
      // A session that has lost its connection is silent, unless the other end can dial.
      if (fault.kind == PathFault::client_dials || fault.direction != Direction::both)
        return {StateCause::unreachable_address};
      return {StateCause::unreachable_address, StateCause::peer_reports};
    case PathFault::bandwidth:
      break;
  }
  return {};
}

}  // namespace

void World::schedule_action(Duration delay, std::function<void()> action) {
  actions_.emplace(environment_.get_time() + delay, std::move(action));
}

void World::record_daemon_fault(std::size_t index, Duration duration) {
  TimePoint& end_time = records_[index].fault_end_time;
  end_time = std::max(end_time, environment_.get_time() + duration);
}

void World::record_monitor_fault(Duration duration) {
  monitor_fault_end_time_ = std::max(monitor_fault_end_time_, environment_.get_time() + duration);
  // A daemon whose connection has just closed cannot tell the leader of its return.
  for (DaemonRecord& record : records_) {
    if (record.hidden_time + map::kStatusInterval >= environment_.get_time())
      record.hidden_time = std::max(record.hidden_time, monitor_fault_end_time_);
  }
}

void World::start_all_daemons() {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    schedule_action(environment_.draw_duration({}, 1s), [this, index] { start_daemon(index); });
  }
  run_for(1s + kStep);
}

void World::start_daemon(std::size_t index, Disk disk) {
  DaemonSlot& slot = slots_[index];
  if (disk == Disk::empty) slot.stored_incarnation = {};
  if (disk == Disk::old && slot.stored_incarnation.value > 0) --slot.stored_incarnation.value;
  slot.processes.push_back(std::make_unique<DaemonProcess>(environment_, monitors_, slots_, index));
}

void World::kill_daemon(std::size_t index, bool is_power_loss) {
  record_flag_evidence();  // It may have reported a peer since the last sample.
  for (const auto& process : slots_[index].processes) process->kill_process(is_power_loss);
}

void World::pause_daemon(std::size_t index, Duration duration) {
  record_flag_evidence();  // As in kill_daemon.
  record_daemon_fault(index, duration);
  DaemonProcess* process = &get_process(index);
  process->add_pause(1);
  schedule_action(duration, [process] { process->add_pause(-1); });
}

void World::starve_daemon(std::size_t index, Duration duration) {
  pause_daemon(index, duration);
  get_process(index).add_run_queue_wait(duration);
  TimePoint& report_time = records_[index].starvation_report_time;
  report_time = std::max(report_time, environment_.get_time() + duration + 15s);
}

void World::record_host_fault(std::size_t host_index, Duration duration) {
  for (const DaemonSlot& slot : slots_) {
    if (slot.machine == topology_.monitor_count + host_index) record_daemon_fault(slot.index, duration);
  }
}

// If hosts A and B fail in the same way toward C, and not toward all hosts, the same matrix describes a fault
// of C toward A and B. OnlyHostsOfASmallestExplanationAreDown checks the choice between such explanations.
void World::record_partial_fault(const HostFault& fault, std::size_t other_host, Duration duration) {
  const auto other_count =
      std::ssize(fault.other_hosts) - std::ranges::count(fault.other_hosts, fault.host_index);
  if (other_host == fault.host_index || std::cmp_equal(other_count + 1, topology_.host_count)) return;
  const TimePoint now = environment_.get_time();
  for (const StateCause cause : list_apparent_causes(fault)) {
    std::map<std::size_t, TimePoint>& end_times = partial_fault_end_times_[{other_host, cause}];
    end_times[fault.host_index] = std::max(end_times[fault.host_index], now + duration);
    for (const auto& [third_host, end_time] : end_times) {
      if (third_host == fault.host_index || end_time < now) continue;
      for (const DaemonSlot& slot : slots_) {
        if (slot.machine != topology_.monitor_count + other_host) continue;
        TimePoint& time = records_[slot.index].ambiguous_fault_end_times[cause];
        time = std::max(time, std::min(now + duration, end_time));
      }
    }
  }
}

void World::add_path_fault(PathFault kind, Machine from, Machine to, Duration duration) {
  if (from == to) return;
  environment_.add_fault(kind, from, to, 1);
  schedule_action(duration, [=, this] { environment_.add_fault(kind, from, to, -1); });
}

void World::add_host_fault(const HostFault& fault, Duration duration) {
  const Machine machine = topology_.monitor_count + fault.host_index;
  for (std::size_t other_host = 0; other_host < topology_.host_count; ++other_host) {
    if (!fault.other_hosts.empty() && std::ranges::count(fault.other_hosts, other_host) == 0) continue;
    const Machine other = topology_.monitor_count + other_host;
    if (fault.direction != Direction::incoming) add_path_fault(fault.kind, machine, other, duration);
    if (fault.direction != Direction::outgoing) add_path_fault(fault.kind, other, machine, duration);
    if (!fault.other_hosts.empty()) record_partial_fault(fault, other_host, duration);
  }
  record_host_fault(fault.host_index, duration);
}

void World::cut_machines(Machine machine, Machine first, Machine end, Duration duration, bool is_one_way) {
  for (Machine other = first; other < end; ++other) {
    add_path_fault(PathFault::all_packets, machine, other, duration);
    if (!is_one_way) add_path_fault(PathFault::all_packets, other, machine, duration);
  }
}

void World::cut_host(std::size_t host_index, Scope scope, Duration duration, bool is_one_way) {
  const Machine machine = topology_.monitor_count + host_index;
  if (scope != Scope::peers) {
    cut_machines(machine, 0, topology_.monitor_count, duration, is_one_way);
    record_monitor_fault(duration);
    for (const DaemonSlot& slot : slots_) {
      TimePoint& hidden_time = records_[slot.index].hidden_time;
      if (slot.machine == machine) hidden_time = std::max(hidden_time, environment_.get_time() + duration);
    }
  }
  if (scope == Scope::monitors) return;
  add_host_fault({.host_index = host_index, .direction = is_one_way ? Direction::outgoing : Direction::both},
                 duration);
}

void World::cut_hosts_apart(std::size_t first_host, std::size_t second_host, Duration duration) {
  add_host_fault({.host_index = first_host, .other_hosts = {second_host}}, duration);
  record_host_fault(second_host, duration);
}

void World::cut_host_group(std::size_t host_count, Duration duration) {
  const Machine first_other = topology_.monitor_count + host_count;
  for (Machine machine = topology_.monitor_count; machine < first_other; ++machine)
    cut_machines(machine, first_other, topology_.get_machine_count(), duration, false);
  for (const DaemonSlot& slot : slots_) {
    if (slot.machine < first_other) record_daemon_fault(slot.index, duration);
  }
}

void World::cut_host_groups_apart(const std::vector<std::size_t>& first_hosts,
                                  const std::vector<std::size_t>& second_hosts, Duration duration) {
  std::set<std::optional<std::size_t>> zones;
  for (const std::size_t first : first_hosts) {
    for (const std::size_t second : second_hosts) {
      const Machine machine = topology_.monitor_count + second;
      cut_machines(topology_.monitor_count + first, machine, machine + 1, duration, false);
      zones.insert({topology_.find_zone(first), topology_.find_zone(second)});
    }
  }
  for (const DaemonSlot& slot : slots_) {
    if (!zones.contains(topology_.find_zone(slot.machine - topology_.monitor_count))) continue;
    record_daemon_fault(slot.index, duration);
    records_[slot.index].zone_cut_end_time = environment_.get_time() + duration;
  }
}

void World::cut_zone_monitors_apart(std::size_t first_zone, std::size_t second_zone, Duration duration) {
  const auto get_zone = [this](Machine machine) {
    return machine < topology_.monitor_count ? machine % 3
                                             : topology_.find_zone(machine - topology_.monitor_count).value();
  };
  for (Machine monitor = 0; monitor < topology_.monitor_count; ++monitor) {
    for (Machine other = monitor + 1; other < topology_.get_machine_count(); ++other) {
      if (std::set{get_zone(monitor), get_zone(other)} == std::set{first_zone, second_zone})
        cut_machines(monitor, other, other + 1, duration, false);
    }
  }
  record_monitor_fault(duration);
}

void World::cut_zones_apart(std::size_t first_zone, std::size_t second_zone, Duration duration) {
  for (std::size_t first = 0; first < topology_.host_count; ++first) {
    for (std::size_t second = 0; second < topology_.host_count; ++second) {
      const Machine other = topology_.monitor_count + second;
      if (topology_.find_zone(first) == first_zone && topology_.find_zone(second) == second_zone)
        cut_machines(topology_.monitor_count + first, other, other + 1, duration, false);
    }
  }
  cut_zone_monitors_apart(first_zone, second_zone, duration);
  for (const DaemonSlot& slot : slots_) {
    const auto zone = topology_.find_zone(slot.machine - topology_.monitor_count);
    if (zone == first_zone || zone == second_zone) record_daemon_fault(slot.index, duration);
  }
}

void World::increment_for(int& fault_count, Duration duration) {
  ++fault_count;
  schedule_action(duration, [&fault_count] { --fault_count; });
}

void World::reject_host_dials(std::size_t host_index, Duration duration) {
  const Machine machine = topology_.monitor_count + host_index;
  for (Machine other = topology_.monitor_count; other < topology_.get_machine_count(); ++other)
    add_path_fault(PathFault::rejected_dials, machine, other, duration);
  for (const DaemonSlot& slot : slots_) {
    if (slot.machine != machine) continue;
    for (const auto& process : slot.processes) process->abort_connections();
  }
}

void World::make_address_wrong(std::size_t index, Duration duration) {
  record_daemon_fault(index, duration);
  increment_for(slots_[index].wrong_address_count, duration);
}

void World::slow_down_daemon(std::size_t index, Duration duration) {
  TimePoint& end_time = records_[index].slowness_end_time;
  end_time = std::max(end_time, environment_.get_time() + duration);
  increment_for(slots_[index].slowness_count, duration);
}

void World::mute_listeners(std::size_t index, Duration duration) {
  record_daemon_fault(index, duration);
  increment_for(slots_[index].mute_listener_count, duration);
  // The listeners answer at once, even if the next fault begins before the next check (seed 5040756).
  schedule_action(duration, [this, index] {
    for (const bool is_client_address : {false, true}) update_answer_time(slots_[index], is_client_address);
  });
}

// The monitors take the close as their latest evidence until the daemon reaches one of them again.
void World::abort_connections(std::size_t index) {
  get_process(index).abort_connections();
  get_process(index).abort_monitor_connections();
  records_[index].hidden_time =
      std::max({records_[index].hidden_time, environment_.get_time(), monitor_fault_end_time_});
}

void World::refuse_certificate(std::size_t index) {
  record_daemon_fault(index, 24h);
  slots_[index].is_certificate_refused = true;
  get_process(index).abort_monitor_connections();
}

void World::fill_disk(std::size_t index, Duration duration) {
  increment_for(slots_[index].full_disk_count, duration);
}

void World::change_settings(const AdminRequest& request) {
  const auto is_confirmed = std::make_shared<bool>();
  monitors_.get_monitor(monitors_.get_leader().value())
      .service->handle_admin_request(
          "admin.0#1", request, environment_.get_time(),
          [is_confirmed](const Result<map::proto::AdminReply>& reply) { *is_confirmed = reply.has_value(); });
  environment_.require_invariant(run_until([&] { return *is_confirmed; }, 1s),
                                 "a change of the settings failed");
}

void World::restart_monitor(Machine index, Duration downtime, bool is_wiped) {
  record_monitor_fault(downtime);
  monitors_.kill_monitor(index);
  schedule_action(downtime, [=, this] { monitors_.start_monitor(index, is_wiped); });
}

void World::pause_monitor(Machine index, Duration duration) {
  record_monitor_fault(duration);
  ++monitors_.get_monitor(index).pause_count;
  schedule_action(duration, [index, this] { --monitors_.get_monitor(index).pause_count; });
}

void World::cut_monitor(Machine index, Scope scope, Duration duration, bool is_one_way) {
  record_monitor_fault(duration);
  cut_machines(index, scope == Scope::peers ? topology_.monitor_count : 0,
               scope == Scope::monitors ? topology_.monitor_count : topology_.get_machine_count(), duration,
               is_one_way);
}

void World::send_admin_request(AdminRequest::Operation operation, const std::vector<std::size_t>& indexes) {
  const auto leader = monitors_.get_leader();
  if (!leader || !monitors_.get_monitor(*leader).is_running()) return;
  AdminRequest request;
  request.set_operation(operation);
  for (const std::size_t index : indexes) request.add_names(slots_[index].name);
  DaemonState expected = operation == AdminRequest::RETIRE ? DaemonState::retired : DaemonState::down;
  if (operation == AdminRequest::RELEASE) expected = DaemonState::up;  // Any state.
  const auto check_reply =
      [=, this, request_epoch = get_map().get_epoch()](const Result<map::proto::AdminReply>& reply) {
        if (!reply) return;
        environment_.require_invariant(reply->epoch() >= request_epoch.value,
                                       "an answer from the old epoch {}", reply->epoch());
        for (const std::string& name : request.names()) {
          const map::MapEntry* entry = monitors_.get_history().at(reply->epoch()).find_entry(name);
          environment_.require_invariant(entry != nullptr && entry->state >= expected,
                                         "{} is not {} at the confirmed epoch {}", name, to_string(expected),
                                         reply->epoch());
        }
      };
  monitors_.get_monitor(*leader).service->handle_admin_request("admin.0#1", request, environment_.get_time(),
                                                               check_reply);
}

}  // namespace seqlink::cluster::simulation
