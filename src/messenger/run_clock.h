// The steady clock, less the time that the dispatch thread has waited for a CPU. Sans-I/O, and owned by that
// thread.
//
// Time slices use it. In elapsed time, one preemption would end a link's turn, or all backlog turns of a
// round. In CPU time, a handler that sleeps would never use up its slice.
#pragma once

#include <algorithm>
#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

class RunClock {
 public:
  // A shorter time between two readings is not examined for a preemption.
  static constexpr Duration kMinExaminedStep = std::chrono::microseconds(100);
  static constexpr Duration kActiveDuration = std::chrono::seconds(1);

  // Waits count as elapsed time except for kActiveDuration after this call, so that a loop whose turns end
  // within their slices makes no system call. Both functions can call read_delay() -> RunQueueDelay.
  template <typename ReadDelay>
  void activate_correction(ReadDelay&& read_delay) {
    active_until_ = last_time_ + kActiveDuration;
    last_wait_time_ =
        read_delay().wait_time;  // The waits of unexamined steps must not count for a later one.
  }

  // `now` is the steady clock's time.
  template <typename ReadDelay>
  [[nodiscard]] TimePoint get_time(TimePoint now, ReadDelay&& read_delay) {
    const Duration step = now - std::exchange(last_time_, now);
    if (step >= kMinExaminedStep && now < active_until_) [[unlikely]] {
      const Duration previous = std::exchange(last_wait_time_, read_delay().wait_time);
      excluded_time_ += std::clamp(last_wait_time_ - previous, Duration::zero(), step);
    }
    return now - excluded_time_;
  }

 private:
  TimePoint last_time_;
  TimePoint active_until_;
  Duration excluded_time_{};
  Duration last_wait_time_{};
};

}  // namespace seqlink::detail
