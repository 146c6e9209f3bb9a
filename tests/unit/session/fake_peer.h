// The parts of a Peer that a channel or a pacer sees.
#pragma once

#include "session/peer_liveness.h"

namespace seqlink::session {

using namespace std::chrono_literals;

inline constexpr TimePoint kStartTime{1h};
inline constexpr std::size_t kMiB = 1 << 20;

struct FakePeer final : WakeupHandler {
  void schedule_wakeup() override { ++wakeup_count; }
  void answer_ping(TimePoint now, std::uint8_t ready_channels = 0xff) {
    SEQLINK_ASSERT(liveness.handle_pong({liveness.make_ping(now).identifier, ready_channels}));
  }

  int wakeup_count = 0;
  PeerLiveness liveness{*this};
};

}  // namespace seqlink::session
