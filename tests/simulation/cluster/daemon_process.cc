#include "simulation/cluster/daemon_process.h"

#include <algorithm>

#include "common/client_id.h"

namespace seqlink::cluster::simulation {
namespace {

constexpr Duration kPeerStep = 5 * kStep;
// Every process starts on the same port, as after a power cycle.
constexpr std::uint16_t kFirstPort = 7000;

}  // namespace

std::size_t parse_name_index(std::string_view name) {
  std::size_t index = 0;
  for (const char digit : name.substr(name.rfind('.') + 1))
    index = 10 * index + static_cast<std::size_t>(digit - '0');
  return index;
}

DaemonProcess::DaemonProcess(Environment& environment, MonitorGroup& monitors, std::deque<DaemonSlot>& slots,
                             std::size_t index)
    : environment_(environment),
      monitors_(monitors),
      slots_(slots),
      slot_(slots[index]),
      boot_nonce_(environment.draw_number()),
      incarnation_(take_incarnation({})),
      port_(kFirstPort),
      peers_(slots.size()),
      has_traffic_(slots.size(), true),
      agent_(make_agent_config(), *this, get_local_time()) {
  for (const std::size_t peer_index : slot_.idle_peer_indexes) has_traffic_.at(peer_index) = false;
  for (const std::size_t peer_index : slot_.peer_indexes) {
    peers_[peer_index].is_open = true;
    reset_session(peer_index);
  }
}

// The wall clock has a resolution of a minute here, so that an old disk often reuses a number.
Incarnation DaemonProcess::take_incarnation(Incarnation floor) {
  const auto wall_clock = static_cast<std::uint64_t>(
      (environment_.get_time().time_since_epoch() + slot_.wall_clock_offset) / 1min);
  slot_.stored_incarnation = {std::max({slot_.stored_incarnation.value + 1, floor.value + 1, wall_clock})};
  return slot_.stored_incarnation;
}

AgentConfig DaemonProcess::make_agent_config() {
  AgentConfig config{.name = slot_.name,
                     .host = slot_.host,
                     .address = get_address(),
                     .incarnation = incarnation_,
                     .boot_nonce = boot_nonce_,
                     .stall_threshold = 10s,
                     .labels = slot_.labels};
  if (slot_.has_client_address)
    config.client_address = {fmt::format("10.1.0.{}", slot_.index % 256), kFirstPort};
  for (Machine index = 0; index < monitors_.get_count(); ++index) {
    const auto offset = static_cast<std::ptrdiff_t>(environment_.draw_index(index + 1));
    config.monitor_names.insert(config.monitor_names.begin() + offset, monitors_.get_monitor(index).name);
  }
  return config;
}

void DaemonProcess::kill_process(bool is_power_loss) {
  is_alive_ = false;
  has_closed_sockets_ = !is_power_loss;
  if (has_closed_sockets_) abort_monitor_connections();
}

void DaemonProcess::abort_monitor_connections() {
  for (const auto& [monitor_index, session] : monitor_sessions_) {
    if (!std::exchange(session->is_connected, false)) continue;
    SimulatedMonitor& monitor = monitors_.get_monitor(monitor_index);
    agent_.handle_connection_change(monitor.name, false, get_local_time());
    if (monitor.is_running()) monitor.check_connection(*session);
  }
}

void DaemonProcess::add_pause(int count) {
  pause_count_ += count;
  last_pause_end_ = get_local_time();
}

void DaemonProcess::set_worker_state(WorkerState state) {
  if (std::exchange(worker_state_, state) == WorkerState::idle) worker_busy_time_ = environment_.get_time();
}

void DaemonProcess::set_handler_blocked(bool is_blocked) {
  handler_start_time_ = is_blocked ? std::optional(environment_.get_time()) : std::nullopt;
}

void DaemonProcess::set_hung(bool is_hung, bool holds_requests) {
  is_hung_ = is_hung;
  holds_requests_ = is_hung && holds_requests;
  agent_.get_probe_reporter().handle_probe_result(get_local_time());
}

bool DaemonProcess::is_process_of(const map::MapEntry& entry) const {
  return entry.boot_nonce == boot_nonce_ && entry.incarnation == incarnation_;
}

std::vector<Machine> DaemonProcess::list_monitors() const {
  std::vector<Machine> machines;
  machines.reserve(monitor_sessions_.size());
  for (const auto& [machine, session] : monitor_sessions_) machines.push_back(machine);
  return machines;
}

void DaemonProcess::run_step() {
  if (!is_running()) return;
  running_time_ += kStep;
  run_queue_wait_ += kStep * run_queue_length_ / kTimePerAgentRunTime;
  if (worker_state_ != WorkerState::hung) ++oldest_work_number_;
  last_step_time_ = environment_.get_time();
  if (running_time_ % kPeerStep == Duration::zero()) {
    for (std::size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
      close_or_reopen_session(peer_index);
      if (peers_[peer_index].is_open) run_peer_session(peer_index);
    }
  }
  while (!delayed_statuses_.empty() && delayed_statuses_.begin()->first <= environment_.get_time()) {
    const auto [monitor_name, message] = delayed_statuses_.extract(delayed_statuses_.begin()).mapped();
    queue_status(monitor_name, message);
  }
  for (Machine index = 0; index < monitors_.get_count(); ++index) {
    const auto found = monitor_sessions_.find(index);
    if (found == monitor_sessions_.end()) continue;
    const std::shared_ptr session = found->second;  // The agent may close it.
    run_monitor_session(index, *session);
  }
  if (get_local_time() >= agent_.get_next_deadline()) agent_.handle_timeout(get_local_time());
  run_probes();
}

void DaemonProcess::run_monitor_session(Machine monitor_index, MonitorSession& session) {
  const TimePoint now = environment_.get_time();
  SimulatedMonitor& monitor = monitors_.get_monitor(monitor_index);
  const bool is_reachable = environment_.can_connect(slot_.machine, monitor_index);
  if (session.is_connected &&
      ((session.is_reset && is_reachable) || now - session.last_contact_time > kConnectionTimeout)) {
    session.is_connected = false;
    agent_.handle_connection_change(monitor.name, false, get_local_time());
  }
  const bool can_exchange = is_reachable && monitor.is_running() && !slot_.is_certificate_refused;
  if (!session.is_connected && now >= session.next_dial_time) {
    session.next_dial_time = now + environment_.draw_duration(kStep, kMaxDialBackoff);
    // Otherwise the monitor's machine is off.
    if (is_reachable && monitor.service == nullptr && environment_.draw_boolean()) {
      agent_.handle_connection_change(monitor.name, false, get_local_time());
      agent_.get_subscriber().handle_refused_dial(monitor.name);
    }
    if (!can_exchange) return;
    if (session.is_reset) {
      monitor_sessions_.erase(monitor_index);
      agent_.handle_connection_change(monitor.name, false, get_local_time());
      return;
    }
    session.is_connected = session.is_open_at_monitor = true;
    session.next_dial_time = {};  // The first dial after a loss has no backoff.
    monitor.sessions[session.client_name] = monitor_sessions_[monitor_index];
    agent_.handle_connection_change(monitor.name, true, get_local_time());
  }
  if (!session.is_connected || session.is_reset) return;
  if (can_exchange) session.last_contact_time = now;

  while (!session.to_daemon.empty() && environment_.can_send(monitor_index, slot_.machine)) {
    const auto body = map::decode_map_message(session.to_daemon.front().payload.get_text()).value();
    if (slot_.update_loss_count > 0 && body.has_update()) break;
    // MapSubscriber ignores an update with a gap.
    environment_.require_invariant(body.update().base_epoch() <= map_.get_epoch().value ||
                                       session.epochs_after_refusals.contains(body.update().epoch()),
                                   "{} got an update from epoch {} at epoch {}", slot_.name,
                                   body.update().base_epoch(), map_.get_epoch().value);
    if (is_reachable) heartbeat_time_ = now;
    agent_.handle_message(monitor.name, session.to_daemon.front(), get_local_time());
    session.to_daemon.pop_front();
  }
  while (!session.to_monitor.empty() && monitor.is_running() &&
         environment_.can_send(slot_.machine, monitor_index)) {
    if (!is_reachable && monitors_.can_commit() &&
        environment_.can_connect(monitor_index, *monitors_.get_leader()) &&
        map::decode_map_message(session.to_monitor.front().payload.get_text())->has_status())
      one_way_status_time_ = now;
    monitor.service->handle_client_message(session.client_name, session.to_monitor.front(), now);
    session.to_monitor.pop_front();
  }
}

void DaemonProcess::send_to_monitor(const std::string& monitor_name, const Message& message) {
  has_reported_overload_ |= map::decode_map_message(message.payload.get_text())->status().is_overloaded();
  if (slot_.status_delay == Duration::zero()) return queue_status(monitor_name, message);
  delayed_statuses_.emplace(environment_.get_time() + slot_.status_delay, std::pair(monitor_name, message));
}

void DaemonProcess::queue_status(const std::string& monitor_name, const Message& message) {
  auto& session = monitor_sessions_[parse_name_index(monitor_name)];
  if (!session) {
    session = std::make_shared<MonitorSession>();
    session->machine = slot_.machine;
    session->client_name = fmt::format("{}#{:x}", slot_.name, environment_.draw_number());
  }
  if (session->is_connected || session->to_monitor.empty()) session->to_monitor.push_back(message);
}

void DaemonProcess::close_monitor_session(const std::string& monitor_name) {
  const auto node = monitor_sessions_.extract(parse_name_index(monitor_name));
  if (!node) return;
  SimulatedMonitor& monitor = monitors_.get_monitor(node.key());
  if (monitor.sessions.erase(node.mapped()->client_name) != 0) {
    monitor.service->handle_session_reset(node.mapped()->client_name);
  }
}

Result<MapChanges> DaemonProcess::apply_map_update(const map::proto::MapUpdate& update) {
  const MapEpoch known_epoch = map_.get_epoch();
  const map::MissedFences missed = map_.get_blocklist().list_missed_fences(update, known_epoch).value();
  const map::BlocklistEntries known_entries = map_.get_blocklist().get_entries();
  map::record_fences(update, known_epoch, fence_history_).value();
  auto changes = map_.apply_update(update);
  ++update_count_;
  const auto& history = monitors_.get_history();
  const std::uint64_t epoch = map_.get_epoch().value;
  environment_.require_invariant(changes.has_value(), "{} cannot apply an update from epoch {} at epoch {}",
                                 slot_.name, update.base_epoch(), epoch);
  // A daemon needs the nonces of its own entry only.
  const auto is_same_entry = [this](const auto& committed, const auto& received) {
    map::MapEntry expected = committed.second;
    if (expected.name != slot_.name) {
      expected.boot_nonce = received.second.boot_nonce;
      expected.boot_start_time_us = received.second.boot_start_time_us;
      expected.superseded_boots = received.second.superseded_boots;
    }
    return received.second == expected;
  };
  environment_.require_invariant(
      epoch < history.size() &&
          std::ranges::equal(history[epoch].get_entries(), map_.get_entries(), is_same_entry) &&
          history[epoch].get_values().get_values_by_key() == map_.get_values().get_values_by_key() &&
          history[epoch].get_blocklist().get_entries() == map_.get_blocklist().get_entries(),
      "the map of {} differs from the committed map at epoch {}", slot_.name, epoch);
  // Each client that was blocklisted in between is fenced, and every client only after such an entry has
  // ended.
  bool has_ended_entry = false;
  for (std::uint64_t skipped = known_epoch.value + 1;
       known_epoch != MapEpoch{} && skipped < std::min<std::uint64_t>(epoch, history.size()); ++skipped) {
    for (const auto& [id, entry] : history[skipped].get_blocklist().get_entries()) {
      const BlocklistEntry* last_entry = map_.get_blocklist().find_entry(id);
      has_ended_entry |= entry.epoch > known_epoch && (last_entry == nullptr || *last_entry != entry);
      environment_.require_invariant(last_entry != nullptr || known_entries.contains(id) ||
                                         missed.has_unknown_clients ||
                                         std::ranges::count(missed.client_ids, id) > 0,
                                     "{} has missed the fence of {} in epoch {}", slot_.name, id, skipped);
    }
  }
  environment_.require_invariant(
      has_ended_entry || (!missed.has_unknown_clients && missed.client_ids.empty()),
      "{} fences a client without a cause at epoch {}", slot_.name, epoch);
  if (epoch < history.size()) check_forwards();
  return changes;
}

// A primary can have dispatched a client's request in any epoch without an entry for it. The forward must be
// fenced if a later epoch has one. Otherwise it may be only if some later entry has ended, and so can be
// unknown.
void DaemonProcess::check_forwards() {
  const auto& history = monitors_.get_history();
  const map::Blocklist& committed = history[map_.get_epoch().value].get_blocklist();
  if (committed.get_changed_epoch() == MapEpoch{} && committed.get_removed_entry_epoch() == MapEpoch{})
    return;
  std::map<ClientId, bool> has_later_entry{{"client.innocent@0000000000000001", false}};
  for (MapEpoch epoch = map_.get_epoch(); epoch != MapEpoch{}; --epoch.value) {
    const map::Blocklist& blocklist = history[epoch.value].get_blocklist();
    for (const auto& [id, entry] : blocklist.get_entries()) has_later_entry[id] = true;
    for (const auto& [id, must_be_fenced] : has_later_entry) {
      if (blocklist.find_entry(id) != nullptr) continue;
      const bool is_fenced = fence_history_.is_fenced({make_client_key(id), epoch});
      environment_.require_invariant(
          is_fenced ? must_be_fenced || committed.get_removed_entry_epoch() > epoch : !must_be_fenced,
          "at epoch {}, {} has is_fenced {} for a forward of {} from epoch {}", map_.get_epoch().value,
          slot_.name, is_fenced, id, epoch.value);
    }
  }
}

MessengerMetrics DaemonProcess::get_thread_metrics() const {
  const TimePoint now = environment_.get_time();
  return {.dispatch_stall = now - handler_start_time_.value_or(now),
          .last_pause_end = last_pause_end_,
          .last_cpu_shortage_end = has_cpu_shortage_ ? now : TimePoint()};
}

void DaemonProcess::mark_joined() {
  is_joined_ = true;
  const map::MapEntry* own_entry = map_.find_entry(slot_.name);
  environment_.require_invariant(own_entry != nullptr && is_process_of(*own_entry),
                                 "{} joined with incarnation {} before its boot was committed", slot_.name,
                                 incarnation_.value);
  for (const auto& [name, entry] : map_.get_entries()) {
    environment_.require_invariant(
        name == slot_.name || peers_[parse_name_index(name)].lowest_accepted >= map::get_boot_floor(entry),
        "{} joined while it would accept an old incarnation of {}", slot_.name, name);
  }
}

Address DaemonProcess::get_address() const {
  return {fmt::format("10.0.{}.{}", slot_.index / 256, slot_.index % 256), port_};
}

void DaemonProcess::abort_connections() {
  for (Peer& peer : peers_) peer.remote = nullptr;
}

void DaemonProcess::rebind_listener() {
  for (Peer& peer : peers_) {
    peer.needs_new_connection = true;
    peer.next_dial_time = {};
  }
  ++port_;
  agent_.set_address(get_address(), get_local_time());
}

Result<Incarnation> DaemonProcess::advance_incarnation(Incarnation floor, bool /*is_for_boot*/) {
  is_joined_ = false;
  for (std::size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) reset_session(peer_index);
  if (slot_.full_disk_count > 0) return make_error(ErrorCode::io_error, "the disk is full");
  incarnation_ = take_incarnation(std::max(floor, incarnation_));
  return incarnation_;
}

}  // namespace seqlink::cluster::simulation
