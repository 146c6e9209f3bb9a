// Spaces the certificate handshakes with servers of a process that has just restarted, while its machine is
// short of CPU time. Sans-I/O. See journal/startup-pacing.md.
//
// Once the CPUs are saturated, the scheduler gives each runnable thread an equal share, so the busiest daemon
// bears the whole deficit. The handshakes of restarted daemons must therefore fit into the spare CPU time.
// The pace is never so slow that one begins after kDuration, so a machine without any spare time loses
// nothing.
#pragma once

#include <algorithm>

#include "common/run_queue_delay.h"

namespace seqlink::transport {

class StartupPacer {
 public:
  // The slowest hosts that meet P3's 10 s need longer than this anyway, so pacing does not delay them.
  static constexpr Duration kDuration = std::chrono::seconds(5);
  // A few handshakes take little CPU time.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(30);

  void start_pacing(TimePoint now) { end_time_ = now + kDuration; }

  // `delay` is that of the calling thread. `queued_count` handshakes remain.
  void record_handshake(const RunQueueDelay& delay, std::size_t queued_count, TimePoint now) {
    if (delay.wait_count > last_delay_.wait_count) {
      last_wait_ = (delay.wait_time - last_delay_.wait_time) / (delay.wait_count - last_delay_.wait_count);
      mean_wait_ += (std::min(last_wait_, kMaxInterval) - mean_wait_) / kSmoothingCount;
      last_delay_ = delay;
    }
    if (++handshake_count_ % kBatchSize != 0) return;
    // The wait for a CPU counts toward the interval. Otherwise a long one would slow the pace further.
    const TimePoint batch_time = std::max(next_start_, now - last_wait_);
    const Duration even_interval =
        (end_time_ - batch_time) / static_cast<Duration::rep>(queued_count + kBatchSize);
    next_start_ =
        batch_time + kBatchSize * std::min({mean_wait_ * kIntervalPerWait, even_interval, kMaxInterval});
  }

  [[nodiscard]] TimePoint get_next_start() const { return std::min(next_start_, end_time_); }

 private:
  // With spare CPUs, a wake-up waits for under 0.1 ms.
  static constexpr int kIntervalPerWait = 10;
  static constexpr int kSmoothingCount = 8;
  // Handshakes that begin together share their wake-ups, and find warm CPU caches.
  static constexpr int kBatchSize = 4;

  std::uint64_t handshake_count_ = 0;
  Duration last_wait_{};
  RunQueueDelay last_delay_;
  Duration mean_wait_{};
  TimePoint end_time_;
  TimePoint next_start_;
};

}  // namespace seqlink::transport
