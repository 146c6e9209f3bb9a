// The daemons and the reported paths between them, as of one evaluation on the leader. Sans-I/O.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "map/daemon_map.h"
#include "map/path_report.h"
#include "map/timing.h"

namespace seqlink::map {

// Both are dense, and stable for the life of one leader.
using DaemonIndex = std::uint32_t;
using HostIndex = std::uint32_t;
using DaemonPair = std::array<DaemonIndex, 2>;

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
  std::string_view zone;                // Empty without the label.
  std::size_t peer_host_count = 0;      // See DaemonStatus.
  DaemonState state = DaemonState::up;  // That of `entry`. A copy saves a cache miss for each path.
  bool is_heard = false;           // The leader has a recent status, from a connection that is still open.
  bool is_reporting = false;       // That status is younger than kReportLifetime.
  bool is_discounted = false;      // See DaemonStatus.
  bool is_overloaded = false;      // It, most of its host or much of the cluster is short of CPU.
  bool is_starved = false;         // Likewise, and so much that their statuses are late.
  bool is_query_complete = false;  // Its observers have had the time to probe its addresses.
  PathFlags incoming_flags = 0;    // Of all reports about it.
  // In PathGraph::paths. A peer can occur several times. The good ones are complete only if it may be blamed.
  std::span<const Path> paths;

  [[nodiscard]] bool is_up() const { return state == DaemonState::up; }
  [[nodiscard]] bool is_active() const { return is_up() && is_heard; }
};

// The other hosts with which one host has good paths. It tells apart only none, one and several.
class GoodHosts {
 public:
  void add_host(HostIndex host, PathFlags flags) {
    for (unsigned rest = flags & ~several_flags_; rest != 0; rest &= rest - 1) {
      const int bit = std::countr_zero(rest);
      std::optional<HostIndex>& first_host = first_hosts_.at(static_cast<std::size_t>(bit));
      if (std::exchange(first_host, host).value_or(host) != host) several_flags_ |= 1U << bit;
    }
  }
  [[nodiscard]] bool has_host_other_than(HostIndex host, PathFlags flag) const {
    return (several_flags_ & flag) != 0 ||
           first_hosts_.at(static_cast<std::size_t>(std::countr_zero(flag))).value_or(host) != host;
  }

 private:
  std::array<std::optional<HostIndex>, std::popcount(kGoodFlags)> first_hosts_;  // By flag.
  unsigned several_flags_ = 0;
};

struct HostNode {
  bool is_up = false;  // It has a daemon that is up, and not disconnected.
  GoodHosts outgoing;  // As its daemons report.
  GoodHosts incoming;  // As their peers report.
};

struct PathGraph {
  std::vector<DaemonNode> daemons;
  std::vector<Path> paths;
  std::vector<HostNode> hosts;
  std::vector<DaemonPair> heard_paths;  // Those between zones, while any path is impaired.
  Duration report_timeout{};
  std::size_t up_host_count = 0;
  std::size_t failure_domain_count = 0;  // At most 3 are counted.

  [[nodiscard]] std::size_t count_other_up_hosts(HostIndex host) const {
    return up_host_count - (hosts[host].is_up ? 1 : 0);
  }
  // The number of hosts whose reports must agree.
  [[nodiscard]] std::size_t count_required_witnesses(HostIndex host) const {
    return std::clamp<std::size_t>(count_other_up_hosts(host), 1, kRequiredHostCount);
  }
};

}  // namespace seqlink::map
