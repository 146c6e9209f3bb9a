// The daemons and the reported paths between them, as of one evaluation on the leader. Sans-I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "map/daemon_map.h"
#include "map/path_report.h"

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
  bool is_heard = false;           // The leader has a recent status, from a connection that is still open.
  bool is_discounted = false;      // See DaemonStatus.
  bool is_overloaded = false;      // It, most of its host or much of the cluster is short of CPU.
  bool is_query_complete = false;  // Its observers have had the time to probe its addresses.
  std::vector<Path> paths;         // A peer occurs once for each end that reports.

  [[nodiscard]] bool is_up() const { return entry->state == DaemonState::up; }
  [[nodiscard]] bool is_active() const { return is_up() && is_heard; }
};

struct PathGraph {
  std::vector<DaemonNode> daemons;
  std::size_t host_count = 0;
  std::size_t failure_domain_count = 0;  // At most 3 are counted.

  void add_report(DaemonIndex reporter, DaemonIndex peer, PathFlags flags) {
    daemons[reporter].paths.push_back({.peer = peer, .outgoing = flags});
    daemons[peer].paths.push_back({.peer = reporter, .incoming = flags});
  }
};

}  // namespace seqlink::map
