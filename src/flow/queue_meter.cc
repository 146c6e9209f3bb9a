#include "flow/queue_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// An interval has this many releases, or else lasts kLongInterval and has kMinReleaseCount.
constexpr std::uint64_t kIntervalReleaseCount = 16;
constexpr std::uint64_t kMinReleaseCount = 3;
constexpr Duration kLongInterval = 1s;
// The time constant with which the maximum wait is forgotten.
constexpr Duration kWaitLifetime = 1s;
// A count has grown once it exceeds its lowest value by this factor and this margin.
constexpr double kGrowthFactor = 1.125;
constexpr std::uint64_t kCountMargin = 8;
// A backlog drains if it loses this many messages for each release.
constexpr double kMinDrainRatio = 1.0 / 16;
// A loop that is behind has a long gap in each round. So a stall is much longer than any gap in the time
// before.
constexpr int kStallGapFactor = 4;
constexpr Duration kStallLifetime = 4s;
// At 0.8 times the capacity, the backlog of a stall drains in four times its duration.
constexpr int kDrainTimePerStall = 5;
// These two are in target delays.
constexpr int kMinStallTargetCount = 3;
constexpr int kLimitedTargetCount = 3;  // The wait of a session that uses its whole backlog limit.
// Fewer sources add a bounded wait with one message each, and turns would refuse a light one for nothing.
constexpr std::uint64_t kMinTurnSourceCount = 16;
// The mean head wait lags behind a queue that grows by this factor faster than it is served.
constexpr int kHeadWaitFactor = 4;
constexpr Duration kOverloadTimeout = 2s;
// A turn's message takes about this long to arrive, so the room is given away once in that time.
constexpr Duration kTurnInterval = 20ms;
// Turns for each release, whatever the queue. Forwards wait for no turn, and can keep it full.
constexpr double kMinTurnRatio = 1.0 / 8;
// Without a release for this long, the application may need more messages.
constexpr Duration kStallTimeout = 1s;
// The queue may hold the messages of the peers that obey no limit, and as many of the others.
constexpr std::uint64_t kUnlimitedFactor = 2;
// Of one interval in unlimited_load_.
constexpr double kLoadWeight = 1.0 / 8;

}  // namespace

bool QueueMeter::record_release(const Counts& counts, TimePoint started_at, TimePoint head_since,
                                TimePoint now) {
  now = std::max(now, released_at_);  // Threads read the clock before they take the owner's lock.
  const Duration gap = now - std::exchange(released_at_, now);
  const Duration busy_gap = std::clamp(now - started_at, Duration::zero(), gap);
  if (busy_gap >= kMinStallTargetCount * target_delay_ && now - gap >= overloaded_until_)
    stall_drained_at_ =
        std::max(stall_drained_at_, now + kDrainTimePerStall * std::min(busy_gap, kStallLifetime));
  update_drain(counts, gap, gap - busy_gap, now);
  if (busy_gap < gap) record_service_time(busy_gap);
  interval_.idle_time += gap - busy_gap;
  interval_.max_gap = std::max(interval_.max_gap, busy_gap);
  interval_.max_unpassed_count =
      std::max(interval_.max_unpassed_count, std::min(counts.queued_count, counts.unpassed_count));
  interval_.min_passed_age = std::min(interval_.min_passed_age, now - counts.passed_arrived_at);
  interval_.total_head_wait += std::max(Duration::zero(), now - head_since);
  ++interval_.head_wait_count;
  const std::uint64_t release_count = counts.released_count - interval_.initial_released_count;
  const Duration duration = now - interval_.started_at;
  const bool is_complete =
      release_count >= kIntervalReleaseCount
          ? duration >= target_delay_ / 2
          : release_count >= kMinReleaseCount && duration - interval_.max_gap >= kLongInterval;
  return is_complete && finish_interval(counts, now);
}

QueueMeter::Counts QueueMeter::add_announced(Counts counts) const {
  if (!counts_announced_) return counts;
  counts.queued_count += counts.announced_count;
  counts.unpassed_count += counts.announced_count;
  counts.source_count += counts.announcing_source_count;
  return counts;
}

// The unlimited count grows with the wait, whoever causes it. So it matters only if even the fewest turns
// would not let the queue shrink.
std::uint64_t QueueMeter::get_min_source_count(const Counts& counts) const {
  return unlimited_load_ + kMinTurnRatio >= 1 ? kUnlimitedFactor * counts.unlimited_count : 0;
}

