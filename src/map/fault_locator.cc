#include "map/fault_locator.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "map/daemon_requests.h"
#include "map/timing.h"
#include "map/vertex_cover.h"

namespace seqlink::map {
namespace {

// A daemon is blamed if witnesses are on 1 in this many of its peers' hosts.
constexpr std::size_t kMarkDownShareDivisor = 3;
// It stays down while they are on 1 in this many. The gap keeps a daemon near the threshold from alternating.
constexpr std::size_t kStayDownShareDivisor = 4;

enum class Level : std::uint8_t { daemon, host };

// Who reports the flags of a kind of path: the accused daemon or its peer.
enum class Reporter : std::uint8_t { accused, peer };

struct PathKind {
  Reporter reporter;
  PathFlags bad_flag;
  PathFlags good_flag;
  StateCause cause;
  std::string_view symptom;

  [[nodiscard]] bool has_flag(const Path& path, PathFlags flag) const {
    return ((reporter == Reporter::accused ? path.outgoing : path.incoming) & flag) != 0;
  }
  [[nodiscard]] bool has_good_path(const HostNode& witness_host, HostIndex accused_host) const {
    return (reporter == Reporter::peer ? witness_host.outgoing : witness_host.incoming)
        .has_host_other_than(accused_host, good_flag);
  }
  [[nodiscard]] bool is_address() const { return cause == StateCause::unreachable_address; }
};

// A host that cannot dial has no entry: its sessions work, because its peers dial it.
constexpr std::array<PathKind, 5> kPathKinds{{
    {Reporter::peer, kNoProgress, kConfirming, StateCause::no_progress,
     "hear it, but their message data does not reach it, as on a path whose MTU is too small"},
    {Reporter::accused, kNoProgress, kConfirming, StateCause::no_progress,
     "hear it, but its message data does not reach them, as on a path whose MTU is too small"},
    {Reporter::peer, kSilent, kHeard, StateCause::peer_reports, "do not hear it"},
    {Reporter::peer, kUnreachable, kReachable, StateCause::unreachable_address,
     "cannot connect to its address"},
    {Reporter::peer, kClientUnreachable, kClientReachable, StateCause::unreachable_address,
     "cannot connect to its client_address"},
}};

// These show by themselves which end is faulty, so any daemon is a witness.
constexpr std::array<PathKind, 2> kWrongAddressKinds{{
    {Reporter::peer, kMisaddressed, kReachable, StateCause::unreachable_address,
     "meet another name at its address, or reach it only at another IP address"},
    {Reporter::peer, kClientMisaddressed, kClientReachable, StateCause::unreachable_address,
     "meet another name at its client_address"},
}};

// Whether the cover's vertices are fewer than the other vertices that they touch.
bool is_clearly_smallest(const std::vector<std::vector<std::uint32_t>>& neighbors,
                         const std::vector<bool>& is_covered) {
  std::ptrdiff_t surplus = 0;
  for (std::size_t vertex = 0; vertex < neighbors.size(); ++vertex) {
    const auto is_on_other_side = [&](std::uint32_t other) {
      return is_covered[other] != is_covered[vertex];
    };
    if (std::ranges::any_of(neighbors[vertex], is_on_other_side)) surplus += is_covered[vertex] ? -1 : 1;
  }
  return surplus > 0;
}

// The state of one call of locate_faults.
class FaultSearch {
 public:
  FaultSearch(const PathGraph& graph, std::vector<ZoneCut> cuts)
      : graph_(graph), cuts_(std::move(cuts)), findings_(graph.daemons.size()) {}

  void find_stable_witnesses();
  void blame_wrong_addresses();
  void blame_yielding_zones();
  void blame_suspects(Level level, std::vector<Duration>& suspect_times, Duration clock);
  std::vector<Finding> complete_findings();

