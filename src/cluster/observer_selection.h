// Chooses the peers that a daemon observes closely, and the neighbors that it probes. Stateless.
#pragma once

#include <vector>

#include "map/daemon_map.h"

namespace seqlink::cluster {

// Returns map::kObservedPeerCount of `peers` that are up, on as many other hosts and racks as possible, and
// the down ones that rank among them. The rank is a hash of both names, so the choice is stable, and each
// daemon is observed by about as many peers as it observes.
[[nodiscard]] std::vector<const map::MapEntry*> select_observed_peers(
    const DaemonInfo& self, const std::vector<const map::MapEntry*>& peers);

// The daemons form a ring, by the hashes of their names. Each one that is not retired is a neighbor of its
// nearest predecessors that are up, one on each of map::kNeighborHostCount other hosts. A firewall may admit
// only its own rack to a client_address, so one predecessor on another host of that rack is added. In a
// cluster on one host, the nearest predecessor is. Each daemon is also its own neighbor.
[[nodiscard]] std::vector<const map::MapEntry*> select_neighbors(const DaemonInfo& self,
                                                                 const map::DaemonMap& daemon_map);

}  // namespace seqlink::cluster
