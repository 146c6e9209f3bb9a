// The requests that one session has carried in a period, as far as PeerProbe has timed them.
#pragma once

#include <cstdint>
#include <string>

#include "seqlink/types.h"

namespace seqlink::session {

struct ResponseSample {
  // The minimum, because a short stall of the peer delays only some answers, and slowness delays all.
  Duration min_response_time = Duration::max();
  std::uint32_t response_count = 0;
  bool has_answered_peer = false;  // This side has answered a request of the peer.
  // Otherwise it is of plain messages, whose answers are a guess. A call that is still unanswered counts with
  // its age, and not in response_count.
  bool is_of_calls = false;

  [[nodiscard]] bool has_time() const { return min_response_time != Duration::max(); }
};

struct PeerResponseSample : ResponseSample {
  std::string peer_name;
};

}  // namespace seqlink::session
