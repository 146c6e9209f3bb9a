// A DaemonProcess's model of its sessions with peers, and of its address probes.
#include <algorithm>

#include "simulation/cluster/daemon_process.h"

namespace seqlink::cluster::simulation {
namespace {

constexpr Duration kKeepaliveInterval = kConnectionTimeout / 3;
constexpr Duration kIdleKeepaliveInterval = 20s;
// At these ages of a probe, the messenger dials a replacement of the connection, and closes it.
constexpr Duration kReplacementAge = 1500ms;
constexpr Duration kCloseAge = kConnectionTimeout - kKeepaliveInterval;
constexpr Duration kMaxIdleDialDelay = 2s;
// For an observed peer whose kernel has received the query, if there are several.
constexpr Duration kAnswerTimeout = 8s;
constexpr Duration kTargetQueueingDelay = 1s;
constexpr std::uint64_t kMessageBytes = 4096;

}  // namespace

Duration DaemonProcess::get_connected_duration(std::size_t peer_index, const map::MapEntry& entry) const {
  const Peer& peer = peers_[peer_index];
  if (!is_running() || peer.remote == nullptr || !peer.remote->is_process_of(entry)) return {};
  return environment_.get_time() - std::max(peer.last_failure_time, last_pause_end_ - clock_offset_);
}

Duration DaemonProcess::get_unconfirmed_age(std::size_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  return has_traffic(peer_index) ? running_time_ - peer.progress_time + peer.backlog : Duration();
}

Duration DaemonProcess::get_message_wait(std::size_t peer_index) const {
  if (!is_running() || !is_joined_) return {};
  const Peer& peer = peers_[peer_index];
  const Duration wait = peer.closed_progress_time ? running_time_ - *peer.closed_progress_time
                                                  : get_unconfirmed_age(peer_index);
  return std::min(wait, get_local_time() - last_pause_end_);
}

Duration DaemonProcess::get_keepalive_interval(std::size_t peer_index) const {
  return peers_[peer_index].is_observed || has_traffic(peer_index) ? kKeepaliveInterval
                                                                   : kIdleKeepaliveInterval;
}

void DaemonProcess::set_closely_observed(const std::string& name, bool is_observed) {
  Peer& peer = peers_[parse_name_index(name)];
  peer.is_observed = is_observed;
  if (!is_observed) return;
  peer.probe_time = std::min(peer.probe_time, running_time_ + kKeepaliveInterval);
  peer.next_keepalive_time = std::min(peer.next_keepalive_time, environment_.get_time());
}

bool DaemonProcess::can_reach_address(std::size_t peer_index) const {
  return slots_[peer_index].wrong_address_count == 0 && can_reach_host(peer_index);
}

bool DaemonProcess::can_reach_host(std::size_t peer_index) const {
  const Machine machine = slots_[peer_index].machine;
  return environment_.can_connect(slot_.machine, machine) &&
         !environment_.has_fault(PathFault::dropped_dials, slot_.machine, machine) &&
         !environment_.has_fault(PathFault::rejected_dials, slot_.machine, machine);
}

bool DaemonProcess::has_listener(std::size_t peer_index, std::uint16_t port) const {
  return std::ranges::any_of(slots_[peer_index].processes,
                             [&](const auto& remote) { return remote->is_alive_ && remote->port_ == port; });
}

bool DaemonProcess::can_open_connection(std::size_t peer_index, bool is_client_address) const {
  if (!is_client_address) return can_reach_address(peer_index);
  const Machine machine = slots_[peer_index].machine;
  return !environment_.has_fault(PathFault::client_dials, slot_.machine, machine) &&
         !environment_.has_fault(PathFault::client_packets, slot_.machine, machine) &&
         !environment_.has_fault(PathFault::client_packets, machine, slot_.machine);
}

// Each daemon dials from another IP address than it advertises. A paused process accepts, and does not
// answer.
ProbeResult DaemonProcess::run_probe(const AddressProbe& probe) const {
  const std::size_t peer_index = parse_name_index(probe.peer_name);
  const DaemonSlot& slot = slots_[peer_index];
  const bool is_client_address = probe.kind == AddressKind::client;
  const auto is_answering = [&](const auto& remote) {
    return remote->is_running() && remote->is_joined_ &&
           (is_client_address || remote->port_ == probe.address.port);
  };
  const auto is_paused = [&](const auto& remote) {
    return remote->is_alive_ && !remote->is_running() &&
           (is_client_address || remote->port_ == probe.address.port);
  };
  const bool can_connect = probe.kind == AddressKind::source
                               ? can_reach_host(peer_index)
                               : can_open_connection(peer_index, is_client_address);
  if (probe.query_bytes > 0 && environment_.has_fault(PathFault::large_packets, slot_.machine, slot.machine))
    return ProbeResult::failed;
  if (can_connect && slot.mute_listener_count > 0) return ProbeResult::no_answer;
  if (can_connect && std::ranges::any_of(slot.processes, is_answering))
    return probe.should_query_keys && slot.is_certificate_refused ? ProbeResult::untrusted
                                                                  : ProbeResult::reached;
  if (can_connect && probe.purpose == ProbePurpose::neighbor &&
      std::ranges::any_of(slot.processes, is_paused))
    return ProbeResult::no_answer;
  if (probe.kind != AddressKind::peer) return ProbeResult::failed;
  if (has_other_name_at_address(peer_index)) return ProbeResult::other_name;
  // The failures of the other probes take a timeout here, which is their worst case.
  if (probe.purpose != ProbePurpose::crash) return ProbeResult::failed;
  if (environment_.has_fault(PathFault::rejected_dials, slot_.machine, slot.machine))
    return ProbeResult::refused;
  if (!can_connect || !has_power(peer_index) || has_listener(peer_index, probe.address.port))
    return ProbeResult::failed;
  if (slot.is_port_proxy_waiting) return ProbeResult::no_answer;
  return slot.has_port_proxy ? ProbeResult::closed : ProbeResult::refused;
}

bool DaemonProcess::has_power(std::size_t peer_index) const {
  const auto& processes = slots_[peer_index].processes;
  return !processes.empty() && (processes.back()->is_alive_ || processes.back()->has_closed_sockets_);
}

bool DaemonProcess::has_other_name_at_address(std::size_t peer_index) const {
  const DaemonSlot& slot = slots_[peer_index];
  return slot.wrong_address_count > 0 && slot.is_wrong_address_in_use && can_reach_host(peer_index);
}

// A failure takes a timeout.
void DaemonProcess::run_probes() {
  AddressChecker& checker = agent_.get_address_checker();
  for (const AddressProbe& probe : checker.take_probes()) {
    if (probe.purpose == ProbePurpose::crash && slot_.ignores_crash_queries) continue;
    const bool is_inquiry = probe.purpose == ProbePurpose::inquiry;
    const ProbeResult result = is_inquiry && slot_.probes_pass_cuts ? ProbeResult::reached : run_probe(probe);
    if (is_inquiry && slot_.omits_probe_answers && result == ProbeResult::reached) continue;
    if (probe.purpose == ProbePurpose::neighbor && probe.kind == AddressKind::client) {
      neighbor_client_hosts_[slots_[parse_name_index(probe.peer_name)].host] |=
          result == ProbeResult::reached;
    } else if (result == ProbeResult::reached && probe.purpose != ProbePurpose::same_host) {
      reached_kinds_.insert(probe.kind);
    }
    Duration delay =
        result == ProbeResult::failed || result == ProbeResult::no_answer ? probe.timeout : kStep;
    if (result == ProbeResult::no_answer && probe.purpose == ProbePurpose::observed_peer)
      delay = kAnswerTimeout;
    probe_results_.emplace(running_time_ + delay, std::pair(probe, result));
  }
  std::erase_if(probe_results_, [&](const auto& item) {
    auto [probe, result] = item.second;
    // A listener that recovers answers the queries that have waited.
    const bool has_recovered = result == ProbeResult::no_answer && run_probe(probe) == ProbeResult::reached;
    if (!has_recovered && item.first > running_time_) return false;
    if (result == ProbeResult::no_answer && probe.purpose == ProbePurpose::observed_peer)
      result = ProbeResult::failed;
    if (probe.purpose == ProbePurpose::inquiry && !has_recovered && result != ProbeResult::reached)
      inquiry_failure_times_[parse_name_index(probe.peer_name)] = running_time_;
    checker.handle_probe_result(probe, has_recovered ? ProbeResult::reached : result);
    return true;
  });
}

// Each frame also says how much data has arrived.
void DaemonProcess::receive_frame(std::size_t peer_index) {
  Peer& peer = peers_[peer_index];
  const Machine machine = slots_[peer_index].machine;
  peer.heard_time = running_time_;
  peer.probe_time = running_time_ + get_keepalive_interval(peer_index);
  if (!environment_.can_send(slot_.machine, machine) ||
      environment_.has_fault(PathFault::large_packets, slot_.machine, machine))
    return;
  const Duration elapsed = running_time_ - std::exchange(peer.progress_time, running_time_);
  const bool is_slow = environment_.has_fault(PathFault::bandwidth, slot_.machine, machine);
  peer.backlog = is_slow ? peer.backlog + elapsed / 2 : Duration();
  if (is_slow && slot_.has_admission) {
    peer.backlog = std::min(peer.backlog, kTargetQueueingDelay);
    ++peer.refusal_count;
  }
  peer.closed_progress_time.reset();
  peer.confirmed_count += has_traffic(peer_index) ? 1 : 0;
}

void DaemonProcess::probe_peer(const std::string& name) {
  peers_[parse_name_index(name)].is_probe_requested = true;
}

std::set<std::string> DaemonProcess::list_unanswered_peers() const {
  std::set<std::string> names;
  for (std::size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
    if (peers_[peer_index].is_unanswered) names.insert(slots_[peer_index].name);
  }
  return names;
}

std::vector<std::size_t> DaemonProcess::list_unanswering_daemons() const {
  constexpr Duration kMinDialWait = 500ms;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (peer.is_unanswered || (peer.is_open && peer.is_dial_refused) ||
        (peer.is_open && peer.remote == nullptr && has_traffic(index) && peer.connection_count > 0 &&
         get_local_time() - peer.disconnect_time >= kMinDialWait))
      indexes.push_back(index);
  }
  for (const auto& [index, time] : inquiry_failure_times_) {
    if (running_time_ - time <= kSampleInterval) indexes.push_back(index);
  }
  return indexes;
}

