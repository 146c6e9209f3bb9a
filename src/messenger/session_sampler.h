// The statuses of a messenger's sessions, for a caller that reads them every second. Most sessions are idle,
// and a status touches about 40 cache lines, so it keeps those that cannot have changed. One thread owns it,
// and a messenger can have only one.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "seqlink/status.h"

namespace seqlink::detail {

class PeerLink;
class Runtime;

class SessionSampler {
 public:
  // Like Messenger::list_sessions, with these differences:
  // - The clients without work share one last entry, which has only the sum of their messages_delivered. A
  //   daemon can have thousands of them.
  // - Only the sessions with `timed_peers`, which are sorted, have the values that the kernel measures.
  // - In an idle session, `silence` can include a pause of this process, and peer_address, send_credit_bytes,
  //   peer_dispatch_stall and the last connection error can be outdated.
  // `runtime` must be the same in each call, and `sessions` must start with the result of the previous one.
  void update_sessions(const Runtime& runtime, std::span<const std::string> timed_peers,
                       std::vector<SessionStatus>& sessions);

 private:
  std::vector<const PeerLink*> server_links_;  // Of the first sessions. They exist as long as the runtime.
};

}  // namespace seqlink::detail
