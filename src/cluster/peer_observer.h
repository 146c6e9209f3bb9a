// Measures a daemon's paths to its peers, from its sessions and its address probes. It does not judge which
// end of a bad path is faulty: only the leader has the evidence for that. Sans-I/O, and owned by the agent's
// thread.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/address_checker.h"
#include "cluster/path_history.h"
#include "cluster/refusal_tracker.h"
#include "map/daemon_map.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

// The peers whose new connection would withdraw a report that must not wait for the next status.
struct alignas(2) AwaitedPeers {
  bool has_up_peer = false;
  bool has_down_peer = false;
};

// Either side has closed a session with unconfirmed messages.
struct ClosedSession {
  SessionStatus status;
  std::size_t message_bytes = 0;  // Of all of them, which can share packets, with their framing.
};

class PeerObserver {
 public:
  struct ObservationChange {
    const map::MapEntry* peer;
    bool is_observed;
  };

  // `map` must outlive the observer. `self` has this daemon's name, host and labels.
  PeerObserver(const map::DaemonMap& map, DaemonInfo self, Duration stall_threshold)
      : map_(map), self_(std::move(self)), stall_threshold_(stall_threshold) {}

  // Call when the boot is committed, and at a recovery from a fault. Earlier evidence says nothing about a
  // peer.
  void discard_evidence();
  void set_queried_daemons(const map::proto::Heartbeat& heartbeat);

  // The peers whose sessions must have their round_trip_time in the next measure_paths. Sorted.
  [[nodiscard]] std::vector<std::string> list_timed_peers() const;
  // Call once in each status interval. The owner passes the result to Messenger::set_closely_observed.
  [[nodiscard]] std::vector<ObservationChange> measure_paths(const std::vector<SessionStatus>& sessions,
                                                             TimePoint last_pause_end, TimePoint now);
  // Each amends the last measurement, and returns whether the leader should know at once.
  [[nodiscard]] bool handle_refused_dial(std::string_view peer_name, Incarnation peer_incarnation);
  [[nodiscard]] bool handle_connection(std::string_view peer_name);
  // The next measurement takes it into account.
  void handle_closed_session(ClosedSession session, TimePoint now);
  // Withdraws the reports about the peer's previous address.
  void handle_contact_change(std::string_view peer_name);
  // Fills in peer_count, peer_host_count, peer_filter, the reports of paths and neighbors, and is_discounted.
  void add_reports(map::proto::DaemonStatus& status, TimePoint now) const;

  [[nodiscard]] bool is_up_and_refusing(std::string_view peer_name) const;
  [[nodiscard]] AwaitedPeers get_awaited_peers() const { return awaited_peers_; }
  // Whether it hears peers that are up on several hosts outside its failure domain, or on all such hosts.
  // Peers that are down count too while they are half of the cluster.
  [[nodiscard]] bool has_reached_peers(const std::vector<SessionStatus>& sessions, TimePoint last_pause_end,
                                       TimePoint now) const;

  [[nodiscard]] AddressChecker& get_address_checker() { return address_checker_; }
  [[nodiscard]] const AddressChecker& get_address_checker() const { return address_checker_; }

 private:
  struct PeerState {
    std::string name;
    const map::MapEntry* entry = nullptr;
    const SessionStatus* session = nullptr;  // During measure_paths only.
    PathHistory history;
    MapEpoch state_epoch;
    TimePoint evidence_start_time;  // When this daemon first saw the peer at state_epoch.
    bool is_selected = false;       // By select_observed_peers.
    bool is_observed = false;       // Also because the leader needs to know of its session.
    map::PathFlags flags = 0;
    // The session's totals at the last measurement.
    std::uint64_t connection_count = 0;
    std::int64_t confirmed_messages = 0;
    std::int64_t confirmed_bytes = 0;
    TimePoint confirmation_time;  // When it last confirmed messages of several packets.
    TimePoint no_progress_time;   // When it last was measured as kNoProgress.
    RefusalTracker refusals;
  };

  // Each returns null if there is no session with that peer.
  [[nodiscard]] const PeerState* find_peer(std::string_view name) const;
  [[nodiscard]] PeerState* find_peer(std::string_view name) {
    return const_cast<PeerState*>(std::as_const(*this).find_peer(name));
  }
  // Returns whether the set of peers has changed.
  bool match_sessions(const std::vector<SessionStatus>& sessions);
  void select_peers(const std::vector<SessionStatus>& sessions);
  [[nodiscard]] map::PathFlags find_faults(const PeerState& peer, const PathHistory& history,
                                           TimePoint now) const;
  [[nodiscard]] Duration get_slow_timeout() const;
  void keep_no_progress_report(PeerState& peer, TimePoint now) const;
  static void record_confirmations(PeerState& peer, TimePoint now);
  [[nodiscard]] bool is_missing_most_hosts() const;
  void report_congested_paths_as_slow(TimePoint now);

  const map::DaemonMap& map_;
  const DaemonInfo self_;
  const Duration stall_threshold_;
  AddressChecker address_checker_;
  std::vector<std::string> queried_daemons_;  // Sorted.
  // Those in the map, by name. Each status passes over them with cold caches, so they are contiguous.
  std::vector<PeerState> peers_;
  std::map<std::string, PathHistory, std::less<>>
      histories_;                                    // Of other peers, whose session has just ended.
  std::vector<SessionStatus> unconfirmed_sessions_;  // Closed since the last measurement, with a request
                                                     // outstanding or a refused certificate.
  TimePoint measurement_time_;
  std::vector<const map::MapEntry*> neighbors_;
  MapEpoch selection_epoch_;
  std::size_t selection_session_count_ = 0;
  std::set<const map::MapEntry*> ended_peers_;        // Whose sessions have ended since the last selection.
  std::set<const map::MapEntry*> unavailable_peers_;  // Former peers that stay in peer_filter_.
  std::string peer_filter_;
  std::uint32_t up_peer_count_ = 0;
  std::uint32_t up_peer_host_count_ = 0;  // See DaemonStatus.peer_host_count.
  AwaitedPeers awaited_peers_;
  TimePoint discount_end_time_;
};

}  // namespace seqlink::cluster
