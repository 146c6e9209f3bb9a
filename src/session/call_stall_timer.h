// Decides when a peer that runs and takes messages has stopped confirming the calls of one channel, as when
// its workers hang. Guarded like its Peer.
//
// At first that looks like a group commit. So the timeout exceeds kStuckTimeout, and follows the stalls that
// the peer has recently ended by itself. A long poll on an otherwise idle channel is such a stall too, so a
// call must also be as old as the timeout. Only once several have ended like that do the retries need none.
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
    ended_call_count_ = 0;
    const Duration stall_time = std::exchange(stall_time_, {});
    recent_stall_time_ = std::max(stall_time < kMaxTimeout ? stall_time : Duration::zero(),
                                  recent_stall_time_ - elapsed / kDecayDivisor);
  }

  [[nodiscard]] Duration get_stall_time() const { return stall_time_; }
  [[nodiscard]] bool has_expired() const { return stall_time_ >= get_timeout(); }
  // The calls that started until this time may end. Precondition: has_expired().
  [[nodiscard]] TimePoint get_latest_start_time(TimePoint now) const {
    return ended_call_count_ > 1 ? TimePoint::max() : now - get_timeout();
  }
  void record_ended_calls(std::size_t count) { ended_call_count_ += count; }

 private:
  [[nodiscard]] Duration get_timeout() const {
    return std::clamp(2 * recent_stall_time_, kMinTimeout, kMaxTimeout);
  }

  Duration stall_time_{};
  Duration recent_stall_time_{};
  std::size_t ended_call_count_ = 0;  // In this stall.
};

}  // namespace seqlink::session
