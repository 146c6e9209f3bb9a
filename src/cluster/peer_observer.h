// Derives a daemon's failure reports from its sessions and the map. Sans-I/O, and owned by the agent's
// thread.
#pragma once

#include <deque>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/address_checker.h"
#include "map/daemon_map.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class PeerObserver {
 public:
  // What add_reports found, besides the reports.
  struct Findings {
    // A peer that is up has begun to refuse dials, or a report that keeps a peer down has been withdrawn.
    bool has_urgent_change = false;
    bool has_unheard_down_peer = false;
    // It misses most of its peers' hosts, or the path to a peer that is up passes no data.
    bool has_network_fault = false;
  };

  // `map` must outlive the observer. `self` has this daemon's host and labels.
  PeerObserver(const map::DaemonMap& map, DaemonInfo self, std::uint32_t random_number)
      : map_(map), self_(std::move(self)), address_checker_(map, random_number) {}

  // Call when the map has advanced. A peer's silence counts only from when this daemon saw it come up.
  void record_epoch(TimePoint now);
  // Call when the boot is committed, and at a recovery from a fault. Earlier silence says nothing about a
  // peer.
  void record_join(TimePoint now) {
    join_time_ = now;
    address_checker_.clear_results();
  }
  void set_unheard_daemons(const map::proto::Heartbeat& heartbeat);

  // Fills in peer_count, the failure reports, is_discounted and heard_peers.
  Findings add_reports(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end, TimePoint now,
                       map::proto::DaemonStatus& status);

  // Whether it hears peers that are up on several hosts outside its failure domain, or on all such hosts.
  [[nodiscard]] bool has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end,
                                       TimePoint now) const;

  [[nodiscard]] AddressChecker& get_address_checker() { return address_checker_; }

 private:
  struct EpochTime {
    MapEpoch epoch;
    TimePoint time;
  };

  // What one call of add_reports leaves for the next.
  struct ReportState {
    std::vector<const map::MapEntry*> refusing_peers;      // Sorted.
    std::vector<const map::MapEntry*> unheard_down_peers;  // Sorted.
    // When each peer was first heard during its session's current transmit stall. Never iterated.
    std::unordered_map<const map::MapEntry*, TimePoint> stall_heard_times;
  };

  [[nodiscard]] bool is_silent(const SessionStatus& session, const map::MapEntry& peer, TimePoint now) const;
  [[nodiscard]] bool check_progress_timeout(const SessionStatus& session, const map::MapEntry& peer,
                                            TimePoint last_pause_end, TimePoint now,
                                            ReportState& next_state) const;
  [[nodiscard]] bool is_missing_most_hosts(const std::vector<SessionStatus>& sessions) const;

  const map::DaemonMap& map_;
  DaemonInfo self_;
  AddressChecker address_checker_;
  TimePoint join_time_;
  std::deque<EpochTime> epoch_times_;         // Ascending. The first is the only one that may be old.
  std::vector<std::string> unheard_daemons_;  // Sorted.
  ReportState state_;
};

}  // namespace seqlink::cluster
