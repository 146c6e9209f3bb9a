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

bool can_be_neighbor(const DaemonInfo& self, const map::DaemonRow& row) {
  return row.name != self.name && (row.shared->host == self.host ? row.get_state() == DaemonState::up
                                                                 : row.get_state() != DaemonState::retired);
}

// Calls `visit` with the successors of `self` on the ring, nearest first, until it returns false.
template <typename Visitor>
void visit_successors(const DaemonInfo& self, const map::DaemonTable& table, const Visitor& visit) {
  const std::size_t own_index = table.find_index(self.name);
  for (const auto rows : {table.get_rows().subspan(own_index), table.get_rows().first(own_index)}) {
    for (const map::DaemonRow& row : rows) {
      if (can_be_neighbor(self, row) && !visit(row)) return;
    }
  }
}

// Adds each daemon whose nearest predecessors on `host_count` other hosts include `self`. With a
// `failure_domain`, only its daemons count.
void add_remote_neighbors(const DaemonInfo& self, const map::DaemonMap& daemon_map,
                          std::optional<std::string_view> failure_domain, std::size_t host_count,
                          std::vector<const map::MapEntry*>& neighbors) {
  std::set<std::string_view> nearer_hosts;
  std::size_t successor_count = 0;
  visit_successors(self, daemon_map.get_table(), [&](const map::DaemonRow& row) {
    if (failure_domain && row.shared->failure_domain != failure_domain) return true;
    const std::string& host = row.shared->host;
    if (host == self.host) return false;
    if (nearer_hosts.size() - nearer_hosts.count(host) < host_count) {
      const map::MapEntry* entry = daemon_map.find_entry(row.name);
      if (std::ranges::count(neighbors, entry) == 0) neighbors.push_back(entry);
    }
    if (row.get_state() == DaemonState::up) nearer_hosts.insert(host);
    return nearer_hosts.size() <= host_count && ++successor_count < kMaxNeighborCount;
  });
}

}  // namespace

std::vector<const map::MapEntry*> select_neighbors(const DaemonInfo& self, const map::DaemonMap& daemon_map) {
  std::vector<const map::MapEntry*> neighbors;
  if (const map::MapEntry* own_entry = daemon_map.find_entry(self.name)) neighbors.push_back(own_entry);
  const map::DaemonRow* nearest = nullptr;
  bool has_other_host = false;
  visit_successors(self, daemon_map.get_table(), [&](const map::DaemonRow& row) {
    if (nearest == nullptr) nearest = &row;
    has_other_host = row.shared->host != self.host;
    return !has_other_host;
  });
  if (!has_other_host && nearest != nullptr) neighbors.push_back(daemon_map.find_entry(nearest->name));
  add_remote_neighbors(self, daemon_map, std::nullopt, map::kNeighborHostCount, neighbors);
  if (self.client_address)
    add_remote_neighbors(self, daemon_map, map::get_failure_domain(self), 1, neighbors);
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
