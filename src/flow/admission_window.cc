#include "flow/admission_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;

constexpr double kMinLimit = 2;
// Each sample adds this, so that sessions which share a queue converge to equal limits.
constexpr double kLimitIncrement = 0.25;
constexpr double kCapFactor = 1.125;
constexpr double kMaxCapMargin = 8;
// What a waiting sender may queue, in target delays. Its thread and the reports add delays of their own,
// during which the peer must not run out of messages.
constexpr int kWaiterTargetCount = 2;
// The delay of a loop that shares its core varies a hundredfold, so one short sample must not add much.
constexpr double kMaxGrowthFactor = 1.25;
constexpr double kStallGrowthFactor = 4;
// A stall adds this part of what the peer would have handled, so its backlog drains in that part of its time.
constexpr double kStallRateFraction = 0.5;
// The rate may be that of other work than the batch for which the peer waits.
constexpr double kMinStallGrowthFactor = 1.125;
// While the backlog of a stopped peer drains, the waiters get the rest of the peer's rate.
constexpr double kOutageDrainFraction = 0.2;
constexpr Duration kBatchLimitLifetime = 60s;
// Without a refusal, or without progress.
constexpr Duration kLimitTimeout = 1s;
// A loop that is far behind serves a session only every few seconds, which must not look like a stall.
constexpr int kDelaysPerStall = 8;
// A stall at the start of a later burst: a first message has none of its own session ahead of it. The two
// timeouts and the bounds of the limit let a batch of 10,000 arrive within 3 s, and bound a worker's stall.
constexpr int kDelaysPerBurstStall = 2;
constexpr Duration kMinFirstBurstTimeout = 700ms;
constexpr Duration kBurstTimeout = 450ms;
constexpr double kMinBurstLimit = 256;
constexpr double kMaxBurstLimit = 16'384;
// A sender gets one message through this often, also while the long backlog of an outage drains.
constexpr Duration kMaxRefusalDuration = 3s;
// TCP's estimate includes the acknowledgements that a busy peer's kernel has delayed.
constexpr Duration kAckDelay = 20ms;
// A longer one is a queue that grows without bound, in which handshakes would time out.
constexpr Duration kMaxPathDelay = 1s;
// A dense overload keeps each session at a few messages, and late. That must not look like another cause.
constexpr double kMinEvidenceCount = 12;
// A loop's queue_wait is the time of its handlers. With reads and writes, a round takes up to this many times
// as long.
constexpr int kRoundTimeFactor = 8;
// And if the same load keeps many loops waiting for one CPU, this many times.
constexpr int kSharedRoundTimeFactor = 256;
constexpr Duration kMaxLearnedDelay = 2s;
// The time constant with which a learned delay is forgotten.
constexpr Duration kLearnedDelayLifetime = 60s;
// An inbox can be full of messages that answer nothing. They slow this sender to no less than this part of
// their own rate.
constexpr double kMinCompletionsPerDispatch = 1.0 / 32;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

AdmissionWindow::AdmissionWindow(const Position& position, Duration target_delay, TimePoint now)
    : target_delay_(target_delay),
      position_(position),
      completed_count_(position.peer_dispatched_count),
      throughput_(now),
      writable_at_(now) {
  position_.accepted_count = completed_count_;
}

bool AdmissionWindow::is_busy() const {
  return throughput_.get_rate() * to_seconds(kToleratedTargetCount * target_delay_) >= kMinSampledCount;
}

// A message can need one round trip for its credit, and one for itself.
void AdmissionWindow::set_round_trip_time(Duration time, TimePoint now) {
  const Duration delay = std::clamp(2 * (time - kAckDelay), Duration::zero(), kMaxPathDelay);
  const bool is_much_longer = delay - std::exchange(path_delay_, delay) > target_delay_;
  // The cap was for a shorter path, and the growth since then is no overload.
  if (state_ == State::capped && is_much_longer) state_ = State::open;
  round_trip_measured_at_ = now;
}

