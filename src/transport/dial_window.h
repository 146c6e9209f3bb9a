// Congestion control for dials with certificates: how many may be in their handshake at once, and how long
// each one counts.
//
// When many daemons share the CPU, the queues of their handshakes can outgrow handshake_timeout, and every
// handshake then fails after its CPU time is spent. The signal is how long a peer's reply waits for this
// process. The whole handshake time would also shrink the window for a slow peer or link. Sans-I/O.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::transport {

class DialWindow {
 public:
  static constexpr std::size_t kMinSlotCount = 2;
  static constexpr std::size_t kMaxSlotCount = 16;

  void record_read_delay(Duration delay) { read_delay_ += (delay - read_delay_) / 4; }
  // Call when no dial is running: the congestion that was measured may have ended.
  void limit_estimate() { read_delay_ = std::min(read_delay_, kInitialReadDelay); }

  [[nodiscard]] std::size_t get_slot_count() const {
    const auto count = kMaxSlotCount * kUncongestedDelay / std::max(read_delay_, kUncongestedDelay);
    return std::max(static_cast<std::size_t>(count), kMinSlotCount);
  }

  // An older dial, such as one to a paused peer, frees its slot. A peer on the same CPU is delayed as much as
  // this process, so a handshake takes a few read delays.
  [[nodiscard]] Duration get_slot_duration() const {
    return std::clamp(6 * read_delay_, kMinSlotDuration, kMaxSlotDuration);
  }

 private:
  static constexpr Duration kUncongestedDelay = std::chrono::milliseconds(30);
  static constexpr Duration kInitialReadDelay = std::chrono::milliseconds(60);
  static constexpr Duration kMinSlotDuration = std::chrono::milliseconds(50);
  static constexpr Duration kMaxSlotDuration = std::chrono::milliseconds(1500);

  Duration read_delay_ = kInitialReadDelay;  // Smoothed.
};

}  // namespace seqlink::transport
