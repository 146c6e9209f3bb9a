// The query for a daemon's sessions. A client named "admin.*" sends an empty payload with this header to the
// daemon's address in the map. The reply has the same header, and a proto::SessionReport as its payload.
#pragma once

#include <algorithm>
#include <string_view>

#include "map/session_query.pb.h"
#include "seqlink/message.h"

namespace seqlink::map {

inline constexpr std::string_view kSessionQueryHeader = "seqlink.sessions.v1";
inline constexpr std::string_view kSlowCallQueryPayload = "slow_calls";  // Replaces the empty one.

[[nodiscard]] inline Message make_session_query_message(Payload payload = {}) {
  return {.payload = std::move(payload),
          .header = MessageHeader(std::as_bytes(std::span(kSessionQueryHeader)))};
}

[[nodiscard]] inline bool is_session_query_message(const Message& message) {
  return std::ranges::equal(message.header.get_bytes(), std::as_bytes(std::span(kSessionQueryHeader)));
}

}  // namespace seqlink::map
