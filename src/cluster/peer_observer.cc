#include "cluster/peer_observer.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <unordered_set>

#include "cluster/observer_selection.h"
#include "map/daemon_requests.h"
#include "map/name_hash.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

using map::PathFlags;

// After a pause, the peers may have closed their connections, and the new ones take a moment.
constexpr Duration kPauseDiscountInterval = std::chrono::seconds(3);
// A path that drops large packets can still pass smaller messages.
constexpr std::int64_t kMultiPacketMessageBytes = 2048;

// An unconnected session also has a short silence when it has just been opened.
bool is_heard(const SessionStatus& session) {
  return session.connection.state != ConnectionState::disconnected && session.silence < map::kHeardThreshold;
}

// `silence` excludes this process's pauses, so a frame from before one would look recent.
bool is_heard_since_pause(const SessionStatus& session, TimePoint last_pause_end, TimePoint now) {
  return is_heard(session) && now - session.silence >= last_pause_end;
}

// Whether its process can be marked up again, which the leader defers while peers report it.
bool may_recover(const map::MapEntry& peer) {
  return (map::is_suspected(peer) && peer.cause != StateCause::shutdown) ||
         peer.cause == StateCause::down_timeout;
}

}  // namespace

void PeerObserver::discard_evidence() {
  peers_.clear();
  up_peer_host_count_ = 0;
  histories_.clear();
  unconfirmed_sessions_.clear();
  address_checker_.clear_results();
}

void PeerObserver::set_queried_daemons(const map::proto::Heartbeat& heartbeat) {
  queried_daemons_.assign(heartbeat.queried_daemons().begin(), heartbeat.queried_daemons().end());
  std::ranges::sort(queried_daemons_);
}

const PeerObserver::PeerState* PeerObserver::find_peer(std::string_view name) const {
  const auto peer = std::ranges::lower_bound(peers_, name, std::less<>(), &PeerState::name);
  return peer != peers_.end() && peer->name == name ? &*peer : nullptr;
}

bool PeerObserver::match_sessions(const std::vector<SessionStatus>& sessions) {
  for (PeerState& peer : peers_) peer.session = nullptr;
  std::vector<PeerState> new_peers;
  std::size_t next_index = 0;  // A messenger lists its sessions by name, so this is usually the match.
  for (const SessionStatus& session : sessions) {
    const bool is_next = next_index < peers_.size() && peers_[next_index].name == session.peer_name;
    if (PeerState* peer = is_next ? &peers_[next_index] : find_peer(session.peer_name)) {
      peer->session = &session;
      next_index = static_cast<std::size_t>(peer - peers_.data()) + 1;
    } else if (const map::MapEntry* entry = map_.find_entry(session.peer_name)) {
      const auto history = histories_.extract(entry->name);
      new_peers.push_back({entry->name, entry, &session, history ? history.mapped() : PathHistory()});
    }
  }
  for (const PeerState& peer : peers_) {
    if (peer.session != nullptr) continue;
    histories_.emplace(peer.name, peer.history);
    ended_peers_.insert(peer.entry);
  }
  const std::size_t ended_count =
      std::erase_if(peers_, [](const PeerState& peer) { return peer.session == nullptr; });
  if (new_peers.empty()) return ended_count > 0;
  peers_.reserve(peers_.size() + new_peers.size());
  std::ranges::move(new_peers, std::back_inserter(peers_));
  std::ranges::sort(peers_, {}, &PeerState::name);
  return true;
}