void AdmissionWindow::update_window(const Position& position, TimePoint now) {
  if (get_backlog_count() == 0) {
    // What follows a pause of the sender is another burst.
    if (state_ == State::capped && now - progress_at_ >= target_delay_ &&
        count_outstanding_messages(position_.accepted_count) < kMinSampledCount)
      state_ = State::open;
    if (position.accepted_count > position_.accepted_count) progress_at_ = now;
  }
  sample_.max_outstanding_count =
      std::max(sample_.max_outstanding_count, count_outstanding_messages(position.accepted_count));
  // An earlier message has already waited for an unknown time, so its sample would look too short.
  const bool has_new_message = position.accepted_count > position_.accepted_count;
  update_refusal(position, now);
  const std::uint64_t previous_count = completed_count_;
  const bool was_peer_stopped = position_.is_peer_stopped;
  const bool has_confirmation = position.confirmed_count > position_.confirmed_count;
  const bool has_progress = advance_position(position);
  throughput_.record_completions(completed_count_ - previous_count, now);
  update_burst(has_progress, now);
  update_outage(was_peer_stopped, completed_count_ - previous_count, now);
  if (has_progress) {
    const Duration gap = now - std::max(progress_at_, sample_.started_at);
    sample_.max_gap = std::max(sample_.max_gap, gap);
    progress_at_ = now;
    // Nothing of this session was ahead of its first message.
    if (!std::exchange(has_moved_, true) && has_sample()) waiter_base_delay_ = now - sample_.started_at;
    if (has_sample()) update_sample(gap, now);
  } else if (has_waiter_ && has_confirmation) {
    progress_at_ = now;  // The peer's worker runs, on messages that it has reported as dispatched.
  } else if ((!is_open() || has_waiter_) && get_backlog_count() > 0) {
    if (now - progress_at_ >= get_stall_timeout()) handle_stall(now);
  }
  if (is_limited()) update_limited_state(now);
  const std::uint64_t outstanding_count = count_outstanding_messages(position.accepted_count);
  if (state_ == State::capped && queue_state_ && queue_state_->is_draining)
    limit_ = std::max(limit_, kCapFactor * static_cast<double>(outstanding_count) + kMaxCapMargin);
  if (has_sample() || !has_new_message || get_backlog_count() == 0) return;
  if (!is_open() || has_waiter_ ||
      (outstanding_count >= kMinSampledCount && now - sample_.started_at >= target_delay_ / 4))
    sample_ = {position.accepted_count, outstanding_count, now, outstanding_count, completed_count_};
}

