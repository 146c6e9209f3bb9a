// Chooses the minimum time between two polls of a loop. Owned by the dispatch thread.
//
// With many peers, a wake-up costs more CPU time than a message. While CPUs are idle, an interval only adds
// latency. Once threads wait for a CPU, it lets several events share a wake-up, which shortens that wait. So
// the interval grows with the measured wait, and the two settle at an equilibrium.
// A sudden saturation, as when many daemons start, cannot wait for that: the machine's busiest loop bears the
// whole deficit. It starts the longest interval at once. See journal/wakeup-limiting.md.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

class WakeupLimiter {
 public:
  // With fewer peers, messages share packets and wake-ups without help.
  static constexpr std::size_t kMinPeerCount = 32;
  static constexpr Duration kMaxPollInterval = std::chrono::microseconds(6000);
  // A mean wait up to this long occurs with idle CPUs too.
  static constexpr Duration kToleratedWait = std::chrono::microseconds(150);
  static constexpr int kIntervalPerExcessWait = 16;
  static constexpr Duration kWindow = std::chrono::microseconds(40000);

  // Counts the events of one poll. Calls read_delay() -> RunQueueDelay only at the end of a window.
  template <typename ReadDelay>
  void record_poll(std::size_t event_count, TimePoint now, ReadDelay&& read_delay) {
    window_event_count_ += static_cast<Duration::rep>(event_count);
    if (now < window_start_ + kWindow) return;
    const Duration event_gap = (now - window_start_) / std::max(window_event_count_, Duration::rep{1});
    window_start_ = now;
    window_event_count_ = 0;
    if (event_gap > kMaxPollInterval) {
      mean_wait_ = poll_interval_ = {};
      saturated_until_ = {};
      last_delay_.reset();
      return;
    }
    update_mean_wait(read_delay(), now);
    const Duration interval =
        now < saturated_until_ ? kMaxPollInterval : (mean_wait_ - kToleratedWait) * kIntervalPerExcessWait;
    poll_interval_ = std::min({interval, event_gap * kMaxEventsPerInterval, kMaxPollInterval});
    // A poll that finds no event is an additional wake-up.
    if (event_gap > poll_interval_) poll_interval_ = {};
  }

  // Zero if each event should wake the loop.
  [[nodiscard]] Duration get_poll_interval() const { return poll_interval_; }

 private:
  // Beyond this, a wake-up is a small part of the cost of its events.
  static constexpr int kMaxEventsPerInterval = 6;
  // About one second, so that a reconnect storm ends before polling starts.
  static constexpr int kSmoothingWindowCount = 24;
  // One long wait, such as a pause of the machine, says nothing about the load.
  static constexpr Duration kMaxWaitSample = std::chrono::microseconds(1000);

  // A mean wait in one window that shows saturated CPUs, and for how long that counts.
  static constexpr Duration kSaturatedWait = std::chrono::microseconds(600);
  static constexpr Duration kSaturationLifetime = 3 * kWindow;

  void update_mean_wait(const RunQueueDelay& delay, TimePoint now) {
    const std::optional<RunQueueDelay> previous = std::exchange(last_delay_, delay);
    if (!previous) return;
    const Duration wait = (delay.wait_time - previous->wait_time) /
                          std::max(delay.wait_count - previous->wait_count, std::int64_t{1});
    mean_wait_ += (std::min(wait, kMaxWaitSample) - mean_wait_) / kSmoothingWindowCount;
    if (wait > kSaturatedWait) saturated_until_ = now + kSaturationLifetime;
  }

  TimePoint window_start_;
  Duration::rep window_event_count_ = 0;
  Duration poll_interval_{};
  Duration mean_wait_{};
  TimePoint saturated_until_;
  std::optional<RunQueueDelay> last_delay_;  // At window_start_, if it was read then.
};

}  // namespace seqlink::detail
