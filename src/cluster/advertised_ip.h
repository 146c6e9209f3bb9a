// Chooses the IP address that a daemon advertises, from its configuration and its routes to the monitors.
// Stateless, and no call blocks.
#pragma once

#include <string>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::cluster {

// Returns `configured_ip`, unless that is a wildcard. It then returns the source address of a route to one of
// `monitors`, which are IP literals: preferably not a loopback address, and then preferably `current_ip`.
// Errors: invalid_argument (`configured_ip` is a loopback address, and every monitor is on another machine),
// unavailable (no route).
[[nodiscard]] Result<std::string> choose_advertised_ip(const std::string& configured_ip,
                                                       const std::string& current_ip,
                                                       const std::vector<Address>& monitors);

// Returns the source address of a daemon's connections to `monitors`: `listen_ip` if it is a loopback address
// or belongs to the interface of a route to a monitor, and otherwise a wildcard. A replication network need
// not reach the monitors.
[[nodiscard]] std::string choose_monitor_source_ip(const std::string& listen_ip,
                                                   const std::vector<Address>& monitors);

}  // namespace seqlink::cluster
