// The parts of a Peer that a channel sees.
#pragma once

#include "session/peer_liveness.h"

namespace seqlink::session {

using namespace std::chrono_literals;

inline constexpr TimePoint kStartTime{1h};
inline constexpr Duration kTickInterval = 250ms;
inline constexpr std::size_t kMiB = 1 << 20;

// Starts connected and responsive.
struct FakePeer final : WakeupHandler {
  FakePeer() {
    std::ignore = liveness.record_frame();
    answer_ping(0xff);
  }

  void schedule_wakeup() override { ++wakeup_count; }
  void answer_ping(std::uint8_t ready_channels) {
    SEQLINK_ASSERT(liveness.handle_pong({liveness.make_ping(kStartTime).identifier, ready_channels}));
  }
  void miss_probe() {
    SEQLINK_ASSERT(liveness.continue_probing(Duration::zero(), kStartTime));
    liveness.handle_tick(kProbeTimeout);
  }

  int wakeup_count = 0;
  PeerLiveness liveness{*this};
};

}  // namespace seqlink::session
