// Decides when to open a new connection to each address of the observed peers, and keeps the results.
//
// A session works as long as one side can dial, or an old connection lasts, so it does not show that an
// advertised address works. The addresses are probed in turn. While a probe fails, all are probed in
// each status interval, and so are those that the leader asks about. Sans-I/O, and owned by the agent's
// thread.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster/closed_session_checker.h"
#include "cluster/crash_checker.h"
#include "cluster/neighbor_checker.h"
#include "map/path_report.h"

namespace seqlink::cluster {

class AddressChecker {
 public:
  struct ObservedPeer {
    const map::MapEntry* entry = nullptr;
    std::uint64_t connection_count = 0;
    bool is_heard = false;  // A probe of a silent peer would add nothing.
    bool is_queried = false;
    bool is_overdue = false;  // Its session's next frame is.
  };

  struct InquiryResult {
    std::string peer_name;
    ProbeResult result = ProbeResult::reached;
    bool has_route = false;
  };

  // Drops the results of any other peer, and schedules the probes that are due. Call it once a status
  // interval.
  void set_peers(const std::vector<ObservedPeer>& peers, TimePoint now);
  [[nodiscard]] map::PathFlags get_flags(const std::string& peer_name, TimePoint now) const;
  [[nodiscard]] bool has_failed_probe() const;

  // Call it once a status interval. `self` describes this daemon.
  void set_neighbors(const DaemonInfo& self, const std::vector<const map::MapEntry*>& neighbors,
                     TimePoint now);
  [[nodiscard]] const NeighborChecker& get_neighbor_checker() const { return neighbor_checker_; }
  [[nodiscard]] ClosedSessionChecker& get_closed_session_checker() { return closed_session_checker_; }
  [[nodiscard]] const ClosedSessionChecker& get_closed_session_checker() const {
    return closed_session_checker_;
  }
  [[nodiscard]] CrashChecker& get_crash_checker() { return crash_checker_; }
  [[nodiscard]] const CrashChecker& get_crash_checker() const { return crash_checker_; }
  // Takes the probes that one of these checkers has scheduled.
  void add_probes(std::vector<AddressProbe> probes);
  [[nodiscard]] bool has_probes() const { return !probes_.empty(); }

  // The owner runs each probe, and passes its result to handle_probe_result.
  [[nodiscard]] std::vector<AddressProbe> take_probes() { return std::exchange(probes_, {}); }
  void handle_probe_result(const AddressProbe& probe, ProbeResult result);
  // The connect of a probe that has failed by its timeout has succeeded. That counts until the next result.
  void handle_late_connect(const AddressProbe& probe, TimePoint now);
  [[nodiscard]] bool has_inquiry_results() const { return !inquiry_results_.empty(); }
  [[nodiscard]] std::vector<InquiryResult> take_inquiry_results() {
    return std::exchange(inquiry_results_, {});
  }
  void clear_results() {
    targets_.clear();
    neighbor_checker_.clear_results();
    closed_session_checker_.clear_results();
  }

 private:
  struct Target {
    Address address;
    Incarnation incarnation;
    ObservedPeer peer;
    bool is_probing = false;
    ProbeResult result = ProbeResult::reached;  // The latest one that counts.
    bool is_failure_outdated = false;           // The session has reconnected since.
    // Each is the start of a probe.
    TimePoint probe_time;
    TimePoint success_time;        // Of the latest result, if that is a success.
    TimePoint first_success_time;  // Of the successes since the last failure.
    TimePoint failure_time;

    [[nodiscard]] bool has_failed() const { return result != ProbeResult::reached; }
  };
  using TargetKey = std::pair<std::string, AddressKind>;  // The peer's name comes first.

  void schedule_probes(TimePoint now);
  [[nodiscard]] bool is_reachable_at_source(const std::string& peer_name, TimePoint failure_time,
                                            TimePoint now) const;

  std::map<TargetKey, Target> targets_;
  std::vector<AddressProbe> probes_;
  std::vector<InquiryResult> inquiry_results_;
  NeighborChecker neighbor_checker_;
  ClosedSessionChecker closed_session_checker_;
  CrashChecker crash_checker_;
  // Where an address of that kind has answered. This host may have no route to another network, which is no
  // fault unless a session needs it.
  std::set<std::tuple<AddressKind, std::string, std::string>> reached_networks_;  // With AddressProbe::host.
};

}  // namespace seqlink::cluster
