// The probes of a Messenger, for the cluster library. See session/peer_probe.h. Thread-safe.
#pragma once

#include "seqlink/messenger.h"
#include "session/probe_results.h"
#include "session/response_sample.h"

namespace seqlink::detail {

class ProbeAccess {
 public:
  [[nodiscard]] static session::ProbeResults& get_results(Messenger& messenger);
  // Has no effect without a connection to `peer_name`.
  static void probe_peer(Messenger& messenger, std::string_view peer_name);
  // Like Messenger::list_sessions, but the clients without work share one last entry, which has only the sum
  // of their messages_delivered. A daemon can have thousands of them.
  [[nodiscard]] static std::vector<SessionStatus> list_active_sessions(const Messenger& messenger,
                                                                       bool include_round_trip_time);
  // Of the sessions with servers that have had requests since the last call.
  [[nodiscard]] static std::vector<session::PeerResponseSample> take_response_samples(Messenger& messenger);
};

}  // namespace seqlink::detail
