// Tells a lasting shortage of CPU from a single pause, by how often the daemon's threads run late. Sans-I/O,
// and owned by the agent's thread.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::cluster {

class OverloadDetector {
 public:
  // Call once for each status. `lateness` is that of its timer.
  void record_status(Duration lateness, TimePoint last_pause_end, TimePoint now) {
    const bool was_paused = std::exchange(last_pause_end_, last_pause_end) != last_pause_end;
    if (lateness < kMinLateness && !was_paused) return;
    std::shift_left(late_times_.begin(), late_times_.end(), 1);
    late_times_.back() = now;
  }
  [[nodiscard]] bool is_overloaded(TimePoint now) const {
    return late_times_.front() != TimePoint() && now - late_times_.front() < kWindow;
  }

 private:
  static constexpr Duration kMinLateness = std::chrono::milliseconds(200);
  static constexpr Duration kWindow = std::chrono::seconds(15);

  // The latest ones, oldest first. One pause can cause two: the agent's, and then the event loop's.
  std::array<TimePoint, 3> late_times_{};
  TimePoint last_pause_end_;
};

}  // namespace seqlink::cluster