void DaemonProcess::set_unanswered(Peer& peer, bool is_unanswered) {
  if (!is_unanswered) peer.ping_time.reset();
  if (std::exchange(peer.is_unanswered, is_unanswered) != is_unanswered)
    agent_.get_probe_reporter().handle_probe_result(get_local_time());
}

std::vector<session::PeerResponseSample> DaemonProcess::take_response_samples() {
  std::vector<session::PeerResponseSample> samples;
  samples.reserve(slot_.peer_indexes.size());
  for (const std::size_t index : slot_.peer_indexes)
    samples.push_back({std::exchange(peers_[index].response_sample, {}), slots_[index].name});
  return samples;
}

// A model of session::PeerProbe.
void DaemonProcess::run_peer_probe(std::size_t peer_index, bool can_answer) {
  Peer& peer = peers_[peer_index];
  const bool is_requested = std::exchange(peer.is_probe_requested, false);
  if (!peer.ping_time && (is_requested || has_traffic(peer_index) || running_time_ >= peer.probe_time))
    peer.ping_time = running_time_;
  if (can_answer) {
    set_unanswered(peer, false);
    session::ResponseSample& sample = peer.response_sample;
    sample.is_of_calls = true;
    sample.has_answered_peer = peer.remote->has_traffic(slot_.index);
    peer.delivered_count += sample.has_answered_peer || has_traffic(peer_index) ? slot_.load_factor : 0;
    if (!has_traffic(peer_index)) return;
    const DaemonSlot& slot =
        slot_.is_slowness_on_path && slot_.slowness_count > 0 ? slot_ : slots_[peer_index];
    if (slot.slowness_count == 0 || !slot.has_unbounded_queue)
      sample.response_count += static_cast<std::uint32_t>(slot_.load_factor);
    sample.min_response_time =
        std::min<Duration>(sample.min_response_time, slot.slowness_count > 0 ? slot.slow_response_time : 1ms);
  } else if (running_time_ - peer.ping_time.value_or(running_time_) >= slot_.probe_timeout) {
    set_unanswered(peer, true);
  }
}

