// Limits the new messages on one channel of one session by their queueing delay. See
// docs/internals/sessions.md#admission. Guarded like its Peer.
//
// A message is in the backlog from its acceptance until the peer reports that it has left its queue, and this
// process has dispatched its answer. So its delay covers every queue of a request and of its answer.
//
// A message is late if it takes longer than the target delay plus the base delay, which is the part that no
// refusal can shorten.
//
//   open    No limit. Becomes capped when the backlog moves, and its timed message is late.
//   capped  The limit is just above the largest count so far, and at least what the session completes in the
//           tolerated delay. So a burst, a pause or a short overload drains without a refusal. Becomes open
//           with a timely sample or while the peer's queue drains, and limited with a refusal.
//   limited The limit is cut at once, and each sample then moves it toward the target delay. Becomes capped
//   or
//           open once the sender stays below it.
//
// A sender that waits loses nothing by a refusal, and can offer any load. So it gets no tolerance: it may
// queue only what the last sample has shown to be timely. That leaves the rest of the window to the other
// senders. While those are refused too, both kinds take turns. A peer that has stopped looks like one that
// needs a whole batch before it confirms any. So a stall raises the waiters' limit too, but by less than the
// peer could have handled meanwhile, once its rate is known. A peer that stalls again as soon as the limit is
// cut may need such batches, and keeps the higher limit unless it stalls there too. A rate belongs to one
// burst: after the waiters have paused, their next messages may be other work, and start like the first ones.
//
// A waiting thread may have other peers, so a peer whose process has stopped must not slow it. A sender that
// was waiting already keeps its rate, and any other one is not limited. That backlog then drains gradually.
//
// Invariant: a limit that does not shorten the delay does not last. TCP reports the path's part of the base
// delay, and the peer its service time. A gap in the progress counts too, unless a shared queue explains it.
// Any other part shows when messages stay late although the limit is far below the earlier throughput. And a
// backlog that does not move is no queue: the limits then grow until the memory limits apply alone. So this
// class adds no deadlock, and refuses nothing for a peer that has merely stopped.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "flow/queue_meter.h"
#include "flow/throughput_meter.h"

namespace seqlink::flow {

class AdmissionWindow {
 public:
  // An open window takes no sample of a smaller backlog.
  static constexpr std::uint64_t kMinSampledCount = 8;
  // What a waiting sender may queue before the first sample.
  static constexpr std::uint64_t kInitialWaiterLimit = 64;

  // All are message counts since the start of the session, except inbox_count.
  struct Position {
    std::uint64_t accepted_count = 0;
    std::uint64_t peer_dispatched_count = 0;
    std::uint64_t confirmed_count = 0;
    // Of this session's inbox, on the channels that carry answers: waiting for dispatch, and dispatched.
    std::uint64_t inbox_count = 0;
    std::uint64_t inbox_dispatched_count = 0;
    bool has_memory_refusal = false;
    bool has_peer_refusal = false;  // By the peer's limit for many senders.
    bool is_peer_stopped = false;   // It is disconnected, or answers no probe.
  };

  AdmissionWindow(const Position& position, Duration target_delay, TimePoint now);

  void update_window(const Position& position, TimePoint now);
  // Whether update_window should be preceded by set_round_trip_time.
  [[nodiscard]] bool needs_round_trip_time(TimePoint now) const {
    return has_sample() && now - std::max(sample_.started_at, round_trip_measured_at_) >= target_delay_;
  }
  void set_round_trip_time(Duration time, TimePoint now);
  // Its queue_wait includes that of the answers in this process.
  void set_queue_state(const QueueState& state) { queue_state_ = state; }
  // For these three, `accepted_count` excludes the new message.
  [[nodiscard]] bool try_admit_waiter(std::uint64_t accepted_count);
  [[nodiscard]] bool try_admit_message(std::uint64_t accepted_count);
  [[nodiscard]] bool is_full(std::uint64_t accepted_count) const {
    return is_limited() && !has_room(accepted_count);
  }
  // The inbox is no queue until its next dispatch, so its messages do not count as answers until then.
  void record_inbox_stall() { stalled_dispatched_count_ = position_.inbox_dispatched_count; }
  // Returns true once after a refusal, when the sender should retry.
  [[nodiscard]] bool try_end_refusal();

  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  [[nodiscard]] bool is_limited() const { return state_ == State::limited; }
  // Whether the throughput is high enough to raise a cap, so that the window is worth keeping.
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool has_refusal() const { return has_refusal_; }
  [[nodiscard]] bool has_waiter() const { return has_waiter_; }
  // Whether a sender waits and the backlog has not moved for `duration`, or a stall has just ended its wait.
  [[nodiscard]] bool has_stalled_waiter(Duration duration, TimePoint now) const {
    return has_waiter_ ? now - progress_at_ >= duration : has_waiter_turn_ && sample_.has_stalled_waiter;
  }
  [[nodiscard]] bool has_outage() const { return position_.is_peer_stopped || outage_count_ > 0; }
  [[nodiscard]] bool has_sample() const { return sample_.end_count > 0; }
  // The accepted_count up to which the peer must report its dispatches without delay.
  [[nodiscard]] std::uint64_t get_report_end() const {
    return has_sample() || (is_open() && !has_waiter_) ? sample_.end_count : position_.accepted_count;
  }
  [[nodiscard]] std::uint64_t get_backlog_count() const {
    return position_.accepted_count - completed_count_;
  }
  // The messages in this process's inbox that may be answers to the backlog.
  [[nodiscard]] std::uint64_t get_max_answer_count() const {
    return answer_count_ > 0 ? position_.inbox_count : 0;
  }

 private:
  enum class State : std::uint8_t { open, capped, limited };

