// Derives a daemon's failure reports from its sessions and the map. Sans-I/O, and owned by the agent's
// thread.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "map/daemon_map.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class PeerObserver {
 public:
  // `map` must outlive the observer.
  PeerObserver(const map::DaemonMap& map, std::string host) : map_(map), host_(std::move(host)) {}

  // Call when the map has advanced. A peer's silence counts only from when this daemon saw it come up.
  void record_epoch(TimePoint now);
  // Call when the boot is committed. Before that, the daemon could not have heard anyone.
  void record_join(TimePoint now) { join_time_ = now; }
  void set_unheard_daemons(const map::proto::Heartbeat& heartbeat);

  // Fills in peer_count, silent_peers, is_discounted and heard_peers.
  void add_reports(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end, TimePoint now,
                   map::proto::DaemonStatus& status) const;

  // Whether peers that are up have been heard since `since` on several other hosts, or on all such hosts.
  [[nodiscard]] bool has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint since,
                                       TimePoint now) const;

 private:
  struct EpochTime {
    MapEpoch epoch;
    TimePoint time;
  };

  [[nodiscard]] bool is_silent(const SessionStatus& session, const map::MapEntry& peer, TimePoint now) const;
  [[nodiscard]] bool is_missing_most_hosts(const std::vector<SessionStatus>& sessions) const;

  const map::DaemonMap& map_;
  std::string host_;
  TimePoint join_time_;
  std::deque<EpochTime> epoch_times_;         // Ascending. The first is the only one that may be old.
  std::vector<std::string> unheard_daemons_;  // Sorted.
};

}  // namespace seqlink::cluster