void DaemonProcess::run_connection(std::size_t peer_index) {
  const TimePoint now = environment_.get_time();
  Peer& peer = peers_[peer_index];
  const Machine machine = slots_[peer_index].machine;
  const bool can_hear = environment_.can_send(machine, slot_.machine);
  const bool is_closed = peer.remote->has_closed_sockets_ || peer.remote->peers_[slot_.index].remote != this;
  // Data that cannot pass blocks the keepalives behind it.
  const bool is_sending = !is_closed && peer.remote->is_running() &&
                          !(peer.remote->has_traffic(slot_.index) &&
                            environment_.has_fault(PathFault::large_packets, machine, slot_.machine));
  if (!is_sending || !environment_.can_connect(machine, slot_.machine)) peer.last_failure_time = now;
  if (!(can_hear && is_closed)) run_peer_probe(peer_index, peer.last_failure_time != now);
  if (can_hear && is_sending && (now >= peer.next_keepalive_time || running_time_ >= peer.probe_time)) {
    receive_frame(peer_index);
    peer.next_keepalive_time = now + get_keepalive_interval(peer_index);
  }
  if (!(can_hear && is_closed) && running_time_ - peer.probe_time <= kCloseAge) return;
  peer.remote = nullptr;
  peer.disconnect_time = get_local_time();
  if (get_keepalive_interval(peer_index) == kIdleKeepaliveInterval)
    peer.next_dial_time = now + environment_.draw_duration({}, kMaxIdleDialDelay);
}

