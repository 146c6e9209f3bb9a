// Congestion control for dials: how many may be in their handshake at once, and how long each one counts.
//
// When the processes at either end are short of CPU, handshakes take longer and the window shrinks. Without
// that, the queues of a whole cluster that starts at once outgrow handshake_timeout, and every handshake
// fails after its CPU time is spent. Sans-I/O.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::transport {

class DialWindow {
 public:
  static constexpr std::size_t kMinSlotCount = 2;
  static constexpr std::size_t kMaxSlotCount = 16;

  void record_handshake_time(Duration time) { handshake_time_ = (handshake_time_ + time) / 2; }
  // Call when no dial is running: the congestion that was measured may have ended.
  void limit_estimate() { handshake_time_ = std::min(handshake_time_, kInitialHandshakeTime); }

  [[nodiscard]] std::size_t get_slot_count() const {
    const auto count = kMaxSlotCount * kUncongestedTime / std::max(handshake_time_, kUncongestedTime);
    return std::max(static_cast<std::size_t>(count), kMinSlotCount);
  }

  // An older dial, such as one to a paused peer, frees its slot.
  [[nodiscard]] Duration get_slot_duration() const {
    return std::clamp(2 * handshake_time_, kMinSlotDuration, kMaxSlotDuration);
  }

 private:
  static constexpr Duration kUncongestedTime = std::chrono::milliseconds(40);
  static constexpr Duration kInitialHandshakeTime = std::chrono::milliseconds(100);
  static constexpr Duration kMinSlotDuration = std::chrono::milliseconds(50);
  static constexpr Duration kMaxSlotDuration = std::chrono::seconds(1);

  Duration handshake_time_ = kInitialHandshakeTime;  // Smoothed, of successful dials.
};

}  // namespace seqlink::transport
