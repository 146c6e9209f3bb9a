// Decides when a peer that runs and takes messages has stopped confirming the calls of one channel, as when
// its workers hang. Guarded like its Peer.
//
// At first that looks like a group commit. So the timeout exceeds kStuckTimeout, and follows the stalls that
// the peer has recently ended by itself.
#pragma once

#include <algorithm>
#include <utility>

#include "flow/peer_condition.h"

namespace seqlink::session {

class CallStallTimer {
 public:
  static constexpr Duration kMinTimeout = 2 * flow::kStuckTimeout;
  // A longer stall is an outage, and says nothing about the next one.
  static constexpr Duration kMaxTimeout = std::chrono::seconds(10);

  // Each tick calls at most one of these two.
  void add_stall_time(Duration elapsed) { stall_time_ = std::min(kMaxTimeout, stall_time_ + elapsed); }
  void end_stall(Duration elapsed) {
    constexpr int kDecayDivisor = 4;
    const Duration stall_time = std::exchange(stall_time_, {});
    recent_stall_time_ = std::max(stall_time < kMaxTimeout ? stall_time : Duration::zero(),
                                  recent_stall_time_ - elapsed / kDecayDivisor);
  }

  [[nodiscard]] Duration get_stall_time() const { return stall_time_; }
  [[nodiscard]] bool has_expired() const {
    return stall_time_ >= std::clamp(2 * recent_stall_time_, kMinTimeout, kMaxTimeout);
  }

 private:
  Duration stall_time_{};
  Duration recent_stall_time_{};
};

}  // namespace seqlink::session
