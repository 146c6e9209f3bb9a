#include "flow/admission_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::flow {
namespace {

constexpr double kMinLimit = 2;
// Each sample adds this, so that sessions which share a queue converge to equal limits.
constexpr double kLimitIncrement = 0.25;
constexpr double kCapFactor = 1.125;
constexpr double kCapMargin = 8;
// The delay of a loop that shares its core varies a hundredfold, so one short sample must not add much.
constexpr double kMaxGrowthFactor = 1.25;
constexpr double kStallGrowthFactor = 4;
// Without a refusal, or without progress.
constexpr Duration kLimitTimeout = std::chrono::seconds(1);
// A loop that is far behind serves a session only every few seconds, which must not look like a stall.
constexpr int kDelaysPerStall = 8;
// An inbox can be full of messages that answer nothing. They slow this sender to no less than this part of
// their own rate.
constexpr double kMinCompletionsPerDispatch = 1.0 / 32;

}  // namespace

void AdmissionWindow::update_window(const Position& position, Duration target_delay, TimePoint now) {
  if (get_backlog_count() == 0) {
    // What follows a pause of the sender is another burst.
    if (state_ == State::capped && now - progress_at_ >= target_delay) state_ = State::open;
    if (position.accepted_count > position_.accepted_count) progress_at_ = now;
  }
  sample_.max_outstanding_count =
      std::max(sample_.max_outstanding_count, count_outstanding_messages(position.accepted_count));
  // An earlier message has already waited for an unknown time, so its sample would look too short.
  const bool has_new_message = position.accepted_count > position_.accepted_count;
  // A backlog that the memory limits keep from growing would never reach its cap.
  if (is_enforced_ && (has_refusal_ || position.has_memory_refusal || is_full(position.accepted_count))) {
    state_ = State::limited;
    refused_at_ = now;
  }
  const bool is_overdue = has_sample() && now - sample_.started_at >= 2 * target_delay;
  if (advance_position(position)) {
    progress_at_ = now;
    if (has_sample()) update_sample(target_delay, now);
  } else if (!is_open() && get_backlog_count() > 0 &&
             now - progress_at_ >= kLimitTimeout + kDelaysPerStall * last_delay_) {
    handle_stall(now);
  }
  is_enforced_ = !is_open() && (is_enforced_ || is_overdue);
  const bool has_queue = last_delay_ > target_delay && get_backlog_count() > 0;
  if (is_limited() && now - refused_at_ >= kLimitTimeout + last_delay_ && !has_queue) state_ = State::open;
  const std::uint64_t outstanding_count = count_outstanding_messages(position.accepted_count);
  if (has_sample() || !has_new_message || get_backlog_count() == 0) return;
  if (!is_open() || (outstanding_count >= kMinSampledCount && now - sample_.started_at >= target_delay / 4))
    sample_ = {position.accepted_count, outstanding_count, now};
}

// Which messages of the inbox are answers is unknown, so they count as evenly spread over it.
bool AdmissionWindow::advance_position(const Position& position) {
  const Position previous = std::exchange(position_, position);
  const auto dispatch_count =
      static_cast<double>(position.inbox_dispatched_count - previous.inbox_dispatched_count);
  const double answers_per_message = answer_count_ / std::max(1.0, static_cast<double>(previous.inbox_count));
  answer_count_ -=
      std::min(answer_count_, dispatch_count * std::max(answers_per_message, kMinCompletionsPerDispatch));
  answer_count_ += static_cast<double>(position.peer_dispatched_count - previous.peer_dispatched_count);
  answer_count_ = std::min(answer_count_, static_cast<double>(position.inbox_count));
  // A blocked handler may wait for this sender.
  if (stalled_dispatched_count_ == position.inbox_dispatched_count) answer_count_ = 0;
  const std::uint64_t count = position.peer_dispatched_count - static_cast<std::uint64_t>(answer_count_);
  return count > std::exchange(completed_count_, std::max(completed_count_, count));
}

void AdmissionWindow::update_sample(Duration target_delay, TimePoint now) {
  const Duration delay = std::max(now - sample_.started_at, Duration(1));
  const bool is_late = delay > target_delay;
  const bool is_complete = completed_count_ >= sample_.end_count;
  const auto max_outstanding_count = static_cast<double>(sample_.max_outstanding_count);
  if (is_open() && is_late) {
    state_ = State::capped;
    limit_ = kCapFactor * max_outstanding_count + kCapMargin;
    last_admitted_count_ = position_.accepted_count;
  }
  if (is_late || is_complete) last_delay_ = std::min(delay, kLimitTimeout);
  if (!is_complete && delay < 2 * target_delay) return;
  sample_.end_count = 0;
  if (state_ == State::capped && !is_late) state_ = State::open;
  if (!is_limited() || refused_at_ < sample_.started_at) return;
  // The next sample still waits in the queue that the previous limit has allowed. The square root damps that.
  const double ratio = std::chrono::duration<double>(target_delay) / delay;
  const double factor = ratio > 0.5 ? std::min(std::sqrt(ratio), kMaxGrowthFactor) : ratio;
  if (is_late) limit_ = std::min(limit_, max_outstanding_count);
  limit_ = std::max(kMinLimit, limit_ * factor + kLimitIncrement);
  // Only the memory limits have refused.
  if (limit_ > kStallGrowthFactor * (max_outstanding_count + kMinSampledCount)) state_ = State::open;
}

void AdmissionWindow::handle_stall(TimePoint now) {
  progress_at_ = now;
  if (!has_refusal_) state_ = State::open;
  last_delay_ = {};
  stalled_dispatched_count_ = position_.inbox_dispatched_count;
  limit_ = kStallGrowthFactor *
           std::max(limit_, static_cast<double>(count_outstanding_messages(position_.accepted_count)));
}

// Replies and forwards are in the backlog too, but are never refused. They cannot starve new messages,
// because one of those is always admitted.
bool AdmissionWindow::has_room(std::uint64_t accepted_count, double limit) const {
  return !is_enforced_ || static_cast<double>(count_outstanding_messages(accepted_count)) < limit ||
         last_admitted_count_ <= completed_count_;
}

bool AdmissionWindow::try_admit_message(std::uint64_t accepted_count, Duration target_delay) {
  if (has_room(accepted_count, limit_)) {
    last_admitted_count_ = accepted_count + 1;
    return true;
  }
  if (std::exchange(state_, State::limited) == State::capped)
    limit_ = std::max(kMinLimit,
                      limit_ * std::min(0.5, std::chrono::duration<double>(target_delay) / last_delay_));
  has_refusal_ = true;
  return false;
}

// The hysteresis lets a sender with a large limit retry with many messages.
bool AdmissionWindow::try_end_refusal() {
  return has_room(position_.accepted_count, limit_ * 7 / 8) && std::exchange(has_refusal_, false);
}

}  // namespace seqlink::flow
