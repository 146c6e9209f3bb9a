#include "flow/delay_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// These two are above the base delay.
constexpr Duration kPromptDelay = 100ms;
constexpr Duration kLateDelay = 500ms;
// Messages that one pause has delayed are released together, and those of a queue over at least this long.
constexpr Duration kSlowInterval = 250ms;
constexpr Duration kDoublingInterval = 2s;
constexpr Duration kBasePeriod = 10s;
constexpr Duration kFloorTimeout = 5s;
constexpr Duration kFixedBaseInterval = 30s;
constexpr Duration kBurstStallTimeout = 300ms;  // Longer than a tick.
constexpr std::size_t kMaxPassCount = 2;
constexpr std::size_t kBurstDivisor = 16;
constexpr std::size_t kBurstGrowthFactor = 4;
constexpr std::size_t kFloorDivisor = 128;
// The budget admits one message whenever all others have stalled, so up to this many remain at the floor.
constexpr std::size_t kFloorMessageCount = 16;

}  // namespace

void DelayLimiter::record_release(std::size_t bytes, Duration delay, std::size_t queued_bytes,
                                  TimePoint now) {
  update_rate(bytes, now);
  progress_at_ = now;
  const Duration base_delay = update_base_delay(delay, now);
  update_burst_bytes(queued_bytes);
  const bool is_prompt = delay <= base_delay + kPromptDelay;
  slow_since_ = is_prompt ? TimePoint::max() : std::min(slow_since_, now);
  if (is_prompt) prompt_at_ = now;
  if (is_prompt && has_slow_peers(now)) pass_count_ = std::min(pass_count_ + 1, kMaxPassCount);
  if (delay > base_delay + kLateDelay) late_at_ = now;
  // Messages pass the queued bytes, so those wait for something else.
  if (is_prompt && now - late_at_ >= kLateDelay) limit_bytes_ = std::max(limit_bytes_, queued_bytes);

  const std::size_t floor_bytes = max_bytes_ / kFloorDivisor;
  if (limit_bytes_ > floor_bytes || queued_bytes > floor_bytes + kFloorMessageCount * bytes)
    above_floor_at_ = now;
  if (delay <= base_delay + kTargetDelay) {
    limit_bytes_ = std::min(max_bytes_, limit_bytes_ + bytes / 4);
  } else if (delay <= base_delay + kLateDelay) {
    above_floor_at_ = now;
  } else if (now - above_floor_at_ >= std::max(kFloorTimeout, delay)) {
    // The delay has stayed without a queue, so it is the time that this work takes.
    min_delays_.fill(delay);
    base_fixed_until_ = now + kFixedBaseInterval;
    above_floor_at_ = now;
  } else if (now - slow_since_ >= kSlowInterval) {
    const double target_bytes = bytes_per_second_ * Seconds(base_delay + kTargetDelay).count();
    limit_bytes_ = std::clamp(static_cast<std::size_t>(target_bytes), floor_bytes, limit_bytes_);
    doubles_at_ = now + kDoublingInterval;
  }
}

void DelayLimiter::record_progress(Duration age, TimePoint now) {
  if (age - kLateDelay > std::min(get_base_delay(), kLateDelay)) slow_progress_at_ = now;
}

// Without them, waiters move quickly, and a pass could only give memory to a peer that has just stopped.
bool DelayLimiter::has_slow_peers(TimePoint now) const {
  return is_limiting() || now - std::max(late_at_, slow_progress_at_) < 2 * kLateDelay;
}

void DelayLimiter::record_rejection(std::size_t stalled_bytes) {
  burst_bytes_ = std::min(burst_bytes_, stalled_bytes + max_bytes_ / kBurstDivisor);
  update_burst_bytes(burst_bytes_);
}

Duration DelayLimiter::update_base_delay(Duration delay, TimePoint now) {
  if (now < base_fixed_until_) return min_delays_[0];
  // While the limit keeps a queue, a new period would add that queue's delay to the base.
  if (now >= period_end_ && !is_limiting()) {
    min_delays_ = {delay, min_delays_[0]};
    period_end_ = now + kBasePeriod;
  }
  min_delays_[0] = std::min(min_delays_[0], delay);
  return get_base_delay();
}

void DelayLimiter::update_rate(std::size_t released_bytes, TimePoint now) {
  now = std::max(now, updated_at_);  // The threads of a process read the clock before they take the lock.
  bytes_per_second_ *= std::exp(-Seconds(now - std::exchange(updated_at_, now)).count());
  bytes_per_second_ += static_cast<double>(released_bytes);
}

// What a stall has added lasts as long as it is used.
void DelayLimiter::update_burst_bytes(std::size_t queued_bytes) {
  const Duration base_delay = std::min({min_delays_[0], min_delays_[1], kBasePeriod});
  const auto expected_bytes = static_cast<std::size_t>(bytes_per_second_ * Seconds(base_delay + 1s).count());
  burst_bytes_ = std::max({max_bytes_ / kBurstDivisor, expected_bytes,
                           std::min(burst_bytes_, kBurstGrowthFactor * queued_bytes)});
}

void DelayLimiter::handle_tick(bool has_progress, std::size_t queued_bytes, std::size_t stalled_bytes,
                               TimePoint now) {
  // Late ticks show that this process waits for a CPU, not that its messages wait for a peer.
  if (now - std::exchange(ticked_at_, now) >= kBurstStallTimeout) progress_at_ = now;
  update_rate(0, now);
  update_burst_bytes(queued_bytes);
  if (has_progress) progress_at_ = now;
  if (!has_slow_peers(now)) {
    pass_count_ = 0;
  } else if (pass_count_ == 0 && now >= next_pass_at_) {
    pass_count_ = 1;
    next_pass_at_ = now + kTargetDelay;
  }
  // Prompt messages pass the stalled bytes, so those are no burst.
  if (now - prompt_at_ < kLateDelay)
    burst_bytes_ = std::max(burst_bytes_, stalled_bytes + max_bytes_ / kBurstDivisor);
  // Bytes of which none move wait for stuck peers or for the application, and are no queue.
  if (now - progress_at_ >= kBurstStallTimeout && now - burst_raised_at_ >= kBurstStallTimeout / 2) {
    burst_bytes_ = std::max(burst_bytes_, kBurstGrowthFactor * queued_bytes);
    limit_bytes_ = std::min(max_bytes_, std::max(limit_bytes_, 2 * queued_bytes));
    burst_raised_at_ = now;
  }
  for (; is_limiting() && now >= doubles_at_; doubles_at_ += kDoublingInterval)
    limit_bytes_ = std::min(max_bytes_, 2 * limit_bytes_ + 1);
}

}  // namespace seqlink::flow
