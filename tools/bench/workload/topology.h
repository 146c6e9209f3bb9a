// The seeded peer graph. It is a circulant graph over a random permutation of the daemons, so one daemon
// computes its peers in O(daemons) without building the other edges.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "bench/workload/workload.h"

namespace seqlink::bench {

class Topology {
 public:
  Topology(const ClusterSpec& cluster, std::uint64_t seed);

  // Sorted. Every daemon has peers_per_daemon peers, except that one has a peer less if both
  // peers_per_daemon and the daemon count are odd.
  [[nodiscard]] std::vector<std::uint32_t> get_peers(std::uint32_t daemon_index) const;
  [[nodiscard]] std::uint32_t get_peer_count(std::uint32_t daemon_index) const;
  [[nodiscard]] std::uint32_t get_daemon_count() const { return static_cast<std::uint32_t>(daemons_.size()); }
  [[nodiscard]] std::uint64_t get_session_count() const;

 private:
  std::uint32_t peers_per_daemon_;
  std::vector<std::uint32_t> daemons_;    // By position in the circle.
  std::vector<std::uint32_t> positions_;  // By daemon index.
  std::vector<std::uint32_t> offsets_;
};

[[nodiscard]] std::string get_daemon_name(std::uint32_t daemon_index);
[[nodiscard]] std::string get_monitor_name(std::uint32_t monitor_index);

}  // namespace seqlink::bench