void PeerObserver::select_peers(const std::vector<SessionStatus>& sessions) {
  selection_epoch_ = map_.get_epoch();
  selection_session_count_ = sessions.size();
  std::vector<const map::MapEntry*> entries;
  std::unordered_set<std::string_view> peer_hosts;
  for (PeerState& peer : peers_) {
    peer.is_selected = false;
    entries.push_back(peer.entry);
    if (peer.entry->state == DaemonState::up && peer.entry->host != self_.host)
      peer_hosts.insert(peer.entry->host);
  }
  up_peer_host_count_ = static_cast<std::uint32_t>(peer_hosts.size());
  for (const map::MapEntry* entry : select_observed_peers(self_, entries))
    find_peer(entry->name)->is_selected = true;

  // A session can wait for a daemon that is not in the map yet.
  std::vector<std::uint64_t> hashes{map::hash_name(self_.name)};
  for (const SessionStatus& session : sessions) {
    if (get_peer_role(session.peer_name) == PeerRole::daemon)
      hashes.push_back(map::hash_name(session.peer_name));
  }
  // An application may open its next session only once the map shows that peer available. A session can end
  // before the map shows why, so a peer stays for at least one more selection.
  std::erase_if(unavailable_peers_, [](const map::MapEntry* entry) {
    return is_available(*entry) || entry->state == DaemonState::retired;
  });
  unavailable_peers_.merge(std::exchange(ended_peers_, {}));
  for (const map::MapEntry* entry : unavailable_peers_) hashes.push_back(map::hash_name(entry->name));
  peer_filter_.assign(hashes.size() * map::kFilterBytesPerName, '\0');
  for (const std::uint64_t hash : hashes) map::add_to_filter(peer_filter_, hash);
}

Duration PeerObserver::get_slow_timeout() const {
  return std::max(stall_threshold_, map_.get_settings().report_timeout);
}

PathFlags PeerObserver::find_faults(const PeerState& peer, const PathHistory& history, TimePoint now) const {
  const SessionStatus& session = *peer.session;
  const ClusterSettings& settings = map_.get_settings();
  const Duration probe_age =
      std::max(session.unanswered_probe_age + map::kKeepaliveInterval, history.get_silence());
  const Duration evidence_age = now - peer.evidence_start_time;
  // Data also stalls toward a dead or paused peer, so this counts only up to the peer's last frame. After a
  // long silence it is about an earlier fault, which may have been this host's.
  const Duration data_age =
      session.silence < map::kWitnessHoldTime ? session.transmit_stall - session.silence : Duration();
  // Without a session there is no probe, and the dial shows the same.
  const bool has_met_other_name = session.connection.connection_count == 0 &&
                                  session.connection.is_dial_refused &&
                                  session.last_connection_error_code == ErrorCode::not_found;
  PathFlags flags = has_met_other_name ? map::kUnreachable | map::kMisaddressed : 0;
  if (peer.entry->state != DaemonState::up) {
    if (!may_recover(*peer.entry)) return 0;
    if (session.connection.state == ConnectionState::disconnected || probe_age >= map::kHeardThreshold)
      flags |= map::kSilent;
    if (data_age >= settings.progress_timeout) flags |= map::kNoProgress;
    return flags;
  }
  const Duration silence_timeout =
      session.connection.connection_count == 0 && !history.has_connected_earlier()
          ? std::max(settings.report_timeout, settings.first_connection_timeout)
          : settings.report_timeout;
  if (std::min(probe_age, evidence_age) >= silence_timeout) flags |= map::kSilent;
  if (std::min(data_age, evidence_age) >= settings.progress_timeout) flags |= map::kNoProgress;
  if (std::min(std::max({session.confirmation_stall, history.get_unconfirmed_age(),
                         peer.refusals.get_refused_age(now)}),
               evidence_age) >= get_slow_timeout())
    flags |= map::kSlow;
  if (session.connection.is_dial_refused && session.peer_incarnation == peer.entry->incarnation)
    flags |= map::kRefusing;
  if (flags == 0 && std::max(probe_age, session.transmit_stall) >= map::kHeardThreshold)
    flags |= map::kOverdue;
  return flags;
}

