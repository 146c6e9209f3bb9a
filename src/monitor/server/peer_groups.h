// Divides a monitor's peers into other monitors, administrators, clients and daemons. Each group has its own
// queue memory, dispatch threads and share of the descriptors, so that none can exhaust another's.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "seqlink/config.h"

namespace seqlink::monitor {

// False for a MonitorClient that uses a monitor's certificate.
[[nodiscard]] bool is_monitor_peer(std::string_view peer_name);

// The groups of all peers but the monitors, for a process with `descriptor_limit`.
[[nodiscard]] std::vector<PeerGroup> make_peer_groups(std::uint64_t descriptor_limit);

// The lowest limit at which make_peer_groups admits `daemon_count` daemons. Precondition: at most 40,960.
[[nodiscard]] std::uint64_t get_min_descriptor_limit(std::uint64_t daemon_count);

}  // namespace seqlink::monitor