  // Times one message from its acceptance.
  struct Sample {
    std::uint64_t end_count = 0;
    std::uint64_t max_outstanding_count = 0;
    TimePoint started_at;
    std::uint64_t initial_outstanding_count = 0;
    std::uint64_t initial_completed_count = 0;
    Duration max_gap{};  // Without progress.
    bool has_memory_refusal = false;
    bool has_late_progress = false;
    bool has_stalled_waiter = false;  // The waiters' limit may have caused the delay.
  };

  struct LateSample {
    double count = 0;
    Duration delay{};
  };

  // The last time that a stall has raised waiter_limit_.
  struct WaiterStall {
    double limit = 0;
    std::uint64_t completed_count = 0;
    TimePoint kept_until;     // No sample cuts the limit before then.
    TimePoint refuted_until;  // No stall counts as the wait for a batch before then.
  };

  struct Wait {
    std::uint64_t accepted_count = 0;
    TimePoint updated_at;
  };

  [[nodiscard]] std::uint64_t count_outstanding_messages(std::uint64_t accepted_count) const {
    return accepted_count - std::min(completed_count_, position_.confirmed_count);
  }
  // Returns whether a message has left the backlog.
  [[nodiscard]] bool advance_position(const Position& position);
  [[nodiscard]] Duration get_base_delay() const {
    return std::max({path_delay_, reported_delay_, learned_delay_});
  }
  [[nodiscard]] Duration get_timely_delay() const { return get_base_delay() + target_delay_; }
  // The reported service time is that of the fastest of the messages that run in parallel.
  [[nodiscard]] Duration get_max_base_delay() const;
  [[nodiscard]] Duration get_tolerated_delay() const;
  void update_refusal(const Position& position, TimePoint now);
  // `gap` is the time since the previous progress.
  void update_sample(Duration gap, TimePoint now);
  // The part of the sample's longest gap that no queue explains.
  [[nodiscard]] Duration get_idle_gap(int round_time_factor) const;
  [[nodiscard]] Duration get_service_time() const;
  [[nodiscard]] bool has_dispatch_queue() const;
  void update_waiter_base(Duration delay);
  // What a message of a waiting sender may take.
  [[nodiscard]] Duration get_waiter_delay() const;
  void update_waiter_limit(Duration delay, bool is_complete, TimePoint now);
  [[nodiscard]] bool is_held_by_memory() const;
  void start_limiting();
  void update_limit(Duration delay);
  // Returns whether it has raised the base delay.
  [[nodiscard]] bool update_learned_delay(Duration delay);
  void update_limited_state(TimePoint now);
  void update_burst(bool has_progress, TimePoint now);
  // Whether the peer has set the pace of the waiters' current burst.
  [[nodiscard]] bool is_paced() const { return paced_rate_ > 0 && !burst_started_at_; }
  void update_outage(bool was_peer_stopped, std::uint64_t completion_count, TimePoint now);
  [[nodiscard]] bool may_start_batch() const;
  [[nodiscard]] Duration get_stall_timeout() const;
  void handle_stall(TimePoint now);
  void raise_waiter_limit(TimePoint now);
  [[nodiscard]] double get_limit() const;
  [[nodiscard]] bool has_room(std::uint64_t accepted_count) const;
  [[nodiscard]] bool has_room_for_waiter(std::uint64_t accepted_count, double limit_factor) const;

  Duration target_delay_;
  Position position_;
  std::uint64_t completed_count_;  // The messages that have left the backlog.
  double answer_count_ = 0;        // Those that the peer has dispatched, and that wait for this inbox.
  double limit_ = 0;               // Of the outstanding messages, unless the window is open.
  std::uint64_t last_admitted_count_ = 0;
  std::uint64_t last_refused_count_ = 0;                   // accepted_count at the last refusal.
  std::optional<std::uint64_t> stalled_dispatched_count_;  // inbox_dispatched_count at the last stall.
  Sample sample_;
  ThroughputMeter throughput_;
  double waiter_limit_ = kInitialWaiterLimit;
  WaiterStall waiter_stall_;
  double waiter_rate_ = 0;  // Messages per second, when a sender has last waited for a moving queue.
  double paced_rate_ = 0;  // The same, or else the throughput, when progress has last found a sender waiting.
  double outage_count_ = 0;  // What a stopped peer has added to waiter_limit_.
  TimePoint outage_updated_at_;
  Duration waiter_base_delay_{};          // Unlike the base delay, it has no upper bound.
  std::optional<LateSample> waiter_cut_;  // The first of those that have cut waiter_limit_ without effect.
  std::uint64_t last_waiter_count_ = 0;   // accepted_count after the last message of a waiting sender.
  std::optional<Wait> last_wait_;
  // The first wait after a pause of the waiters, until the peer has shown that it works on that burst.
  std::optional<TimePoint> burst_started_at_;
  bool has_burst_stall_ = false;
  bool has_waiter_turn_ = false;
  bool has_waiter_ = false;
  bool was_waiting_ = false;               // A sender has waited since the previous update.
  bool has_moved_ = false;                 // A message has left the backlog.
  std::optional<QueueState> queue_state_;  // Empty until the peer's first report.
  // The base delay is the largest of these three.
  Duration path_delay_{};
  Duration reported_delay_{};
  Duration learned_delay_{};
  Duration excess_delay_{};  // A cumulative sum over the samples that a low limit has not made timely.
  Duration last_delay_{};    // Of the last sample, up to a second.
  TimePoint round_trip_measured_at_;
  TimePoint progress_at_;
  TimePoint refused_at_;
  TimePoint writable_at_;  // The last update without a pending refusal, or that ended one.
  State state_ = State::open;
  bool has_refusal_ = false;
};

}  // namespace seqlink::flow