void AdmissionWindow::update_refusal(const Position& position, TimePoint now) {
  const bool is_overdue = has_refusal_ && now - writable_at_ >= kMaxRefusalDuration;
  if (is_overdue) last_admitted_count_ = 0;
  if (is_overdue || !has_refusal_) writable_at_ = now;
  sample_.has_memory_refusal |= position.has_memory_refusal;
  if (!is_limited() || !(has_refusal_ || position.has_memory_refusal || is_full(position.accepted_count)))
    return;
  refused_at_ = now;
  last_refused_count_ = position.accepted_count;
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

void AdmissionWindow::update_sample(Duration gap, TimePoint now) {
  const Duration delay = std::max(now - sample_.started_at, Duration(1));
  reported_delay_ =
      std::max(std::min(get_idle_gap(kSharedRoundTimeFactor), kMaxPathDelay), get_service_time());
  const bool is_late = delay > (is_limited() ? get_base_delay() : get_max_base_delay()) + target_delay_ ||
                       (has_dispatch_queue() && delay > target_delay_);
  const bool is_complete = completed_count_ >= sample_.end_count;
  update_waiter_limit(delay, is_complete, now);
  // A peer that has stopped reports its last progress only with its next record. So after a gap, one step
  // shows no queue.
  if (is_late && !std::exchange(sample_.has_late_progress, true) && is_open() && !is_complete &&
      gap > target_delay_)
    return;
  if (is_late && !is_limited()) {
    // The margin is for the noise of small counts. Summed over many sessions it is seconds of work, so it
    // shrinks as the evidence grows.
    const double margin = kMaxCapMargin * to_seconds(get_timely_delay()) / to_seconds(delay);
    const double cap = kCapFactor * static_cast<double>(sample_.max_outstanding_count) + margin;
    limit_ = is_open() ? cap : std::min(limit_, cap);
    if (std::exchange(state_, State::capped) == State::open) last_admitted_count_ = position_.accepted_count;
  }
  if ((is_late || is_complete) && (is_limited() || !sample_.has_stalled_waiter))
    last_delay_ = std::min(delay, kLimitTimeout);
  if (!is_complete) return;
  sample_.end_count = 0;
  if (delay <= target_delay_) learned_delay_ -= learned_delay_ / 8;
  if (state_ == State::capped && !is_late) state_ = State::open;
  if (is_limited() && refused_at_ >= sample_.started_at) update_limit(delay);
  if (state_ != State::capped || delay < get_tolerated_delay() || !is_held_by_memory()) return;
  start_limiting();
  refused_at_ = now;
  last_refused_count_ = position_.accepted_count;
}

// A session is served in bursts both by a loop that waits for a CPU and by one that is busy with other
// sessions. Only the second has a queue.
Duration AdmissionWindow::get_idle_gap(int round_time_factor) const {
  return queue_state_ ? sample_.max_gap - round_time_factor * queue_state_->queue_wait : Duration::zero();
}

Duration AdmissionWindow::get_service_time() const {
  return queue_state_ ? std::min(queue_state_->service_time, kMaxLearnedDelay) : Duration::zero();
}

bool AdmissionWindow::has_dispatch_queue() const {
  return queue_state_ && queue_state_->dispatch_wait > target_delay_;
}

// A delay that stays although the backlog has shrunk is no queue. The estimate falls while a queue exists, so
// one that a stall or a slower peer has raised does not last.
void AdmissionWindow::update_waiter_base(Duration delay) {
  const auto count = static_cast<double>(sample_.initial_outstanding_count);
  const Duration allowed_delay = get_waiter_delay();
  const bool is_unchanged = waiter_cut_ && delay >= waiter_cut_->delay * 9 / 10;
  // One session's cut does not shorten a queue that the other sessions keep.
  const bool has_shared_queue =
      queue_state_ && queue_state_->queue_wait > 2 * queue_state_->service_time + delay / 4;
  if (is_unchanged && !has_shared_queue && count <= std::max(kMinLimit, 0.75 * waiter_cut_->count)) {
    waiter_base_delay_ = std::min(delay, waiter_cut_->delay);
    waiter_limit_ = std::max(waiter_limit_, std::exchange(waiter_cut_, std::nullopt)->count);
    return;
  }
  if (delay <= allowed_delay) {
    waiter_cut_.reset();
  } else if (!is_unchanged) {
    waiter_cut_ = {count, delay};
  }
  if (delay >= allowed_delay * 9 / 10 || sample_.has_memory_refusal)
    waiter_base_delay_ -= waiter_base_delay_ / 4;
}

// An application that releases whole batches needs the limit that a stall has raised, however long that took.
// With a long base delay, a fixed allowance would raise the limit by only a few percent for each sample.
Duration AdmissionWindow::get_waiter_delay() const {
  const Duration base_delay = std::max({path_delay_, get_idle_gap(kRoundTimeFactor), waiter_base_delay_});
  return base_delay + std::max(kWaiterTargetCount * target_delay_, base_delay / 2);
}

void AdmissionWindow::update_waiter_limit(Duration delay, bool is_complete, TimePoint now) {
  if (sample_.has_stalled_waiter) return;
  if (is_complete && last_waiter_count_ > sample_.initial_completed_count) update_waiter_base(delay);
  const Duration allowed_delay = get_waiter_delay();
  const double rate =
      static_cast<double>(completed_count_ - sample_.initial_completed_count) / to_seconds(delay);
  const double timely_count = rate * to_seconds(allowed_delay);
  if (has_waiter_ && delay > target_delay_ && sample_.max_gap <= delay * 2 / 3) waiter_rate_ = rate;
  if (delay > allowed_delay) {
    waiter_limit_ =
        std::max({kMinLimit, timely_count, now < waiter_stall_.kept_until ? waiter_stall_.limit : 0});
  } else if (is_complete) {
    // A small sample shows only a lower bound of the rate, and other sessions may take their part of it.
    const double max_count = kStallGrowthFactor * static_cast<double>(sample_.max_outstanding_count);
    const bool is_long_base =
        allowed_delay > 2 * kWaiterTargetCount * target_delay_ && delay <= allowed_delay * 3 / 4;
    const double min_count = is_long_base ? 2 * static_cast<double>(sample_.initial_outstanding_count) : 0;
    waiter_limit_ = std::max({waiter_limit_, min_count, std::min(timely_count, max_count)});
  }
}

// A backlog that the memory limits keep from growing would never reach its cap. Unlike that of an outage, it
// is large both at the start and at the end of a sample.
bool AdmissionWindow::is_held_by_memory() const {
  const std::uint64_t count =
      std::min(sample_.initial_outstanding_count, count_outstanding_messages(position_.accepted_count));
  return sample_.has_memory_refusal && 2 * count >= sample_.max_outstanding_count;
}

void AdmissionWindow::start_limiting() {
  const double factor = std::min(0.5, to_seconds(get_timely_delay()) / to_seconds(last_delay_));
  limit_ = std::max(kMinLimit, get_limit() * factor);
  excess_delay_ = {};
  state_ = State::limited;
}

void AdmissionWindow::update_limit(Duration delay) {
  const bool has_higher_base = update_learned_delay(delay);
  const auto max_outstanding_count = static_cast<double>(sample_.max_outstanding_count);
  const double timely_seconds = to_seconds(get_timely_delay());
  const double ratio = timely_seconds / to_seconds(delay);
  // The next sample still waits in the queue that the previous limit has allowed. The square root damps that.
  const double factor = ratio > 0.5 ? std::min(std::sqrt(ratio), kMaxGrowthFactor) : ratio;
  // A sample that began before the last cut has measured the larger count.
  limit_ = ratio < 1 ? std::min(limit_, max_outstanding_count * factor) : limit_ * factor;
  limit_ = std::max(kMinLimit, limit_ + kLimitIncrement);
  // By Little's law, the recent throughput completes this many messages in time.
  const double timely_count = throughput_.get_rate() * timely_seconds;
  if (has_higher_base) {
    limit_ = std::max(limit_, timely_count);
  } else if (limit_ > kStallGrowthFactor * (max_outstanding_count + kMinSampledCount)) {
    state_ = State::open;  // Only the memory limits have refused.
  } else if (ratio >= 1) {
    limit_ = std::max(limit_, std::min(timely_count, max_outstanding_count * ratio));
  }
}

// In a queue, a limit below the earlier throughput's need makes messages timely, as soon as the sessions that
// share the queue have cut their limits too. One late sample can precede that, so it never suffices. A
// session with only a few messages in flight gives no evidence.
bool AdmissionWindow::update_learned_delay(Duration delay) {
  learned_delay_ = std::chrono::duration_cast<Duration>(
      learned_delay_ * std::exp(-to_seconds(delay) / to_seconds(kLearnedDelayLifetime)));
  const Duration timely_delay = get_timely_delay();
  const Duration excess = delay - timely_delay * 5 / 4;
  const bool is_limit_low =
      1.5 * limit_ + kMinEvidenceCount <= throughput_.get_peak_rate() * to_seconds(timely_delay);
  if (excess > Duration::zero() && !is_limit_low) return false;
  excess_delay_ = std::max(Duration::zero(), excess_delay_ + std::min(excess, 2 * target_delay_));
  if (excess_delay_ <= 2 * target_delay_) return false;
  excess_delay_ = {};
  // Such a delay varies widely, so one sample would often understate it.
  learned_delay_ = std::max((kToleratedTargetCount - 1) * target_delay_, std::min(delay, kMaxLearnedDelay));
  return true;
}

void AdmissionWindow::update_limited_state(TimePoint now) {
  const bool has_queue = last_delay_ > get_timely_delay() && get_backlog_count() > 0;
  const auto admitted_count = static_cast<double>(position_.accepted_count - last_refused_count_);
  if (now - refused_at_ >= kLimitTimeout + last_delay_ && !has_queue) {
    state_ = State::open;
  } else if (admitted_count > 2 * (limit_ + kMinSampledCount) && last_delay_ <= target_delay_ / 8) {
    // Otherwise a short pause in each second would keep the limit. While a shared queue remains, the larger
    // backlog that a cap tolerates would only lengthen it.
    state_ = State::capped;
  }
}

// A loop that is faster than its peer waits again at once. One that lacks CPU time during a stall does not,
// but then its backlog remains. A peer may confirm the first messages of a batch promptly, such as a header.
void AdmissionWindow::update_burst(bool has_progress, TimePoint now) {
  if (has_progress && burst_started_at_ && now - *burst_started_at_ >= target_delay_)
    burst_started_at_.reset();
  if (has_progress && was_waiting_) paced_rate_ = waiter_rate_ > 0 ? waiter_rate_ : throughput_.get_rate();
  if (!has_waiter_ && !position_.has_peer_refusal) return;
  if (last_wait_ && !was_waiting_ && now - last_wait_->updated_at >= target_delay_ &&
      completed_count_ >= last_wait_->accepted_count) {
    burst_started_at_ = now;
    has_burst_stall_ = false;
  }
  last_wait_ = {position_.accepted_count, now};
}

void AdmissionWindow::update_outage(bool was_peer_stopped, std::uint64_t completion_count, TimePoint now) {
  const auto count = static_cast<double>(count_outstanding_messages(position_.accepted_count));
  if ((was_peer_stopped || position_.is_peer_stopped) && !is_paced()) {
    outage_count_ = count;
  } else if (position_.is_peer_stopped) {
    outage_count_ += paced_rate_ * to_seconds(now - (was_peer_stopped ? outage_updated_at_ : progress_at_));
  } else {
    outage_count_ =
        std::clamp(outage_count_ - kOutageDrainFraction * static_cast<double>(completion_count), 0.0, count);
  }
  outage_updated_at_ = now;
}

bool AdmissionWindow::may_start_batch() const { return burst_started_at_ && waiter_limit_ < kMaxBurstLimit; }

// An application that has released nothing yet may first need all of the messages.
Duration AdmissionWindow::get_stall_timeout() const {
  if (!has_moved_) return target_delay_;
  const Duration timeout = kLimitTimeout + kDelaysPerStall * last_delay_;
  if (is_limited() || !has_waiter_) return timeout;
  if (!may_start_batch()) return std::min(timeout, kMaxRefusalDuration);
  if (has_burst_stall_) return kBurstTimeout;
  return std::clamp(target_delay_ + kDelaysPerBurstStall * last_delay_, kMinFirstBurstTimeout,
                    kMaxRefusalDuration);
}

void AdmissionWindow::handle_stall(TimePoint now) {
  if (has_waiter_ && !position_.is_peer_stopped) raise_waiter_limit(now);
  progress_at_ = now;
  if (!has_refusal_) state_ = State::open;
  last_delay_ = {};
  record_inbox_stall();
  limit_ = kStallGrowthFactor *
           std::max(limit_, static_cast<double>(count_outstanding_messages(position_.accepted_count)));
}

void AdmissionWindow::raise_waiter_limit(TimePoint now) {
  const double count = std::max(
      1.0, static_cast<double>(count_outstanding_messages(position_.accepted_count)) - outage_count_);
  const double added_count = kStallRateFraction * waiter_rate_ * to_seconds(now - progress_at_);
  const double limit = waiter_rate_ > 0
                           ? std::max(kMinStallGrowthFactor * count, count + added_count) + kMinLimit
                           : kStallGrowthFactor * count;
  has_burst_stall_ = may_start_batch();
  waiter_limit_ =
      has_burst_stall_ ? std::clamp(kStallGrowthFactor * count, kMinBurstLimit, kMaxBurstLimit) : limit;
  const auto moved_count = static_cast<double>(completed_count_ - waiter_stall_.completed_count);
  if (now < waiter_stall_.kept_until) {
    // The kept limit has neither prevented nor ended this stall, so the peer waits for no batch.
    waiter_stall_.kept_until = now;
    waiter_stall_.refuted_until = now + kBatchLimitLifetime;
  } else if (moved_count > 0 && moved_count <= kStallGrowthFactor * waiter_stall_.limit &&
             count < waiter_stall_.limit && now >= waiter_stall_.refuted_until) {
    waiter_limit_ = std::max(waiter_limit_, waiter_stall_.limit);
    waiter_stall_.kept_until = now + kBatchLimitLifetime;
  }
  waiter_stall_.limit = waiter_limit_;
  waiter_stall_.completed_count = completed_count_;
  sample_.has_stalled_waiter = true;
  has_waiter_turn_ = true;  // The added room can be within the hysteresis of try_end_refusal.
}

Duration AdmissionWindow::get_tolerated_delay() const {
  return get_max_base_delay() + kToleratedTargetCount * target_delay_;
}

Duration AdmissionWindow::get_max_base_delay() const {
  return std::max(get_base_delay(), (has_dispatch_queue() ? 1 : kServiceTimeFactor) * get_service_time());
}

double AdmissionWindow::get_limit() const {
  return is_limited() ? limit_ : std::max(limit_, throughput_.get_rate() * to_seconds(get_tolerated_delay()));
}

// Replies and forwards are in the backlog too, but are never refused. They cannot starve new messages,
// because one of those is always admitted.
bool AdmissionWindow::has_room(std::uint64_t accepted_count) const {
  return is_open() || last_admitted_count_ <= completed_count_ ||
         static_cast<double>(count_outstanding_messages(accepted_count)) < get_limit();
}

bool AdmissionWindow::try_admit_message(std::uint64_t accepted_count) {
  if (has_room(accepted_count)) {
    last_admitted_count_ = accepted_count + 1;
    has_waiter_turn_ = is_limited();
    return true;
  }
  if (!is_limited()) start_limiting();
  last_refused_count_ = accepted_count;
  has_refusal_ = true;
  return false;
}

bool AdmissionWindow::has_room_for_waiter(std::uint64_t accepted_count, double limit_factor) const {
  const double limit = is_limited() ? std::min(waiter_limit_, limit_ / 2) : waiter_limit_;
  return has_waiter_turn_ || last_waiter_count_ <= completed_count_ ||
         (position_.is_peer_stopped && !is_paced()) ||
         static_cast<double>(count_outstanding_messages(accepted_count)) <
             limit_factor * limit + outage_count_;
}

bool AdmissionWindow::try_admit_waiter(std::uint64_t accepted_count) {
  if (!has_room_for_waiter(accepted_count, 1)) {
    has_waiter_ = true;
    return false;
  }
  last_waiter_count_ = accepted_count + 1;
  has_waiter_turn_ = false;
  return true;
}

// The hysteresis lets a waiting sender with a large limit retry with many messages. Any other one must be
// told of all room, which senders that do not wait for the event would otherwise keep filled.
bool AdmissionWindow::try_end_refusal() {
  const bool has_wait_ended = has_waiter_ && has_room_for_waiter(position_.accepted_count, 7.0 / 8) &&
                              std::exchange(has_waiter_, false);
  was_waiting_ = has_waiter_ || position_.has_peer_refusal;
  return (has_room(position_.accepted_count) && std::exchange(has_refusal_, false)) || has_wait_ended;
}

}  // namespace seqlink::flow
