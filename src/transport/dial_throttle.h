// Spaces the dials that need certificates while both the process and its peers wait for a CPU. Sans-I/O.
//
// When many daemons share a CPU, their handshakes can queue for longer than handshake_timeout, and each one
// then fails after its CPU time is spent. The interval is the square of the wait, so it is negligible on a
// busy machine, and long when hundreds of daemons share a core. If the peers answer promptly, no
// handshake queues there, and the connector starts no dial while its own steps wait. See
// journal/dial-congestion.md.
#pragma once

#include <algorithm>
#include <optional>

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
    last_start_ = now;
  }
  // A peer has taken `delay` to answer a ClientHello, without the time for which the answer was unread.
  void record_answer(Duration delay) {
    answer_delay_ = std::max(delay, (answer_delay_.value_or(delay) + delay) / 2);
  }

  [[nodiscard]] TimePoint get_next_start() const {
    const Duration wait = std::min(mean_wait_, answer_delay_.value_or(mean_wait_));
    const double ratio = std::chrono::duration<double>(wait) / kUnitWait;
    return last_start_ + std::min(std::chrono::duration_cast<Duration>(wait * ratio), kMaxInterval);
  }

 private:
  RunQueueDelay last_delay_;
  Duration mean_wait_{};
  std::optional<Duration> answer_delay_;
  TimePoint last_start_;
};

}  // namespace seqlink::transport
