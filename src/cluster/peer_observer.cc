#include "cluster/peer_observer.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// After a pause, the peers may have closed their connections, and the new ones take a moment.
constexpr Duration kPauseDiscountInterval = std::chrono::seconds(3);
constexpr Duration kHostSilenceThreshold = std::chrono::seconds(3);

// An unconnected session also has a short silence when it has just been opened.
bool is_heard(const SessionStatus& session) {
  return session.connection.state != ConnectionState::disconnected && session.silence < map::kHeardThreshold;
}

}  // namespace

void PeerObserver::record_epoch(TimePoint now) {
  epoch_times_.push_back({map_.get_epoch(), now});
  while (epoch_times_.size() > 1 && now - epoch_times_[1].time > map::kFirstConnectionReportThreshold) {
    epoch_times_.pop_front();
  }
}

void PeerObserver::set_unheard_daemons(const map::proto::Heartbeat& heartbeat) {
  unheard_daemons_.assign(heartbeat.unheard_daemons().begin(), heartbeat.unheard_daemons().end());
  std::ranges::sort(unheard_daemons_);
}

bool PeerObserver::is_silent(const SessionStatus& session, const map::MapEntry& peer, TimePoint now) const {
  const Duration threshold =
      session.connection.connection_count == 0 ? map::kFirstConnectionReportThreshold : map::kReportThreshold;
  if (session.silence < threshold || now - join_time_ < threshold) return false;
  const auto seen = std::ranges::lower_bound(epoch_times_, peer.state_epoch, {}, &EpochTime::epoch);
  return seen != epoch_times_.end() && now - seen->time >= threshold;
}

void PeerObserver::add_reports(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end,
                               TimePoint now, map::proto::DaemonStatus& status) const {
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || peer->state == DaemonState::retired) continue;
    const bool is_queried =
        peer->state == DaemonState::down || std::ranges::binary_search(unheard_daemons_, peer->name);
    // `silence` excludes this process's pauses, so a frame from before one would look recent.
    const bool is_heard_since_pause = is_heard(session) && now - session.silence >= last_pause_end;
    if (is_queried && is_heard_since_pause && session.peer_incarnation == peer->incarnation) {
      status.add_heard_peers(peer->name);
    }
    if (peer->state != DaemonState::up) continue;
    status.set_peer_count(status.peer_count() + 1);
    if (is_silent(session, *peer, now)) status.add_silent_peers(peer->name);
  }
  if (status.silent_peers().empty()) return;
  status.set_is_discounted(now - last_pause_end < kPauseDiscountInterval || is_missing_most_hosts(sessions));
}

// Hosts are counted, not daemons, so that the loss of one large host does not discount all of its peers. The
// threshold is below that of a report: peers that are cut off together fall silent up to a keepalive interval
// apart, and the first report must already be discounted.
bool PeerObserver::is_missing_most_hosts(const std::vector<SessionStatus>& sessions) const {
  std::set<std::string_view> up_hosts;
  std::set<std::string_view> heard_hosts;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || peer->state != DaemonState::up || peer->host == host_) continue;
    up_hosts.insert(peer->host);
    if (is_heard(session) && session.silence < kHostSilenceThreshold) heard_hosts.insert(peer->host);
  }
  return 2 * heard_hosts.size() < up_hosts.size();
}

bool PeerObserver::has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint since,
                                     TimePoint now) const {
  std::set<std::string_view> up_hosts;
  std::set<std::string_view> reached_hosts;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map_.find_entry(session.peer_name);
    if (peer == nullptr || peer->host == host_ || peer->state != DaemonState::up) continue;
    up_hosts.insert(peer->host);
    // A peer that does not hear this daemon keeps sending until its own connection times out.
    const bool is_bidirectional = session.connection.established_at + map::kHeardThreshold >= since ||
                                  now - session.silence - kHostSilenceThreshold >= since;
    if (is_heard(session) && is_bidirectional) reached_hosts.insert(peer->host);
  }
  return reached_hosts.size() >= std::min(map::kRequiredHostCount, up_hosts.size());
}

}  // namespace seqlink::cluster
