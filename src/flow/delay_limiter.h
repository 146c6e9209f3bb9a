// Limits the bytes in progress on one channel of a budget to what is released within the target delay, by
// Little's law. See docs/internals/sessions.md#admission.
//
// It acts only on evidence of a queue that all sessions share: a message that took 500 ms longer than
// the fastest recent one, while no message was prompt. Slow peers beside fast ones, slow handlers and
// messages that are never released are no such evidence.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "seqlink/types.h"

namespace seqlink::flow {

class DelayLimiter {
 public:
  // Above the base delay. The slowest 1% of messages take about four times as long.
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(250);

  explicit DelayLimiter(std::size_t max_bytes = 0) : max_bytes_(max_bytes), limit_bytes_(max_bytes) {
    update_burst_bytes(0);
  }

  // An account has released `bytes`, the last of which it had held for `delay`. `queued_bytes` remain in all
  // accounts.
  void record_release(std::size_t bytes, Duration delay, std::size_t queued_bytes, TimePoint now);
  // An account has made progress since its last tick, and still holds a message for `age`.
  void record_progress(Duration age, TimePoint now);
  // Ends what a stall has added to the burst limit, so that retries do not keep it filled.
  void record_rejection(std::size_t stalled_bytes);
  // Raises the limits while no message is late. `has_progress` is that of one account since its last tick.
  // `stalled_bytes` is a part of `queued_bytes`.
  void handle_tick(bool has_progress, std::size_t queued_bytes, std::size_t stalled_bytes, TimePoint now);

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  // Bounds what many accounts queue before the first of their messages can be late.
  [[nodiscard]] std::size_t get_burst_bytes() const { return burst_bytes_; }
  [[nodiscard]] bool is_limiting() const { return limit_bytes_ < max_bytes_; }

  // Whether a message with that delay has waited in no queue that the limit would shorten.
  [[nodiscard]] bool is_timely(Duration delay) const { return delay - kTargetDelay <= get_base_delay(); }
  // A pass lets one message of a timely session exceed the limits. Beside slow peers, each prompt release
  // gives one, and so does a tick, at most four times a second.
  [[nodiscard]] bool has_pass() const { return pass_count_ > 0; }
  void take_pass() { --pass_count_; }

 private:
  [[nodiscard]] Duration get_base_delay() const { return std::min(min_delays_[0], min_delays_[1]); }
  [[nodiscard]] bool has_slow_peers(TimePoint now) const;
  [[nodiscard]] Duration update_base_delay(Duration delay, TimePoint now);
  void update_burst_bytes(std::size_t queued_bytes);
  void update_rate(std::size_t released_bytes, TimePoint now);

  std::size_t max_bytes_;
  std::size_t limit_bytes_;
  std::size_t burst_bytes_ = 0;
  double bytes_per_second_ = 0;  // A moving average, as of updated_at_.
  std::size_t pass_count_ = 0;
  TimePoint next_pass_at_;
  TimePoint slow_progress_at_;
  TimePoint updated_at_;
  TimePoint ticked_at_;
  TimePoint progress_at_;
  TimePoint burst_raised_at_;
  TimePoint slow_since_ = TimePoint::max();  // The first release after the last prompt one.
  TimePoint prompt_at_;
  TimePoint late_at_;
  TimePoint doubles_at_;
  TimePoint above_floor_at_;
  // The lowest delays of the current and the previous period.
  std::array<Duration, 2> min_delays_{Duration::max(), Duration::max()};
  TimePoint period_end_;
  TimePoint base_fixed_until_;
};

}  // namespace seqlink::flow
