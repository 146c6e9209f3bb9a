// Decides which peers' addresses to probe with a TCP connect, and which to report as unreachable.
//
// A session works as long as one side can dial, so it does not show that the peer's advertised address is
// right. Each address is therefore probed once after it changes and once after a reconnect, at a constant
// rate. An address is reported only if a probe of another peer succeeds between two of its failures, which
// rules out this host's own firewall and routes. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "map/daemon_map.h"

namespace seqlink::cluster {

struct AddressProbe {
  std::string peer_name;
  Address address;
};

class AddressChecker {
 public:
  struct ConnectedPeer {
    const map::MapEntry* entry;
    std::uint64_t connection_count;
  };

  // `map` must outlive the checker. Different values of `first_peer_index` spread the daemons' probes.
  AddressChecker(const map::DaemonMap& map, std::uint32_t first_peer_index)
      : map_(map), first_peer_index_(first_peer_index) {}

  // Schedules the probes that are due, and fills in unreachable_peers.
  void check_peers(const std::vector<ConnectedPeer>& peers, TimePoint now, map::proto::DaemonStatus& status);

  // The owner runs each probe, and passes its result to handle_probe_result.
  [[nodiscard]] std::vector<AddressProbe> take_probes() { return std::exchange(probes_, {}); }
  void handle_probe_result(const AddressProbe& probe, bool is_reachable);
  void clear_results() { peers_.clear(); }

 private:
  struct PeerState {
    Address address;
    std::uint64_t probed_connection_count = 0;
    Incarnation probed_incarnation;
    bool is_probing = false;
    // Each is the start of a probe.
    TimePoint probe_time;
    std::optional<TimePoint> first_failure_time;  // Since the last success.
    bool is_reported = false;
  };

  [[nodiscard]] bool is_checked(const ConnectedPeer& peer) const;
  void start_probe(const ConnectedPeer& peer, TimePoint now);
  void schedule_probes(const std::vector<ConnectedPeer>& peers, TimePoint now);

  const map::DaemonMap& map_;
  std::uint32_t first_peer_index_;
  std::unordered_map<const map::MapEntry*, PeerState> peers_;  // Never iterated.
  std::vector<AddressProbe> probes_;
  TimePoint next_probe_time_;
  TimePoint last_success_time_;  // The start of the latest successful probe of any peer.
};

}  // namespace seqlink::cluster
