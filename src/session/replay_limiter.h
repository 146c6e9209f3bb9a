// Limits what one connection has in flight, after a long outage. See
// docs/internals/sessions.md#replay. Guarded like its Peer.
//
// TCP sets the rate. But each connection keeps a few segments in flight however full the link is, so
// thousands of them overflow its queue, and handshakes and other connections time out. So the unacknowledged
// bytes may not exceed what TCP has delivered within one delay limit, which by Little's law bounds the queue.
//
// A long delay or a loss can have other causes than this replay. Therefore:
// - Loss shortens only the part of the delay limit that allows a queue, and never the part that fills the
//   path.
// - A delay that persists although the connection sends little is a standing delay. The window grows until
//   that delay rises.
// - The budget never falls below the rate of new messages, plus a rate that ends the backlog in kMaxDuration.
// - The limit ends after kMaxDuration without a long queue.
//
// A path is congested while its queue is long enough to endanger handshakes. The minimum rate then yields to
// them. The link's limit may be one of packets, so all frames wait for the acknowledgement of the last write,
// and share the next packet.
#pragma once

#include <algorithm>
#include <optional>

#include "common/tcp_sample.h"

namespace seqlink::session {

class ReplayLimiter {
 public:
  // A smaller backlog needs no limit, unless the path is congested.
  static constexpr std::size_t kMinBacklogBytes = 16 << 10;
  static constexpr Duration kMaxDuration = std::chrono::seconds(120);

  [[nodiscard]] static bool has_congestion(Duration base_round_trip_time, const TcpSample& sample);

  // `base_round_trip_time` includes earlier connections, because this one may never see an empty queue.
  ReplayLimiter(std::size_t backlog_bytes, Duration base_round_trip_time, const TcpSample& sample,
                TimePoint now);

  // The cost of the messages that the next record may hold.
  [[nodiscard]] std::size_t get_record_budget() const { return std::min(budget_bytes_, max_record_bytes_); }
  // Whether frames other than messages wait too.
  [[nodiscard]] bool is_holding_frames() const { return is_holding_frames_; }
  void record_new_message(std::size_t cost) { overdue_bytes_ += cost; }
  void record_write(std::size_t cost) {
    budget_bytes_ -= std::min(budget_bytes_, cost);
    overdue_bytes_ -= std::min(overdue_bytes_, cost);
  }
  // Call after each record. `has_message`: another message could be written. After `max_hold_time`, other
  // frames pass even if no acknowledgement has returned.
  void finish_record(bool has_message, Duration max_hold_time, TimePoint now);
  // A connection that has written its backlog keeps the limit while it loses packets to the other replays.
  [[nodiscard]] bool is_finished(bool has_backlog, TimePoint now) const {
    const bool has_recent_loss = halving_count_ > 0 && sample_.retransmission_count > 0;
    return (!has_backlog && !has_recent_loss && !is_congested_) || now >= ends_at_;
  }

  // The kernel has no event for an acknowledgement, so the socket is polled while the budget is 0. Returns
  // each poll's time once.
  [[nodiscard]] std::optional<TimePoint> take_poll_time();
  [[nodiscard]] bool is_poll_due(TimePoint now) const { return is_poll_scheduled_ && now >= next_poll_at_; }
  void update_budget(TcpSample sample, TimePoint now);

 private:
  // The queueing delays of a few round trips.
  struct DelayPeriod {
    TimePoint started_at;
    std::uint64_t acked_bytes = 0;  // At that time.
    Duration min_delay = Duration::max();
    Duration max_delay{};
  };

  struct TimedWrite {
    std::uint64_t offset = 0;  // Of its first byte.
    TimePoint time;
  };

  [[nodiscard]] Duration get_delay_limit(const TcpSample& sample) const;
  [[nodiscard]] bool is_within_standing_delay(Duration queueing_delay) const;
  [[nodiscard]] double get_window_bytes(const TcpSample& sample) const;
  // One of these two sets the budget and the next poll's time. The second is for a congested path.
  void grant_free_window(const TcpSample& sample, double min_rate, TimePoint now);
  void grant_burst(const TcpSample& sample, double min_rate, TimePoint now);
  void measure_round_trip(TcpSample& sample, TimePoint now);
  void update_delivery_rate(const TcpSample& sample, TimePoint now);
  void update_halving_count(const TcpSample& sample, TimePoint now);
  void update_standing_delay(const TcpSample& sample, double min_rate, TimePoint now);
  [[nodiscard]] double update_min_rate(Duration queueing_delay, TimePoint now);

  const std::size_t backlog_bytes_;  // At the start.
  Duration base_round_trip_time_;
  TimePoint ends_at_;
  std::size_t budget_bytes_;
  std::size_t max_record_bytes_;
  std::size_t overdue_bytes_ = 0;  // By how much the writes are behind the minimum rate.
  double delivery_rate_ = 0;       // In bytes per second.
  TimePoint rate_sampled_at_;
  double halving_count_;          // Of the allowed queueing delay.
  std::uint32_t loss_count_ = 0;  // In the interval that ends at loss_interval_end_.
  TimePoint loss_interval_end_;
  Duration standing_delay_{};
  Duration constant_delay_time_{};  // For how long the queueing delay has been that, and hardly varied.
  DelayPeriod period_;
  int slow_period_count_ = 0;  // Consecutive ones, in which a constant delay has kept this connection slow.
  // These two are empty unless the path is congested.
  std::optional<TimedWrite> timed_write_;
  std::optional<Duration> measured_round_trip_time_;
  TcpSample sample_;  // At polled_at_.
  TimePoint polled_at_;
  TimePoint granted_at_;                // The last poll that left a budget.
  std::uint64_t burst_end_offset_ = 0;  // Of what was written with that budget.
  TimePoint hold_ends_at_;
  TimePoint next_poll_at_;
  bool is_poll_scheduled_ = false;
  bool is_congested_;
  bool is_holding_frames_ = false;
  bool has_unused_budget_ = false;  // The last write on a congested path ran out of messages.
};

}  // namespace seqlink::session
