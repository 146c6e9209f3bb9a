// Decides for how long a busy shard that is short of CPU holds its output. Sans-I/O, and owned by the polling
// thread.
//
// With many peers, each message leaves in a system call of its own and wakes its receiver, whose answer does
// the same. That costs several times as much as the message. A hold lets the messages for one peer share all
// of it. The hold time follows the loop's wait for a CPU, so it adds no delay while CPUs are idle.
//
// A closed loop sends no more until it has answers, and a hold would only lower its rate. So a hold ends
// when new messages stop, and holds are suspended if that repeats.
// See journal/send-coalescing.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

// What a hold has collected.
struct HeldOutput {
  std::uint32_t message_count = 0;
  std::uint32_t link_count = 0;
};

class SendCoalescer {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(10);
  // A mean wait up to this long occurs with idle CPUs too.
  static constexpr Duration kToleratedWait = std::chrono::microseconds(150);
  static constexpr int kHoldTimePerExcessWait = 32;
  static constexpr Duration kMaxHoldTime = std::chrono::milliseconds(32);
  // A hold ends after this fraction of the hold time without a new message.
  static constexpr int kIdleTimeDivisor = 16;
  // More messages for each held link save little more.
  static constexpr std::uint32_t kMaxMessagesPerLink = 8;
  static constexpr Duration kMinSuspensionTime = std::chrono::milliseconds(200);
  static constexpr Duration kMaxSuspensionTime = std::chrono::milliseconds(3200);

  // `message_total` counts the shard's sent messages, and wraps around.
  // Calls read_delay() -> RunQueueDelay at most once in kWindow, and only if the shard sends many messages.
  template <typename ReadDelay>
  void update_hold_time(std::uint32_t message_total, std::size_t link_count, TimePoint now,
                        ReadDelay&& read_delay) {
    const Duration elapsed = now - window_start_;
    if (elapsed < kWindow) return;
    const std::uint32_t message_count = message_total - window_message_total_;
    if (message_count < link_count && elapsed < kMaxWindow) return;
    window_start_ = now;
    window_message_total_ = message_total;
    if (message_count < link_count) return stop_coalescing();
    update_means(read_delay(), message_count, elapsed);
    const auto reaches_each_link = [&](Duration time) {
      return means_.messages_per_window * divide(time, kWindow) >= static_cast<double>(link_count);
    };
    const Duration time = (std::min(2 * means_.short_term_wait, means_.long_term_wait) - kToleratedWait) *
                          kHoldTimePerExcessWait;
    is_coalescing_ = reaches_each_link(time);
    const double factor =
        (means_.runnable_fraction - kMinRunnableFraction) / (kFullRunnableFraction - kMinRunnableFraction);
    hold_time_ = std::chrono::floor<Duration>(std::min(time, kMaxHoldTime) * std::clamp(factor, 0.0, 1.0));
    // A hold is worth its delay if it collects as many messages as there are links.
    if (!reaches_each_link(hold_time_)) hold_time_ = {};
  }
  void stop_coalescing() {
    is_coalescing_ = false;
    hold_time_ = {};
    means_ = {};
    last_delay_.reset();
  }

  // Whether application threads should queue their sends, instead of writing each one. That needs no hold: a
  // thread that is preempted in its write keeps the application's locks, and the loop then sleeps on them.
  [[nodiscard]] bool is_coalescing() const { return is_coalescing_; }
  [[nodiscard]] Duration get_hold_time() const {
    return window_start_ >= suspended_until_ ? hold_time_ : Duration::zero();
  }

  // During a hold, which has collected `held`. Returns when it ends early, unless `message_total` grows
  // before then.
  [[nodiscard]] TimePoint update_early_deadline(std::uint32_t message_total, HeldOutput held, TimePoint now) {
    if (held.message_count >= kMaxMessagesPerLink * held.link_count) return now;
    if (std::exchange(last_message_total_, message_total) != message_total) last_message_at_ = now;
    const Duration hold_time = get_hold_time();
    const TimePoint deadline = last_message_at_ + hold_time / kIdleTimeDivisor;
    if (now >= deadline && hold_time > Duration::zero() && held.message_count > 0) record_idle_end(now);
    return deadline;
  }

