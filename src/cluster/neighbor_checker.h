// Probes the addresses of a daemon's neighbors in the map, so that each daemon has observers, whatever
// sessions its application has.
//
// No work may depend on these paths, so their results never blame a daemon. A success on another host shows
// that it runs, and it is stalled if no host with a route reaches it. The results from this host, and the
// failures without a known route, only decide whether an address counts as verified.
// Sans-I/O, and owned by the agent's thread.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/address_probe.h"

namespace seqlink::cluster {

class NeighborChecker {
 public:
  // Drops the results of any other daemon. Call it once a status interval, and run the returned probes.
  [[nodiscard]] std::vector<AddressProbe> schedule_probes(const DaemonInfo& self,
                                                          const std::vector<const map::MapEntry*>& neighbors,
                                                          TimePoint now);
  // `has_route`: this daemon has had an answer in that network.
  void record_result(const AddressProbe& probe, ProbeResult result, bool has_route);
  void add_reports(map::proto::DaemonStatus& status, TimePoint now) const;
  void clear_results() { targets_.clear(); }

 private:
  struct Target {
    const map::MapEntry* entry = nullptr;
    Address address;
    Incarnation incarnation;
    bool is_on_same_host = false;
    bool is_probing = false;
    TimePoint probe_time;    // The start of the latest probe.
    TimePoint waiting_time;  // The latest status interval in which that probe was still running.
    // Of the latest probe that has ended.
    std::optional<ProbeResult> result;
    TimePoint result_time;  // No later than the answer.
    std::string network;
    bool has_route = false;

    [[nodiscard]] bool has_failed() const {
      return result && result != ProbeResult::reached && result != ProbeResult::untrusted;
    }
  };

  [[nodiscard]] bool is_in_own_network(const Target& target, AddressKind kind) const;

  std::string own_name_;
  std::map<std::pair<std::string, AddressKind>, Target> targets_;
};

}  // namespace seqlink::cluster