void DaemonProcess::run_peer_session(std::size_t peer_index) {
  const TimePoint now = environment_.get_time();
  Peer& peer = peers_[peer_index];
  if (peer.remote != nullptr) run_connection(peer_index);
  const bool needs_dial = peer.remote == nullptr || peer.needs_new_connection ||
                          running_time_ - peer.probe_time >= kReplacementAge;
  if (!needs_dial || now < peer.next_dial_time) return;
  peer.next_dial_time = now + environment_.draw_duration(kStep, kMaxDialBackoff);
  dial_peer(peer_index);
}

void DaemonProcess::dial_peer(std::size_t peer_index) {
  if (!is_joined_) return;
  Peer& peer = peers_[peer_index];
  const DaemonSlot& slot = slots_[peer_index];
  peer.has_met_other_name = has_other_name_at_address(peer_index);
  const bool is_refused = peer.remote == nullptr &&
                          (peer.has_met_other_name ||
                           environment_.has_fault(PathFault::rejected_dials, slot_.machine, slot.machine) ||
                           (can_reach_address(peer_index) && has_power(peer_index) && !slot.has_port_proxy &&
                            !has_listener(peer_index, peer.port)));
  if (!std::exchange(peer.is_dial_refused, is_refused) && is_refused)
    agent_.handle_refused_dial(slot.name, peer.incarnation, get_local_time());
  if (!can_reach_address(peer_index) || slot.mute_listener_count > 0) return;
  for (const auto& remote : slot.processes) {
    if (!remote->is_running() || !remote->is_joined_ || remote->port_ != peer.port) continue;
    if (remote->incarnation_ < peer.lowest_accepted) continue;
    if (incarnation_ < remote->peers_[slot_.index].lowest_accepted) continue;
    accept_connection(*remote);
    remote->accept_connection(*this);
  }
}

void DaemonProcess::accept_connection(DaemonProcess& remote) {
  const std::size_t peer_index = remote.slot_.index;
  Peer& peer = peers_[peer_index];
  if (!peer.is_open) open_session(peer_index);
  if (peer.connection_count > 0 && peer.incarnation != remote.incarnation_) reset_session(peer_index);
  if (peer.remote != &remote) peer.last_failure_time = environment_.get_time();
  peer.incarnation = peer.lowest_accepted = remote.incarnation_;
  peer.remote = &remote;
  ++peer.connection_count;
  ++peer.handshake_count;
  peer.needs_new_connection = false;
  peer.is_dial_refused = false;
  if (const AwaitedPeers awaited = agent_.get_awaited_peers(); awaited.has_up_peer || awaited.has_down_peer)
    agent_.handle_peer_connection(remote.slot_.name, get_local_time());
  set_unanswered(peer, false);
  receive_frame(peer_index);
  peer.established_time = get_local_time();
  peer.next_keepalive_time =
      environment_.get_time() + environment_.draw_duration(kStep, get_keepalive_interval(peer_index));
}

// The application opens a new session at once.
void DaemonProcess::reset_session(std::size_t peer_index) {
  Peer& peer = peers_[peer_index];
  set_unanswered(peer, false);
  peer = {.port = peer.port,
          .lowest_accepted = peer.lowest_accepted,
          .is_open = peer.is_open,
          .is_observed = peer.is_observed,
          .delivered_count = peer.delivered_count,
          .heard_time = running_time_,
          .probe_time = running_time_ + get_keepalive_interval(peer_index),
          .progress_time = running_time_,
          .confirmed_count = peer.confirmed_count,
          .refusal_count = peer.refusal_count,
          .handshake_count = peer.handshake_count,
          .reopen_time = peer.reopen_time};
}

