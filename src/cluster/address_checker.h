// Decides when to open a new connection to each address of the observed peers, and keeps the results.
//
// A session works as long as one side can dial, or an old connection lasts, so it does not show that an
// advertised address works. The addresses are probed in turn. While a probe fails, all are probed in
// each status interval, and so are those that the leader asks about. Sans-I/O, and owned by the agent's
// thread.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "map/daemon_map.h"
#include "map/path_report.h"

namespace seqlink::cluster {

// Includes one retransmission of the SYN.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(1500);

struct AddressProbe {
  std::string peer_name;
  Address address;
  bool is_client_address = false;
};

class AddressChecker {
 public:
  struct ObservedPeer {
    const map::MapEntry* entry = nullptr;
    std::uint64_t connection_count = 0;
    bool is_heard = false;  // A probe of a silent peer would add nothing.
    bool is_queried = false;
  };

  // Drops the results of any other peer, and schedules the probes that are due. Call it once a status
  // interval.
  void set_peers(const std::vector<ObservedPeer>& peers, TimePoint now);
  [[nodiscard]] map::PathFlags get_flags(const std::string& peer_name, TimePoint now) const;

  // The owner runs each probe, and passes its result to handle_probe_result.
  [[nodiscard]] std::vector<AddressProbe> take_probes() { return std::exchange(probes_, {}); }
  void handle_probe_result(const AddressProbe& probe, bool is_reachable);
  void clear_results() { targets_.clear(); }

 private:
  struct Target {
    Address address;
    Incarnation incarnation;
    ObservedPeer peer;
    bool is_probing = false;
    bool has_failed = false;
    bool is_failure_outdated = false;  // The session has reconnected since.
    // Each is the start of a probe.
    TimePoint probe_time;
    TimePoint success_time;
  };
  using TargetKey = std::pair<std::string, bool>;  // The peer's name, and AddressProbe::is_client_address.

  void schedule_probes(TimePoint now);

  std::map<TargetKey, Target> targets_;
  std::vector<AddressProbe> probes_;
  // Until then, this host may have no route to the clients' network, which is no fault.
  bool has_reached_client_network_ = false;
};

}  // namespace seqlink::cluster
