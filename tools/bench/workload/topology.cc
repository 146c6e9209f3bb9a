#include "bench/workload/topology.h"

#include <algorithm>

#include "bench/workload/random.h"

namespace seqlink::bench {

Topology::Topology(const ClusterSpec& cluster, std::uint64_t seed)
    : peers_per_daemon_(cluster.peers_per_daemon), positions_(cluster.daemon_count) {
  Random random(seed, SeedDomain::topology);
  daemons_ = random.draw_permutation(cluster.daemon_count);
  for (std::uint32_t position = 0; position < cluster.daemon_count; ++position) {
    positions_[daemons_[position]] = position;
  }
  // An odd degree reserves the offset daemon_count / 2 for a matching.
  const bool has_matching = peers_per_daemon_ % 2 == 1;
  offsets_ = random.draw_permutation((cluster.daemon_count - (has_matching ? 2 : 1)) / 2);
  offsets_.resize(peers_per_daemon_ / 2);
  for (std::uint32_t& offset : offsets_) ++offset;
}

std::vector<std::uint32_t> Topology::get_peers(std::uint32_t daemon_index) const {
  const std::uint32_t count = get_daemon_count();
  const std::uint32_t position = positions_[daemon_index];
  std::vector<std::uint32_t> peers;
  peers.reserve(peers_per_daemon_);
  for (const std::uint32_t offset : offsets_) {
    peers.push_back(daemons_[(position + offset) % count]);
    peers.push_back(daemons_[(position + count - offset) % count]);
  }
  if (peers.size() < get_peer_count(daemon_index)) {
    const std::uint32_t half = count / 2;
    peers.push_back(daemons_[position < half ? position + half : position - half]);
  }
  std::ranges::sort(peers);
  return peers;
}

std::uint32_t Topology::get_peer_count(std::uint32_t daemon_index) const {
  const bool is_unmatched =
      peers_per_daemon_ % 2 == 1 && positions_[daemon_index] >= get_daemon_count() / 2 * 2;
  return peers_per_daemon_ - (is_unmatched ? 1 : 0);
}

std::uint64_t Topology::get_session_count() const {
  return std::uint64_t{get_daemon_count()} * peers_per_daemon_ / 2;
}

std::string get_daemon_name(std::uint32_t daemon_index) { return "daemon." + std::to_string(daemon_index); }

std::string get_monitor_name(std::uint32_t monitor_index) {
  return "monitor." + std::to_string(monitor_index);
}

}  // namespace seqlink::bench
