// The timers of one Peer. They are checked at ticks, and no message starts or stops one.
#pragma once

#include <array>

#include "seqlink/types.h"

namespace seqlink::session {

enum class Timer {
  resume,         // Closes an active connection on which the peer's Resume has not arrived.
  session,        // Resets a session that has no connection.
  credit_return,  // Returns the credit that has stayed unused since the last expiry.
};

class TimerTable {
 public:
  TimerTable() { deadlines_.fill(kStopped); }

  void start_timer(Timer timer, TimePoint deadline) { get_deadline(timer) = deadline; }
  void stop_timer(Timer timer) { get_deadline(timer) = kStopped; }
  [[nodiscard]] bool is_running(Timer timer) const {
    return deadlines_[static_cast<std::size_t>(timer)] != kStopped;
  }
  // Stops the timer and returns true if its deadline has passed.
  [[nodiscard]] bool take_expired(Timer timer, TimePoint now) {
    if (get_deadline(timer) > now) return false;
    stop_timer(timer);
    return true;
  }
  // Extends the timers that wait for the peer by a time in which this process did not run.
  void postpone_timeouts(Duration duration) {
    for (const Timer timer : {Timer::resume, Timer::session}) {
      if (is_running(timer)) get_deadline(timer) += duration;
    }
  }

 private:
  static constexpr TimePoint kStopped = TimePoint::max();

  [[nodiscard]] TimePoint& get_deadline(Timer timer) { return deadlines_[static_cast<std::size_t>(timer)]; }

  std::array<TimePoint, static_cast<std::size_t>(Timer::credit_return) + 1> deadlines_;
};

}  // namespace seqlink::session
