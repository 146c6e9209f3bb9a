#include "map/zone_link_detector.h"

#include <functional>
#include <ranges>
#include <set>

#include "map/daemon_requests.h"
#include "map/vertex_cover.h"

namespace seqlink::map {
namespace {

constexpr std::size_t kMaxProbedThirdZoneCount = 4;

struct Zone {
  std::string_view name;
  std::vector<DaemonIndex> running_daemons;
  std::size_t up_count = 0;
  std::size_t available_count = 0;
  std::size_t flagged_count = 0;
  std::size_t member_count = 0;  // Those that are up, or that the failure detector keeps down.

  // Most of it is down or flagged. The map shows this also to a new leader, which knows of no earlier proof.
  [[nodiscard]] bool has_verdict() const { return 2 * (up_count - flagged_count) < running_daemons.size(); }
};

struct Link {
  const Zone* yielding_zone = nullptr;
  const Zone* kept_zone = nullptr;
  std::vector<DaemonPair> bad_paths;  // The end in yielding_zone comes first.
  std::vector<DaemonIndex> witnesses;
  bool is_refuted = false;

  [[nodiscard]] bool has_yielded() const { return yielding_zone->has_verdict(); }
  [[nodiscard]] std::size_t get_smaller_size() const {
    return std::min(yielding_zone->running_daemons.size(), kept_zone->running_daemons.size());
  }
};

using ZoneNames = std::pair<std::string_view, std::string_view>;  // Sorted.

// Returns the second ends of the largest set of `paths` without a common end, or of one that is larger than
// `sufficient_count`. A greedy set alone would depend on the order of the reports.
std::vector<DaemonIndex> match_paths(const std::vector<DaemonPair>& paths, std::size_t sufficient_count) {
  std::map<DaemonIndex, std::vector<DaemonIndex>> second_ends;
  for (const auto& [first, second] : paths) second_ends[first].push_back(second);
  std::map<DaemonIndex, DaemonIndex> matches;  // By second end.
  std::set<DaemonIndex> visited_ends;          // Since the last change of `matches`.
  // Kuhn's search for an augmenting path.
  const std::function<bool(DaemonIndex)> try_match = [&](DaemonIndex first) {
    const std::vector<DaemonIndex>& ends = second_ends.at(first);
    auto end = std::ranges::find_if(ends, [&](DaemonIndex second) { return !matches.contains(second); });
    if (end == ends.end()) {
      end = std::ranges::find_if(ends, [&](DaemonIndex second) {
        return visited_ends.insert(second).second && try_match(matches.at(second));
      });
    }
    if (end != ends.end()) matches[*end] = first;
    return end != ends.end();
  };
  for (const auto& [first, ends] : second_ends) {
    if (matches.size() > sufficient_count) break;
    if (try_match(first)) visited_ends.clear();
  }
  const auto matched_ends = std::views::keys(matches);
  return {matched_ends.begin(), matched_ends.end()};
}

// The state of one call of find_cuts.
class LinkSearch {
 public:
  explicit LinkSearch(const ZoneLinkDetector::Evidence& evidence);

  // Those with enough bad paths for a cut. A link that was a proven cut at the last call needs fewer.
  [[nodiscard]] std::map<ZoneNames, Link> list_suspected_links(
      const std::function<bool(const ZoneNames&)>& was_proven) const;
  // Nothing unless `path` is between two zones.
  [[nodiscard]] std::optional<ZoneNames> find_link(const DaemonPair& path) const;
  [[nodiscard]] bool is_explained_by_daemons(const ZoneNames& names, const Link& link) const;
  // Adds the links whose answers it depends on to `links_to_probe`.
  [[nodiscard]] bool is_explained_by_probes(const ZoneLink& names, const Link& link,
                                            ZoneLinks& links_to_probe) const;

 private:
  [[nodiscard]] Link make_link(const ZoneNames& names) const;
  [[nodiscard]] bool has_common_domain(const Link& link, std::size_t end_index) const;
  [[nodiscard]] bool has_majority(const Zone& zone) const {
    return 2 * zone.running_daemons.size() > running_count_ || 2 * zone.member_count > member_count_;
  }

