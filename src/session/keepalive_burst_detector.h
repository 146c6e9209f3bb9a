// Finds the idle keepalives that a process sends together with too many others. Sessions that were connected
// or used together would otherwise delay its messages with the same burst in every interval. Thread-safe.
#pragma once

#include <atomic>

#include "seqlink/types.h"

namespace seqlink::session {

class KeepaliveBurstDetector {
 public:
  // Returns true if the keepalives of this tick exceed three times the average for `peer_count` peers. A race
  // between threads only miscounts.
  [[nodiscard]] bool record_keepalive(int peer_count, Duration tick_interval, Duration idle_interval,
                                      TimePoint now) {
    constexpr int kMaxAverageMultiple = 3;
    if (now - tick_start_.load(std::memory_order_relaxed) >= tick_interval / 2) {
      tick_start_.store(now, std::memory_order_relaxed);
      count_.store(0, std::memory_order_relaxed);
    }
    const int earlier_count = count_.fetch_add(1, std::memory_order_relaxed);
    return earlier_count > 0 &&
           earlier_count >= tick_interval * kMaxAverageMultiple * peer_count / idle_interval;
  }

 private:
  std::atomic<TimePoint> tick_start_{};
  std::atomic<int> count_ = 0;
};

}  // namespace seqlink::session
