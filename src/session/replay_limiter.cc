// journal/replay-pacing.md has the measurements behind these constants.
#include "session/replay_limiter.h"

#include <cmath>
#include <utility>

namespace seqlink::session {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

// The delay limit is this many base round trips and the allowed queueing delay.
constexpr double kRoundTripCount = 6;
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

constexpr Duration kMinPollInterval = milliseconds(1);
constexpr Duration kMaxPollInterval = milliseconds(100);

}  // namespace

ReplayLimiter::ReplayLimiter(std::size_t backlog_bytes, Duration base_round_trip_time, SendPosition position,
                             TimePoint now)
    : backlog_bytes_(backlog_bytes),
      base_round_trip_time_(base_round_trip_time),
      ends_at_(now + kMaxDuration),
      budget_bytes_(kExtraWindowBytes),
      max_record_bytes_(kExtraWindowBytes),
      halving_count_(kInitialHalvingCount),
      position_(position),
      polled_at_(now),
      granted_at_(now),
      next_poll_at_(now + kMinPollInterval) {}

std::optional<TimePoint> ReplayLimiter::take_poll_time() {
  if (budget_bytes_ > 0 || std::exchange(is_poll_scheduled_, true)) return std::nullopt;
  return next_poll_at_;
}

void ReplayLimiter::update_budget(SendPosition position, TimePoint now) {
  // The host reads these at different times, and estimates the last.
  position.written_bytes = std::max(position_.written_bytes, position.written_bytes);
  position.acked_bytes = std::max(
      position_.acked_bytes, std::min(position.written_bytes, position.acked_bytes + position.sacked_bytes));
  const Seconds elapsed = std::min(kMaxQueueDelay, now - polled_at_);
  recent_acked_bytes_ *= 1 - elapsed / kMaxQueueDelay;
  const auto new_acked_bytes = static_cast<double>(position.acked_bytes - position_.acked_bytes);
  recent_acked_bytes_ += new_acked_bytes;
  update_halving_count(position, now);

  // This connection's own minimum may be a longer path or a queue, so loss shortens it too.
  const Duration queue_delay = kMaxQueueDelay + 2 * position.min_round_trip_time;
  const auto delay_limit = kRoundTripCount * std::min(base_round_trip_time_, position.min_round_trip_time) +
                           queue_delay * std::exp2(-std::min(halving_count_, kMaxEffectiveHalvingCount));
  double window_bytes = std::max<double>(
      kMinWriteBytes, (recent_acked_bytes_ + kExtraWindowBytes) * (delay_limit / kMaxQueueDelay));
  // If the socket has drained while this thread waited for a core, the delivery rate measures the thread and
  // not the path. The window then doubles, as in slow start.
  if (now - next_poll_at_ > delay_limit && position.acked_bytes == position.written_bytes &&
      position.retransmission_count == position_.retransmission_count) {
    window_bytes = std::max(window_bytes, 2 * new_acked_bytes);
  }
  const double unacked_bytes =
      static_cast<double>(position.written_bytes) - static_cast<double>(position.acked_bytes);
  overdue_bytes_ += static_cast<std::size_t>(static_cast<double>(backlog_bytes_) * (elapsed / kMaxDuration));
  const double min_bytes_per_second =
      std::max(kMinBytesPerSecond, static_cast<double>(overdue_bytes_) / kMinRateSmoothing.count());
  const double min_budget_bytes =
      min_bytes_per_second * Seconds(std::min(kMaxQueueDelay, now - granted_at_)).count();
  budget_bytes_ = static_cast<std::size_t>(std::max(window_bytes - unacked_bytes, min_budget_bytes));
  if (budget_bytes_ < kMinWriteBytes) budget_bytes_ = 0;
  if (budget_bytes_ > 0) granted_at_ = now;
  max_record_bytes_ = std::max(kMinWriteBytes, budget_bytes_ / kRecordsPerBudget);

  // A poll should come before a quarter of the window is unused.
  const bool is_poll_late = budget_bytes_ > 0 && unacked_bytes < window_bytes * 3 / 4;
  const Duration interval = next_poll_at_ - polled_at_;
  next_poll_at_ =
      now + std::clamp(is_poll_late ? interval / 2 : interval * 5 / 4, kMinPollInterval, kMaxPollInterval);
  polled_at_ = now;
  position_ = position;
  is_poll_scheduled_ = false;
}

void ReplayLimiter::update_halving_count(SendPosition position, TimePoint now) {
  if (now >= loss_interval_end_) {
    loss_interval_end_ = now + kLossInterval;
    loss_count_ = 0;
  }
  const std::uint32_t new_loss_count = std::min(
      position.retransmission_count - position_.retransmission_count, kMaxLossesPerInterval - loss_count_);
  loss_count_ += new_loss_count;
  // The acks for the peer's replay are many small segments, which say nothing about this direction's
  // capacity.
  const double segment_count = std::min<double>(
      position.segment_count - position_.segment_count,
      static_cast<double>(position.written_bytes - position_.written_bytes) / kMinWriteBytes);
  halving_count_ += new_loss_count - segment_count / kSegmentsPerDoubling;
  halving_count_ = std::clamp(halving_count_, 0.0, kMaxHalvingCount);
}

}  // namespace seqlink::session