 private:
  [[nodiscard]] bool is_across_cut(const DaemonNode& daemon, const Path& path) const;
  [[nodiscard]] bool is_unexplained(DaemonIndex index, const Path& path, PathFlags flags) const;
  [[nodiscard]] DaemonIndex get_vertex(Level level, DaemonIndex index) const;
  template <typename Predicate>
  [[nodiscard]] std::vector<std::vector<std::uint32_t>> list_neighbors(Level level, Predicate is_edge) const;
  [[nodiscard]] std::vector<bool> find_witnesses_against_down_daemons() const;
  // Returns whether the suspects are clearly the smallest explanation.
  bool mark_suspects(Level level);
  [[nodiscard]] bool has_several_domains(const std::vector<DaemonIndex>& witnesses) const;
  [[nodiscard]] std::size_t count_judged_hosts(const DaemonNode& daemon, const PathKind& kind) const;
  [[nodiscard]] std::optional<Blame> find_blame(DaemonIndex index, const std::vector<bool>& is_witness) const;
  [[nodiscard]] std::optional<Blame> find_wrong_address(const DaemonNode& daemon) const;
  [[nodiscard]] bool is_majority(const std::vector<std::pair<DaemonIndex, Blame>>& blames) const;
  void record_blames(std::vector<std::pair<DaemonIndex, Blame>> blames);
  void keep_stalls_during_mark_downs();

  const PathGraph& graph_;
  const std::vector<ZoneCut> cuts_;
  std::vector<Finding> findings_;
  std::vector<bool> is_stable_witness_;  // Empty unless a daemon is down and runs.
};

bool FaultSearch::is_across_cut(const DaemonNode& daemon, const Path& path) const {
  return std::ranges::any_of(cuts_, [&](const ZoneCut& cut) {
    const std::string_view zone = daemon.zone;
    const std::string_view peer_zone = graph_.daemons[path.peer].zone;
    return cut.is_best_explanation && ((zone == cut.kept_zone && peer_zone == cut.yielding_zone) ||
                                       (zone == cut.yielding_zone && peer_zone == cut.kept_zone));
  });
}

bool FaultSearch::is_unexplained(DaemonIndex index, const Path& path, PathFlags flags) const {
  const DaemonNode& daemon = graph_.daemons[index];
  const DaemonNode& peer = graph_.daemons[path.peer];
  return path.has_flag(flags) && daemon.is_active() && peer.is_active() && daemon.host != peer.host &&
         !findings_[index].blame && !findings_[path.peer].blame && !is_across_cut(daemon, path);
}

DaemonIndex FaultSearch::get_vertex(Level level, DaemonIndex index) const {
  return level == Level::host ? graph_.daemons[index].host : index;
}

template <typename Predicate>
std::vector<std::vector<std::uint32_t>> FaultSearch::list_neighbors(Level level, Predicate is_edge) const {
  std::vector<std::vector<std::uint32_t>> neighbors(level == Level::host ? graph_.hosts.size()
                                                                         : graph_.daemons.size());
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    for (const Path& path : graph_.daemons[index].paths) {
      if (is_edge(index, path)) neighbors[get_vertex(level, index)].push_back(get_vertex(level, path.peer));
    }
  }
  remove_duplicate_edges(neighbors);
  return neighbors;
}

bool FaultSearch::mark_suspects(Level level) {
  const auto neighbors = list_neighbors(level, [this](DaemonIndex index, const Path& path) {
    return is_unexplained(index, path, kImpairedFlags);
  });
  const std::vector<bool> is_covered = find_vertex_cover(neighbors);
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    findings_[index].is_suspect =
        is_covered[get_vertex(level, index)] || findings_[index].blame || !graph_.daemons[index].is_active();
  }
  return is_clearly_smallest(neighbors, is_covered);
}

// One rack's uplink must not be enough, if there are witnesses to be had in two other racks.
bool FaultSearch::has_several_domains(const std::vector<DaemonIndex>& witnesses) const {
  std::set<std::string_view> domains;
  for (const DaemonIndex witness : witnesses)
    domains.insert(get_failure_domain(*graph_.daemons[witness].entry));
  return domains.size() + 1 >= graph_.failure_domain_count;
}

