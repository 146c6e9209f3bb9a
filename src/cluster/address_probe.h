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

// Who takes the result.
enum class ProbePurpose : std::uint8_t {
  observed_peer,   // AddressChecker
  neighbor,        // NeighborChecker
  same_host,       // NeighborChecker, for this daemon itself or a neighbor on its host.
  closed_session,  // ClosedSessionChecker
  crash,           // CrashChecker
  inquiry,         // ProbeReporter
};

struct AddressProbe {
  std::string peer_name;
  Address address;  // The advertised one. The owner replaces its IP for AddressKind::source.
  AddressKind kind = AddressKind::peer;
  ProbePurpose purpose = ProbePurpose::observed_peer;
  bool should_query_keys = false;
  std::size_t query_bytes = 0;  // With should_query_keys, the query is padded to this size.
  std::uint64_t crash_query_id = 0;
  std::string network;  // The owner sets it, by LocalNetworks::find_network.
  // Of a neighbor's client address. A firewall may admit only some hosts there, so an answer from another
  // host does not show that this probe can succeed.
  std::string host;
  Duration timeout = kProbeTimeout;
};

enum class ProbeResult : std::uint8_t {
  reached,
  failed,
  other_name,
  no_answer,  // The listener's kernel has received the query. The probe of an observed peer fails instead.
  refused,
  closed,     // After the connect, without an answer.
  untrusted,  // Its name has answered, with a certificate that is revoked, has expired, or has no known
              // authority.
};

}  // namespace seqlink::cluster
