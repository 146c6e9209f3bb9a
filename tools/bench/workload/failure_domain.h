// The simulated hosts, racks and zones. Consecutive daemons share a host, consecutive hosts a rack, and
// consecutive racks a zone. `level` is one of daemons, hosts, racks and zones.
#pragma once

#include <optional>

#include "bench/workload/workload.h"

namespace seqlink::bench {

[[nodiscard]] std::uint32_t count_domains(const ClusterSpec& cluster, FaultTarget level);
[[nodiscard]] std::uint32_t get_daemon_domain(const ClusterSpec& cluster, FaultTarget level,
                                              std::uint32_t daemon_index);
// Monitors are spread over the zones, and then over each zone's racks. Each has a host of its own, so the
// result is empty for the levels daemons and hosts.
[[nodiscard]] std::optional<std::uint32_t> get_monitor_domain(const ClusterSpec& cluster, FaultTarget level,
                                                              std::uint32_t monitor_index);

}  // namespace seqlink::bench
