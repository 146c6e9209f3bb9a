// journal/replay-pacing.md has the measurements behind these constants.
#include "session/replay_limiter.h"

#include <cmath>
#include <utility>

namespace seqlink::session {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

// The delay limit is this many base round trips and the allowed queueing delay.
constexpr int kRoundTripCount = 6;
constexpr Duration kMaxQueueDelay = milliseconds(400);
// Counts as delivered in addition, so that the connections of one link converge to equal rates.
constexpr std::size_t kExtraWindowBytes = 2048;
constexpr std::size_t kMinWriteBytes = 1400;
// A nearly full queue still takes small packets, so it would drop one large record again and again.
constexpr std::size_t kRecordsPerBudget = 16;

// A retransmission halves the allowed queueing delay, and this many segments double it. So a full link loses
// 1.5% of its packets.
constexpr double kSegmentsPerDoubling = 1 / 0.015;
constexpr double kInitialHalvingCount = 3;
// The rest of the delay allows for jitter. Further halvings only postpone the next doubling.
constexpr double kMaxEffectiveHalvingCount = 4;
constexpr double kMaxHalvingCount = 6;
// Further retransmissions do not count. So no loss limits a connection that sends over 1,333 segments a
// second, which is enough for TCP to recover without timeouts.
constexpr std::uint32_t kMaxLossesPerInterval = 2;
constexpr Duration kLossInterval = milliseconds(100);

// The minimum rate follows the new messages with this time constant, so that their bursts overflow no queue.
constexpr Seconds kMinRateSmoothing{4};
// Even a session with little load delivers a message of 32 KiB within 3 s.
constexpr double kMinBytesPerSecond = 12 << 10;

// A path is congested from the first queueing delay until it falls below the second. A handshake takes up to
// three round trips.
constexpr Duration kCongestionStartDelay = milliseconds(600);
constexpr Duration kCongestionEndDelay = milliseconds(250);
// The smallest window on a congested path, so that a message of 32 KiB takes four round trips.
constexpr double kMinBurstBytes = 8 << 10;
// On a congested path, a smaller write waits until nothing is in flight.
constexpr double kMinOverlappingWriteBytes = 32 << 10;

// A delay is a standing one if it lasts for this time and two round trips while the connection sends at its
// minimum rate, or has a small window. In that time, a queue of limited connections would have drained.
constexpr Duration kMinStandingTime = std::chrono::seconds(1);
constexpr double kSmallWindowBytes = kMinBurstBytes * 5 / 4;
// A constant delay varies this much through the polls and TCP's delayed acknowledgements.
constexpr Duration kStandingDelayTolerance = milliseconds(100);
// A queue of connections that may grow does not stay constant for this many periods: they exceed their
// standing delay, and then shrink.
constexpr int kConstantPeriodCount = 4;

constexpr Duration kMinPollInterval = milliseconds(1);
constexpr Duration kMaxPollInterval = milliseconds(100);

Duration get_queueing_delay(Duration base_round_trip_time, const TcpSample& sample) {
  return std::max(Duration::zero(), sample.round_trip_time - base_round_trip_time);
}

Duration get_congested_poll_interval(const TcpSample& sample) {
  return std::clamp(sample.round_trip_time / 8, kMinPollInterval, kMaxPollInterval);
}

}  // namespace

bool ReplayLimiter::has_congestion(Duration base_round_trip_time, const TcpSample& sample) {
  // The mean needs eight samples to follow a rise, which take seconds on a sparse session. The deviation
  // follows at once, but is also large on a new connection without a queue.
  const Duration delay = get_queueing_delay(base_round_trip_time, sample);
  return delay + 3 * std::min(sample.round_trip_deviation, 2 * delay) >= kCongestionStartDelay;
}

ReplayLimiter::ReplayLimiter(std::size_t backlog_bytes, Duration base_round_trip_time,
                             const TcpSample& sample, TimePoint now)
    : backlog_bytes_(backlog_bytes),
      base_round_trip_time_(std::min(base_round_trip_time, sample.min_round_trip_time)),
      ends_at_(now + kMaxDuration),
      budget_bytes_(kExtraWindowBytes),
      max_record_bytes_(kExtraWindowBytes),
      rate_sampled_at_(now),
      period_{now, sample.acked_bytes},
      sample_(sample),
      polled_at_(now),
      granted_at_(now),
      next_poll_at_(now + kMinPollInterval),
      is_congested_(has_congestion(base_round_trip_time_, sample)) {
  // That queue is deep enough for the whole delay limit.
  halving_count_ = is_congested_ ? 0 : kInitialHalvingCount;
}