 private:
  struct Means {
    // For one time slice. The long-term one counts, so that a short burst of other work starts no hold. The
    // other one is noisy, and only ends the holds soon after a shortage.
    Duration short_term_wait{};
    Duration long_term_wait{};
    double runnable_fraction = 0;  // Of the time, in which the loop runs or waits for a CPU.
    double messages_per_window = 0;
  };

  // A window lasts until it has as many messages as there are links, because the senders may wait for a CPU.
  static constexpr Duration kMaxWindow = 4 * kMaxHoldTime;
  static constexpr Duration kShortTerm = 4 * kWindow;
  static constexpr Duration kMediumTerm = 8 * kWindow;
  static constexpr Duration kLongTerm = 32 * kWindow;
  // A loop that mostly sleeps is not behind. One that is behind still sleeps on the application's locks, and
  // while it waits for the answers to a hold's messages.
  static constexpr double kMinRunnableFraction = 0.3;
  static constexpr double kFullRunnableFraction = 0.5;
  // One long wait, such as a pause of the machine, says nothing about the load.
  static constexpr Duration kMaxWaitSample = std::chrono::milliseconds(2);
  // The senders of an open loop can also pause, when all of them wait for a CPU. So holds are suspended only
  // if they keep ending for lack of messages: more often than once in this many hold times.
  static constexpr int kHoldTimesPerIdleEnd = 4;

  void record_idle_end(TimePoint now) {
    const Duration interval = kHoldTimesPerIdleEnd * hold_time_;
    idle_backlog_end_ = std::max(idle_backlog_end_, now) + interval;
    if (idle_backlog_end_ <= now + 2 * interval) return;
    const bool is_repeated = now < suspended_until_ + kHoldTimesPerIdleEnd * kMaxHoldTime + suspension_time_;
    suspension_time_ = is_repeated ? std::min(2 * suspension_time_, kMaxSuspensionTime) : kMinSuspensionTime;
    suspended_until_ = now + suspension_time_;
  }

  static double divide(Duration dividend, Duration divisor) { return 1.0 * dividend / divisor; }

  void update_means(const RunQueueDelay& delay, std::uint32_t message_count, Duration elapsed) {
    const std::optional<RunQueueDelay> previous = std::exchange(last_delay_, delay);
    if (!previous) return;
    const Duration weight = std::min(elapsed, kShortTerm);
    const auto update_mean = [&](double& mean, double sample) {
      mean += (sample - mean) * divide(weight, kMediumTerm);
    };
    update_mean(means_.messages_per_window, message_count * divide(kWindow, elapsed));
    // A wait is counted at its end, so one window can have none of it, and the next one more than its length.
    const Duration wait_time = delay.wait_time - previous->wait_time;
    const Duration runnable_time = wait_time + delay.run_time - previous->run_time;
    update_mean(means_.runnable_fraction, divide(runnable_time, elapsed));
    if (runnable_time == Duration::zero() && delay.wait_count == previous->wait_count) return;
    const Duration wait = std::min(
        wait_time / std::max(delay.wait_count - previous->wait_count, std::int64_t{1}), kMaxWaitSample);
    means_.short_term_wait += (wait - means_.short_term_wait) * weight.count() / kShortTerm.count();
    means_.long_term_wait += (wait - means_.long_term_wait) * weight.count() / kLongTerm.count();
  }

  TimePoint window_start_;
  bool is_coalescing_ = false;
  Duration hold_time_{};
  std::uint32_t window_message_total_ = 0;  // At window_start_.
  std::uint32_t last_message_total_ = 0;
  TimePoint last_message_at_;   // When last_message_total_ was first seen.
  TimePoint idle_backlog_end_;  // A leaky bucket of the holds that have ended for lack of messages.
  TimePoint suspended_until_;
  Duration suspension_time_ = kMinSuspensionTime;
  Means means_;
  std::optional<RunQueueDelay> last_delay_;  // At window_start_, if it was read then.
};

}  // namespace seqlink::detail
