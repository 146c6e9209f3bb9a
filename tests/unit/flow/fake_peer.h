// The parts of a Peer that a channel sees.
#pragma once

#include "flow/peer_condition.h"

namespace seqlink::flow {

using namespace std::chrono_literals;

inline constexpr TimePoint kStartTime{1h};
inline constexpr Duration kTickInterval = 250ms;
inline constexpr std::size_t kMiB = 1 << 20;

// Starts connected and responsive.
struct FakePeer final : WakeupHandler {
  void schedule_wakeup() override { ++wakeup_count; }
  void answer_ping(std::uint8_t ready_channels) {
    condition.ready_channels = ready_channels;
    condition.unanswered_time = {};
  }
  void miss_probe() { condition.unanswered_time += kProbeTimeout; }

  int wakeup_count = 0;
  PeerCondition condition{.wakeup_handler = *this, .is_connected = true, .has_recent_pong = true};
};

}  // namespace seqlink::flow
