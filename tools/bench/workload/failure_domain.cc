#include "bench/workload/failure_domain.h"

#include <algorithm>

namespace seqlink::bench {

std::uint32_t count_domains(const ClusterSpec& cluster, FaultTarget level) {
  return get_daemon_domain(cluster, level, cluster.daemon_count - 1) + 1;
}

std::uint32_t get_daemon_domain(const ClusterSpec& cluster, FaultTarget level, std::uint32_t daemon_index) {
  if (level == FaultTarget::daemons) return daemon_index;
  const std::uint32_t host = daemon_index / cluster.daemons_per_host;
  if (level == FaultTarget::hosts) return host;
  const std::uint32_t rack = host / std::max(1U, cluster.hosts_per_rack);
  return level == FaultTarget::racks ? rack : rack * cluster.zone_count / cluster.get_rack_count();
}

std::optional<std::uint32_t> get_monitor_domain(const ClusterSpec& cluster, FaultTarget level,
                                                std::uint32_t monitor_index) {
  const std::uint32_t zone_count = std::max(1U, cluster.zone_count);
  const std::uint32_t zone = monitor_index % zone_count;
  if (level == FaultTarget::zones) return zone;
  if (level != FaultTarget::racks) return std::nullopt;
  const auto get_first_rack = [&](std::uint32_t zone_index) {
    return (zone_index * cluster.get_rack_count() + zone_count - 1) / zone_count;
  };
  return get_first_rack(zone) +
         monitor_index / zone_count % (get_first_rack(zone + 1) - get_first_rack(zone));
}

}  // namespace seqlink::bench