void ReplayLimiter::finish_record(bool has_message, Duration max_hold_time, TimePoint now) {
  if (!is_congested_) return;
  if (!timed_write_) timed_write_ = {sample_.written_bytes, now};
  if (has_message && budget_bytes_ > 0) return;
  has_unused_budget_ = std::exchange(budget_bytes_, 0) > 0;
  is_holding_frames_ = true;
  hold_ends_at_ = now + max_hold_time;
  if (!is_poll_scheduled_) next_poll_at_ = now + get_congested_poll_interval(sample_);
}

std::optional<TimePoint> ReplayLimiter::take_poll_time() {
  if (budget_bytes_ > 0 || std::exchange(is_poll_scheduled_, true)) return std::nullopt;
  return next_poll_at_;
}

Duration ReplayLimiter::get_delay_limit(const TcpSample& sample) const {
  const Duration path_delay =
      std::min(kRoundTripCount * base_round_trip_time_, base_round_trip_time_ + kCongestionStartDelay);
  Duration queue_delay = kMaxQueueDelay;
  // Behind a standing delay, the window grows while that adds no delay. A shared queue shows it at once, so
  // the growth starts slowly.
  if (const Duration delay = get_queueing_delay(base_round_trip_time_, sample);
      is_within_standing_delay(delay)) {
    const Duration growth = kStandingDelayTolerance + constant_delay_time_ / 6;
    queue_delay = std::max(queue_delay, delay + std::min(growth, sample.round_trip_time));
  }
  // A standing delay may be a full queue, so loss shortens it too.
  return path_delay + std::chrono::duration_cast<Duration>(
                          queue_delay * std::exp2(-std::min(halving_count_, kMaxEffectiveHalvingCount)));
}

bool ReplayLimiter::is_within_standing_delay(Duration queueing_delay) const {
  return standing_delay_ > Duration::zero() && queueing_delay <= standing_delay_ + kStandingDelayTolerance;
}

void ReplayLimiter::update_budget(TcpSample sample, TimePoint now) {
  // The host reads these at different times, and estimates the last.
  sample.written_bytes = std::max(sample_.written_bytes, sample.written_bytes);
  sample.acked_bytes =
      std::max(sample_.acked_bytes, std::min(sample.written_bytes, sample.acked_bytes + sample.sacked_bytes));
  base_round_trip_time_ = std::min(base_round_trip_time_, sample.min_round_trip_time);
  if (granted_at_ == polled_at_) burst_end_offset_ = sample.written_bytes;
  measure_round_trip(sample, now);
  const Duration queueing_delay = get_queueing_delay(base_round_trip_time_, sample);
  const bool has_long_queue = queueing_delay >= kCongestionEndDelay;
  is_congested_ = has_congestion(base_round_trip_time_, sample) || (is_congested_ && has_long_queue);
  if (has_long_queue) ends_at_ = now + kMaxDuration;
  update_delivery_rate(sample, now);
  update_halving_count(sample, now);
  const double min_rate = update_min_rate(queueing_delay, now);
  update_standing_delay(sample, min_rate, now);

  is_congested_ ? grant_burst(sample, min_rate, now) : grant_free_window(sample, min_rate, now);
  if (budget_bytes_ > 0) granted_at_ = now;
  is_holding_frames_ = is_congested_ && budget_bytes_ == 0 && now < hold_ends_at_;
  polled_at_ = now;
  sample_ = sample;
  is_poll_scheduled_ = false;
}

