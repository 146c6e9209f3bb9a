#include "cluster/peer_observer.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "map/daemon_requests.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// After a pause, the peers may have closed their connections, and the new ones take a moment.
constexpr Duration kPauseDiscountInterval = std::chrono::seconds(3);
// Above the longest interval between two keepalives, which also carry the peer's progress.
constexpr Duration kKeepaliveBound = std::chrono::seconds(3);
// Data that cannot pass also blocks the keepalives behind it, so the peer is heard only at each reconnect.
constexpr Duration kMaxReconnectInterval = std::chrono::seconds(15);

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

void PeerObserver::record_epoch(TimePoint now) {
  epoch_times_.push_back({map_.get_epoch(), now});
  const Duration lifetime =
      std::max(map_.get_settings().report_timeout, map_.get_settings().first_connection_timeout);
  while (epoch_times_.size() > 1 && now - epoch_times_[1].time > lifetime) epoch_times_.pop_front();
}

void PeerObserver::set_unheard_daemons(const map::proto::Heartbeat& heartbeat) {
  unheard_daemons_.assign(heartbeat.unheard_daemons().begin(), heartbeat.unheard_daemons().end());
  std::ranges::sort(unheard_daemons_);
}

bool PeerObserver::is_silent(const SessionStatus& session, const map::MapEntry& peer, TimePoint now) const {
  const ClusterSettings& settings = map_.get_settings();
  const Duration threshold = session.connection.connection_count == 0
                                 ? std::max(settings.report_timeout, settings.first_connection_timeout)
                                 : settings.report_timeout;
  if (session.silence < threshold || now - join_time_ < threshold) return false;
  const auto seen = std::ranges::lower_bound(epoch_times_, peer.state_epoch, {}, &EpochTime::epoch);
  return seen != epoch_times_.end() && now - seen->time >= threshold;
}

// Data also stalls toward a dead or paused peer, and for a moment after that peer returns. So the timeout
// runs between two frames of the peer.
bool PeerObserver::check_progress_timeout(const SessionStatus& session, const map::MapEntry& peer,
                                          TimePoint last_pause_end, TimePoint now,
                                          ReportState& next_state) const {
  if (session.transmit_stall - session.silence < kKeepaliveBound || session.silence > kMaxReconnectInterval)
    return false;
  const TimePoint heard_time = now - session.silence;
  const auto previous = state_.stall_heard_times.find(&peer);
  const TimePoint first_time = previous == state_.stall_heard_times.end() ? heard_time : previous->second;
  next_state.stall_heard_times[&peer] = first_time;
  return heard_time - std::max(first_time, last_pause_end) >= map_.get_settings().progress_timeout;
}

PeerObserver::Findings PeerObserver::add_reports(const std::vector<SessionStatus>& sessions,
                                                 TimePoint last_pause_end, TimePoint now,
                                                 map::proto::DaemonStatus& status) {
  Findings findings;
  ReportState next_state;
  std::vector<AddressChecker::ConnectedPeer> connected_peers;
  bool has_silent_up_peer = false;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr) continue;
    const bool is_current_incarnation = session.peer_incarnation == peer->incarnation;
    const bool is_queried =
        peer->state == DaemonState::down || std::ranges::binary_search(unheard_daemons_, peer->name);
    if (is_heard_since_pause(session, last_pause_end, now) && is_current_incarnation) {
      if (is_queried) status.add_heard_peers(peer->name);
      if (peer->host != self_.host) connected_peers.push_back({peer, session.connection.connection_count});
    }
    if (check_progress_timeout(session, *peer, last_pause_end, now, next_state)) {
      status.add_no_progress_peers(peer->name);
      findings.has_network_fault |= peer->state == DaemonState::up;
    }
    if (may_recover(*peer) && !is_heard(session)) {
      status.add_silent_peers(peer->name);
      next_state.unheard_down_peers.push_back(peer);
    } else if (may_recover(*peer)) {
      findings.has_urgent_change |= std::ranges::binary_search(state_.unheard_down_peers, peer);
    }
    if (peer->state != DaemonState::up) continue;

    status.set_peer_count(status.peer_count() + 1);
    if (is_silent(session, *peer, now)) {
      status.add_silent_peers(peer->name);
      has_silent_up_peer = true;
    }
    if (session.connection.is_dial_refused && is_current_incarnation) {
      status.add_refusing_peers(peer->name);
      next_state.refusing_peers.push_back(peer);
      findings.has_urgent_change |= !std::ranges::binary_search(state_.refusing_peers, peer);
    }
  }
  address_checker_.check_peers(connected_peers, now, status);
  std::ranges::sort(next_state.refusing_peers);
  std::ranges::sort(next_state.unheard_down_peers);
  state_ = std::move(next_state);
  findings.has_unheard_down_peer = !state_.unheard_down_peers.empty();

  if (status.silent_peers_size() + status.refusing_peers_size() + status.unreachable_peers_size() == 0)
    return findings;
  const bool is_isolated = is_missing_most_hosts(sessions);
  status.set_is_discounted(is_isolated || now - last_pause_end < kPauseDiscountInterval);
  findings.has_network_fault |= is_isolated && has_silent_up_peer;
  return findings;
}

// Hosts are counted, not daemons, so that the loss of one large host does not discount all of its peers. The
// threshold is below that of a report: peers that are cut off together fall silent up to a keepalive interval
// apart, and the first report must already be discounted.
bool PeerObserver::is_missing_most_hosts(const std::vector<SessionStatus>& sessions) const {
  std::set<std::string_view> up_hosts;
  std::set<std::string_view> heard_hosts;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || peer->state != DaemonState::up || peer->host == self_.host) continue;
    up_hosts.insert(peer->host);
    if (is_heard(session) && session.silence < kKeepaliveBound) heard_hosts.insert(peer->host);
  }
  return 2 * heard_hosts.size() < up_hosts.size();
}

bool PeerObserver::has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end,
                                     TimePoint now) const {
  std::set<std::string_view> up_hosts;
  std::set<std::string_view> reached_hosts;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || peer->state != DaemonState::up) continue;
    if (peer->host == self_.host || map::get_failure_domain(*peer) == map::get_failure_domain(self_))
      continue;
    up_hosts.insert(peer->host);
    if (is_heard_since_pause(session, last_pause_end, now)) reached_hosts.insert(peer->host);
    if (reached_hosts.size() == map::kRequiredHostCount) return true;
  }
  return reached_hosts.size() == up_hosts.size();
}

}  // namespace seqlink::cluster
