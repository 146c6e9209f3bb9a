#include "flow/concurrency_limit.h"

#include <algorithm>
#include <utility>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;

// The worker stays busy while the dispatch thread waits up to half as long for a CPU.
constexpr Duration kTargetDelay = 8ms;
// A stall is a gap of over twice the usual time for a request, within these bounds.
constexpr Duration kStallTimeout = 100ms;
constexpr Duration kMaxStallTimeout = 2s;
// While the worker's rate is unknown or understated, a stall adds the limit once in this time.
constexpr Duration kMaxStallGrowthInterval = 250ms;
// A worker with a FIFO queue needs half of the stall's duration for the added requests.
constexpr int kStallsPerTrial = 8;
constexpr int kMinReleaseCount = 32;
// A worker that slows down during a halving looks parallel too. So a new base expires soon, and lasts longer
// each time that it is found again. To measure it halves the throughput for one sample.
constexpr int kMinSamplesPerBase = 2;
constexpr int kMaxSamplesPerBase = 200;
constexpr int kBaseGrowthFactor = 3;
// With 40% of a FIFO worker's time for other requests, the delay falls to 70, 58 and 53% in three passes.
constexpr int kMaxRepeatedSampleCount = 3;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void ConcurrencyLimit::record_release(const Position& position, TimePoint now) {
  now = std::max(now, released_at_);  // Threads read the clock before they take the owner's lock.
  const Duration gap = now - std::exchange(released_at_, now);
  end_stall(position, now);
  const auto ticket_count = static_cast<Duration::rep>(
      position.released_ticket - std::exchange(released_ticket_, position.released_ticket));
  if (position.has_waiter && ticket_count > 0)
    ticket_interval_ += (std::min(gap / ticket_count, kMaxStallTimeout) - ticket_interval_) / 4;
  if (has_sample()) {
    ++sample_.release_count;
    if (ticket_count == 0) ++sample_.overtaken_count;
    sample_.duration += gap;
    sample_.total_delay += gap * (position.request_count + 1);
    sample_.max_gap = std::max(sample_.max_gap, gap);
    sample_.has_waiter |= position.has_waiter;
    if (position.released_ticket < sample_.ticket) return;
    sample_.ticket_delay = std::min(sample_.ticket_delay, sample_.duration);
    if (sample_.release_count < kMinReleaseCount) return;
    finish_sample(position.other_release_count - sample_.initial_other_count);
    drained_ticket_ = position.last_ticket;
    return;  // The next sample starts once the waiters have filled a higher limit.
  }
  // After a halving or a stall, the next sample waits until the requests fit in the limit. Otherwise its
  // delay would include the wait for its ticket.
  const bool is_draining = position.request_count > limit_ && position.released_ticket < drained_ticket_;
  if (!is_draining && (position.has_waiter || position.request_count >= kMinLimit))
    sample_ = {.ticket = position.last_ticket + 1,
               .starts_with_ticket = position.has_waiter,
               .initial_other_count = position.other_release_count};
}

void ConcurrencyLimit::end_stall(const Position& position, TimePoint now) {
  if (stall_.added_count >= 1) drained_ticket_ = position.last_ticket;
  // A FIFO worker also finishes a few added requests at once.
  if (const Stall stall = std::exchange(stall_, {}); stall.added_count >= kMinLimit) {
    trial_count_ = static_cast<std::uint64_t>(stall.added_count);
    trial_ends_at_ = now + stall.duration / kStallsPerTrial;
  }
  if (now <= trial_ends_at_ && position.request_count <= limit_) limit_ += std::exchange(trial_count_, 0);
}

// The other requests that have arrived during the longer wait are still ahead in a FIFO queue. A repetition
// halves a parallel worker's throughput for longer, so anything that such a worker shows rules it out:
// reordered releases, or the same delay as before. Only samples that start with their ticket can show that.
bool ConcurrencyLimit::should_repeat_sample(const Sample& sample, std::uint64_t other_count, Duration delay,
                                            Duration previous_delay) const {
  const bool has_other_requests = 8 * other_count >= static_cast<std::uint64_t>(sample.release_count);
  const bool is_reordered = 4 * sample.overtaken_count >= sample.release_count;
  const bool is_unchanged = std::chrono::abs(delay - previous_delay) <= previous_delay / 50;
  return repeatable_sample_count_ > 0 && sample.starts_with_ticket && has_other_requests && !is_reordered &&
         !is_unchanged;
}

