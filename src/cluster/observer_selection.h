// Chooses the peers that a daemon observes closely. Stateless.
#pragma once

#include <vector>

#include "map/daemon_map.h"

namespace seqlink::cluster {

// Returns map::kObservedPeerCount of `peers` that are up, on as many other hosts and racks as possible, and
// the down ones that rank among them. The rank is a hash of both names, so the choice is stable, and each
// daemon is observed by about as many peers as it observes.
[[nodiscard]] std::vector<const map::MapEntry*> select_observed_peers(
    const DaemonInfo& self, const std::vector<const map::MapEntry*>& peers);

}  // namespace seqlink::cluster
