// Tells a lasting shortage of CPU from pauses, by how often the daemon's threads wait for a CPU. A stopped
// process is not runnable, so it accumulates no run-queue delay. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "seqlink/status.h"

namespace seqlink::cluster {

class OverloadDetector {
 public:
  // Call once for each status. `lateness` is that of its timer, and `run_queue_wait` and `total_run_time` are
  // the totals of its thread. If the kernel does not measure those, any lateness counts.
  void record_status(Duration lateness, std::optional<Duration> run_queue_wait, Duration total_run_time,
                     const MessengerMetrics& metrics, TimePoint now) {
    const Duration wait =
        run_queue_wait ? *run_queue_wait - std::exchange(run_queue_wait_, *run_queue_wait) : Duration();
    const bool has_waited = !run_queue_wait || wait >= kMinLateness / 2;
    const bool was_paused = std::exchange(last_pause_end_, metrics.last_pause_end) != metrics.last_pause_end;
    const bool was_late = lateness >= kMinLateness || was_paused;
    const bool had_shortage =
        std::exchange(last_cpu_shortage_end_, metrics.last_cpu_shortage_end) != metrics.last_cpu_shortage_end;
    const Duration run_time = total_run_time - std::exchange(total_run_time_, total_run_time);
    const bool has_long_run_queue =
        run_time > Duration::zero() && wait >= std::max(kMinLongQueueWait, kMinLongQueueLength * run_time);
    if (!has_long_run_queue && (!was_late || !has_waited)) {
      if (had_shortage) add_time(shortage_times_, now);
      return;
    }
    // Each second of a long wait counts, because the window has no room for three such waits.
    const std::int64_t count = std::min(lateness, wait) / std::chrono::seconds(1) + 1;
    for (std::int64_t index = 0; index < std::min(count, std::ssize(late_times_)); ++index) {
      add_time(late_times_, now);
      add_time(shortage_times_, now);
    }
  }
  // Its sessions may be slow.
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return is_frequent(shortage_times_, now); }
  // The process may even fall silent. This implies is_overloaded.
  [[nodiscard]] bool is_starved(TimePoint now) const { return is_frequent(late_times_, now); }

 private:
  static constexpr Duration kMinLateness = std::chrono::milliseconds(200);
  static constexpr Duration kWindow = std::chrono::seconds(15);
  // A thread waits for about as many times its run time as there are runnable threads on its CPU. With
  // hundreds, one that has used up its time slice waits for many seconds without any earlier lateness, and
  // cannot report that. The threads that are still on time can. See
  // journal/bug-204-mark-downs-on-saturated-cpus.md.
  static constexpr int kMinLongQueueLength = 200;
  static constexpr Duration kMinLongQueueWait = std::chrono::milliseconds(50);

  // The latest ones, oldest first. One long wait can cause two: the agent's, and then the event loop's.
  using Times = std::array<TimePoint, 3>;

  static void add_time(Times& times, TimePoint now) {
    std::shift_left(times.begin(), times.end(), 1);
    times.back() = now;
  }
  static bool is_frequent(const Times& times, TimePoint now) {
    return times.front() != TimePoint() && now - times.front() < kWindow;
  }

  Times late_times_{};
  Times shortage_times_{};
  Duration run_queue_wait_{};
  Duration total_run_time_{};
  TimePoint last_pause_end_;
  TimePoint last_cpu_shortage_end_;
};

}  // namespace seqlink::cluster