void QueueMeter::record_service_time(Duration time) {
  // A limit that has emptied the queue has cut messages that ran in parallel, so it must not wait for two.
  const Duration previous = std::exchange(last_service_time_, time);
  service_time_ = released_at_ < overloaded_until_ ? time : std::min(previous, time);
}

void QueueMeter::update_drain(const Counts& counts, Duration gap, Duration idle_time, TimePoint now) {
  const auto release_count =
      static_cast<double>(counts.released_count - std::exchange(released_count_, counts.released_count));
  bool is_stall = false;
  if (gap >= target_delay_ / 2 && counts.queued_count >= kCountMargin) {
    is_stall = gap >= kMinStallTargetCount * target_delay_ &&
               (gap >= kStallGapFactor * stall_duration_ || now - stall_ended_at_ >= kStallLifetime);
    if (is_stall || 2 * gap >= stall_duration_) {
      stall_duration_ = std::min(gap, kStallLifetime);
      stall_ended_at_ = now;
    }
  }
  // A burst takes a while to arrive, and so does the backlog of a process that has been paused.
  // Its first release can already find a long queue.
  const bool was_short =
      get_wait(counts.queued_count) <= target_delay_ || idle_time >= kMinStallTargetCount * target_delay_;
  if (is_stall || (was_short && now >= overloaded_until_)) backlog_started_at_ = now;
  const auto total_count =
      static_cast<double>(counts.queued_count + (now >= stall_drained_at_ ? counts.announced_count : 0));
  const double threshold = kGrowthFactor * total_count + 2 * kCountMargin;
  drain_ceiling_ = now - backlog_started_at_ < target_delay_
                       ? threshold
                       : std::min(drain_ceiling_ - kMinDrainRatio * release_count, threshold);
  if (total_count > drain_ceiling_) drain_ceiling_ = 0;
}

bool QueueMeter::finish_interval(const Counts& arrived_counts, TimePoint now) {
  queue_wait_ = get_state(now).queue_wait;
  const Interval interval =
      std::exchange(interval_, {now, arrived_counts.released_count, arrived_counts.announced_arrived_count,
                                arrived_counts.unlimited_arrived_count});
  const auto release_count =
      static_cast<double>(arrived_counts.released_count - interval.initial_released_count);
  const Duration busy_time =
      std::max<Duration>(now - interval.started_at - interval.idle_time - interval.max_gap, 1us);
  const auto unlimited_arrived_count =
      static_cast<double>(arrived_counts.unlimited_arrived_count - interval.initial_unlimited_arrived_count);
  unlimited_load_ += (unlimited_arrived_count / release_count - unlimited_load_) * kLoadWeight;
  const bool was_overloaded = now < overloaded_until_;
  const Duration previous_wait = get_wait(add_announced(arrived_counts).queued_count);
  // A limit can leave the application idle, which says nothing about its capacity.
  releases_per_second_ = std::max((release_count - 1) / Seconds(busy_time).count(),
                                  was_overloaded ? releases_per_second_ * 0.9 : 0);
  queue_wait_ = std::max(queue_wait_, get_wait(interval.max_unpassed_count));
  const Duration max_service_time = kServiceTimeFactor * service_time_;
  const bool has_waited = interval.min_passed_age - max_service_time >= target_delay_ / 2 ||
                          get_wait(arrived_counts.backlog_count) >= target_delay_;
  const auto announced_arrived_count =
      static_cast<double>(arrived_counts.announced_arrived_count - interval.initial_announced_arrived_count);
  counts_announced_ = has_waited && now >= stall_drained_at_ && 2 * announced_arrived_count >= release_count;
  const Counts counts = add_announced(arrived_counts);
  const Duration wait = std::min(previous_wait, get_wait(counts.queued_count));  // One rate is noisy.
  if (!was_overloaded &&
      (drain_ceiling_ > 0 || !has_waited || wait - max_service_time <= kToleratedTargetCount * target_delay_))
    return false;

  // The time in which each source with a queued message has one released, and the part of it that is a wait.
  const Duration round_time =
      get_wait(std::max<std::uint64_t>(1, std::min(counts.source_count, counts.unpassed_count)));
  const Duration head_wait = interval.total_head_wait / interval.head_wait_count;
  const Duration round_wait = std::min(round_time - service_time_,
                                       kHeadWaitFactor * (head_wait - std::max(service_time_, get_wait(1))));
  const bool has_queue =
      round_wait >= target_delay_ / 4 ||
      get_wait(std::min(counts.queued_count, counts.unpassed_count)) - service_time_ >= target_delay_;
  if (!was_overloaded && !has_queue) return false;
  if (!was_overloaded) overloaded_since_ = now;
  if (has_queue) extend_overload(now);
  backlog_limit_ = std::max<std::int64_t>(
      1, (kLimitedTargetCount * target_delay_ + service_time_) /
             std::max({Duration(1), get_wait(1),
                       std::min(round_time, kHeadWaitFactor * (head_wait - get_wait(1)))}));
  // While the unlimited messages alone stay within the limited wait, the limit keeps everyone's wait short.
  const double excess_count =
      static_cast<double>(counts.unlimited_count) -
      releases_per_second_ * Seconds(kLimitedTargetCount * target_delay_ + service_time_).count();
  is_held_by_unlimited_ = excess_count > 0;
  if (is_held_by_unlimited_) {
    backlog_limit_ = std::max(backlog_limit_, kUnlimitedFactor * static_cast<std::uint64_t>(excess_count) /
                                                  std::max<std::uint64_t>(1, counts.source_count));
  }
  // A session learns the limit from its next message. At the start, those messages would delay the backlog
  // further.
  return round_wait > (was_overloaded ? kLimitedTargetCount : 1) * target_delay_ &&
         counts.source_count >= std::max(kMinTurnSourceCount, get_min_source_count(counts));
}