  const ZoneLinkDetector::Evidence& evidence_;
  std::map<std::string_view, Zone> zones_;
  std::vector<const Zone*> zones_by_daemon_;  // Null without the label.
  std::size_t running_count_ = 0;
  std::size_t member_count_ = 0;
};

LinkSearch::LinkSearch(const ZoneLinkDetector::Evidence& evidence)
    : evidence_(evidence), zones_by_daemon_(evidence.daemons.size()) {
  for (DaemonIndex index = 0; index < evidence.daemons.size(); ++index) {
    const auto& [entry, is_running, is_flagged] = evidence.daemons[index];
    if (entry->state != DaemonState::up && (!is_suspected(*entry) || entry->is_held)) continue;
    ++member_count_;
    running_count_ += is_running ? 1 : 0;
    const std::string_view name = get_label(*entry, "zone");
    if (name.empty()) continue;
    Zone& zone = zones_.try_emplace(name, Zone{name}).first->second;
    ++zone.member_count;
    zone.up_count += entry->state == DaemonState::up ? 1 : 0;
    zone.available_count += is_available(*entry) ? 1 : 0;
    zone.flagged_count += entry->state == DaemonState::up && is_flagged ? 1 : 0;
    if (is_running) zone.running_daemons.push_back(index);
    zones_by_daemon_[index] = &zone;
  }
}

std::optional<ZoneNames> LinkSearch::find_link(const DaemonPair& path) const {
  const Zone* first = zones_by_daemon_[path[0]];
  const Zone* second = zones_by_daemon_[path[1]];
  if (first == nullptr || second == nullptr || first == second) return std::nullopt;
  return std::minmax(first->name, second->name);
}

Link LinkSearch::make_link(const ZoneNames& names) const {
  const auto get_rank = [this](const Zone* zone) {
    return std::tuple(2 * zone->running_daemons.size() > running_count_,
                      2 * zone->member_count > member_count_, zone->up_count, zone->available_count);
  };
  Link link{.yielding_zone = &zones_.at(names.second), .kept_zone = &zones_.at(names.first)};
  if (get_rank(link.kept_zone) < get_rank(link.yielding_zone)) std::swap(link.kept_zone, link.yielding_zone);
  return link;
}

std::map<ZoneNames, Link> LinkSearch::list_suspected_links(
    const std::function<bool(const ZoneNames&)>& was_proven) const {
  std::map<ZoneNames, Link> links;
  for (DaemonPair path : evidence_.bad_paths) {
    const std::optional<ZoneNames> names = find_link(path);
    if (!names) continue;
    const auto [found, is_new] = links.try_emplace(*names);
    Link& link = found->second;
    if (is_new) link = make_link(*names);
    if (zones_by_daemon_[path[0]] != link.yielding_zone) std::swap(path[0], path[1]);
    link.bad_paths.push_back(path);
  }
  for (auto& [names, link] : links) link.witnesses = match_paths(link.bad_paths, link.get_smaller_size() / 2);
  std::erase_if(links, [&](const auto& item) {
    const Link& link = item.second;
    // Probes cover only the daemons that are up, so the flags must outlast the mark-down of the others.
    if (link.has_yielded() && link.yielding_zone->flagged_count > 0)
      return 4 * link.witnesses.size() <= std::min(link.yielding_zone->up_count, link.kept_zone->up_count);
    // The gap keeps a zone near the threshold from alternating.
    return (link.has_yielded() || was_proven(item.first) ? 4 : 2) * link.witnesses.size() <=
           link.get_smaller_size();
  });
  return links;
}

// Whether one host or rack, which is not its whole zone, is that end of every bad path.
bool LinkSearch::has_common_domain(const Link& link, std::size_t end_index) const {
  const auto get_domain = [this](DaemonIndex index) {
    return get_failure_domain(*evidence_.daemons[index].entry);
  };
  const DaemonIndex first = link.bad_paths.front().at(end_index);
  const auto is_in_domain = [&, domain = get_domain(first)](DaemonIndex index) {
    return get_domain(index) == domain;
  };
  return std::ranges::all_of(link.bad_paths,
                             [&](const DaemonPair& path) { return is_in_domain(path.at(end_index)); }) &&
         !std::ranges::all_of(zones_by_daemon_[first]->running_daemons, is_in_domain);
}

// The daemons that explain the cluster's other bad paths also explain their own across this link. A cover can
// choose either side of a wide cut, so each daemon that is down with such a path to one that is up counts
// too. A zone with a majority is exempt, because it returns by the evidence of those daemons.
bool LinkSearch::is_explained_by_daemons(const ZoneNames& names, const Link& link) const {
  // No zone yields to the rest of one that has a verdict itself.
  if (link.kept_zone->has_verdict() && !has_majority(*link.kept_zone)) return true;
  std::vector<std::vector<std::uint32_t>> neighbors(evidence_.daemons.size());
  for (const DaemonPair& path : evidence_.bad_paths) {
    if (find_link(path) == names) continue;
    neighbors[path[0]].push_back(path[1]);
    neighbors[path[1]].push_back(path[0]);
  }
  remove_duplicate_edges(neighbors);
  std::vector<bool> is_faulty = find_vertex_cover(neighbors);
  const auto is_up = [this](DaemonIndex index) {
    return evidence_.daemons[index].entry->state == DaemonState::up;
  };
  for (const Zone* zone : {link.kept_zone, link.yielding_zone}) {
    if (has_majority(*zone)) continue;
    for (const DaemonIndex index : zone->running_daemons) {
      if (!is_up(index) && std::ranges::any_of(neighbors[index], is_up)) is_faulty[index] = true;
    }
  }
  std::vector<DaemonPair> paths = link.bad_paths;
  std::erase_if(paths, [&](const DaemonPair& path) { return is_faulty[path[0]] || is_faulty[path[1]]; });
  return 2 * match_paths(paths, link.get_smaller_size() / 2).size() <= link.get_smaller_size() ||
         has_common_domain(link, 0) || has_common_domain(link, 1);
}

// Sparse sessions can hide a working path across the link, and also the kept zone's loss of its other links.
bool LinkSearch::is_explained_by_probes(const ZoneLink& names, const Link& link,
                                        ZoneLinks& links_to_probe) const {
  const auto has_answered = [&](std::string_view first, std::string_view second) {
    return evidence_.probed_links.answered.contains(
        *links_to_probe.emplace(std::minmax(first, second)).first);
  };
  bool is_explained = has_answered(names.first, names.second);
  if (has_majority(*link.kept_zone)) return is_explained;
  std::size_t third_zone_count = 0;
  for (const auto& [name, zone] : zones_) {
    if (&zone == link.kept_zone || &zone == link.yielding_zone || zone.available_count == 0) continue;
    if (++third_zone_count > kMaxProbedThirdZoneCount) break;
    const bool has_kept_zone_failed =
        !has_answered(link.kept_zone->name, name) &&
        evidence_.probed_links.failed.contains(ZoneLink(std::minmax(link.kept_zone->name, name)));
    is_explained |= has_answered(link.yielding_zone->name, name) && has_kept_zone_failed;
  }
  return is_explained;
}

}  // namespace

std::vector<ZoneCut> ZoneLinkDetector::find_cuts(const Evidence& evidence, Duration min_duration,
                                                 Duration time) {
  auto previous_suspicions = std::exchange(suspicions_, {});
  refuting_paths_.clear();
  suspected_links_ = {};
  if (evidence.bad_paths.empty()) return {};
  const LinkSearch search(evidence);
  std::map<ZoneNames, Link> links = search.list_suspected_links([&](const ZoneNames& names) {
    const auto suspicion = previous_suspicions.find(ZoneLink(names));
    return suspicion != previous_suspicions.end() && suspicion->second.is_proven;
  });
  if (links.empty()) return {};
  for (const DaemonPair& path : evidence.working_paths) {
    const std::optional<ZoneNames> names = search.find_link(path);
    const auto link = names ? links.find(*names) : links.end();
    if (link == links.end()) continue;
    link->second.is_refuted = true;
    refuting_paths_.push_back(path);
  }
  const auto is_new_cut = [](const auto& item) {
    return !item.second.is_refuted && !item.second.has_yielded();
  };
  const bool is_wider_fault = std::ranges::count_if(links, is_new_cut) > 1;

  std::vector<ZoneCut> cuts;
  for (auto& [names, link] : links) {
    const ZoneLink key(names);
    if (is_wider_fault && !link.has_yielded()) {
      suspected_links_.explained.insert(key);
      continue;
    }
    suspicions_.insert(previous_suspicions.extract(key));
    Suspicion& suspicion = suspicions_.try_emplace(key, Suspicion{time}).first->second;
    const bool was_proven = std::exchange(suspicion.is_proven, false);
    bool is_explained = !link.is_refuted && search.is_explained_by_daemons(names, link);
    if (is_explained) suspected_links_.explained.insert(key);
    if (!link.is_refuted && !is_explained && link.yielding_zone->available_count > 0) {
      is_explained = search.is_explained_by_probes(key, link, suspected_links_.to_probe) ||
                     evidence.explained_links.contains(key);
    }
    if (link.is_refuted || is_explained) suspicion.refutation_time = time;
    if (link.is_refuted || (is_explained && !link.has_yielded() && !was_proven)) continue;
    const Duration duration = time - suspicion.start_time;
    // Every daemon has reported again since the last refutation.
    const bool is_unrefuted =
        !suspicion.refutation_time || time - *suspicion.refutation_time >= kStatusInterval;
    cuts.push_back({.yielding_zone = std::string(link.yielding_zone->name),
                    .kept_zone = std::string(link.kept_zone->name),
                    .yielding_daemons = link.yielding_zone->running_daemons,
                    .witnesses = std::move(link.witnesses),
                    .duration = duration,
                    .is_best_explanation = !is_explained,
                    .is_proven = duration >= min_duration && is_unrefuted});
    suspicion.is_proven = was_proven || cuts.back().is_proven;
  }
  return cuts;
}

}  // namespace seqlink::map
