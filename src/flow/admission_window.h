// Limits the new messages on one channel of one session by their queueing delay. See
// docs/internals/sessions.md#admission. Guarded like its Peer.
//
// A message is in the backlog from its acceptance until the peer has dispatched it, and this process has
// dispatched what the peer had sent by then. So its delay covers every queue of a request and of its answer,
// and no time that an application spends on a dispatched message.
//
// That delay decides the limit. What the limit counts also includes the messages that are dispatched and not
// confirmed, because their forwards may wait in further queues.
//
//   open    No limit. Becomes capped when the backlog moves, and its timed message is older than the target.
//   capped  The limit is just above the largest count so far, so a burst or the end of a pause drains without
//           a refusal. Becomes open with a timely sample, and limited with a refusal, which needs a delay of
//           twice the target.
//   limited The limit is cut at once, and each sample then moves it toward the target delay. Becomes open a
//           second after the last refusal.
//
// A backlog that does not move is no queue: the limit then grows until the memory limits apply alone. So this
// class adds no deadlock, and refuses nothing for a peer that has merely stopped.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::flow {

class AdmissionWindow {
 public:
  // An open window takes no sample of a smaller backlog.
  static constexpr std::uint64_t kMinSampledCount = 8;

  // All are message counts since the start of the session, except inbox_count.
  struct Position {
    std::uint64_t accepted_count = 0;
    std::uint64_t peer_dispatched_count = 0;
    std::uint64_t confirmed_count = 0;
    // Of this session's inbox, on the channels that can carry answers: waiting for dispatch, and dispatched.
    std::uint64_t inbox_count = 0;
    std::uint64_t inbox_dispatched_count = 0;
    bool has_memory_refusal = false;
  };

  explicit AdmissionWindow(const Position& position)
      : position_(position), completed_count_(position.peer_dispatched_count) {
    position_.accepted_count = completed_count_;
  }

  void update_window(const Position& position, Duration target_delay, TimePoint now);
  // For these two, `accepted_count` excludes the new message.
  [[nodiscard]] bool try_admit_message(std::uint64_t accepted_count, Duration target_delay);
  [[nodiscard]] bool is_full(std::uint64_t accepted_count) const {
    return is_limited() && !has_room(accepted_count, limit_);
  }
  // Returns true once after a refusal, when the sender should retry.
  [[nodiscard]] bool try_end_refusal();

  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  [[nodiscard]] bool is_limited() const { return state_ == State::limited; }
  [[nodiscard]] bool has_refusal() const { return has_refusal_; }
  [[nodiscard]] bool has_sample() const { return sample_.end_count > 0; }
  // The accepted_count up to which the peer must report its dispatches without delay.
  [[nodiscard]] std::uint64_t get_report_end() const {
    return is_open() ? sample_.end_count : position_.accepted_count;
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
  };

  [[nodiscard]] std::uint64_t count_outstanding_messages(std::uint64_t accepted_count) const {
    return accepted_count - std::min(completed_count_, position_.confirmed_count);
  }
  // Returns whether a message has left the backlog.
  [[nodiscard]] bool advance_position(const Position& position);
  void update_sample(Duration target_delay, TimePoint now);
  void handle_stall(TimePoint now);
  [[nodiscard]] bool has_room(std::uint64_t accepted_count, double limit) const;

  Position position_;
  std::uint64_t completed_count_;  // The messages that have left the backlog.
  double answer_count_ = 0;        // Those that the peer has dispatched, and that wait for this inbox.
  double limit_ = 0;               // Of the outstanding messages, unless the window is open.
  std::uint64_t last_admitted_count_ = 0;
  std::optional<std::uint64_t> stalled_dispatched_count_;  // inbox_dispatched_count at the last stall.
  Sample sample_;
  Duration last_delay_{};  // Of the last sample, up to a second.
  TimePoint progress_at_;
  TimePoint refused_at_;
  State state_ = State::open;
  bool is_enforced_ = false;  // Since it was open, a sample has taken twice the target delay.
  bool has_refusal_ = false;
};

}  // namespace seqlink::flow
