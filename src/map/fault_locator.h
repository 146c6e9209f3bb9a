// Finds the smallest set of daemons or hosts that explains the bad paths of a PathGraph.
//
// 1. The suspects are a vertex cover of the impaired paths, built greedily by degree. Equal degrees enter it
//    together, so both ends of an ambiguous path are suspects. A daemon that the leader does not hear is one.
// 2. Any other daemon has only good paths, except to suspects, and is a witness. It stays disqualified for
//    kWitnessHoldTime after it was a suspect, because the paths of one outage recover at different times.
// 3. A suspect is blamed if witnesses on several hosts and racks, and on a third of its peers' hosts, have
//    the same kind of bad path to it, and each of those hosts has a good path of that kind to a third host.
// 4. Nobody is blamed unless the suspects are fewer than their witnesses, and the blamed are no majority.
//
// Safety: a host on which some kind of traffic fails altogether has no good path of that kind, so it accuses
// nobody. A healthy daemon is blamed only if several hosts fail toward it and not toward each other, which no
// measurement can distinguish from a fault of its own.
//
// A provably wrong address is blamed first, and then a zone that has lost its link to another. The steps then
// run for single daemons, and then for hosts.
// Sans-I/O, and owned by a FailureDetector.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "map/path_graph.h"
#include "map/zone_link_detector.h"

namespace seqlink::map {

struct Blame {
  StateCause cause = StateCause::peer_reports;
  std::string symptom;
  std::vector<DaemonIndex> witnesses;  // One for each host.
};

struct Finding {
  bool is_suspect = false;
  // Of a daemon that is up: why it should be down. Of one that is down: why it should stay down.
  std::optional<Blame> blame;
  // The other ends of the bad paths that it may be responsible for, if both ends are up.
  std::vector<DaemonIndex> stalled_peers;
  bool has_lasting_stall = false;  // One of those paths has been bad for long before its report.
  bool has_impaired_path = false;  // Such a path, or one that is not bad yet.
};

class FaultLocator {
 public:
  // Returns one finding for each daemon. `clock` never decreases, and starts at 0 with the leader's term.
  [[nodiscard]] std::vector<Finding> locate_faults(const PathGraph& graph, Duration clock);
  [[nodiscard]] const SuspectedLinks& get_suspected_links() const {
    return zone_links_.get_suspected_links();
  }
  void set_probed_links(ProbedLinks links) { probed_links_ = std::move(links); }

 private:
  [[nodiscard]] std::vector<ZoneCut> find_zone_cuts(const PathGraph& graph, Duration clock);

  ZoneLinkDetector zone_links_;
  ProbedLinks probed_links_;
  // For single daemons and for hosts: when each daemon last was a suspect with a bad path. A new leader does
  // not know of earlier outages, so 0 is the right initial value.
  std::array<std::vector<Duration>, 2> suspect_times_;
};

void keep_one_peer_per_host(const PathGraph& graph, std::vector<DaemonIndex>& peers);

// One peer of `daemon` on each other host that has a path for which `predicate` holds.
template <typename Predicate>
[[nodiscard]] std::vector<DaemonIndex> list_peers_by_host(const PathGraph& graph, const DaemonNode& daemon,
                                                          Predicate predicate) {
  std::vector<DaemonIndex> peers;
  for (const Path& path : daemon.paths) {
    if (graph.daemons[path.peer].host != daemon.host && predicate(path)) peers.push_back(path.peer);
  }
  keep_one_peer_per_host(graph, peers);
  return peers;
}

}  // namespace seqlink::map
