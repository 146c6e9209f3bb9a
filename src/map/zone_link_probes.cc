// How an UnresponsiveDetector tests a link between two zones whose sessions have all failed.
//
// Sessions can be so sparse that a cut through one zone fails all of them. So daemons that have no failed
// path across the link probe an address on its other side. An answer shows that single daemons explain the
// fault. The links of both zones to third ones are probed in the same way, because the kept zone may be
// isolated.
//
// Safety: these probes can only prevent a new verdict about a zone. A failed one accuses no daemon.
#include <algorithm>

#include "map/name_hash.h"
#include "map/timing.h"
#include "map/unresponsive_detector.h"

namespace seqlink::map {
namespace {

// In each direction and each kEvaluationInterval. No cut is proven within 1 s of the first probes.
constexpr std::size_t kProbesPerZone = 4;
// Outlasts the prober's reports of a failure.
constexpr Duration kLinkProbeLifetime = 2 * kReportLifetime;

}  // namespace

void UnresponsiveDetector::expire_link_probes() {
  std::erase_if(link_probes_,
                [this](const auto& item) { return clock_ - item.second.request_time > kLinkProbeLifetime; });
  probed_links_ = {};
  ZoneLinks inconclusive_links;
  for (const auto& [path, probe] : link_probes_) {
    if (clock_ - probe.answer_time < kReportLifetime)
      (probe.is_control ? inconclusive_links : probed_links_.answered).insert(probe.link);
    if (clock_ - probe.failure_time < kReportLifetime) probed_links_.failed.insert(probe.link);
  }
  for (const ZoneLink& link : inconclusive_links) probed_links_.answered.erase(link);
}

void UnresponsiveDetector::probe_zone_link(const ZoneLink& link) {
  const auto first_zone = zones_.find(link.first);
  const auto second_zone = zones_.find(link.second);
  if (first_zone == zones_.end() || second_zone == zones_.end()) return;
  update_median_timeout();
  std::set<DaemonPair> paths;
  for (const auto& [path, probe] : link_probes_) {
    if (probe.link == link && !probe.is_control && clock_ - probe.answer_time < kStatusInterval &&
        paths.size() < kProbesPerZone)
      paths.insert(path);
  }
  if (paths.empty()) {
    add_link_probe_paths(first_zone->second, second_zone->second, paths);
    add_link_probe_paths(second_zone->second, first_zone->second, paths);
  }
  std::set<DaemonPair> control_paths;
  add_control_path(first_zone->second, second_zone->second, control_paths);
  add_control_path(second_zone->second, first_zone->second, control_paths);
  paths.insert(control_paths.begin(), control_paths.end());
  for (const DaemonPair& path : paths) {
    LinkProbe& probe = link_probes_[path];
    probe.is_control = control_paths.contains(path);
    probe.link = link;
    probe.request_time = clock_;
    queries_[path[0]].neighbors.push_back(path[1]);
  }
}

// A daemon with failed paths does not probe, because its small probe would pass a link whose MTU is too
// small.
void UnresponsiveDetector::add_link_probe_paths(const Domain& zone, const Domain& other_zone,
                                                std::set<DaemonPair>& paths) const {
  const auto is_in_other_zone = [&](DaemonIndex index) { return daemons_[index].zone == &other_zone; };
  std::vector<bool> is_reported(daemons_.size());
  for (const DaemonIndex index : other_zone.daemons) {
    for (const DaemonIndex peer : daemons_[index].report.session_peers) is_reported[peer] = true;
  }
  std::vector<DaemonIndex> probers;
  std::ranges::copy_if(zone.daemons, std::back_inserter(probers), [&](DaemonIndex index) {
    return is_witness(index) && !is_reported[index] &&
           std::ranges::none_of(daemons_[index].report.session_peers, is_in_other_zone);
  });
  std::vector<DaemonIndex> targets;
  std::ranges::copy_if(other_zone.daemons, std::back_inserter(targets),
                       [this](DaemonIndex index) { return is_witness(index); });
  if (probers.empty() || targets.empty()) return;
  const auto round = static_cast<std::size_t>(clock_ / kEvaluationInterval);
  for (std::size_t step = round * kProbesPerZone; step < (round + 1) * kProbesPerZone; ++step) {
    const DaemonIndex prober = probers[step % probers.size()];
    const DaemonIndex target = targets[mix_bits(step) % targets.size()];
    if (daemons_[prober].host != daemons_[target].host) paths.insert({prober, target});
  }
}

// If a probe passes where a session has failed, as with too small an MTU, the link's answers prove nothing.
void UnresponsiveDetector::add_control_path(const Domain& zone, const Domain& other_zone,
                                            std::set<DaemonPair>& paths) const {
  for (const DaemonIndex prober : zone.daemons) {
    for (const DaemonIndex target : daemons_[prober].report.session_peers) {
      if (daemons_[target].zone != &other_zone || !is_witness(prober) || !is_witness(target)) continue;
      paths.insert({prober, target});
      return;
    }
  }
}

void UnresponsiveDetector::record_link_results(const proto::ProbeReport& message, DaemonIndex reporter) {
  const auto record_results = [&](const auto& keys, Duration LinkProbe::* time) {
    for (const std::uint64_t key : keys) {
      const std::optional<DaemonIndex> target = peer_keys_.find_index(key);
      const auto probe = target ? link_probes_.find({reporter, *target}) : link_probes_.end();
      if (probe != link_probes_.end()) probe->second.*time = clock_;
    }
  };
  record_results(message.answering_neighbors(), &LinkProbe::answer_time);
  record_results(message.unanswered_neighbors(), &LinkProbe::failure_time);
  record_results(message.unanswered_peers(), &LinkProbe::failure_time);
}

}  // namespace seqlink::map