// The hosts of which the witnesses must be a share. Every bad path is reported, but only a sample of the good
// ones. So a path without a report counts as good, unless that whole sample is bad.
std::size_t FaultSearch::count_judged_hosts(const DaemonNode& daemon, const PathKind& kind) const {
  const std::size_t reported_count = list_peers_by_host(graph_, daemon, [&](const Path& path) {
                                       return kind.has_flag(path, kind.bad_flag | kind.good_flag);
                                     }).size();
  // Every peer reports about a daemon that is down, and an idle one is late with a bad path.
  if (!daemon.is_up()) return reported_count;
  // A frame shows that both directions work. A daemon with few peers may be observed by none of them.
  const bool has_good_path = std::ranges::any_of(daemon.paths, [&](const Path& path) {
    return graph_.daemons[path.peer].host != daemon.host &&
           (kind.good_flag == kHeard ? path.has_flag(kHeard) : kind.has_flag(path, kind.good_flag));
  });
  return has_good_path ? std::max(reported_count, daemon.peer_host_count) : reported_count;
}

std::optional<Blame> FaultSearch::find_blame(DaemonIndex index, const std::vector<bool>& is_witness) const {
  const DaemonNode& daemon = graph_.daemons[index];
  for (const PathKind& kind : kPathKinds) {
    std::vector<DaemonIndex> witnesses = list_peers_by_host(graph_, daemon, [&](const Path& path) {
      return kind.has_flag(path, kind.bad_flag) && is_witness[path.peer] && !is_across_cut(daemon, path) &&
             (!daemon.is_up() ||
              kind.has_good_path(graph_.hosts[graph_.daemons[path.peer].host], daemon.host));
    });
    if (witnesses.size() < kRequiredHostCount || (daemon.is_up() && !has_several_domains(witnesses)))
      continue;
    const auto count_hosts = [&](PathFlags flags) {
      return list_peers_by_host(graph_, daemon, [&](const Path& path) { return kind.has_flag(path, flags); })
          .size();
    };
    // An address that any host reaches is right, and the sessions work either way.
    if (kind.is_address() &&
        (count_hosts(kind.good_flag) > 0 || (daemon.is_up() && !daemon.is_query_complete)))
      continue;
    const std::size_t divisor = daemon.is_up() ? kMarkDownShareDivisor : kStayDownShareDivisor;
    if (witnesses.size() * divisor >= count_judged_hosts(daemon, kind))
      return Blame{kind.cause, std::string(kind.symptom), std::move(witnesses)};
  }
  return std::nullopt;
}

std::optional<Blame> FaultSearch::find_wrong_address(const DaemonNode& daemon) const {
  for (const PathKind& kind : kWrongAddressKinds) {
    if ((daemon.incoming_flags & (kind.bad_flag | kind.good_flag)) != kind.bad_flag) continue;
    std::vector<DaemonIndex> witnesses = list_peers_by_host(
        graph_, daemon, [&](const Path& path) { return kind.has_flag(path, kind.bad_flag); });
    if (witnesses.size() >= graph_.count_required_witnesses(daemon.host))
      return Blame{kind.cause, std::string(kind.symptom), std::move(witnesses)};
  }
  return std::nullopt;
}

// Of the running daemons, with those that are already down or flagged for a fault of their paths. The flags
// of a zone can be on the other side of a cut than the mark-downs, because they rest on its first evidence.
bool FaultSearch::is_majority(const std::vector<std::pair<DaemonIndex, Blame>>& blames) const {
  std::vector<bool> is_unavailable(graph_.daemons.size());
  for (const auto& [index, blame] : blames) is_unavailable[index] = true;
  std::ptrdiff_t running_count = 0;
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    const DaemonNode& daemon = graph_.daemons[index];
    const MapEntry& entry = *daemon.entry;
    if (daemon.is_up() || (daemon.is_heard && entry.state == DaemonState::down)) ++running_count;
    const bool has_verdict = (is_suspected(entry) && !entry.is_held) || has_probe_flag(entry);
    if (findings_[index].blame || (daemon.is_heard && has_verdict)) is_unavailable[index] = true;
  }
  return 2 * std::ranges::count(is_unavailable, true) > running_count;
}

void FaultSearch::record_blames(std::vector<std::pair<DaemonIndex, Blame>> blames) {
  if (blames.empty() || is_majority(blames)) return;
  for (auto& [index, blame] : blames) findings_[index].blame = std::move(blame);
}

void FaultSearch::blame_wrong_addresses() {
  std::vector<std::pair<DaemonIndex, Blame>> blames;
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    const DaemonNode& daemon = graph_.daemons[index];
    if (!daemon.is_up() || !daemon.is_query_complete || daemon.is_overloaded) continue;
    if (auto blame = find_wrong_address(daemon)) blames.emplace_back(index, std::move(*blame));
  }
  record_blames(std::move(blames));
}

