// Divides a monitor's peers into other monitors, administrators, clients and daemons. Each group has its own
// queue memory, dispatch threads and share of the descriptors, so that none can exhaust another's.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "messenger/memory_fit.h"
#include "seqlink/config.h"

namespace seqlink::monitor {

// False for a MonitorClient that uses a monitor's certificate.
[[nodiscard]] bool is_monitor_peer(std::string_view peer_name);

// The groups of all peers but the monitors, for a process with `descriptor_limit`.
[[nodiscard]] std::vector<PeerGroup> make_peer_groups(std::uint64_t descriptor_limit);

// Lowers the default queue limits of `config`, and the limits of its groups from make_peer_groups, until all
// fit in `memory`. Each limit still carries the largest key and value. Logs the change.
// Errors: resource_exhausted, if the limits cannot fit.
[[nodiscard]] Result<void> fit_peer_groups_to_memory(MessengerConfig& config,
                                                     const detail::MemoryLimit& memory);

// The lowest limit at which make_peer_groups admits `daemon_count` daemons. Precondition: at most 5,600.
[[nodiscard]] std::uint64_t get_min_descriptor_limit(std::uint64_t daemon_count);

}  // namespace seqlink::monitor
