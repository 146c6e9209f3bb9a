// The daemons and the reported paths between them, as of one evaluation on the leader. Sans-I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "map/daemon_map.h"
#include "map/path_report.h"
#include "map/timing.h"

namespace seqlink::map {

// Both are dense, and stable for the life of one leader.
using DaemonIndex = std::uint32_t;
using HostIndex = std::uint32_t;

// One end's view of the path between two daemons.
struct Path {
  DaemonIndex peer = 0;
  PathFlags outgoing = 0;  // What this daemon reports about `peer`.
  PathFlags incoming = 0;  // What `peer` reports about this daemon.

  [[nodiscard]] bool has_flag(PathFlags flags) const { return ((outgoing | incoming) & flags) != 0; }
};

struct DaemonNode {
  const MapEntry* entry = nullptr;
  HostIndex host = 0;
  DaemonState state = DaemonState::up;  // That of `entry`. A copy saves a cache miss for each path.
  bool is_heard = false;           // The leader has a recent status, from a connection that is still open.
  bool is_discounted = false;      // See DaemonStatus.
  bool is_overloaded = false;      // It, most of its host or much of the cluster is short of CPU.
  bool is_query_complete = false;  // Its observers have had the time to probe its addresses.
  PathFlags incoming_flags = 0;    // Of all reports about it.
  std::span<const Path> paths;     // In PathGraph::paths. A peer can occur several times.

  [[nodiscard]] bool is_up() const { return state == DaemonState::up; }
  [[nodiscard]] bool is_active() const { return is_up() && is_heard; }
};

struct PathGraph {
  std::vector<DaemonNode> daemons;
  std::vector<Path> paths;
  std::size_t host_count = 0;
  std::vector<bool> is_host_up;  // It has a daemon that is up, and not disconnected.
  std::size_t up_host_count = 0;
  std::size_t failure_domain_count = 0;  // At most 3 are counted.

  [[nodiscard]] std::size_t count_other_up_hosts(HostIndex host) const {
    return up_host_count - (is_host_up[host] ? 1 : 0);
  }
  // The number of hosts whose reports must agree.
  [[nodiscard]] std::size_t count_required_witnesses(HostIndex host) const {
    return std::clamp<std::size_t>(count_other_up_hosts(host), 1, kRequiredHostCount);
  }
};

}  // namespace seqlink::map