void FaultSearch::blame_yielding_zones() {
  for (const ZoneCut& cut : cuts_) {
    std::vector<DaemonIndex> witnesses = cut.witnesses;
    keep_one_peer_per_host(graph_, witnesses);
    const Blame blame{
        StateCause::peer_reports,
        fmt::format("have no link from their zone {} to its zone {}", cut.kept_zone, cut.yielding_zone),
        std::move(witnesses)};
    std::vector<std::pair<DaemonIndex, Blame>> blames;
    for (const DaemonIndex index : cut.yielding_daemons) {
      if (!graph_.daemons[index].is_up()) {
        findings_[index].blame = blame;
      } else if (cut.is_proven && !findings_[index].blame) {
        blames.emplace_back(index, blame);
      }
    }
    record_blames(std::move(blames));
  }
}

void FaultSearch::blame_suspects(Level level, std::vector<Duration>& suspect_times, Duration clock) {
  const bool is_clear = mark_suspects(level);
  suspect_times.resize(graph_.daemons.size());
  std::vector<bool> is_witness(graph_.daemons.size());
  std::vector<bool> has_witness(graph_.hosts.size());
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    const DaemonNode& daemon = graph_.daemons[index];
    const auto is_bad = [&](const Path& path) { return is_unexplained(index, path, kBadFlags); };
    if (findings_[index].is_suspect && std::ranges::any_of(daemon.paths, is_bad))
      suspect_times[index] = clock;
    // The cover of find_stable_witnesses holds both sides of a cut between equal zones.
    const bool has_cut_path = !cuts_.empty() && std::ranges::any_of(daemon.paths, [&](const Path& path) {
      return path.has_flag(kImpairedFlags) && is_across_cut(daemon, path);
    });
    is_witness[index] = !findings_[index].is_suspect && !daemon.is_discounted &&
                        clock - suspect_times[index] >= kWitnessHoldTime &&
                        (is_stable_witness_.empty() || is_stable_witness_[index] || has_cut_path);
    if (is_witness[index]) has_witness[daemon.host] = true;
  }

  std::vector<std::pair<DaemonIndex, Blame>> blames;
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    const DaemonNode& daemon = graph_.daemons[index];
    if (!daemon.is_up() || !findings_[index].is_suspect || findings_[index].blame || daemon.is_overloaded)
      continue;
    // A daemon's fault is its own only if another daemon of its host is free of it.
    if ((daemon.is_heard && !is_clear) || (level == Level::daemon && !has_witness[daemon.host])) continue;
    if (auto blame = find_blame(index, is_witness)) blames.emplace_back(index, std::move(*blame));
  }
  record_blames(std::move(blames));
}

// A mark-down takes paths out of the search. That can make its own witnesses suspects, and the rest of a
// cut-off group witnesses. This cover includes those paths, so no mark-down changes it.
void FaultSearch::find_stable_witnesses() {
  const auto is_running_down = [](const DaemonNode& daemon) { return daemon.is_heard && !daemon.is_up(); };
  if (std::ranges::none_of(graph_.daemons, is_running_down)) return;
  is_stable_witness_.resize(graph_.daemons.size());
  for (const Level level : {Level::daemon, Level::host}) {
    const std::vector<bool> is_covered =
        find_vertex_cover(list_neighbors(level, [this](DaemonIndex index, const Path& path) {
          const DaemonNode& daemon = graph_.daemons[index];
          const DaemonNode& peer = graph_.daemons[path.peer];
          return path.has_flag(kImpairedFlags) && daemon.is_heard && peer.is_heard &&
                 daemon.host != peer.host;
        }));
    for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
      if (graph_.daemons[index].is_active() && !is_covered[get_vertex(level, index)])
        is_stable_witness_[index] = true;
    }
  }
}

std::vector<bool> FaultSearch::find_witnesses_against_down_daemons() const {
  std::vector<bool> is_witness(graph_.daemons.size());
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    is_witness[index] = !findings_[index].is_suspect ||
                        (!is_stable_witness_.empty() && is_stable_witness_[index] && !findings_[index].blame);
  }
  return is_witness;
}

