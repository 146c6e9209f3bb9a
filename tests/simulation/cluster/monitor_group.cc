#include "simulation/cluster/monitor_group.h"

#include <algorithm>
#include <ranges>

#include "map/map_store.h"

namespace seqlink::cluster::simulation {
namespace {

constexpr Duration kElectionTimeout = 500ms;

std::size_t hash_store(const Store& store) {
  std::size_t hash = 0;
  for (const auto& [key, value] : store)
    hash += std::hash<std::string>()(key) * (std::hash<std::string>()(value) | 1);
  return hash;
}

}  // namespace

SimulatedMonitor::SimulatedMonitor(MonitorGroup& owner, Machine index)
    : group(owner), machine(index), name(fmt::format("monitor.{}", index)) {}

bool SimulatedMonitor::send_map_message(const std::string& peer_name, const Message& message) {
  for (const auto& peer : group.monitors_) {
    if (peer->name != peer_name) continue;
    peer->messages_by_sender[machine].push_back(message);
    const bool is_about_probes = map::decode_map_message(message.payload.get_text())->has_probe_message();
    ++(is_about_probes ? group.probe_message_count_ : group.monitor_message_count_);
    return true;
  }
  const auto session = sessions.find(peer_name);
  if (session == sessions.end() || group.environment_.draw_index(100) < group.refusal_percent_) return false;
  session->second->to_daemon.push_back(message);
  return true;
}

// As in the server, the service learns of a refusal late, and may have sent further updates by then.
bool SimulatedMonitor::send_map_update(const std::string& peer_name, const Message& update,
                                       MapEpoch known_epoch) {
  if (!send_map_message(peer_name, update)) {
    refused_updates.emplace_back(peer_name, known_epoch);
  } else if (std::ranges::count(refused_updates | std::views::keys, peer_name) > 0) {
    sessions.at(peer_name)->epochs_after_refusals.insert(
        map::decode_map_message(update.payload.get_text())->update().epoch());
  }
  return true;
}

// The monitors' clocks differ by up to 0.4 s.
std::int64_t SimulatedMonitor::get_wall_time_us() const {
  return (group.environment_.get_time().time_since_epoch() + 24h + static_cast<int>(machine % 5) * 100ms) /
         1us;
}

void SimulatedMonitor::propose_map_command(std::string command) {
  if (group.leader_ != machine) return;
  if (is_dropping_proposals) return;
  group.proposals_.push_back({group.environment_.get_time(),
                              group.environment_.get_time() + group.environment_.draw_duration(1ms, 60ms),
                              std::move(command)});
}

void SimulatedMonitor::run_detector_task(std::function<void()> work, std::function<void()> done) {
  if (machine % 2 == 0 && detector_tasks.empty() && group.environment_.get_time() >= detector_resume_time)
    return MapHost::run_detector_task(std::move(work), std::move(done));
  detector_tasks.push_back(std::move(work));
  detector_tasks.push_back(std::move(done));
}

void SimulatedMonitor::check_daemon_port(const Address& address,
                                         const std::function<void(Result<void>)>& done) {
  if (group.is_port_refusing(machine, address)) done(make_error(ErrorCode::connection_refused, "refused"));
}

void SimulatedMonitor::check_connection(MonitorSession& session) {
  const TimePoint now = group.environment_.get_time();
  const bool has_received_close =
      !session.is_connected && group.environment_.can_send(session.machine, machine);
  if ((has_received_close || now - session.last_contact_time > kConnectionTimeout) &&
      std::exchange(session.is_open_at_monitor, false))
    service->handle_disconnect(session.client_name, now);
}

MonitorGroup::MonitorGroup(Environment& environment, std::size_t monitor_count) : environment_(environment) {
  for (Machine index = 0; index < monitor_count; ++index) {
    monitors_.push_back(std::make_unique<SimulatedMonitor>(*this, index));
    start_monitor(index, false);
  }
}

void MonitorGroup::kill_monitor(Machine index) {
  SimulatedMonitor& monitor = *monitors_[index];
  if (monitor.service) monitor.service->set_leader("", term_, environment_.get_time());
  monitor.service.reset();
  for (const auto& [name, session] : std::exchange(monitor.sessions, {})) session->is_reset = true;
  if (leader_ == index) leader_.reset();
}

void MonitorGroup::start_monitor(Machine index, bool is_wiped) {
  SimulatedMonitor& monitor = *monitors_[index];
  if (monitor.service) return;
  if (is_wiped) {
    const auto& provider = *std::ranges::max_element(monitors_, {}, &SimulatedMonitor::applied_count);
    monitor.store = provider->store;
    monitor.applied_count = provider->applied_count;
  }
  monitor.messages_by_sender.clear();
  monitor.service = std::make_unique<map::MapService>(monitor.name, monitor);
  const auto result = monitor.service->load_map(
      [&](const map::StoreVisitor& visit) -> Result<void> {
        for (const auto& [key, value] : monitor.store) visit(key, value);
        return {};
      },
      environment_.get_time());
  environment_.require_invariant(result.has_value(), "{} cannot load its store", monitor.name);
}

bool MonitorGroup::has_quorum(Machine index) const {
  const auto is_reachable = [&](const auto& peer) {
    return peer->is_running() && environment_.can_connect(index, peer->machine);
  };
  return monitors_[index]->is_running() &&
         2 * std::ranges::count_if(monitors_, is_reachable) > std::ssize(monitors_);
}

void MonitorGroup::elect_leader() {
  const TimePoint now = environment_.get_time();
  if (leader_ && has_quorum(*leader_)) {
    election_time_ = now + kElectionTimeout;
    return;
  }
  if (now < election_time_) return;
  leader_.reset();
  const Machine candidate = environment_.draw_index(monitors_.size());
  if (!has_quorum(candidate)) return;
  leader_ = candidate;
  ++term_;
  environment_.write_trace("monitor {} leads", candidate);
  // The new leader's log holds a prefix of the uncommitted entries.
  proposals_.resize(environment_.draw_index(proposals_.size() + 1));
  for (Proposal& proposal : proposals_) proposal.commit_time = now + environment_.draw_duration(1ms, 200ms);
}

void MonitorGroup::commit_proposals() {
  while (leader_ && has_quorum(*leader_) && !proposals_.empty() &&
         proposals_.front().commit_time <= environment_.get_time()) {
    const TimePoint proposal_time = proposals_.front().proposal_time;
    log_.push_back(std::move(proposals_.front().command));
    proposals_.pop_front();
    const auto update = map::decode_map_message(log_.back()).value().update();
    if (update.base_epoch() + 1 != history_.size() || !map::has_changes(update)) continue;
    proposal_times_.push_back(proposal_time);
    history_.push_back(history_.back());
    environment_.require_invariant(history_.back().apply_update(update).has_value(), "epoch {} is invalid",
                                   update.epoch());
  }
}

void MonitorGroup::apply_next_command(SimulatedMonitor& monitor) {
  const std::size_t index = monitor.applied_count++;
  for (map::StoreWrite& write : monitor.service->apply_command(log_[index], environment_.get_time())) {
    if (write.value) {
      monitor.store[write.key] = std::move(*write.value);
    } else {
      monitor.store.erase(write.key);
    }
  }
  const std::size_t hash = hash_store(monitor.store);
  if (index == store_hashes_.size()) store_hashes_.push_back(hash);
  environment_.require_invariant(store_hashes_[index] == hash, "the store of {} diverges at log index {}",
                                 monitor.name, index);
}

void MonitorGroup::follow_leader(SimulatedMonitor& monitor) {
  const TimePoint now = environment_.get_time();
  const bool hears_leader =
      leader_ && monitors_[*leader_]->is_running() && environment_.can_send(*leader_, monitor.machine);
  if (!hears_leader) {
    if (now - monitor.leader_contact_time > kElectionTimeout) monitor.service->set_leader("", term_, now);
    return;
  }
  monitor.leader_contact_time = now;
  monitor.service->set_leader(monitors_[*leader_]->name, term_, now);
  if (!environment_.can_send(monitor.machine, *leader_) || now < monitor.apply_resume_time) return;
  while (monitor.applied_count < log_.size() && environment_.draw_index(4) != 0) apply_next_command(monitor);
}

void MonitorGroup::run_step() {
  const TimePoint now = environment_.get_time();
  elect_leader();
  commit_proposals();
  for (const auto& monitor : monitors_) {
    if (!monitor->is_running()) continue;
    if (now >= monitor->detector_resume_time) {
      for (const auto& task : std::exchange(monitor->detector_tasks, {})) task();
    }
    // The tick comes first, so that a deposed leader acts once more after a pause.
    monitor->service->handle_tick(now);
    for (const auto& [peer_name, known_epoch] : std::exchange(monitor->refused_updates, {})) {
      monitor->service->handle_refused_update(peer_name, known_epoch);
      monitor->service->handle_writable_session(peer_name);
    }
    follow_leader(*monitor);
    for (const auto& [name, session] : monitor->sessions) monitor->check_connection(*session);
    for (auto& [sender, messages] : monitor->messages_by_sender) {
      if (messages.empty() || !environment_.can_send(sender, monitor->machine)) continue;
      for (const Message& message : std::exchange(messages, {})) {
        monitor->service->handle_message(monitors_[sender]->name, message, now);
      }
    }
  }
}

}  // namespace seqlink::cluster::simulation