void DaemonProcess::open_session(std::size_t peer_index) {
  const Peer previous = peers_[peer_index];
  reset_session(peer_index);
  Peer& peer = peers_[peer_index];
  peer.is_open = true;
  peer.closed_progress_time = previous.closed_progress_time;
  peer.last_reset_reason = previous.last_reset_reason;
  peer.reopen_time = TimePoint::max();
}

void DaemonProcess::close_or_reopen_session(std::size_t peer_index) {
  Peer& peer = peers_[peer_index];
  if (peer.is_open && is_joined_ && get_unconfirmed_age(peer_index) >= slot_.close_timeout) {
    const Duration progress_time = peer.closed_progress_time.value_or(peer.progress_time);
    reset_session(peer_index);
    peer.is_open = false;
    peer.closed_progress_time = progress_time;
    peer.last_reset_reason = ResetReason::local_close;
    peer.reopen_time = environment_.get_time() + slot_.reopen_delay;
    // A model of an application that requests no confirmation, which is the harder case.
    agent_.handle_closed_session({{.peer_name = slots_[peer_index].name}, kMessageBytes}, get_local_time());
  }
  if (environment_.get_time() >= peer.reopen_time) open_session(peer_index);
}

void DaemonProcess::update_sessions(std::span<const std::string> timed_peers,
                                    std::vector<SessionStatus>& sessions) {
  sessions.clear();
  sessions.reserve(peers_.size());
  for (std::size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
    const Peer& peer = peers_[peer_index];
    if (!peer.is_open) continue;
    SessionStatus& session = sessions.emplace_back();
    session.peer_name = slots_[peer_index].name;
    session.peer_incarnation = peer.incarnation;
    session.connection = {
        .state = peer.remote != nullptr ? ConnectionState::connected : ConnectionState::disconnected,
        .changed_at = peer.remote != nullptr ? peer.established_time : peer.disconnect_time,
        .established_at = peer.established_time,
        .connection_count = peer.connection_count,
        .is_dial_refused = peer.is_dial_refused};
    if (peer.has_met_other_name) session.last_connection_error_code = ErrorCode::not_found;
    session.is_closely_observed = peer.is_observed;
    if (peer.remote != nullptr && std::ranges::binary_search(timed_peers, session.peer_name))
      session.round_trip_time = std::max(slot_.round_trip_time, slots_[peer_index].round_trip_time);
    session.queued_messages = has_traffic(peer_index) ? 1 : 0;
    session.unwritten_messages =
        slot_.constant_backlog_count +
        static_cast<std::uint64_t>(std::max(slot_.backlog_end_time - environment_.get_time(), Duration()) /
                                   kStep);
    session.queued_bytes = session.queued_messages * kMessageBytes;
    session.is_confirmation_requested = has_traffic(peer_index);
    session.messages_confirmed = peer.confirmed_count;
    session.messages_accepted = peer.confirmed_count + session.queued_messages;
    session.payload_bytes_accepted = session.messages_accepted * kMessageBytes;
    session.congestion_refusal_count = peer.refusal_count;
    session.handshakes = peer.handshake_count;
    session.messages_delivered = peer.delivered_count;
    session.last_reset_reason = peer.last_reset_reason;
    session.silence = running_time_ - peer.heard_time;
    session.unanswered_probe_age = std::max(Duration(), running_time_ - peer.probe_time);
    session.confirmation_stall = get_unconfirmed_age(peer_index);
    if (has_traffic(peer_index) && peer.remote != nullptr)
      session.confirmation_stall = std::max(session.confirmation_stall, peer.remote->get_worker_wait());
    session.inbox_bytes = holds_requests_ ? kMessageBytes : 0;
    session.delivery_stall = get_worker_wait();
    session.oldest_work_number = worker_state_ == WorkerState::idle ? 0 : oldest_work_number_;
    if (has_traffic(peer_index) && peer.connection_count > 0)
      session.transmit_stall = running_time_ - peer.progress_time;
  }
}

void DaemonProcess::update_peer(const std::string& name, const PeerInfo& info) {
  const std::size_t peer_index = parse_name_index(name);
  Peer& peer = peers_[peer_index];
  if (std::exchange(peer.port, info.address.value().port) != info.address->port) peer.is_dial_refused = false;
  peer.lowest_accepted =
      std::max(peer.lowest_accepted, info.is_retired ? info.incarnation.get_next() : info.incarnation);
  if (peer.connection_count > 0 && peer.incarnation < peer.lowest_accepted) reset_session(peer_index);
}

}  // namespace seqlink::cluster::simulation