// A new connection can pass a small message, which restarts transmit_stall while the large ones stay stuck.
// The report lasts until that timer can have expired again. The limit keeps a hung worker from staying down.
void PeerObserver::keep_no_progress_report(PeerState& peer, TimePoint now) const {
  const Duration timeout = map_.get_settings().progress_timeout;
  if ((peer.flags & map::kNoProgress) != 0) {
    peer.no_progress_time = now;
  } else if (peer.entry->state == DaemonState::down && peer.entry->cause == StateCause::no_progress &&
             peer.session->unconfirmed_age >= timeout &&
             now - peer.no_progress_time < timeout + 2 * map::kHeardThreshold) {
    peer.flags |= map::kNoProgress;
  }
}

void PeerObserver::record_confirmations(PeerState& peer, TimePoint now) {
  const SessionStatus& session = *peer.session;
  const auto take_increase = [](std::int64_t& total, std::uint64_t accepted, std::uint64_t queued) {
    const std::int64_t confirmed = static_cast<std::int64_t>(accepted) - static_cast<std::int64_t>(queued);
    return confirmed - std::exchange(total, confirmed);
  };
  const std::int64_t message_count =
      take_increase(peer.confirmed_messages, session.messages_accepted, session.queued_messages);
  const std::int64_t byte_count =
      take_increase(peer.confirmed_bytes, session.payload_bytes_accepted, session.queued_bytes);
  // A reset also empties the queue.
  const std::uint64_t connection_count = session.connection.connection_count;
  if (std::exchange(peer.connection_count, connection_count) == connection_count && connection_count > 0 &&
      message_count > 0 && byte_count >= message_count * kMultiPacketMessageBytes) {
    peer.confirmation_time = now;
  }
}

std::vector<PeerObserver::ObservationChange> PeerObserver::measure_paths(
    const std::vector<SessionStatus>& sessions, TimePoint last_pause_end, TimePoint now) {
  if (selection_epoch_ != map_.get_epoch()) neighbors_ = select_neighbors(self_, map_);
  address_checker_.set_neighbors(self_, neighbors_, now);
  address_checker_.add_probes(address_checker_.get_closed_session_checker().schedule_probes(now));
  if (match_sessions(sessions) || selection_epoch_ != map_.get_epoch() ||
      selection_session_count_ != sessions.size())
    select_peers(sessions);
  const Duration elapsed = now - std::exchange(measurement_time_, now);
  for (auto& [name, history] : histories_) history.advance_time(elapsed);
  for (PeerState& peer : peers_) peer.history.advance_time(elapsed);
  for (const SessionStatus& session : std::exchange(unconfirmed_sessions_, {})) {
    PeerState* peer = find_peer(session.peer_name);
    PathHistory& history = peer != nullptr ? peer->history : histories_[session.peer_name];
    history.record_closed_session(session, *map_.find_entry(session.peer_name), now);
  }
  std::vector<ObservationChange> changes;
  std::vector<AddressChecker::ObservedPeer> probed_peers;
  std::size_t added_count = 0;
  std::size_t confirming_count = 0;
  up_peer_count_ = 0;
  awaited_peers_ = {};
  for (PeerState& peer : peers_) {
    const SessionStatus& session = *peer.session;
    const map::MapEntry& entry = *peer.entry;
    PathHistory& history = peer.history;
    history.record_session(session, entry, now);
    peer.state_epoch = entry.state_epoch;
    peer.evidence_start_time = history.get_start_time();
    const bool is_queried = std::ranges::binary_search(queried_daemons_, peer.name);
    // The leader must learn of any working session before a mark-down for silence, or a retirement.
    const bool is_staying_down =
        entry.state == DaemonState::down && now - peer.evidence_start_time >= map::kHeardThreshold;
    const bool is_needed =
        (is_queried || is_staying_down) && session.connection.state != ConnectionState::disconnected;
    const bool is_observed = peer.is_selected || (is_needed && ++added_count <= map::kObservedPeerCount);
    peer.is_observed = is_observed;
    if (is_observed != session.is_closely_observed) changes.push_back({&entry, is_observed});

    peer.refusals.record_session(session, now);
    peer.flags = find_faults(peer, history, now);
    keep_no_progress_report(peer, now);
    record_confirmations(peer, now);
    if (peer.flags == 0 && now - peer.confirmation_time < map::kHeardThreshold &&
        (peer.is_selected || ++confirming_count <= map::kObservedPeerCount)) {
      peer.flags |= map::kConfirming;
    }
    const bool is_peer_heard =
        is_heard_since_pause(session, last_pause_end, now) && session.peer_incarnation == entry.incarnation;
    if (is_peer_heard && (is_observed || is_queried || entry.state == DaemonState::down))
      peer.flags |= map::kHeard;
    if (is_observed && entry.host != self_.host)
      probed_peers.push_back({&entry, session.connection.connection_count, is_peer_heard, is_queried,
                              session.unanswered_probe_age > Duration::zero()});
    up_peer_count_ += entry.state == DaemonState::up ? 1 : 0;
    awaited_peers_.has_up_peer |= (peer.flags & map::kRefusing) != 0;
    awaited_peers_.has_down_peer |= entry.state != DaemonState::up && (peer.flags & map::kSilent) != 0;
  }
  std::erase_if(histories_, [](const auto& item) { return item.second.is_expired(); });
  address_checker_.set_peers(probed_peers, now);
  for (const AddressChecker::ObservedPeer& peer : probed_peers)
    find_peer(peer.entry->name)->flags |= address_checker_.get_flags(peer.entry->name, now);

  discount_end_time_ = std::max(discount_end_time_, last_pause_end + kPauseDiscountInterval);
  if (is_missing_most_hosts()) discount_end_time_ = now + map::kWitnessHoldTime;
  report_congested_paths_as_slow(now);
  return changes;
}