// With one sample in each round trip, TCP's estimates would follow a congested path only after many seconds.
void ReplayLimiter::measure_round_trip(TcpSample& sample, TimePoint now) {
  if (!is_congested_) {
    measured_round_trip_time_.reset();
    timed_write_.reset();
  } else if (timed_write_ && sample.acked_bytes > timed_write_->offset) {
    // If this thread has waited for a core, the acknowledgement may have arrived long ago.
    const TimePoint written_at = timed_write_->time;
    measured_round_trip_time_ =
        std::clamp(sample.round_trip_time, std::min(now, next_poll_at_) - written_at, now - written_at);
    // The write may have waited in the socket for TCP's own window, which is no queue of the path.
    if (sample.round_trip_deviation > Duration::zero()) {
      measured_round_trip_time_ =
          std::min(*measured_round_trip_time_, sample.round_trip_time + 4 * sample.round_trip_deviation);
    }
    timed_write_.reset();
  }
  if (!measured_round_trip_time_) return;
  sample.round_trip_time = *measured_round_trip_time_;
  sample.round_trip_deviation = {};
}

double ReplayLimiter::get_window_bytes(const TcpSample& sample) const {
  const Seconds delay_limit = get_delay_limit(sample);
  const double extra_bytes = kExtraWindowBytes * std::min(1.0, delay_limit / kMaxQueueDelay);
  return std::max<double>(kMinWriteBytes, delivery_rate_ * delay_limit.count() + extra_bytes);
}

void ReplayLimiter::grant_free_window(const TcpSample& sample, double min_rate, TimePoint now) {
  double window_bytes = get_window_bytes(sample);
  // If the socket has drained while this thread waited for a core, the delivery rate measures the thread and
  // not the path. The window then doubles, as in slow start.
  if (now - next_poll_at_ > get_delay_limit(sample) && !sample.has_backlog() &&
      sample.retransmission_count == sample_.retransmission_count) {
    window_bytes = std::max(window_bytes, 2 * static_cast<double>(sample.acked_bytes - sample_.acked_bytes));
  }
  const auto unacked_bytes = static_cast<double>(sample.written_bytes - sample.acked_bytes);
  const double min_budget_bytes = min_rate * Seconds(std::min(kMaxQueueDelay, now - granted_at_)).count();
  budget_bytes_ = static_cast<std::size_t>(std::max(window_bytes - unacked_bytes, min_budget_bytes));
  if (budget_bytes_ < kMinWriteBytes) budget_bytes_ = 0;
  max_record_bytes_ = std::max(kMinWriteBytes, budget_bytes_ / kRecordsPerBudget);

  // A poll should come before a quarter of the window is unused.
  const bool is_poll_late = budget_bytes_ > 0 && unacked_bytes < window_bytes * 3 / 4;
  const Duration interval = next_poll_at_ - polled_at_;
  next_poll_at_ =
      now + std::clamp(is_poll_late ? interval / 2 : interval * 5 / 4, kMinPollInterval, kMaxPollInterval);
}

void ReplayLimiter::grant_burst(const TcpSample& sample, double min_rate, TimePoint now) {
  const double free_bytes = std::max({kMinBurstBytes, get_window_bytes(sample),
                                      min_rate * Seconds(kCongestionStartDelay).count()}) -
                            static_cast<double>(sample.written_bytes - sample.acked_bytes);
  // Frames that were written since, after their maximum hold time, must not postpone the messages.
  const bool may_write = sample.acked_bytes >= burst_end_offset_ || free_bytes >= kMinOverlappingWriteBytes;
  max_record_bytes_ = budget_bytes_ = may_write ? static_cast<std::size_t>(std::max(0.0, free_bytes)) : 0;
  next_poll_at_ = now + get_congested_poll_interval(sample);
}

// A small window is acknowledged all at once, so the average must span a round trip.
void ReplayLimiter::update_delivery_rate(const TcpSample& sample, TimePoint now) {
  if (is_congested_ && sample.acked_bytes == sample_.acked_bytes) return;
  const Seconds elapsed = now - std::exchange(rate_sampled_at_, now);
  const Seconds span =
      std::max<Seconds>({kMaxQueueDelay, sample.round_trip_time, is_congested_ ? elapsed : Seconds()});
  const double rate = delivery_rate_ * std::max(0.0, 1 - elapsed / span) +
                      static_cast<double>(sample.acked_bytes - sample_.acked_bytes) / span.count();
  // A lack of messages says nothing about the path.
  const bool keeps_rate =
      is_congested_ && has_unused_budget_ && sample.round_trip_time < get_delay_limit(sample);
  delivery_rate_ = keeps_rate ? std::max(delivery_rate_, rate) : rate;
}

