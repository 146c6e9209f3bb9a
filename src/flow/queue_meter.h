// Measures the queue that all sessions of one shard form on one channel: the messages that are received and
// not yet released. See docs/internals/sessions.md#admission. The owner serializes all calls.
//
// A session's own counts cannot show three things, which this class derives from the shared ones:
// - Whether a delay is a queue at all. A loop that waits for a CPU, or a group commit, releases its messages
//   late but all at once.
// - Whether the backlog of a stall or of a burst drains. Single sessions can grow meanwhile.
// - An overload by so many sessions that each has too few messages for a window of its own.
//
// Messages that wait for something else, such as a pause or a stuck replica, must limit no other session. So
// each wait is the lowest of several estimates, and a message that a later one has overtaken does not count.
// The release rate is a capacity only while messages wait for each other, so no overload starts while some
// take no longer than in an empty queue.
//
// A full inbox moves the rest of the queue to the senders, who announce it with their requests for credit.
// Those messages count only while they feed a queue of arrived ones. Otherwise they wait for memory that
// something else holds.
//
// Some peers obey no limit, such as those without admission. They would refill whatever room a limit makes,
// so the other sources may queue as much as they do.
#pragma once

#include <cstdint>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::flow {

// The backlog that an overload must reach before anything is refused, in target delays.
inline constexpr int kToleratedTargetCount = 6;
// And in service times. Messages that run in parallel look like a queue of one service time, times the factor
// by which their rate has just risen.
inline constexpr int kServiceTimeFactor = 3;

// What a receiver tells each sender about a channel's queue.
struct QueueState {
  Duration queue_wait{};     // The recent maximum, for a session that has nothing queued.
  Duration service_time{};   // Of a message that finds the queue empty.
  Duration dispatch_wait{};  // Of this sender's next message, behind its limit on requests in progress.
  bool is_draining = false;
};

class QueueMeter {
 public:
  struct Counts {
    std::uint64_t released_count = 0;  // Since the start.
    std::uint64_t queued_count = 0;
    // The arrivals since the newest sampled message that is released, plus backlog_count.
    std::uint64_t unpassed_count = 0;
    std::uint64_t backlog_count = 0;  // The messages that wait for their source's turn.
    std::uint64_t source_count = 0;  // The tenants, and the sessions without one, that have a queued message.
    TimePoint passed_arrived_at;     // When that sampled message arrived.
    std::uint64_t unlimited_count = 0;          // See ReceiveQueues::update_unlimited.
    std::uint64_t unlimited_arrived_count = 0;  // Since the start.
    // The messages that wait for credit, and the sources that have no others. The counts above omit them.
    std::uint64_t announced_count = 0;
    std::uint64_t announcing_source_count = 0;
    std::uint64_t announced_arrived_count = 0;  // Since the start.
  };

  explicit QueueMeter(Duration target_delay = {}) : target_delay_(target_delay) {}

  // `started_at` is when the queue last stopped being empty. `head_since` is when the message became the
  // oldest of its session, or the last release of its tenant. Calls may be left out while releases are
  // frequent. Returns true if every session must wait for a turn.
  [[nodiscard]] bool record_release(const Counts& counts, TimePoint started_at, TimePoint head_since,
                                    TimePoint now);
  // For how many of the waiting sessions the queue has room. Called at releases and ticks.
  [[nodiscard]] std::uint64_t take_turn_count(const Counts& arrived_counts, std::uint64_t waiter_count,
                                              TimePoint now);
  // A release has left sessions waiting, so the queue is short only because of the limit.
  void extend_overload(TimePoint now);

  // Whether several releases are overdue.
  [[nodiscard]] bool is_stalled(TimePoint now) const {
    constexpr std::uint64_t kOverdueCount = 4;
    return now - released_at_ >= target_delay_ / 2 + get_wait(kOverdueCount);
  }
  [[nodiscard]] QueueState get_state(TimePoint now) const;
  // The messages that each source may have queued. It is at least 1, and empty without an overload.
  [[nodiscard]] std::optional<std::uint64_t> get_backlog_limit(TimePoint now) const {
    return now < overloaded_until_ ? std::optional(backlog_limit_) : std::nullopt;
  }
  // Whether the peers that obey no limit keep the wait long by themselves.
  [[nodiscard]] bool is_held_by_unlimited(TimePoint now) const {
    return now < overloaded_until_ && is_held_by_unlimited_;
  }
  // Whether the announced messages are a part of the queue.
  [[nodiscard]] bool counts_announced() const { return counts_announced_; }

 private:
  // The releases from which the next rate is computed.
  struct Interval {
    TimePoint started_at;
    std::uint64_t initial_released_count = 0;
    std::uint64_t initial_announced_arrived_count = 0;
    std::uint64_t initial_unlimited_arrived_count = 0;
    std::uint64_t max_unpassed_count = 0;
    Duration idle_time{};                       // With an empty queue.
    Duration max_gap{};                         // Without a release, and without that time.
    Duration min_passed_age = Duration::max();  // Some message has taken at most this long.
    Duration total_head_wait{};
    Duration::rep head_wait_count = 0;
  };

  [[nodiscard]] Counts add_announced(Counts counts) const;
  // The sources that may have a queued message, whatever the target delay.
  [[nodiscard]] std::uint64_t get_min_source_count(const Counts& counts) const;
  void record_service_time(Duration time);
  void update_drain(const Counts& counts, Duration gap, Duration idle_time, TimePoint now);
  [[nodiscard]] bool finish_interval(const Counts& arrived_counts, TimePoint now);
  [[nodiscard]] Duration get_wait(std::uint64_t count) const;

  Duration target_delay_;
  TimePoint released_at_;
  std::uint64_t released_count_ = 0;
  Interval interval_;
  double releases_per_second_ = 1;
  bool counts_announced_ = false;
  Duration queue_wait_{};  // As of interval_.started_at.
  // The lower of the last two samples counts, because one may have met a stall.
  Duration service_time_{};
  Duration last_service_time_ = Duration::max();

  // The last long gap that left a backlog.
  Duration stall_duration_{};
  TimePoint stall_ended_at_;
  TimePoint backlog_started_at_;  // The end of a stall, or the last release from a short queue.
  // A sender announces its backlog anew only with its next message, so the announced count can grow while the
  // backlog of a stall shrinks. It is left out until then.
  TimePoint stall_drained_at_;
  double drain_ceiling_ = 0;  // The backlog drains while it stays below this.

  TimePoint overloaded_since_;
  TimePoint overloaded_until_;
  std::uint64_t backlog_limit_ = 0;
  bool is_held_by_unlimited_ = false;
  double unlimited_load_ = 0;  // The moving average of the unlimited arrivals for each release.
  TimePoint turns_taken_at_;
  double turn_credit_ = 0;
  std::uint64_t idle_turn_count_ = 0;  // Of the last tick that has followed no release.
};

}  // namespace seqlink::flow