// A slow path marks no daemon down, and still makes the cluster unhealthy.
void PeerObserver::report_congested_paths_as_slow(TimePoint now) {
  for (PeerState& peer : peers_) {
    PathFlags timeout_flags = peer.flags & (map::kSilent | map::kNoProgress);
    if ((peer.flags & map::kMisaddressed) == 0) timeout_flags |= peer.flags & map::kUnreachable;
    if ((peer.flags & map::kClientMisaddressed) == 0) timeout_flags |= peer.flags & map::kClientUnreachable;
    PathHistory& history = peer.history;
    history.record_path_state(peer.session->round_trip_time,
                              peer.entry->state == DaemonState::up && timeout_flags != 0, now);
    if (!history.may_be_congested(now)) continue;
    // Both flags together tell the leader of the silence, and blame nobody.
    const PathFlags overdue_flag = (peer.flags & map::kSilent) != 0 ? map::kOverdue : 0;
    peer.flags = (peer.flags ^ timeout_flags) | map::kSlow | overdue_flag;
  }
}

// A path is overdue for at least one measurement before it is silent or without progress.
std::vector<std::string> PeerObserver::list_timed_peers() const {
  std::vector<std::string> names;
  const bool has_failed_probe = address_checker_.has_failed_probe();
  for (const PeerState& peer : peers_) {
    if (((peer.flags & map::kImpairedFlags) != 0 && peer.entry->state == DaemonState::up) ||
        (has_failed_probe && peer.is_observed))
      names.push_back(peer.name);
  }
  return names;
}

// Hosts are counted, not daemons, so that the loss of one large host does not discount all of its peers.
// Overdue paths count: peers that are cut off together fall silent up to a keepalive interval apart, and the
// first report must already be discounted.
bool PeerObserver::is_missing_most_hosts() const {
  std::set<std::string_view> hosts;
  std::set<std::string_view> good_hosts;
  for (const PeerState& peer : peers_) {
    if (!peer.is_selected || peer.entry->state != DaemonState::up || peer.entry->host == self_.host) continue;
    hosts.insert(peer.entry->host);
    if ((peer.flags & map::kImpairedFlags & ~(map::kClientUnreachable | map::kSlow)) == 0)
      good_hosts.insert(peer.entry->host);
  }
  return 2 * good_hosts.size() < hosts.size();
}

