// All that flow control knows about a peer: whether it runs and takes messages. That decides how much memory
// is risked on it. The session layer writes it, and flow control only reads it.
#pragma once

#include "flow/tenant.h"
#include "seqlink/message.h"

namespace seqlink::flow {

// For how long a peer has made no progress, or answered no probe. Nothing fails before kStuckTimeout for a
// peer that is connected and answers. Earlier steps only let other work pass.
//
// A peer that misses a probe gets no more memory, and held requests stop delaying later ones.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(250);
// A holder's memory stops counting as active. By then, each waiter that stopped with it has missed a probe.
inline constexpr Duration kStallTimeout = 2 * kProbeTimeout;
// The rest of P3's 1 s is slack for the ticks and for the recovery.
inline constexpr Duration kStuckTimeout = 3 * kProbeTimeout;

struct PeerCondition {
  static constexpr std::uint8_t kAllChannels = 0xff;

  [[nodiscard]] bool is_responsive() const { return is_connected && unanswered_time < kProbeTimeout; }
  [[nodiscard]] bool is_ready(Channel channel) const {
    return is_responsive() && (ready_channels >> channel & 1U) != 0;
  }

  WakeupHandler& wakeup_handler;
  bool is_client = false;
  bool is_connected = false;
  bool has_recent_pong = false;  // is_ready rests on an answer, and not merely on the absence of a probe.
  Answer last_answer = Answer::none;
  std::uint8_t ready_channels = kAllChannels;
  Duration unanswered_time{};  // Since the oldest unanswered probe or the disconnection, in whole ticks.
};

}  // namespace seqlink::flow
