// Probes the addresses of a daemon's neighbors in the map, so that each daemon has observers on other hosts,
// whatever sessions its application has.
//
// No work may depend on these paths, so their results never blame a daemon. A success shows that it runs, and
// it is stalled if nobody reaches it. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "cluster/address_probe.h"

namespace seqlink::cluster {

class NeighborChecker {
 public:
  // Drops the results of any other daemon. Call it once a status interval, and run the returned probes.
  [[nodiscard]] std::vector<AddressProbe> schedule_probes(const std::vector<const map::MapEntry*>& neighbors,
                                                          TimePoint now);
  void record_result(const AddressProbe& probe, map::proto::NeighborReport::Result result);
  void add_reports(map::proto::DaemonStatus& status, TimePoint now) const;
  void clear_results() { targets_.clear(); }

 private:
  struct Target {
    const map::MapEntry* entry = nullptr;
    Address address;
    Incarnation incarnation;
    bool is_probing = false;
    TimePoint probe_time;  // The start of the latest probe.
    map::proto::NeighborReport::Result result = map::proto::NeighborReport::UNKNOWN;
    TimePoint result_time;  // The start of the probe that gave `result`.
  };

  std::map<std::pair<std::string, AddressKind>, Target> targets_;
};

}  // namespace seqlink::cluster
