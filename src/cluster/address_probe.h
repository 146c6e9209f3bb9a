// One connection attempt to a daemon's address, which asks for the listener's name.
#pragma once

#include <cstdint>
#include <string>

#include "map/daemon_map.h"

namespace seqlink::cluster {

// For the connect, with one retransmission of the SYN, and again for the answer.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(1500);

enum class AddressKind : std::uint8_t {
  peer,
  client,
  // The advertised port at the IP that the session's connection comes from. It is probed while the advertised
  // address fails: an answer there shows that the advertised IP is wrong, and that no firewall is the cause.
  source,
};

struct AddressProbe {
  std::string peer_name;
  Address address;  // The advertised one. The owner replaces its IP for AddressKind::source.
  AddressKind kind = AddressKind::peer;
  bool can_query_name = true;
  bool is_for_neighbor = false;  // See NeighborChecker.
  std::string network;           // The owner sets it, by LocalNetworks::find_network.
  // Of a neighbor's client address. A firewall may admit only some hosts there, so an answer from another
  // host does not show that this probe can succeed.
  std::string host;
};

// no_answer: the listener's kernel has received the query. Only the probe of a neighbor ends this way.
enum class ProbeResult : std::uint8_t { reached, failed, other_name, no_answer };

// Release 0.2.0 has no name query.
[[nodiscard]] inline bool supports_name_query(const DaemonInfo& daemon) {
  return !daemon.version.starts_with("0.2.");
}

}  // namespace seqlink::cluster
