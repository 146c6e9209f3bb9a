// Tells from the scheduler's accounting when a thread is short of CPU. Sans-I/O, and owned by that thread.
//
// The lateness of a timer does not show this: Linux runs a thread that mostly sleeps promptly, while a busy
// thread of the same process waits.
#pragma once

#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

class CpuShortageDetector {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(1);

  // Returns true at the end of a window in which the thread waited for a CPU for at least half of the time,
  // and for much longer than it ran. Calls read_delay() -> RunQueueDelay at most once in kWindow.
  template <typename ReadDelay>
  [[nodiscard]] bool poll_shortage(TimePoint now, ReadDelay&& read_delay) {
    if (now < window_start_ + kWindow) return false;
    const RunQueueDelay previous = std::exchange(delay_, read_delay());
    const Duration wait_time = delay_.wait_time - previous.wait_time;
    return 2 * wait_time >= now - std::exchange(window_start_, now) &&
           wait_time >= kMinWaitPerRunTime * (delay_.run_time - previous.run_time);
  }

 private:
  // A thread that shares its CPU with one or two others still serves every peer.
  static constexpr int kMinWaitPerRunTime = 3;

  TimePoint window_start_;
  RunQueueDelay delay_;  // At window_start_.
};

}  // namespace seqlink::detail
