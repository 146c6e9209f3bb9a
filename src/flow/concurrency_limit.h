// Sizes the limit on one channel's requests in progress, so that a worker's queue stays short and never
// empty. The owner serializes all calls.
//
// A sample lasts until a request that follows its start is released, and gives that request's delay, or
// without waiters the mean delay by Little's law. Above the target, the limit halves. If that does not
// shorten the next sample, the requests ran in parallel and were no queue: that delay becomes the base of the
// target, and the limit returns. A gap without any release, such as a group commit, counts as base too.
// Requests that this limit does not cover delay the effect of a halving, so beside them it gets several
// samples.
//
// A worker that releases nothing may be blocked, or may need more requests. So a stall admits further ones,
// but only as many as that worker needs half of the stall's duration for. They raise the limit itself only if
// the worker then finishes them much faster, which shows that they were no queue.
#pragma once

#include <cstdint>

#include "seqlink/types.h"

namespace seqlink::flow {

class ConcurrencyLimit {
 public:
  static constexpr std::uint64_t kMinLimit = 8;
  static constexpr std::uint64_t kInitialLimit = 128;

  struct Position {
    std::uint64_t last_ticket = 0;      // Of the newest request.
    std::uint64_t released_ticket = 0;  // Of the newest one that a worker has released.
    std::uint64_t request_count = 0;    // In progress.
    bool has_waiter = false;
    // A running count of the workers' releases that this limit does not cover: those of daemons' requests,
    // and of other channels.
    std::uint64_t other_release_count = 0;
  };

  // A worker has released a request. While has_sample() is false, calls may be left out.
  void record_release(const Position& position, TimePoint now);
  // Called while requests wait.
  void handle_tick(TimePoint now);

  [[nodiscard]] std::uint64_t get_limit() const {
    return limit_ + static_cast<std::uint64_t>(stall_.added_count);
  }
  [[nodiscard]] bool has_sample() const { return sample_.ticket != 0; }

 private:
  struct Sample {
    std::uint64_t ticket = 0;
    bool starts_with_ticket = false;          // A waiter gets that ticket at once.
    Duration ticket_delay = Duration::max();  // Until it, or a later one, is released.
    Duration::rep release_count = 0;
    Duration::rep overtaken_count = 0;  // Of those releases.
    Duration duration{};
    Duration total_delay{};  // The integral of the request count.
    Duration max_gap{};
    std::uint64_t initial_other_count = 0;
    bool has_waiter = false;
  };

  struct Stall {
    double added_count = 0;  // To the limit.
    Duration duration{};
  };

  void end_stall(const Position& position, TimePoint now);
  [[nodiscard]] bool should_repeat_sample(const Sample& sample, std::uint64_t other_count, Duration delay,
                                          Duration previous_delay) const;
  void finish_sample(std::uint64_t other_count);

  std::uint64_t limit_ = kInitialLimit;
  Sample sample_;
  std::uint64_t drained_ticket_ = 0;  // The newest one at the end of the previous sample or stall.
  Duration delay_before_halving_{};   // 0 unless the previous sample has halved the limit.
  int repeatable_sample_count_ = 0;   // Until that halving counts as ineffective.
  Duration base_delay_{};
  int samples_per_base_ = 0;
  int remaining_base_sample_count_ = 0;
  TimePoint released_at_;
  double releases_per_second_ = 0;  // In the last sample with a waiter, without its longest gap.
  Duration ticket_interval_{};  // The moving average of the time in which released_ticket advances by one.
  std::uint64_t released_ticket_ = 0;
  TimePoint ticked_at_;
  Stall stall_;
  // The last stall's added_count, which joins the limit if the requests fit in it again by that time.
  std::uint64_t trial_count_ = 0;
  TimePoint trial_ends_at_;
};

}  // namespace seqlink::flow
