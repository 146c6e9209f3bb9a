#include "cluster/neighbor_checker.h"

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

using map::proto::NeighborReport;

// An address that answers is probed in every third status interval, and one of this daemon in every sixth.
// One that fails despite a route is probed without a delay.
constexpr Duration kMinProbeInterval = map::kStatusInterval * 5 / 2;
constexpr Duration kMinOwnProbeInterval = map::kStatusInterval * 11 / 2;

static_assert(kMinOwnProbeInterval + map::kReportLifetime < map::kVerificationLifetime);

NeighborReport::Result to_neighbor_result(ProbeResult result) {
  if (result == ProbeResult::reached) return NeighborReport::REACHED;
  return result == ProbeResult::no_answer ? NeighborReport::NO_ANSWER : NeighborReport::FAILED;
}

}  // namespace

std::vector<AddressProbe> NeighborChecker::schedule_probes(const DaemonInfo& self,
                                                           const std::vector<const map::MapEntry*>& neighbors,
                                                           TimePoint now) {
  own_name_ = self.name;
  auto previous_targets = std::exchange(targets_, {});
  std::vector<AddressProbe> probes;
  for (const map::MapEntry* entry : neighbors) {
    for (const AddressKind kind : {AddressKind::peer, AddressKind::client}) {
      const std::optional<Address> address =
          kind == AddressKind::client ? entry->client_address : entry->address;
      if (!address) continue;
      const std::pair key(entry->name, kind);
      targets_.insert(previous_targets.extract(key));
      Target& target = targets_[key];
      if (target.entry == nullptr || target.incarnation != entry->incarnation)
        target = {
            .entry = entry, .incarnation = entry->incarnation, .is_on_same_host = entry->host == self.host};
      // A failure stays until the new address has been probed, or each rebind would restart the leader's
      // timeout.
      if (std::exchange(target.address, *address) != *address) target.is_probing = false;
      target.waiting_time = now;
      const bool is_due =
          (target.has_failed() && (target.has_route || target.is_on_same_host)) ||
          now - target.probe_time >= (entry->name == self.name ? kMinOwnProbeInterval : kMinProbeInterval);
      if (target.is_probing || !is_due) continue;
      target.is_probing = true;
      target.probe_time = now;
      probes.push_back({.peer_name = entry->name,
                        .address = *address,
                        .kind = kind,
                        .purpose = target.is_on_same_host ? ProbePurpose::same_host : ProbePurpose::neighbor,
                        .should_query_keys = !target.is_on_same_host,
                        .host = kind == AddressKind::client ? entry->host : ""});
    }
  }
  return probes;
}

void NeighborChecker::record_result(const AddressProbe& probe, ProbeResult result, bool has_route) {
  const auto found = targets_.find({probe.peer_name, probe.kind});
  if (found == targets_.end()) return;
  Target& target = found->second;
  if (target.address != probe.address || !std::exchange(target.is_probing, false)) return;
  target.result = result;
  // The probes of this host wait for longer than an answer is reported.
  target.result_time = target.is_on_same_host ? target.waiting_time : target.probe_time;
  target.network = probe.network;
  target.has_route = has_route;
}

bool NeighborChecker::is_in_own_network(const Target& target, AddressKind kind) const {
  const auto own = targets_.find({own_name_, kind});
  return own != targets_.end() && own->second.result && own->second.network == target.network;
}

void NeighborChecker::add_reports(map::proto::DaemonStatus& status, TimePoint now) const {
  for (const auto& [key, target] : targets_) {
    const auto& [name, kind] = key;
    const bool has_answered =
        target.result == ProbeResult::reached && now - target.result_time < map::kHeardThreshold;
    if ((!has_answered && !target.has_failed()) || target.incarnation != target.entry->incarnation) continue;
    if (target.has_route) {
      NeighborReport& report = *status.add_neighbor_reports();
      report.set_name(name);
      report.set_is_client_address(kind == AddressKind::client);
      report.set_result(to_neighbor_result(*target.result));
      report.set_has_trusted_keys(has_answered);
    } else if (has_answered || (name != own_name_ && is_in_own_network(target, kind))) {
      map::proto::AddressCheck& check = *status.add_address_checks();
      check.set_name(name);
      check.set_is_client_address(kind == AddressKind::client);
      check.set_has_answered(has_answered);
    }
  }
}

}  // namespace seqlink::cluster