void ConcurrencyLimit::finish_sample(std::uint64_t other_count) {
  const Sample sample = std::exchange(sample_, {});
  if (sample.has_waiter) {
    // Releases that reach this class in one batch take no time.
    const Duration busy_time =
        std::max(sample.duration - sample.max_gap,
                 kTargetDelay / 2 * sample.release_count / static_cast<Duration::rep>(limit_)) +
        Duration(1);
    releases_per_second_ = static_cast<double>(sample.release_count - 1) / to_seconds(busy_time);
  }
  // Overtaken requests are released without having counted, so Little's law understates a parallel worker's
  // delay after a halving.
  const Duration mean_delay =
      sample.starts_with_ticket ? Duration::max() : sample.total_delay / sample.release_count;
  const Duration delay = std::max(std::min(mean_delay, sample.ticket_delay), Duration(1));
  const Duration previous_delay = std::exchange(delay_before_halving_, {});
  if (delay > previous_delay * 3 / 4 && should_repeat_sample(sample, other_count, delay, previous_delay)) {
    --repeatable_sample_count_;
    delay_before_halving_ = previous_delay;
    return;
  }
  repeatable_sample_count_ = 0;
  if (delay <= kTargetDelay) samples_per_base_ = 0;
  if (remaining_base_sample_count_ == 0 || samples_per_base_ == 0) base_delay_ = {};
  // While the limit grows and the delay stays, the base is right.
  if (remaining_base_sample_count_ > 0 && (!sample.has_waiter || delay > base_delay_ * 9 / 8))
    --remaining_base_sample_count_;
  // A blocked worker has a long gap and any delay. A parallel one has a long gap if its requests came in a
  // burst, and the same delay as before.
  const bool may_be_blocked = sample.max_gap >= delay * 2 / 3 && delay >= previous_delay * 5 / 4;
  if (previous_delay > Duration::zero() && delay > previous_delay * 3 / 4 && !may_be_blocked) {
    base_delay_ = std::min(delay, previous_delay * 5 / 4);
    samples_per_base_ =
        std::clamp(kBaseGrowthFactor * samples_per_base_, kMinSamplesPerBase, kMaxSamplesPerBase);
    remaining_base_sample_count_ = samples_per_base_;
    limit_ *= 2;
    return;
  }
  const Duration target_delay = std::max(kTargetDelay, std::max(base_delay_, sample.max_gap) * 3 / 2);
  if (delay > target_delay) {
    limit_ = std::max(kMinLimit, std::min<std::uint64_t>(limit_, sample.total_delay / sample.duration) / 2);
    delay_before_halving_ = delay;
    repeatable_sample_count_ = sample.starts_with_ticket ? kMaxRepeatedSampleCount : 0;
  } else if (sample.has_waiter && std::max(base_delay_, sample.max_gap) >= kStallTimeout &&
             delay <= std::max(base_delay_ * 9 / 8, sample.max_gap * 3 / 2)) {
    limit_ *= 2;  // The requests are slow without a queue, and samples are too rare for a smaller factor.
  } else if (sample.has_waiter) {
    // The aim is below the target, so that noise does not halve the limit.
    const double factor = std::clamp(std::chrono::duration<double>(target_delay) * 0.9 / delay, 1.0, 2.0);
    limit_ = static_cast<std::uint64_t>(static_cast<double>(limit_) * factor);
  }
}

void ConcurrencyLimit::handle_tick(TimePoint now) {
  const Duration stall_timeout = std::clamp(2 * ticket_interval_, kStallTimeout, kMaxStallTimeout);
  if (now < released_at_ + stall_timeout || now <= ticked_at_) return;
  // The first tick can follow a long idle time.
  const Duration elapsed = std::min(now - std::exchange(ticked_at_, now), kStallTimeout);
  const double requests_per_second =
      std::max(releases_per_second_ / 2, static_cast<double>(limit_) / to_seconds(kMaxStallGrowthInterval));
  stall_.added_count += requests_per_second * to_seconds(elapsed);
  stall_.duration += elapsed;
}

}  // namespace seqlink::flow
