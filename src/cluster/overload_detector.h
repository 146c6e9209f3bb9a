// Tells a lasting shortage of CPU from a single pause, by how often the daemon's threads run late or its
// event loops wait for a CPU. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "seqlink/status.h"

namespace seqlink::cluster {

class OverloadDetector {
 public:
  // Call once for each status. `lateness` is that of its timer.
  void record_status(Duration lateness, const MessengerMetrics& metrics, TimePoint now) {
    const bool was_paused = std::exchange(last_pause_end_, metrics.last_pause_end) != metrics.last_pause_end;
    const bool had_shortage =
        std::exchange(last_cpu_shortage_end_, metrics.last_cpu_shortage_end) != metrics.last_cpu_shortage_end;
    if (lateness < kMinLateness && !was_paused && !had_shortage) return;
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
  TimePoint last_cpu_shortage_end_;
};

}  // namespace seqlink::cluster