std::uint64_t QueueMeter::take_turn_count(const Counts& arrived_counts, std::uint64_t waiter_count,
                                          TimePoint now) {
  const Counts counts = add_announced(arrived_counts);
  // New sessions would overtake the backlog with which the overload has started, and keep it from draining.
  const std::uint64_t queued_count = now - overloaded_since_ < kToleratedTargetCount * target_delay_
                                         ? counts.source_count
                                         : std::min(counts.source_count, counts.unpassed_count);
  // The backlog limit alone then suffices, and refuses no light session.
  if (get_wait(std::max(queued_count, waiter_count)) <= target_delay_ * 3 / 2 + service_time_)
    return waiter_count;
  const double room = std::max({1.0, releases_per_second_ * Seconds(target_delay_ + service_time_).count(),
                                static_cast<double>(get_min_source_count(counts))}) -
                      static_cast<double>(queued_count);
  // Nothing but ticks follows while the queue is empty or has stopped, so each of them doubles the turns.
  if (now - released_at_ >= (queued_count == 0 ? kTurnInterval : kStallTimeout)) {
    if (now - turns_taken_at_ < target_delay_) return 0;
    turns_taken_at_ = now;
    idle_turn_count_ = std::max(2 * idle_turn_count_, static_cast<std::uint64_t>(std::max(1.0, room)));
    return idle_turn_count_ = std::min(idle_turn_count_, waiter_count);
  }
  if (now <= turns_taken_at_) return 0;
  idle_turn_count_ = 0;
  const Duration elapsed = std::min(now - std::exchange(turns_taken_at_, now), kTurnInterval);
  turn_credit_ += std::max(room * Seconds(elapsed) / kTurnInterval,
                           kMinTurnRatio * releases_per_second_ * Seconds(elapsed).count());
  const double count = std::floor(turn_credit_);
  turn_credit_ -= count;
  return static_cast<std::uint64_t>(count);
}

void QueueMeter::extend_overload(TimePoint now) { overloaded_until_ = now + kOverloadTimeout; }

QueueState QueueMeter::get_state(TimePoint now) const {
  const double age = std::max(0.0, Seconds(now - interval_.started_at) / kWaitLifetime);
  return {.queue_wait = std::chrono::duration_cast<Duration>(queue_wait_ * std::exp(-age)),
          .service_time = service_time_,
          .is_draining = drain_ceiling_ > 0 && released_at_ > backlog_started_at_};
}

Duration QueueMeter::get_wait(std::uint64_t count) const {
  constexpr double kMaxSeconds = 1000;
  return std::chrono::duration_cast<Duration>(
      Seconds(std::min(kMaxSeconds, static_cast<double>(count) / releases_per_second_)));
}

}  // namespace seqlink::flow
