#include "cluster/neighbor_checker.h"

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

using map::proto::NeighborReport;

// An address that answers is probed in every third status interval. One that fails is probed without a delay.
constexpr Duration kMinProbeInterval = map::kStatusInterval * 5 / 2;

}  // namespace

std::vector<AddressProbe> NeighborChecker::schedule_probes(const std::vector<const map::MapEntry*>& neighbors,
                                                           TimePoint now) {
  auto previous_targets = std::exchange(targets_, {});
  std::vector<AddressProbe> probes;
  for (const map::MapEntry* entry : neighbors) {
    for (const AddressKind kind : {AddressKind::peer, AddressKind::client}) {
      const std::optional<Address> address =
          kind == AddressKind::client ? entry->client_address : entry->address;
      if (!address || !supports_name_query(*entry)) continue;
      const std::pair key(entry->name, kind);
      targets_.insert(previous_targets.extract(key));
      Target& target = targets_[key];
      if (target.entry == nullptr || target.incarnation != entry->incarnation)
        target = {.entry = entry, .incarnation = entry->incarnation};
      // A failure stays until the new address has been probed, or each rebind would restart the leader's
      // timeout.
      if (std::exchange(target.address, *address) != *address) target.is_probing = false;
      const bool has_failed =
          target.result == NeighborReport::FAILED || target.result == NeighborReport::NO_ANSWER;
      if (target.is_probing || (!has_failed && now - target.probe_time < kMinProbeInterval)) continue;
      target.is_probing = true;
      target.probe_time = now;
      probes.push_back({.peer_name = entry->name,
                        .address = *address,
                        .kind = kind,
                        .purpose = ProbePurpose::neighbor,
                        .should_query_keys = supports_key_query(*entry),
                        .host = kind == AddressKind::client ? entry->host : ""});
    }
  }
  return probes;
}

void NeighborChecker::record_result(const AddressProbe& probe, NeighborReport::Result result) {
  const auto found = targets_.find({probe.peer_name, probe.kind});
  if (found == targets_.end()) return;
  Target& target = found->second;
  if (target.address != probe.address || !std::exchange(target.is_probing, false)) return;
  target.result = result;
  target.result_time = target.probe_time;
}

void NeighborChecker::add_reports(map::proto::DaemonStatus& status, TimePoint now) const {
  for (const auto& [key, target] : targets_) {
    const bool is_expired =
        target.result == NeighborReport::REACHED && now - target.result_time >= map::kHeardThreshold;
    if (target.result == NeighborReport::UNKNOWN || is_expired ||
        target.incarnation != target.entry->incarnation)
      continue;
    NeighborReport& report = *status.add_neighbor_reports();
    report.set_name(key.first);
    report.set_is_client_address(key.second == AddressKind::client);
    report.set_result(target.result);
    report.set_has_trusted_keys(target.result == NeighborReport::REACHED &&
                                supports_key_query(*target.entry));
  }
}

}  // namespace seqlink::cluster