void ReplayLimiter::update_standing_delay(const TcpSample& sample, double min_rate, TimePoint now) {
  const Duration queueing_delay = get_queueing_delay(base_round_trip_time_, sample);
  if (!is_within_standing_delay(queueing_delay)) constant_delay_time_ = {};
  period_.min_delay = std::min(period_.min_delay, queueing_delay);
  period_.max_delay = std::max(period_.max_delay, queueing_delay);
  const Duration duration = now - period_.started_at;
  if (duration < kMinStandingTime + 2 * sample.round_trip_time) return;
  const DelayPeriod period =
      std::exchange(period_, {now, sample.acked_bytes, queueing_delay, queueing_delay});
  const Duration variation = period.max_delay - period.min_delay;
  constant_delay_time_ =
      variation <= kStandingDelayTolerance * 3 / 2 ? constant_delay_time_ + duration : Duration::zero();
  standing_delay_ = std::min(standing_delay_, period.max_delay);

  const double rate =
      static_cast<double>(sample.acked_bytes - period.acked_bytes) / Seconds(duration).count();
  const bool is_slow =
      rate < min_rate * 5 / 4 || rate * Seconds(sample.round_trip_time).count() < kSmallWindowBytes;
  slow_period_count_ = is_slow && variation <= kStandingDelayTolerance ? slow_period_count_ + 1 : 0;
  if (!is_slow || base_round_trip_time_ + period.min_delay < get_delay_limit(sample) * 4 / 5) return;
  // Only a shallow queue needs the halvings.
  if (halving_count_ > 0 && (is_congested_ || sample.retransmission_count == 0)) {
    const double ratio = Seconds(kMaxQueueDelay) / (2 * sample.round_trip_time);
    halving_count_ = std::clamp(std::log2(ratio), 0.0, halving_count_);
  }
  // A queue that is draining is no standing delay. And connections that each took the other's queue for one
  // would lengthen it without end, so a second one must be far above the first, or constant for long.
  const Duration min_delay = standing_delay_ > kMaxQueueDelay && slow_period_count_ < kConstantPeriodCount
                                 ? standing_delay_ + kMaxQueueDelay
                                 : Duration::zero();
  if (period.max_delay > kMaxQueueDelay * 4 / 5 && period.min_delay >= min_delay &&
      variation < kMaxQueueDelay)
    standing_delay_ = period.max_delay;
}

// In bytes per second.
double ReplayLimiter::update_min_rate(Duration queueing_delay, TimePoint now) {
  // The minimum rates of a link's connections can exceed its capacity.
  if (queueing_delay >= kCongestionStartDelay) {
    overdue_bytes_ = 0;
    return 0;
  }
  const Seconds elapsed = std::min(kMaxQueueDelay, now - polled_at_);
  overdue_bytes_ += static_cast<std::size_t>(static_cast<double>(backlog_bytes_) * (elapsed / kMaxDuration));
  return std::max(kMinBytesPerSecond, static_cast<double>(overdue_bytes_) / kMinRateSmoothing.count());
}

void ReplayLimiter::update_halving_count(const TcpSample& sample, TimePoint now) {
  if (now >= loss_interval_end_) {
    loss_interval_end_ = now + kLossInterval;
    loss_count_ = 0;
  }
  const std::uint32_t new_loss_count = std::min(sample.retransmission_count - sample_.retransmission_count,
                                                kMaxLossesPerInterval - loss_count_);
  loss_count_ += new_loss_count;
  // The acks for the peer's replay are many small segments, which say nothing about this direction's
  // capacity.
  const double segment_count =
      std::min<double>(sample.segment_count - sample_.segment_count,
                       static_cast<double>(sample.written_bytes - sample_.written_bytes) / kMinWriteBytes);
  halving_count_ += new_loss_count - segment_count / kSegmentsPerDoubling;
  halving_count_ = std::clamp(halving_count_, 0.0, kMaxHalvingCount);
}

}  // namespace seqlink::session
