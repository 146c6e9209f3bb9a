// Congestion control for dials: how many may be in their handshake at once, and how long each one counts.
//
// When the processes at either end are short of CPU, handshakes take longer and the window shrinks. Without
// that, the queues of a whole cluster that starts at once outgrow handshake_timeout, and every handshake
// fails after its CPU time is spent. The signal is the fastest recent handshake, so that some slow peers do
// not delay dials to the others. Sans-I/O.
#pragma once

#include <algorithm>
#include <array>

#include "seqlink/types.h"

namespace seqlink::transport {

class DialWindow {
 public:
  static constexpr std::size_t kMinSlotCount = 2;
  static constexpr std::size_t kMaxSlotCount = 16;

  DialWindow() { handshake_times_.fill(kInitialHandshakeTime); }

  void record_handshake_time(Duration time) {
    // The first sample replaces the initial estimate.
    if (sample_count_ == 0) handshake_times_.fill(time);
    handshake_times_[sample_count_++ % handshake_times_.size()] = time;
  }

  // Call when no dial is running: the congestion that was measured may have ended.
  void limit_estimate() {
    if (get_estimate() > kInitialHandshakeTime) *this = {};
  }

  [[nodiscard]] std::size_t get_slot_count() const {
    const auto count = kMaxSlotCount * kUncongestedTime / std::max(get_estimate(), kUncongestedTime);
    return std::max(static_cast<std::size_t>(count), kMinSlotCount);
  }

  // An older dial, such as one to a paused peer, frees its slot.
  [[nodiscard]] Duration get_slot_duration() const {
    return std::clamp(2 * get_estimate(), kMinSlotDuration, kMaxSlotDuration);
  }

 private:
  static constexpr Duration kUncongestedTime = std::chrono::milliseconds(80);
  static constexpr Duration kInitialHandshakeTime = std::chrono::milliseconds(150);
  static constexpr Duration kMinSlotDuration = std::chrono::milliseconds(50);
  static constexpr Duration kMaxSlotDuration = std::chrono::seconds(1);

  [[nodiscard]] Duration get_estimate() const { return std::ranges::min(handshake_times_); }

  std::array<Duration, 8> handshake_times_{};  // Of the latest successful dials.
  std::size_t sample_count_ = 0;
};

}  // namespace seqlink::transport
