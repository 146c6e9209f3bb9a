// Finds the zones that have lost the link between them. Their daemons all run and answer the leader, so no
// other rule can blame one side. A link is cut if no path across it works, and its bad paths without a common
// end, which need one faulty daemon each, outnumber half of the smaller zone.
//
// The zone with fewer daemons that are up yields. Flags only break a tie, so a verdict cannot change that
// choice, and a zone that holds a majority never yields. The UnresponsiveDetector gives it unanswered probes,
// and the FaultLocator silent paths. Sans-I/O, and owned by one of those.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "map/path_graph.h"

namespace seqlink::map {

using ZoneLink = std::pair<std::string, std::string>;  // The sorted names of two zones.
using ZoneLinks = std::set<ZoneLink>;

// The links whose sessions have all failed, as far as one kind of evidence shows.
struct SuspectedLinks {
  ZoneLinks explained;  // By single daemons, or by a wider fault.
  ZoneLinks to_probe;   // Only the answer to a probe can prevent a new verdict. See zone_link_probes.cc.
};

// The results of the last kReportLifetime.
struct ProbedLinks {
  ZoneLinks answered;
  ZoneLinks failed;  // A link can be in both.
};

struct ZoneMember {
  const MapEntry* entry = nullptr;
  bool is_running = false;  // It is up, or is down and sends statuses.
  // It keeps a cut as a mark-down does. The FaultLocator never sets it, so no flag changes who is down.
  bool is_flagged = false;
};

struct ZoneCut {
  std::string yielding_zone;
  std::string kept_zone;
  std::vector<DaemonIndex> yielding_daemons;  // Those that run.
  std::vector<DaemonIndex> witnesses;         // Of the kept zone. Not empty.
  Duration duration{};
  // Otherwise single daemons explain its paths better, and it only keeps those down that already are.
  bool is_best_explanation = false;
  bool is_proven = false;  // It has been that for long enough.
};

class ZoneLinkDetector {
 public:
  // Both lists of paths are between daemons that report. `bad_paths` includes those within a zone.
  struct Evidence {
    std::span<const ZoneMember> daemons;  // By DaemonIndex.
    std::span<const DaemonPair> bad_paths;
    std::span<const DaemonPair> working_paths;
    // These two can prevent a new verdict, and end none.
    const ProbedLinks& probed_links;   // See zone_link_probes.cc.
    const ZoneLinks& explained_links;  // SuspectedLinks::explained of another detector.
  };

  // Returns at most one cut, besides those whose yielding zone is already down or flagged. Several new ones
  // are a wider fault, such as overload. `time` never decreases.
  [[nodiscard]] std::vector<ZoneCut> find_cuts(const Evidence& evidence, Duration min_duration,
                                               Duration time);
  // The working paths of the last call that alone refute a cut.
  [[nodiscard]] const std::vector<DaemonPair>& get_refuting_paths() const { return refuting_paths_; }
  // Of the last call.
  [[nodiscard]] const SuspectedLinks& get_suspected_links() const { return suspected_links_; }

 private:
  struct Suspicion {
    Duration start_time{};
    std::optional<Duration> refutation_time;
    bool is_proven = false;  // It has been that, and no path has worked since.
  };

  std::map<ZoneLink, Suspicion> suspicions_;
  std::vector<DaemonPair> refuting_paths_;
  SuspectedLinks suspected_links_;
};

}  // namespace seqlink::map
