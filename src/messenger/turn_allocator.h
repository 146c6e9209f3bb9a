// Divides a round between the links that have new events and those that have a backlog. Sans-I/O, and owned
// by the dispatch thread.
//
// A link whose events outlast its time slice has a backlog. Such links take turns across rounds, so that new
// messages wait for about one slice, however many links are flooded. But the rounds of a loop that is behind
// are long, and one slice in each would starve its busiest peers, while the others get all that they need. So
// the backlogs together get as much time as all other work has taken. That at most doubles a round.
//
// The clients of several tenants are ordered by a flow::TenantTurnQueue. Their turns can outlast a round too,
// so that another tenant's message is read before all sessions of a busy one have been served.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::detail {

// A link has at most one turn of each kind queued. During a backlog, its regular turns serve only its other
// channels.
enum class Turn : std::uint8_t { regular, backlog };

class TurnAllocator {
 public:
  static constexpr Duration kTimeSlice = std::chrono::microseconds(500);
  // Of regular turns beside a backlog. The queues of many flooded links can run empty and fill again
  // together, and a full slice for each would make that round as long as if there were no backlog turns.
  static constexpr Duration kShortTimeSlice = std::chrono::microseconds(100);
  // A link's channels alternate, so this reaches the message beside a flooded channel.
  static constexpr std::uint32_t kMinShortTurnEventCount = 2;
  // Longer tasks have probably blocked, and new messages have then waited for long enough.
  static constexpr Duration kMaxTaskTime = std::chrono::milliseconds(250);
  // A shorter time would add polls to a loop that is behind.
  static constexpr Duration kMinTenantTime = std::chrono::milliseconds(5);

  void record_regular_turn() { ++regular_turn_count_; }
  // Of all tasks of the round.
  void record_task_time(Duration duration) { task_time_ = std::min(duration, kMaxTaskTime); }
  // A regular turn of that duration has left a backlog, so it was no other work.
  void record_new_backlog(Duration duration) { round_started_at_ += duration; }
  // Call after a round's other work. Backlog turns may start until the result, and the first one always does.
  [[nodiscard]] TimePoint get_backlog_deadline(TimePoint now) const {
    // A sleep or a delay of the thread itself is no work.
    return now + std::min(now - round_started_at_, regular_turn_count_ * kTimeSlice + task_time_);
  }
  // Call after a round's regular turns. Tenants' turns may start until the result. While some remain, they
  // get as much time as the reads, the regular turns and the tasks. Otherwise the thread may have slept.
  [[nodiscard]] TimePoint get_tenant_deadline(TimePoint now, bool follows_remaining_turns) const {
    const Duration other_time =
        follows_remaining_turns ? now - round_started_at_ + last_task_time_ : Duration();
    return now + std::clamp(other_time, kMinTenantTime, kMaxTaskTime);
  }
  void end_round(TimePoint now) {
    round_started_at_ = now;
    regular_turn_count_ = 0;
    last_task_time_ = std::exchange(task_time_, {});
  }

 private:
  TimePoint round_started_at_;
  Duration::rep regular_turn_count_ = 0;
  Duration task_time_{};
  Duration last_task_time_{};  // Of the previous round.
};

}  // namespace seqlink::detail
