#include "cluster/address_checker.h"

#include <algorithm>
#include <iterator>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// In one status interval.
constexpr std::size_t kMaxProbeCount = map::kObservedPeerCount;
// Each address is probed once in this many status intervals.
constexpr std::size_t kIntervalsPerRound = 8;
// A success is reported for this long. It must not outlast the query that a later failure starts.
constexpr Duration kSuccessLifetime = map::kAddressQueryTime;
// Lets each success be renewed before it expires.
constexpr Duration kMinSuccessAge = map::kStatusInterval * 3 / 2;

}  // namespace

void AddressChecker::set_neighbors(const DaemonInfo& self, const std::vector<const map::MapEntry*>& neighbors,
                                   TimePoint now) {
  add_probes(neighbor_checker_.schedule_probes(self, neighbors, now));
}

void AddressChecker::add_probes(std::vector<AddressProbe> probes) {
  std::ranges::move(probes, std::back_inserter(probes_));
}

void AddressChecker::set_peers(const std::vector<ObservedPeer>& peers, TimePoint now) {
  std::map<TargetKey, Target> previous_targets = std::exchange(targets_, {});
  const auto add_target = [&](const ObservedPeer& peer, const Address& address,
                              AddressKind kind) -> const Target& {
    const TargetKey key{peer.entry->name, kind};
    targets_.insert(previous_targets.extract(key));
    Target& target = targets_[key];
    // A new connection or a late frame can end an outage, whose failed probes say nothing about the address.
    const bool has_returned =
        peer.entry->state == DaemonState::up && (target.peer.connection_count != peer.connection_count ||
                                                 (target.peer.is_overdue && !peer.is_overdue));
    if (target.incarnation != peer.entry->incarnation) {
      target = {.address = address, .incarnation = peer.entry->incarnation};
    } else if (target.address != address) {
      // After a failure, the path is overdue until the new address has been probed.
      target = {.address = address,
                .incarnation = target.incarnation,
                .result = target.result,
                .is_failure_outdated = target.has_failed()};
    } else if (has_returned) {
      target.is_probing = false;
      target.is_failure_outdated = target.has_failed();
    }
    target.peer = peer;
    return target;
  };
  for (const ObservedPeer& peer : peers) {
    if (add_target(peer, peer.entry->address, AddressKind::peer).has_failed())
      add_target(peer, peer.entry->address, AddressKind::source);
    if (peer.entry->client_address) add_target(peer, *peer.entry->client_address, AddressKind::client);
  }
  schedule_probes(now);
}

void AddressChecker::schedule_probes(TimePoint now) {
  std::vector<std::pair<const TargetKey, Target>*> candidates;
  bool has_failure = false;
  for (auto& item : targets_) {
    const auto& [key, target] = item;
    has_failure |= target.has_failed() && target.peer.is_heard;
    if (target.peer.is_heard && !target.is_probing && now - target.success_time >= kMinSuccessAge)
      candidates.push_back(&item);
  }
  std::ranges::sort(candidates, {},
                    [](const auto* item) { return std::tie(item->second.probe_time, item->first); });
  std::size_t probe_count = 0;
  for (auto* item : candidates) {
    auto& [key, target] = *item;
    if (probe_count * kIntervalsPerRound >= targets_.size() && !has_failure && !target.peer.is_queried)
      continue;
    // These must not delay the probes that end a report.
    if (key.second != AddressKind::source && ++probe_count > kMaxProbeCount) continue;
    target.is_probing = true;
    target.probe_time = now;
    probes_.push_back({key.first, target.address, key.second});
  }
}

void AddressChecker::handle_probe_result(const AddressProbe& probe, ProbeResult result) {
  // An answer from this host shows no route to another one.
  if (probe.purpose == ProbePurpose::same_host)
    return neighbor_checker_.record_result(probe, result, /*has_route=*/false);
  if (probe.purpose == ProbePurpose::inquiry)
    return inquiry_results_.push_back(
        {probe.peer_name, result, reached_networks_.contains({probe.kind, probe.network, probe.host})});
  if (result == ProbeResult::reached || result == ProbeResult::other_name)
    reached_networks_.emplace(probe.kind, probe.network, probe.host);
  const bool has_route = reached_networks_.contains({probe.kind, probe.network, probe.host});
  if (probe.purpose == ProbePurpose::crash) return crash_checker_.record_result(probe, result, has_route);
  if (probe.purpose == ProbePurpose::closed_session)
    return closed_session_checker_.record_result(probe, result == ProbeResult::reached);
  if (probe.purpose == ProbePurpose::neighbor)
    return neighbor_checker_.record_result(probe, result, has_route);
  const auto found = targets_.find({probe.peer_name, probe.kind});
  if (found == targets_.end()) return;
  Target& target = found->second;
  if (target.address != probe.address || !std::exchange(target.is_probing, false)) return;
  target.result = probe.kind != AddressKind::client || has_route ? result : ProbeResult::reached;
  target.is_failure_outdated = false;
  if (result == ProbeResult::reached) {
    if (std::exchange(target.success_time, target.probe_time) == TimePoint())
      target.first_success_time = target.probe_time;
  } else {
    target.success_time = {};
    target.failure_time = target.probe_time;
  }
}

void AddressChecker::handle_late_connect(const AddressProbe& probe, TimePoint now) {
  const auto found = targets_.find({probe.peer_name, probe.kind});
  if (found == targets_.end()) return;
  Target& target = found->second;
  if (target.address != probe.address || target.result != ProbeResult::failed) return;
  target.result = ProbeResult::reached;
  target.is_failure_outdated = false;
  target.success_time = target.first_success_time = now;
}

// A success must precede the failure, or the end of an outage could lie between them.
bool AddressChecker::is_reachable_at_source(const std::string& peer_name, TimePoint failure_time,
                                            TimePoint now) const {
  const auto source = targets_.find({peer_name, AddressKind::source});
  return source != targets_.end() && now - source->second.success_time < kSuccessLifetime &&
         source->second.first_success_time < failure_time;
}

bool AddressChecker::has_failed_probe() const {
  return std::ranges::any_of(targets_, [](const auto& item) {
    return item.first.second != AddressKind::source && item.second.has_failed();
  });
}

map::PathFlags AddressChecker::get_flags(const std::string& peer_name, TimePoint now) const {
  map::PathFlags flags = 0;
  for (auto item = targets_.lower_bound({peer_name, AddressKind::peer});
       item != targets_.end() && item->first.first == peer_name && item->first.second != AddressKind::source;
       ++item) {
    const bool is_client_address = item->first.second == AddressKind::client;
    const Target& target = item->second;
    if (target.is_failure_outdated && target.peer.is_heard) {
      flags |= map::kOverdue;
    } else if (target.has_failed() && target.peer.is_heard) {
      flags |= is_client_address ? map::kClientUnreachable : map::kUnreachable;
      if (target.result == ProbeResult::other_name ||
          (!is_client_address && is_reachable_at_source(peer_name, target.failure_time, now)))
        flags |= is_client_address ? map::kClientMisaddressed : map::kMisaddressed;
    } else if (now - target.success_time < kSuccessLifetime) {
      flags |= is_client_address ? map::kClientReachable : map::kReachable;
    }
  }
  return flags;
}

}  // namespace seqlink::cluster
