#include "cluster/observer_selection.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <unordered_map>

#include "map/name_hash.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// Bounds the probes of a daemon if most others are down, or on one host.
constexpr std::size_t kMaxNeighborCount = 64;

using Successors = std::vector<std::pair<std::uint64_t, const map::MapEntry*>>;  // With their distances.

// Adds each daemon whose nearest predecessors on `host_count` other hosts include `self`.
void add_remote_neighbors(const DaemonInfo& self, Successors successors, std::size_t host_count,
                          std::vector<const map::MapEntry*>& neighbors) {
  const auto end =
      successors.begin() + static_cast<std::ptrdiff_t>(std::min(successors.size(), kMaxNeighborCount));
  std::ranges::partial_sort(successors, end, {}, &Successors::value_type::first);
  successors.erase(end, successors.end());
  std::set<std::string_view> nearer_hosts;
  for (const auto& [distance, entry] : successors) {
    if (entry->host == self.host) break;
    if (nearer_hosts.size() - nearer_hosts.count(entry->host) < host_count &&
        std::ranges::count(neighbors, entry) == 0)
      neighbors.push_back(entry);
    if (entry->state == DaemonState::up) nearer_hosts.insert(entry->host);
  }
}

}  // namespace

std::vector<const map::MapEntry*> select_neighbors(const DaemonInfo& self, const map::DaemonMap& daemon_map) {
  const std::uint64_t own_hash = map::hash_name(self.name);
  const std::string_view own_domain = map::get_failure_domain(self);
  std::vector<const map::MapEntry*> neighbors;
  Successors successors;
  Successors rack_successors;
  bool has_other_host = false;
  for (const auto& [name, entry] : daemon_map.get_entries()) {
    if (name == self.name) {
      neighbors.push_back(&entry);
    } else if (entry.host == self.host ? entry.state == DaemonState::up
                                       : entry.state != DaemonState::retired) {
      successors.emplace_back(map::hash_name(name) - own_hash, &entry);
      has_other_host |= entry.host != self.host;
      if (self.client_address && map::get_failure_domain(entry) == own_domain)
        rack_successors.push_back(successors.back());
    }
  }
  if (!has_other_host && !successors.empty())
    neighbors.push_back(std::ranges::min(successors, {}, &Successors::value_type::first).second);
  add_remote_neighbors(self, std::move(successors), map::kNeighborHostCount, neighbors);
  add_remote_neighbors(self, std::move(rack_successors), 1, neighbors);
  return neighbors;
}

std::vector<const map::MapEntry*> select_observed_peers(const DaemonInfo& self,
                                                        const std::vector<const map::MapEntry*>& peers) {
  struct Candidate {
    const map::MapEntry* entry;
    std::uint64_t hash;
    // The peers that are up and have a lower hash: on its host, and on other hosts of its failure domain.
    std::size_t host_rank = 0;
    std::size_t domain_rank = 0;
  };
  const std::uint64_t own_hash = map::hash_name(self.name);
  std::vector<Candidate> candidates;
  for (const map::MapEntry* peer : peers) {
    if (peer->state != DaemonState::retired)
      candidates.push_back({peer, map::mix_bits(own_hash ^ map::hash_name(peer->name))});
  }
  std::ranges::sort(candidates, {}, &Candidate::hash);
  std::unordered_map<std::string_view, std::size_t> host_counts{{self.host, peers.size()}};
  std::unordered_map<std::string_view, std::size_t> domain_counts;
  for (Candidate& candidate : candidates) {
    std::size_t& host_count = host_counts[candidate.entry->host];
    std::size_t& domain_count = domain_counts[map::get_failure_domain(*candidate.entry)];
    candidate.host_rank = host_count;
    candidate.domain_rank = domain_count;
    if (candidate.entry->state != DaemonState::up) continue;
    if (host_count++ == 0) ++domain_count;
  }
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tie(candidate.host_rank, candidate.domain_rank, candidate.hash);
  });

  std::vector<const map::MapEntry*> selected;
  std::size_t up_count = 0;
  for (const Candidate& candidate : candidates) {
    selected.push_back(candidate.entry);
    if (candidate.entry->state == DaemonState::up && ++up_count == map::kObservedPeerCount) break;
  }
  return selected;
}

}  // namespace seqlink::cluster
