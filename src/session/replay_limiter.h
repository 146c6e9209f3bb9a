// Limits how fast one connection writes the backlog of a long outage. See docs/internals/sessions.md#replay.
// Guarded like its Peer.
//
// TCP sets the rate. But each connection keeps a few segments in flight however full the link is, so
// thousands of them overflow its queue, and handshakes and other connections time out. So the unacknowledged
// bytes may not exceed what TCP has delivered within one delay limit, which by Little's law bounds the queue.
//
// A long delay or a loss can have other causes than this replay. Therefore:
// - Loss shortens only the part of the delay limit that allows a queue, and never the part that fills the
// path.
// - The budget never falls below the rate of new messages, plus a rate that ends the backlog in kMaxDuration.
// - The limit ends after kMaxDuration.
#pragma once

#include <algorithm>
#include <optional>

#include "session/peer_host.h"

namespace seqlink::session {

class ReplayLimiter {
 public:
  // A smaller backlog needs no limit.
  static constexpr std::size_t kMinBacklogBytes = 16 << 10;
  static constexpr Duration kMaxDuration = std::chrono::seconds(120);

  // `base_round_trip_time` is from before the outage, because the new connection may never see an empty
  // queue.
  ReplayLimiter(std::size_t backlog_bytes, Duration base_round_trip_time, SendPosition position,
                TimePoint now);

  // The cost of the messages that the next record may hold.
  [[nodiscard]] std::size_t get_record_budget() const { return std::min(budget_bytes_, max_record_bytes_); }
  void record_new_message(std::size_t cost) { overdue_bytes_ += cost; }
  void record_write(std::size_t cost) {
    budget_bytes_ -= std::min(budget_bytes_, cost);
    overdue_bytes_ -= std::min(overdue_bytes_, cost);
  }
  // A connection that has written its backlog keeps the limit while it loses packets to the other replays.
  [[nodiscard]] bool is_finished(bool has_backlog, TimePoint now) const {
    return (!has_backlog && (halving_count_ == 0 || position_.retransmission_count == 0)) || now >= ends_at_;
  }

  // The kernel has no event for an acknowledgement, so the socket is polled while the budget is 0. Returns
  // each poll's time once.
  [[nodiscard]] std::optional<TimePoint> take_poll_time();
  [[nodiscard]] bool is_poll_due(TimePoint now) const { return is_poll_scheduled_ && now >= next_poll_at_; }
  void update_budget(SendPosition position, TimePoint now);

 private:
  void update_halving_count(SendPosition position, TimePoint now);

  const std::size_t backlog_bytes_;  // At the start.
  const Duration base_round_trip_time_;
  const TimePoint ends_at_;
  std::size_t budget_bytes_;
  std::size_t max_record_bytes_;
  std::size_t overdue_bytes_ = 0;  // By how much the writes are behind the minimum rate.
  double recent_acked_bytes_ = 0;  // Decays exponentially.
  double halving_count_;           // Of the allowed queueing delay.
  std::uint32_t loss_count_ = 0;   // In the interval that ends at loss_interval_end_.
  TimePoint loss_interval_end_;
  SendPosition position_;  // At polled_at_.
  TimePoint polled_at_;
  TimePoint granted_at_;  // The last poll that left a budget.
  TimePoint next_poll_at_;
  bool is_poll_scheduled_ = false;
};

}  // namespace seqlink::session
