#include "simulation/cluster/world.h"

#include <algorithm>

#include "cluster/observer_selection.h"
#include "common/assert.h"
#include "map/timing.h"
#include "seqlink/log.h"

namespace seqlink::cluster::simulation {

using map::MapEntry;

namespace {

bool is_up_and_working(const MapEntry& entry) { return entry.state == DaemonState::up && !entry.is_stalled; }

}  // namespace

std::optional<std::size_t> Topology::find_zone(std::size_t host_index) const {
  for (std::size_t zone = 0; zone < zone_host_counts.size(); ++zone) {
    if (host_index < zone_host_counts[zone]) return zone;
    host_index -= zone_host_counts[zone];
  }
  return hosts_per_zone == 0 ? std::nullopt : std::optional(host_index / hosts_per_zone);
}

World::World(std::uint64_t seed, const Topology& topology)
    : environment_(seed),
      topology_(topology),
      records_(topology.host_count * topology.daemons_per_host),
      entries_(records_.size()),
      monitors_(environment_, topology.monitor_count) {
  if (std::getenv("SEQLINK_LOG") == nullptr) set_log_level(LogLevel::off);
  monitors_.is_port_refusing = [this](Machine monitor, const Address& address) {
    return std::ranges::any_of(slots_, [&](const DaemonSlot& slot) {
      return environment_.can_connect(monitor, slot.machine) && !slot.processes.empty() &&
             slot.processes.back()->is_port_refusing(address);
    });
  };
  for (std::size_t index = 0; index < records_.size(); ++index) {
    const std::size_t host_index = index / topology.daemons_per_host;
    slots_.push_back({.index = index,
                      .name = fmt::format("daemon.{}", index),
                      .host = fmt::format("host.{}", host_index),
                      .machine = topology.monitor_count + host_index,
                      .has_client_address = topology.has_client_network});
    if (topology.hosts_per_rack != 0)
      slots_.back().labels["rack"] = fmt::format("rack.{}", host_index / topology.hosts_per_rack);
    if (const auto zone = topology.find_zone(host_index))
      slots_.back().labels["zone"] = fmt::format("zone.{}", *zone);
    for (std::size_t peer_index = 0; peer_index < index; ++peer_index) {
      if (environment_.draw_index(100) >= topology.peer_percent) continue;
      slots_[index].peer_indexes.push_back(peer_index);
      slots_[peer_index].peer_indexes.push_back(index);
      for (const auto& [from, to] : {std::pair(index, peer_index), std::pair(peer_index, index)}) {
        if (environment_.draw_index(100) >= topology.traffic_percent)
          slots_[from].idle_peer_indexes.insert(to);
      }
    }
  }
}

void World::run_step() {
  environment_.advance_time();
  while (!actions_.empty() && actions_.begin()->first <= environment_.get_time()) {
    actions_.extract(actions_.begin()).mapped()();
  }
  monitors_.run_step();
  if (!monitors_.can_commit()) no_quorum_time_ = environment_.get_time();
  const auto& history = monitors_.get_history();
  if (checked_epoch_ + 1 < history.size()) {
    for (const DaemonSlot& slot : slots_) entries_[slot.index] = get_map().find_entry(slot.name);
  }
  for (; checked_epoch_ + 1 < history.size(); ++checked_epoch_) {
    record_flag_evidence();
    check_flags(history[checked_epoch_], history[checked_epoch_ + 1]);
    for (const auto& [name, entry] : history[checked_epoch_ + 1].get_entries()) {
      if (entry.state_epoch.value > checked_epoch_)
        check_transition(history[checked_epoch_].find_entry(name), entry);
    }
  }
  for (const DaemonSlot& slot : slots_) {
    for (const auto& process : slot.processes) process->run_step();
  }
  if ((environment_.get_time() - kStartTime) % kSampleInterval == Duration::zero()) check_detection();
}

bool World::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = environment_.get_time() + timeout;
  while (!environment_.get_violation()) {
    if (predicate()) return true;
    if (environment_.get_time() >= deadline) break;
    run_step();
  }
  return false;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void World::require_convergence() {
  if (run_until([&] { return !find_unconverged_daemon(); }, kLivenessBound)) return;
  environment_.require_invariant(false, "no convergence in 10 s: {}", find_unconverged_daemon().value_or(""));
}

std::optional<std::string> World::find_unconverged_daemon() const {
  for (const DaemonSlot& slot : slots_) {
    const MapEntry* entry = get_map().find_entry(slot.name);
    const DaemonProcess* process = entry == nullptr ? nullptr : find_process(*entry);
    if (std::ranges::none_of(slot.processes, &DaemonProcess::is_alive)) {
      if (entry != nullptr && entry->state == DaemonState::up) return slot.name + " is dead and up";
      continue;
    }
    if (process == nullptr || !process->is_alive()) return slot.name + " has not booted";
    if (entry->state != DaemonState::up || entry->is_stalled) return slot.name + " is not up";
    if (entry->is_unresponsive) return slot.name + " is unresponsive";
    if (entry->address.port != process->get_port()) return slot.name + " has another port in the map";
    if (process->get_map().get_epoch() != get_map().get_epoch()) return slot.name + " has an old map";
    for (const auto& other : slot.processes) {
      if (other.get() == process || !other->is_alive() || other->get_state() == MemberState::retired)
        continue;
      return slot.name + " has a second process that is not retired";
    }
    for (const std::size_t peer_index : slot.peer_indexes) {
      const MapEntry* peer = entries_[peer_index];
      if (peer == nullptr || peer->state != DaemonState::up) continue;
      if (process->get_connected_duration(peer_index, *peer) > Duration::zero()) continue;
      return fmt::format("{} has no connection to {}", slot.name, peer->name);
    }
  }
  if (!unverified_names_.empty()) return unverified_names_.front() + " is unverified";
  return std::nullopt;
}

const DaemonProcess* World::find_process(const MapEntry& entry) const {
  for (const auto& process : slots_[parse_name_index(entry.name)].processes) {
    if (process->is_process_of(entry)) return process.get();
  }
  return nullptr;
}

const MapEntry& World::get_entry(std::size_t index) const {
  SEQLINK_ASSERT(entries_.at(index) != nullptr);
  return *entries_[index];
}

std::size_t World::count_changes(StateCause cause) const {
  const auto found = change_counts_.find(cause);
  return found == change_counts_.end() ? 0 : found->second;
}

void World::check_transition(const MapEntry* previous, const MapEntry& entry) {
  environment_.write_trace("{} is {}, cause {}", entry.name, to_string(entry.state), to_string(entry.cause));
  ++change_counts_[entry.cause];
  DaemonRecord& record = records_[parse_name_index(entry.name)];
  if (entry.state == DaemonState::up) record.up_time = record.last_running_time = environment_.get_time();
  if (entry.state == DaemonState::down) record.down_time = environment_.get_time();
  environment_.require_invariant(!entry.is_held || entry.state != DaemonState::up, "{} is held and up",
                                 entry.name);
  if (previous == nullptr) return;

  if (entry.incarnation != previous->incarnation || entry.boot_nonce != previous->boot_nonce) {
    const std::uint64_t floor =
        previous->incarnation.value + (previous->state == DaemonState::retired ? 1 : 0);
    environment_.require_invariant(entry.incarnation.value > floor,
                                   "{} booted with incarnation {}, not above {}", entry.name,
                                   entry.incarnation.value, floor);
    return;
  }
  environment_.require_invariant(previous->state != DaemonState::retired, "{} left the state retired",
                                 entry.name);
  if (std::ranges::count(kDetectedCauses, entry.cause) != 0) check_mark_down(entry);
  if (entry.cause == StateCause::down_timeout) check_retirement(*previous);
}

void World::check_mark_down(const MapEntry& entry) {
  const DaemonProcess* process = find_process(entry);
  if (process == nullptr || !process->is_alive()) return;
  const TimePoint fault_start = monitors_.get_proposal_time(entry.state_epoch) - kLivenessBound;
  const DaemonRecord& record = records_[parse_name_index(entry.name)];
  if (record.fault_end_time >= fault_start) return;
  const auto ambiguous_fault = record.ambiguous_fault_end_times.find(entry.cause);
  if (ambiguous_fault != record.ambiguous_fault_end_times.end() && ambiguous_fault->second >= fault_start)
    return;
  const TimePoint unobserved_time =
      entry.cause == StateCause::crash ? record.isolated_time : record.unreported_time;
  const bool is_lost = entry.cause == StateCause::crash || entry.cause == StateCause::silence ||
                       entry.cause == StateCause::peer_reports;
  environment_.require_invariant(is_lost && unobserved_time >= fault_start,
                                 "healthy {} was marked down, cause {}", entry.name, to_string(entry.cause));
}

void World::check_retirement(const MapEntry& previous) {
  const std::size_t index = parse_name_index(previous.name);
  const Duration down_duration = environment_.get_time() - records_[index].down_time;
  const ClusterSettings& settings = monitors_.get_history()[checked_epoch_ + 1].get_settings();
  environment_.require_invariant(
      !settings.is_in_maintenance && !settings.maintenance_hosts.contains(previous.host),
      "{} was retired under maintenance", previous.name);
  environment_.require_invariant(
      previous.state == DaemonState::down && down_duration >= settings.retirement_timeout,
      "{} was retired after {} ms down", previous.name, down_duration / 1ms);
  // A fault of the monitors can hide a peer's report. That is no excuse while they reach no daemon at all.
  const bool has_monitor_fault = environment_.get_time() - monitor_fault_end_time_ < kLivenessBound;
  const bool is_hearing_any = environment_.get_time() - monitor_contact_time_ < kLivenessBound;
  if (has_monitor_fault && (is_hearing_any || down_duration >= settings.isolated_leader_timeout)) return;
  for (const DaemonSlot& slot : slots_) {
    for (const auto& process : slot.processes) {
      environment_.require_invariant(
          slot.host == previous.host || process->get_connected_duration(index, previous) < 5s,
          "{} was retired while {} hears it", previous.name, slot.name);
    }
  }
}

void World::record_monitor_health() {
  unverified_names_.clear();
  if (!monitors_.can_commit()) return;
  const map::MapService& service = *monitors_.get_monitor(*monitors_.get_leader()).service;
  unverified_names_ = service.list_unverified_daemons();
  for (const std::string& name : service.list_unheard_daemons())
    unheard_time_ = records_[parse_name_index(name)].unheard_time = environment_.get_time();
}

// A fault of the monitors can delay a status, and a paused leader's clock stands still.
void World::extend_starvation_times() {
  const TimePoint now = environment_.get_time();
  const bool is_leader_paused =
      monitors_.get_leader() && !monitors_.get_monitor(*monitors_.get_leader()).is_running();
  for (DaemonRecord& record : records_) {
    if (now <= record.starvation_report_time) {
      record.starvation_report_time = std::max(record.starvation_report_time, monitor_fault_end_time_);
      record.starvation_belief_time =
          std::max(record.starvation_belief_time, record.starvation_report_time + map::kOverloadTimeout);
    }
    if (is_leader_paused && now <= record.starvation_belief_time) record.starvation_belief_time += 100ms;
  }
}

// Whether the leader can still believe that this daemon is short of CPU, or two others that are on its host
// or are a quarter of the cluster.
bool World::may_be_overloaded(std::size_t index, std::size_t running_count) const {
  const auto is_starved = [&](const DaemonSlot& slot) {
    return environment_.get_time() <= records_[slot.index].starvation_belief_time + kLivenessBound;
  };
  const auto count = static_cast<std::size_t>(std::ranges::count_if(slots_, is_starved));
  const auto is_starved_on_host = [&](const DaemonSlot& slot) {
    return slot.host == slots_[index].host && is_starved(slot);
  };
  return is_starved(slots_[index]) || std::ranges::count_if(slots_, is_starved_on_host) >= 2 ||
         (count >= 2 && 4 * count >= running_count);
}

void World::check_detection() {
  const TimePoint now = environment_.get_time();
  record_flag_evidence();
  record_monitor_health();
  extend_starvation_times();
  if (!is_healthy()) unhealthy_time_ = now;
  std::size_t running_count = 0;
  for (const auto& [name, entry] : get_map().get_entries()) {
    const DaemonProcess* process = find_process(entry);
    if (process == nullptr) continue;
    TimePoint& running_time = records_[parse_name_index(name)].last_running_time;
    running_time = std::max(running_time, process->get_last_step_time());
    if (!process->is_running()) continue;
    // It answers no peer until it learns that its boot is committed.
    if (process->get_state() == MemberState::booting) record_daemon_fault(parse_name_index(name), {});
    if (process->get_port() != entry.address.port) record_daemon_fault(parse_name_index(name), {});
    if (process->has_monitor_contact()) monitor_contact_time_ = now;
    ++running_count;
  }
  // The bound holds while at least half of the daemons run.
  if (2 * running_count < get_map().get_entries().size())
    monitor_fault_end_time_ = std::max(monitor_fault_end_time_, now);
  for (const auto& [name, entry] : get_map().get_entries()) {
    const DaemonRecord& record = records_[parse_name_index(name)];
    const TimePoint start = std::max(record.last_running_time, monitor_fault_end_time_);
    const bool is_late = entry.state == DaemonState::up && now - start > kLivenessBound;
    const Duration bound =
        kLivenessBound +
        (is_late && may_be_overloaded(parse_name_index(name), running_count) ? map::kOverloadTimeout : 0s);
    environment_.require_invariant(entry.state != DaemonState::up || now - start <= bound,
                                   "{} is up {} s after it stopped running", name, bound / 1s);
    environment_.require_invariant(
        !is_up_and_working(entry) ||
            now - std::max({record.last_running_time, record.unheard_time, no_quorum_time_}) <=
                kUnhealthyBound,
        "{} has not run for 15 s, and is healthy", name);
    const DaemonProcess* process = find_process(entry);
    if (process == nullptr) continue;
    const DaemonSlot& slot = slots_[parse_name_index(name)];
    record_isolation(slot, *process);
    check_stalled_messages(slot, *process);
    check_verification(slot, *process);
    for (const bool is_client_address : {false, true}) {
      if (is_client_address && !slot.has_client_address) continue;
      check_address(slot, is_client_address);
      check_address_without_sessions(slot, is_client_address);
    }
  }
}

bool World::is_healthy() const {
  return monitors_.can_commit() && environment_.get_time() - unheard_time_ >= 100ms &&
         std::ranges::all_of(get_map().get_entries(),
                             [](const auto& item) { return is_up_and_working(item.second); }) &&
         unverified_names_.empty();
}

void World::record_isolation(const DaemonSlot& slot, const DaemonProcess& process) {
  const TimePoint now = environment_.get_time();
  DaemonRecord& record = records_[slot.index];
  bool has_reporter = false;
  for (const std::size_t peer_index : slot.peer_indexes) {
    const MapEntry* peer = entries_[peer_index];
    if (peer == nullptr || process.get_connected_duration(peer_index, *peer) <= 100ms) continue;
    if (peer->host != slot.host) record.connected_time = now;
    has_reporter |= find_process(*peer)->has_monitor_contact();
    if (has_reporter && record.connected_time == now) break;
  }
  const bool is_hidden = now <= record.hidden_time + map::kStatusInterval;
  if (is_hidden && is_answering_every_host(slot)) {
    record.connected_time = now;
    has_reporter = true;
  }
  if (has_reporter || process.is_heard_by_monitors()) record.reported_time = now;
  if (is_hidden && now - record.connected_time >= 500ms) record.isolated_time = now;
  // With the 1.5 s of is_heard_by_monitors, this is about status_timeout.
  if (is_hidden && now - record.reported_time >= 1s) record.unreported_time = now;
}

// Whichever daemons of other hosts the leader relies on, they can then report an answer.
bool World::is_answering_every_host(const DaemonSlot& slot) const {
  return topology_.host_count > 1 && std::ranges::all_of(slots_, [&](const DaemonSlot& other) {
           if (other.host == slot.host) return true;
           const MapEntry* entry = entries_[other.index];
           const DaemonProcess* process = entry == nullptr ? nullptr : find_process(*entry);
           return process != nullptr && entry->state == DaemonState::up && process->is_running() &&
                  process->has_monitor_contact() && process->can_open_connection(slot.index, false);
         });
}

// One of the two ends must show it.
void World::check_stalled_messages(const DaemonSlot& slot, const DaemonProcess& process) {
  const TimePoint latest_start = environment_.get_time() - kUnhealthyBound;
  const auto was_unhealthy = [&](std::size_t index) {
    return std::max({no_quorum_time_, records_[index].up_time, records_[index].unheard_time}) > latest_start;
  };
  if (was_unhealthy(slot.index)) return;
  for (const std::size_t peer_index : slot.peer_indexes) {
    if (process.get_message_wait(peer_index) <= kUnhealthyBound || was_unhealthy(peer_index)) continue;
    const MapEntry* peer = entries_[peer_index];
    environment_.require_invariant(
        peer == nullptr || !is_up_and_working(*peer) || !is_up_and_working(get_entry(slot.index)),
        "a message from {} to {} has waited for 15 s, and both are healthy", slot.name,
        slots_[peer_index].name);
  }
}

// No fault of another process makes a daemon unverified whose addresses answer every host.
void World::check_verification(const DaemonSlot& slot, const DaemonProcess& process) {
  const TimePoint now = environment_.get_time();
  DaemonRecord& record = records_[slot.index];
  const auto is_reaching = [&](const DaemonSlot& other) {
    return other.processes.empty() || (other.processes.back()->can_open_connection(slot.index, false) &&
                                       other.processes.back()->can_open_connection(slot.index, true));
  };
  if (!process.is_running() || !std::ranges::all_of(slots_, is_reaching)) record.unreachable_time = now;
  environment_.require_invariant(
      now - std::max(record.unreachable_time, record.fault_end_time) <= kLivenessBound ||
          std::ranges::count(unverified_names_, slot.name) == 0,
      "{} has answered every host for 10 s, and is unverified", slot.name);
}

bool World::has_neighbor_with_route(const DaemonSlot& slot, bool is_client_address) const {
  return std::ranges::any_of(get_map().get_entries(), [&](const auto& item) {
    const DaemonProcess* process = find_process(item.second);
    // A probe from the daemon's own host, such as its own, passes no network.
    return process != nullptr && item.second.host != slot.host &&
           (is_client_address ? process->has_reached_client_address(slot.host)
                              : process->has_reached_network(false)) &&
           std::ranges::count(select_neighbors(item.second, get_map()), slot.name, &MapEntry::name) > 0;
  });
}

// It takes one neighbor that has shown its route to that address, or other hosts whose daemons all have.
TimePoint World::update_answer_time(const DaemonSlot& slot, bool is_client_address) {
  TimePoint& answer_time = records_[slot.index].answer_times.at(is_client_address ? 1 : 0);
  bool may_get_answer = topology_.host_count == 1;
  bool may_lack_route = false;
  for (const DaemonSlot& other : slots_) {
    if (may_get_answer) break;
    if (other.machine == slot.machine) continue;
    const MapEntry* entry = entries_[other.index];
    const DaemonProcess* process = entry == nullptr ? nullptr : find_process(*entry);
    may_get_answer = process == nullptr || (slot.mute_listener_count == 0 &&
                                            process->can_open_connection(slot.index, is_client_address));
    may_lack_route |=
        process != nullptr && (is_client_address ? process->has_always_missed_client_addresses(slot.host)
                                                 : !process->has_reached_network(false));
  }
  if (slot.mute_listener_count == 0 &&
      (may_get_answer || (may_lack_route && !has_neighbor_with_route(slot, is_client_address))))
    answer_time = environment_.get_time();
  return answer_time;
}

void World::check_address_without_sessions(const DaemonSlot& slot, bool is_client_address) {
  const TimePoint now = environment_.get_time();
  const TimePoint answer_time = update_answer_time(slot, is_client_address);
  environment_.require_invariant(
      now - std::max({answer_time, unhealthy_time_, records_[slot.index].up_time}) <= kUnhealthyBound,
      "no host has had an answer at the {} of {} for 15 s, and the cluster is healthy",
      is_client_address ? "client address" : "address", slot.name);
}

// Here only the hosts that have a session with the daemon count.
void World::check_address(const DaemonSlot& slot, bool is_client_address) {
  const TimePoint now = environment_.get_time();
  TimePoint& reachable_time = records_[slot.index].reachable_times.at(is_client_address ? 1 : 0);
  bool has_observer = false;
  for (const std::size_t peer_index : slot.peer_indexes) {
    if (slots_[peer_index].machine == slot.machine || slots_[peer_index].processes.empty()) continue;
    const DaemonProcess& peer = get_process(peer_index);
    if (peer.can_open_connection(slot.index, is_client_address)) {
      reachable_time = now;
      return;
    }
    reachable_time = std::max(reachable_time, records_[peer_index].up_time);  // Its evidence restarts.
    has_observer |= peer.is_observing(slot.index) &&
                    peer.get_connected_duration(slot.index, get_entry(slot.index)) > 0s &&
                    (!is_client_address || peer.has_reached_network(true));
  }
  if (!has_observer) reachable_time = now;
  const TimePoint start =
      std::max({reachable_time, no_quorum_time_, unheard_time_, records_[slot.index].up_time});
  environment_.require_invariant(now - start <= kUnhealthyBound || !is_healthy(),
                                 "no peer has reached the {} of {} for 15 s, and the cluster is healthy",
                                 is_client_address ? "client address" : "address", slot.name);
}

}  // namespace seqlink::cluster::simulation