bool PeerObserver::handle_refused_dial(std::string_view peer_name, Incarnation peer_incarnation) {
  PeerState* found = find_peer(peer_name);
  if (found == nullptr) return false;
  PeerState& peer = *found;
  if (peer.entry->state != DaemonState::up || peer.entry->incarnation != peer_incarnation) return false;
  awaited_peers_.has_up_peer = true;
  return (std::exchange(peer.flags, (peer.flags & map::kBadFlags) | map::kRefusing) & map::kRefusing) == 0;
}

bool PeerObserver::is_up_and_refusing(std::string_view peer_name) const {
  const PeerState* peer = find_peer(peer_name);
  return peer != nullptr && peer->entry->state == DaemonState::up && (peer->flags & map::kRefusing) != 0;
}

bool PeerObserver::handle_connection(std::string_view peer_name) {
  PeerState* found = find_peer(peer_name);
  if (found == nullptr) return false;
  PeerState& peer = *found;
  const PathFlags withdrawn =
      peer.flags & (peer.entry->state == DaemonState::up ? map::kRefusing : map::kSilent);
  peer.flags ^= withdrawn;
  return withdrawn != 0;
}

void PeerObserver::handle_closed_session(ClosedSession session, TimePoint now) {
  const map::MapEntry* entry = map_.find_entry(session.status.peer_name);
  if (entry == nullptr) return;
  address_checker_.get_closed_session_checker().record_close(*entry, session.message_bytes, now);
  if (session.status.is_confirmation_requested || was_certificate_refused(session.status))
    unconfirmed_sessions_.push_back(std::move(session.status));
}

void PeerObserver::handle_contact_change(std::string_view peer_name) {
  if (PeerState* peer = find_peer(peer_name))
    peer->flags &= static_cast<PathFlags>(~(map::kUnreachable | map::kMisaddressed | map::kRefusing));
}

void PeerObserver::add_reports(map::proto::DaemonStatus& status, TimePoint now) const {
  status.set_peer_count(up_peer_count_);
  status.set_peer_host_count(up_peer_host_count_);
  status.set_peer_filter(peer_filter_);
  status.set_is_discounted(now < discount_end_time_);
  address_checker_.get_neighbor_checker().add_reports(status, now);
  address_checker_.get_closed_session_checker().add_reports(status, map_.get_settings().report_timeout);
  for (const PeerState& peer : peers_) {
    // The status carries the current epoch, and the flags are about the state that was measured.
    if (peer.flags == 0 ||
        (peer.entry->state == DaemonState::up && peer.state_epoch != peer.entry->state_epoch))
      continue;
    map::add_path_report(status, peer.name, peer.flags);
  }
  // Between two sessions. Only a slow path is reported, because that marks no daemon down.
  for (const auto& [name, history] : histories_) {
    if (history.get_unconfirmed_age() < get_slow_timeout()) continue;
    const map::MapEntry& entry = *map_.find_entry(name);
    if (entry.state == DaemonState::up && entry.state_epoch == history.get_state_epoch())
      map::add_path_report(status, name, map::kSlow);
  }
}

bool PeerObserver::has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end,
                                     TimePoint now) const {
  // The daemons that are down can be the larger side of a cut, if some of them were paused when it began.
  const auto rows = map_.get_table().get_rows();
  const bool is_majority_down = std::ranges::count(rows, DaemonState::down, &map::DaemonRow::get_state) >=
                                std::ranges::count(rows, DaemonState::up, &map::DaemonRow::get_state);
  std::set<std::string_view> up_hosts;
  std::set<std::string_view> reached_hosts;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || (peer->state != DaemonState::up && !is_majority_down)) continue;
    if (peer->host == self_.host || map::get_failure_domain(*peer) == map::get_failure_domain(self_))
      continue;
    if (peer->state == DaemonState::up) up_hosts.insert(peer->host);
    if (is_heard_since_pause(session, last_pause_end, now)) reached_hosts.insert(peer->host);
    if (reached_hosts.size() == map::kRequiredHostCount) return true;
  }
  return std::ranges::includes(reached_hosts, up_hosts);
}

}  // namespace seqlink::cluster
