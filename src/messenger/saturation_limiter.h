// Chooses a long poll interval for a lightly loaded loop while many runnable threads share each CPU.
// Sans-I/O, and owned by the dispatch thread. See journal/storm-cost.md.
//
// The scheduler then gives every runnable thread an equal share, so the machine's busiest loop starves. A
// light loop waits for a CPU about as long as it would sleep. But a sleep shortens the run queue, and its
// events share one wake-up.
//
// A few CPU-bound threads also cause waits, which no sleep shortens. So only a long wait starts an episode.
// Nor does it last if the events become rarer, because their senders are then waiting for this loop's
// answers.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

class SaturationLimiter {
 public:
  // With a wait for a CPU, it stays below the shortest timeout of a probe.
  static constexpr Duration kMaxPollInterval = std::chrono::milliseconds(48);
  static constexpr Duration kWindow = std::chrono::milliseconds(100);
  // A mean wait of this length in two consecutive windows starts or prolongs an episode.
  static constexpr Duration kSaturatedWait = std::chrono::milliseconds(3);
  // As long as the handshakes of a restart are paced.
  static constexpr Duration kEpisodeDuration = std::chrono::seconds(5);
  // A longer saturation is not a burst that sleeps can relieve. It gets no episode until it has ended.
  static constexpr Duration kMaxSaturationDuration = 2 * kEpisodeDuration;

  // Counts the events of one poll. Calls read_delay() -> RunQueueDelay at most once in kWindow.
  template <typename ReadDelay>
  void record_poll(std::size_t event_count, TimePoint now, ReadDelay&& read_delay) {
    window_event_count_ += event_count;
    if (now < window_start_ + kWindow) return;
    const std::chrono::duration<double> elapsed = now - std::exchange(window_start_, now);
    const double rate = static_cast<double>(std::exchange(window_event_count_, 0)) / elapsed.count();
    event_rate_ += (rate - event_rate_) / kSmoothingWindowCount;
    poll_interval_ = {};
    if (get_event_count(kMaxPollInterval) < 1 || elapsed > 5 * kWindow) {
      mean_wait_ = last_wait_ = {};
      last_delay_.reset();
      return;
    }
    update_episode(read_delay(), now);
    if (now >= episode_end_) return;
    const auto max_interval = std::chrono::duration<double>(kMaxEventsPerInterval / event_rate_);
    const Duration interval =
        std::min({(mean_wait_ - kToleratedWait) * kIntervalPerExcessWait,
                  std::chrono::duration_cast<Duration>(max_interval), kMaxPollInterval});
    // A poll that finds no event is an additional wake-up.
    if (get_event_count(interval) >= 1) poll_interval_ = interval;
  }

  // Zero if each event should wake the loop.
  [[nodiscard]] Duration get_poll_interval() const { return poll_interval_; }

 private:
  // The interval settles where the CPUs have some idle time again.
  static constexpr Duration kToleratedWait = std::chrono::microseconds(300);
  static constexpr int kIntervalPerExcessWait = 64;
  static constexpr double kMaxEventsPerInterval = 6;
  static constexpr int kSmoothingWindowCount = 4;
  static constexpr Duration kMaxWaitSample = std::chrono::milliseconds(4);

  [[nodiscard]] double get_event_count(std::chrono::duration<double> interval) const {
    return event_rate_ * interval.count();
  }

  void update_episode(const RunQueueDelay& delay, TimePoint now) {
    const std::optional<RunQueueDelay> previous = std::exchange(last_delay_, delay);
    if (!previous) return;
    const Duration wait = (delay.wait_time - previous->wait_time) /
                          std::max(delay.wait_count - previous->wait_count, std::int64_t{1});
    mean_wait_ += (std::min(wait, kMaxWaitSample) - mean_wait_) / kSmoothingWindowCount;
    const bool is_saturated = std::min(wait, std::exchange(last_wait_, wait)) >= kSaturatedWait;
    if (is_saturated && now - std::exchange(last_saturation_time_, now) > kEpisodeDuration)
      saturation_start_ = now;
    if (now >= episode_end_) initial_event_rate_ = event_rate_;
    if (event_rate_ < initial_event_rate_ / 2) {
      episode_end_ = now;
      next_episode_time_ = now + kEpisodeDuration;
    } else if (is_saturated && now >= next_episode_time_) {
      episode_end_ = std::min(now + kEpisodeDuration, saturation_start_ + kMaxSaturationDuration);
    }
  }

  TimePoint window_start_;
  std::size_t window_event_count_ = 0;
  Duration poll_interval_{};
  double event_rate_ = 0;          // In each second.
  double initial_event_rate_ = 0;  // Of the episode.
  Duration mean_wait_{};
  Duration last_wait_{};
  TimePoint saturation_start_;
  TimePoint last_saturation_time_;
  TimePoint episode_end_;
  TimePoint next_episode_time_;
  std::optional<RunQueueDelay> last_delay_;  // At window_start_, if it was read then.
};

}  // namespace seqlink::detail