std::vector<Finding> FaultSearch::complete_findings() {
  const std::vector<bool> is_witness = find_witnesses_against_down_daemons();
  for (DaemonIndex index = 0; index < graph_.daemons.size(); ++index) {
    const DaemonNode& daemon = graph_.daemons[index];
    Finding& finding = findings_[index];
    if (daemon.state == DaemonState::down && !finding.blame) {
      finding.blame = find_wrong_address(daemon);
      if (!finding.blame) finding.blame = find_blame(index, is_witness);
    }
    if (!daemon.is_up()) continue;
    for (const Path& path : daemon.paths) {
      const DaemonNode& peer = graph_.daemons[path.peer];
      const bool is_explained_by_peer = (findings_[path.peer].is_suspect && !finding.is_suspect) ||
                                        (daemon.is_heard && !peer.is_heard) ||
                                        (findings_[path.peer].blame && !finding.blame);
      if (!path.has_flag(kImpairedFlags) || !peer.is_up() || is_explained_by_peer) continue;
      finding.has_impaired_path = true;
      if (!path.has_flag(kBadFlags)) continue;
      finding.stalled_peers.push_back(path.peer);
      finding.has_lasting_stall |= path.has_flag(kSlow | kClientUnreachable);
    }
  }
  keep_stalls_during_mark_downs();
  return std::move(findings_);
}

// Each mark-down changes which end of a remaining bad path is the suspect, so that alone ends no stall.
void FaultSearch::keep_stalls_during_mark_downs() {
  const auto is_cut_off = [this](DaemonIndex index) {
    return graph_.daemons[index].is_heard && findings_[index].blame.has_value();
  };
  const auto indexes = std::views::iota(DaemonIndex{0}, static_cast<DaemonIndex>(findings_.size()));
  if (std::ranges::none_of(indexes, is_cut_off)) return;
  for (const DaemonIndex index : indexes) {
    const DaemonNode& daemon = graph_.daemons[index];
    const auto is_impaired = [&](const Path& path) {
      return path.has_flag(kImpairedFlags) && graph_.daemons[path.peer].is_active();
    };
    if (daemon.is_up() && daemon.entry->is_stalled && std::ranges::any_of(daemon.paths, is_impaired))
      findings_[index].has_impaired_path = true;
  }
}

}  // namespace

void keep_one_peer_per_host(const PathGraph& graph, std::vector<DaemonIndex>& peers) {
  const auto get_host = [&](DaemonIndex peer) { return graph.daemons[peer].host; };
  std::ranges::sort(peers, {}, [&](DaemonIndex peer) { return std::pair(get_host(peer), peer); });
  peers.erase(std::ranges::unique(peers, {}, get_host).begin(), peers.end());
}

std::vector<ZoneCut> FaultLocator::find_zone_cuts(const PathGraph& graph, Duration clock) {
  std::vector<ZoneMember> members;
  std::vector<DaemonPair> bad_paths;
  for (DaemonIndex index = 0; index < graph.daemons.size(); ++index) {
    const DaemonNode& daemon = graph.daemons[index];
    members.push_back({daemon.entry, daemon.is_up() || daemon.is_heard});
    for (const Path& path : daemon.paths) {
      if ((path.outgoing & (kSilent | kOverdue)) != 0 && graph.daemons[path.peer].is_reporting)
        bad_paths.push_back({index, path.peer});
    }
  }
  // A path is overdue after kHeardThreshold, and silent after report_timeout.
  return zone_links_.find_cuts({members, bad_paths, graph.heard_paths, probed_links_, {}},
                               graph.report_timeout - kHeardThreshold, clock);
}

std::vector<Finding> FaultLocator::locate_faults(const PathGraph& graph, Duration clock) {
  FaultSearch search(graph, find_zone_cuts(graph, clock));
  search.find_stable_witnesses();
  search.blame_wrong_addresses();
  search.blame_yielding_zones();
  for (const Level level : {Level::daemon, Level::host})
    search.blame_suspects(level, suspect_times_.at(static_cast<std::size_t>(level)), clock);
  return search.complete_findings();
}

}  // namespace seqlink::map
