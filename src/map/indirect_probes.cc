// How an UnresponsiveDetector tells a failed daemon from one that has only lost some paths and its monitor.
//
// Both leave the witnesses and the leader without an answer. So where the evidence fits a cut, daemons that
// are no witnesses probe the suspect's address first, and an answer to them counts as one to the leader.
// Asking them before every flag would delay each failover by a probe timeout.
#include <algorithm>

#include "map/name_hash.h"
#include "map/timing.h"
#include "map/unresponsive_detector.h"

namespace seqlink::map {
namespace {

// Of each group of candidates. Some of them have lost the same monitor as the suspect.
constexpr std::size_t kProbersPerGroup = 2;
// Of the suspect's rack and zone, where most may have. Only those heard during the inquiry count as the
// above.
constexpr std::size_t kMaxProbersPerDomain = 8;
// Of each group. The loss of a zone makes a third of the cluster suspects at once.
constexpr std::size_t kMaxCandidateCount = 64;

}  // namespace

bool UnresponsiveDetector::may_be_cut(const Daemon& daemon, const Inquiry& inquiry) const {
  // It has answered while it was reported, or may have answered an earlier leader.
  if (inquiry.start_time > inquiry.open_time || inquiry.open_time < kReportLifetime) return true;
  // One link between two zones or racks explains every report.
  return std::ranges::any_of(std::array{&Daemon::zone, &Daemon::rack}, [&](Domain* Daemon::* level) {
    const Domain* common_domain = nullptr;
    return std::ranges::all_of(daemon.reporters, [&](DaemonIndex reporter) {
      if (!is_witness(reporter)) return true;
      const Domain* domain = daemons_[reporter].*level;
      const Domain* previous_domain = std::exchange(common_domain, domain);
      return domain != nullptr && domain != daemon.*level &&
             (previous_domain == nullptr || previous_domain == domain);
    });
  });
}

// The groups of candidates are the suspect's host, rack and zone, its peers, and the cluster. A cut is most
// likely to spare the nearest ones, and the others are most likely to have a monitor.
void UnresponsiveDetector::request_indirect_probes(DaemonIndex index, const Inquiry& inquiry) {
  const Daemon& suspect = daemons_[index];
  std::vector<DaemonIndex> probers;
  std::vector<DaemonIndex> candidates;
  const auto get_contact_time = [this](DaemonIndex candidate) {
    return std::max(daemons_[candidate].status_time, daemons_[candidate].report.arrival_time);
  };
  // A prober whose latest contact precedes `min_contact_time` does not replace another one.
  const auto select_probers = [&](Duration min_contact_time = kNever) {
    std::erase_if(candidates, [&](DaemonIndex candidate) {
      // One that was flagged for the same cut may be the first to have found another monitor.
      const bool has_returned = flagged_.contains(candidate) && daemons_[candidate].return_time != kNever;
      return candidate == index || !(is_witness(candidate) || has_returned) ||
             suspect.reporters.contains(candidate);
    });
    // Those that have been heard last probably still have a monitor.
    std::ranges::stable_sort(candidates, std::greater(), get_contact_time);
    const std::size_t max_count = probers.size() + kMaxProbersPerDomain;
    std::size_t heard_count = 0;
    for (const DaemonIndex candidate : std::exchange(candidates, {})) {
      if (heard_count == kProbersPerGroup || probers.size() == max_count) break;
      const auto is_equivalent = [&](DaemonIndex prober) {
        return prober == candidate || (daemons_[prober].host == daemons_[candidate].host &&
                                       get_contact_time(prober) >= min_contact_time);
      };
      if (std::ranges::any_of(probers, is_equivalent)) continue;
      probers.push_back(candidate);
      heard_count += get_contact_time(candidate) >= min_contact_time ? 1 : 0;
    }
  };
  for (const Domain* domain : {suspect.host, suspect.rack, suspect.zone}) {
    if (domain == nullptr) continue;
    // Each suspect starts at its own index, so that the probes of many are spread.
    auto member = domain->daemons.find(index);
    while (candidates.size() < std::min(domain->daemons.size(), kMaxCandidateCount)) {
      candidates.push_back(*member);
      if (++member == domain->daemons.end()) member = domain->daemons.begin();
    }
    select_probers(domain == suspect.host ? kNever : inquiry.start_time);
  }
  if (suspect.status != nullptr) {
    visit_path_reports(*suspect.status, [&](std::uint64_t peer_key, PathFlags flags) {
      const std::optional<DaemonIndex> peer = peer_keys_.find_index(peer_key);
      if (peer && (flags & ~kGoodFlags) == 0) candidates.push_back(*peer);
    });
    select_probers();
  }
  const std::uint64_t offset = mix_bits(index) % daemons_.size();
  const std::size_t count = std::min(daemons_.size(), kMaxCandidateCount);
  for (std::size_t step = 0; step < count; ++step)
    candidates.push_back(
        static_cast<DaemonIndex>((offset + step * daemons_.size() / count) % daemons_.size()));
  select_probers();
  for (const DaemonIndex prober : probers) queries_[prober].neighbors.push_back(index);
  queries_.try_emplace(index);  // It may have found another monitor since its latest query.
}

void UnresponsiveDetector::record_indirect_answers(const proto::ProbeReport& message, DaemonIndex reporter) {
  for (const std::uint64_t key : message.answering_neighbors()) {
    const std::optional<DaemonIndex> index = peer_keys_.find_index(key);
    const auto inquiry = index ? inquiries_.find(*index) : inquiries_.end();
    if (inquiry == inquiries_.end() || !has_answered(reporter, inquiry->second)) continue;
    // A probe within a host passes no network, and the suspect may have lost its own interface. So it counts
    // only if the prober has bad paths too, and thereby shows a cut of the whole host.
    const Daemon& prober = daemons_[reporter];
    inquiry->second.has_indirect_answer |= prober.host != daemons_[*index].host || up_host_count_ == 1 ||
                                           has_witness(prober) || is_stalled_by_network(*prober.entry);
  }
}

}  // namespace seqlink::map
