// Chooses the IP address that a daemon advertises, from its configuration and its routes to the monitors.
// No call blocks.
#pragma once

#include <optional>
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

// Keeps an address while it is valid. A host name can have several addresses, among which the dials rotate
// during an outage. The route to the one that worked must still count then. Not thread-safe.
class AdvertisedIpSelector {
 public:
  // As choose_advertised_ip.
  [[nodiscard]] Result<std::string> choose_ip(const std::string& configured_ip, const std::string& current_ip,
                                              std::vector<Address> monitors) const;
  // A monitor that is known by host name has connected at `monitor`.
  void record_connection(const Address& monitor, const std::string& current_ip);

 private:
  std::optional<Address>
      confirmed_monitor_;  // It has connected while the advertised address was its route's source.
};

}  // namespace seqlink::cluster
