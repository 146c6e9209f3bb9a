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

}  // namespace seqlink::cluster
