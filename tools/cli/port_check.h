// Finds a port that a firewall blocks for this host, among those that only their own hosts have verified.
//
// A firewall may admit only clients, so a failed connect alone proves nothing. It counts only if another
// daemon's port at the same IP address accepts a connect from here at the same time. Packets can be lost, so
// that must repeat.
#pragma once

#include "seqlink/cluster_map.h"

namespace seqlink::cli {

// Connects to list.locally_verified_daemons, and adds those with a blocked port to list.unverified_daemons.
// Blocks for 0.3 s if no packet returns, and for 1.2 s if a port is blocked, but never for longer than
// `timeout`. A port whose check has not ended by then is not added.
void add_daemons_with_blocked_ports(DaemonList& list, Duration timeout);

}  // namespace seqlink::cli
