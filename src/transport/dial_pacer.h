// Spaces the resumptions that no message waits for, so that they use only idle CPU time. Sans-I/O.
//
// A burst of them saturates a busy machine, which delays every message on it. The signal is how late the
// connector runs for a dial that it has delayed. See journal/fast-reconnect.md.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::transport {

class DialPacer {
 public:
  static constexpr Duration kMinInterval = std::chrono::microseconds(250);
  static constexpr Duration kMaxInterval = std::chrono::microseconds(4000);
  static constexpr Duration kMaxDelay = std::chrono::seconds(1);
  // The wake-up of an idle virtual CPU takes up to this long.
  static constexpr Duration kToleratedLateness = std::chrono::microseconds(200);
  static constexpr int kIntervalPerLateness = 8;

  [[nodiscard]] TimePoint get_start_time(TimePoint due_at) const {
    return due_at >= next_start_ ? due_at : std::min(next_start_, due_at + kMaxDelay);
  }

  void record_dial(TimePoint due_at, TimePoint now) {
    lateness_ += (std::min(now - get_start_time(due_at), kMaxInterval) - lateness_) / 4;
    next_start_ =
        now + std::clamp(kIntervalPerLateness * (lateness_ - kToleratedLateness), kMinInterval, kMaxInterval);
  }

 private:
  TimePoint next_start_;
  Duration lateness_{};  // Smoothed.
};

}  // namespace seqlink::transport
