// Decides for how long a busy shard that is short of CPU holds its output. Sans-I/O, and owned by the polling
// thread.
//
// With many peers, each message leaves in a system call of its own and wakes its receiver, whose answer does
// the same. That costs several times as much as the message. A hold lets the messages for one peer share all
// of it. The hold time follows the loop's wait for a CPU, so it adds no delay while CPUs are idle.
//
// A closed loop sends no more until it has answers, and a hold would only lower its rate. So a hold ends
// when new messages stop, and holds are suspended if the messages share no records.
// See journal/send-coalescing.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/run_queue_delay.h"

namespace seqlink::detail {

// Of a shard's output. The totals wrap around.
struct OutputCounts {
  std::uint32_t message_count = 0;
  std::uint32_t queued_link_count = 0;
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
  static constexpr Duration kSuspensionTime = std::chrono::seconds(1);

  // Calls read_delay() -> RunQueueDelay at most once in kWindow, and only if the shard sends many messages.
  template <typename ReadDelay>
  void update_hold_time(OutputCounts totals, std::size_t link_count, TimePoint now, ReadDelay&& read_delay) {
    const Duration elapsed = now - window_start_;
    if (elapsed < kWindow) return;
    const std::uint32_t message_count = totals.message_count - window_message_count_;
    // The senders may be waiting for a CPU, so one short window says little about their rate.
    if (message_count < link_count && elapsed < kMaxWindow) return;
    window_start_ = now;
    window_message_count_ = totals.message_count;
    update_suspension(totals, link_count);
    // A hold is worth its delay if it collects one message for each link.
    const Duration min_hold_time = std::min(elapsed, 8 * kMaxWindow) *
                                   static_cast<Duration::rep>(link_count) /
                                   std::max<Duration::rep>(message_count, 1);
    if (min_hold_time > kMaxHoldTime) return stop_coalescing();
    update_mean_waits(read_delay(), elapsed);
    const Duration excess_wait = std::min(short_term_wait_, long_term_wait_) - kToleratedWait;
    const Duration hold_time = std::min(excess_wait * kHoldTimePerExcessWait, kMaxHoldTime);
    hold_time_ = hold_time >= min_hold_time ? hold_time : Duration::zero();
  }
  void stop_coalescing() {
    hold_time_ = short_term_wait_ = long_term_wait_ = {};
    last_delay_.reset();
  }

  // Whether application threads should queue their sends, instead of writing each one.
  [[nodiscard]] bool is_coalescing() const { return hold_time_ > Duration::zero(); }
  [[nodiscard]] Duration get_hold_time() const {
    return window_start_ >= suspended_until_ ? hold_time_ : Duration::zero();
  }

  // During a hold, which has collected `held`. Returns when it ends early, unless the total `message_count`
  // grows before then.
  [[nodiscard]] TimePoint update_early_deadline(std::uint32_t message_count, OutputCounts held,
                                                TimePoint now) {
    if (held.message_count >= kMaxMessagesPerLink * held.queued_link_count) return now;
    if (std::exchange(last_message_count_, message_count) != message_count) last_message_at_ = now;
    return last_message_at_ + get_hold_time() / kIdleTimeDivisor;
  }

 private:
  static constexpr Duration kMaxWindow = 4 * kMaxHoldTime;
  // The lower mean counts. So a short burst of other work starts no hold, and holds end soon after a
  // shortage.
  static constexpr Duration kShortTerm = 4 * kWindow;
  static constexpr Duration kLongTerm = 32 * kWindow;
  // One long wait, such as a pause of the machine, says nothing about the load.
  static constexpr Duration kMaxWaitSample = std::chrono::milliseconds(2);
  // Holds are judged after this many sends for each link.
  static constexpr std::size_t kJudgedSendCount = 4;

  void update_suspension(OutputCounts totals, std::size_t link_count) {
    if (get_hold_time() > Duration::zero()) {
      const std::uint32_t send_count = totals.queued_link_count - judged_totals_.queued_link_count;
      if (send_count < kJudgedSendCount * link_count) return;
      if (totals.message_count - judged_totals_.message_count < send_count + send_count / 8)
        suspended_until_ = window_start_ + kSuspensionTime;
    }
    judged_totals_ = totals;
  }

  void update_mean_waits(const RunQueueDelay& delay, Duration elapsed) {
    const std::optional<RunQueueDelay> previous = std::exchange(last_delay_, delay);
    if (!previous) return;
    // A wait is counted at its end, so a thread that has not run may still be waiting.
    if (delay.wait_count == previous->wait_count && delay.run_time == previous->run_time) return;
    const Duration wait = std::min((delay.wait_time - previous->wait_time) /
                                       std::max(delay.wait_count - previous->wait_count, std::int64_t{1}),
                                   kMaxWaitSample);
    const auto update_mean = [&](Duration& mean, Duration term) {
      mean += (wait - mean) * std::min(elapsed, kShortTerm).count() / term.count();
    };
    update_mean(short_term_wait_, kShortTerm);
    update_mean(long_term_wait_, kLongTerm);
  }

  TimePoint window_start_;
  Duration hold_time_{};
  std::uint32_t window_message_count_ = 0;  // The total at window_start_.
  std::uint32_t last_message_count_ = 0;
  TimePoint last_message_at_;  // When last_message_count_ was first seen.
  OutputCounts judged_totals_;
  TimePoint suspended_until_;
  Duration short_term_wait_{};
  Duration long_term_wait_{};
  std::optional<RunQueueDelay> last_delay_;  // At window_start_, if it was read then.
};

}  // namespace seqlink::detail
