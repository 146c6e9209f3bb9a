// Decides when a loop polls at intervals instead of waking for each message. Owned by the dispatch thread.
//
// With many peers, a wake-up costs more CPU time than a message. Once CPU time is short, polling serves more
// messages and lowers latency; before that it only adds delay. The sign of a shortage is that timed waits end
// late. See journal/wakeup-limiting.md.
#pragma once

#include <algorithm>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::detail {

class WakeupLimiter {
 public:
  static constexpr Duration kPollInterval = std::chrono::milliseconds(2);
  // With fewer peers, messages share packets and wake-ups without help.
  static constexpr std::size_t kMinPeerCount = 32;

  void record_wait(TimePoint deadline, TimePoint ended_at) {
    // A loop that has only its ticks as timers must adapt within seconds too.
    const int divisor = ended_at - std::exchange(last_wait_end_, ended_at) > 5 * kWindow ? 4 : 32;
    // One long delay, such as a pause, says nothing about load.
    mean_lateness_ += (std::min(ended_at - deadline, kMaxLateness) - mean_lateness_) / divisor;
  }

  void record_events(std::size_t event_count, TimePoint now) {
    window_event_count_ += event_count;
    if (now < window_start_ + kWindow) return;
    has_frequent_events_ =
        now - window_start_ <= kPollInterval * static_cast<Duration::rep>(window_event_count_);
    window_event_count_ = 0;
    window_start_ = now;
  }

  [[nodiscard]] bool is_limiting() const {
    return has_frequent_events_ && mean_lateness_ > kShortageLateness;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds(20);

  static constexpr Duration kShortageLateness = std::chrono::microseconds(170);
  static constexpr Duration kMaxLateness = std::chrono::milliseconds(2);

  Duration mean_lateness_{};
  TimePoint last_wait_end_;
  TimePoint window_start_;
  std::size_t window_event_count_ = 0;
  bool has_frequent_events_ = false;
};

}  // namespace seqlink::detail
