// Spaces the dials that need certificates while the process waits for a CPU. Sans-I/O.
//
// When many daemons share a CPU, their handshakes can queue for longer than handshake_timeout, and each one
// then fails after its CPU time is spent. The interval is the square of the wait, so it is negligible on a
// busy machine, and long when hundreds of daemons share a core. See
// journal/dial-congestion.md.
#pragma once

#include <algorithm>

#include "common/run_queue_delay.h"

namespace seqlink::transport {

class DialThrottle {
 public:
  // At this mean wait, the interval equals the wait.
  static constexpr Duration kUnitWait = std::chrono::milliseconds(100);
  static constexpr Duration kMaxInterval = std::chrono::seconds(4);

  // `delay` is that of the dialing thread.
  void record_dial(const RunQueueDelay& delay, TimePoint now) {
    if (delay.wait_count > last_delay_.wait_count) {
      const Duration wait =
          (delay.wait_time - last_delay_.wait_time) / (delay.wait_count - last_delay_.wait_count);
      mean_wait_ = std::max(wait, (mean_wait_ + wait) / 2);
      last_delay_ = delay;
    }
    const double ratio = std::chrono::duration<double>(mean_wait_) / kUnitWait;
    next_start_ = now + std::min(std::chrono::duration_cast<Duration>(mean_wait_ * ratio), kMaxInterval);
  }

  [[nodiscard]] TimePoint get_next_start() const { return next_start_; }

 private:
  RunQueueDelay last_delay_;
  Duration mean_wait_{};
  TimePoint next_start_;
};

}  // namespace seqlink::transport
