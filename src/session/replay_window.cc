#include "session/replay_window.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {

void ReplayWindow::release_batch(Member& member) {
  if (member.state_ == Member::State::waiting) waiting_.erase(member.waiting_position_);
  if (member.state_ == Member::State::started) started_.erase(member.started_position_);
  member.state_ = Member::State::idle;
  in_flight_bytes_ -= std::exchange(member.batch_bytes_, 0);
}

// A late batch leaves the window, so that a stuck peer does not stop the replay to others.
void ReplayWindow::release_late_batches(TimePoint now) {
  while (!started_.empty() && now >= started_.begin()->first) {
    Member& member = *started_.begin()->second;
    ++shrink_count_;
    // Single late batches are lost packets. If all are late, a queue delays them, and each session backs off
    // by itself. The queue may be in the other direction, so a smaller window could leave this one idle.
    constexpr std::size_t kMaxSingleCount = 2;
    const std::size_t min_bytes =
        ++late_batch_count_ <= kMaxSingleCount ? kMinBatchBytes : kInitialWindowBytes;
    const std::size_t previous_bytes = window_bytes_;
    window_bytes_ = std::max(window_bytes_, min_bytes + member.batch_bytes_) - member.batch_bytes_;
    member.late_bytes_ = member.batch_bytes_;
    member.shrunk_bytes_ = previous_bytes - std::min(previous_bytes, window_bytes_);
    release_batch(member);
  }
}

void ReplayWindow::grant_batches() {
  while (!waiting_.empty() && in_flight_bytes_ < window_bytes_) grant_batch(*waiting_.front());
}

void ReplayWindow::grant_batch(Member& member) {
  waiting_.erase(member.waiting_position_);
  member.state_ = Member::State::granted;
  member.batch_bytes_ = std::max(kMinBatchBytes, window_bytes_ / std::max(member_count_, kInitialBatchCount));
  in_flight_bytes_ += member.batch_bytes_;
  member.on_batch_granted_();
}

ReplayWindow::Member::Member(ReplayWindow& window, std::function<void()> on_batch_granted)
    : window_(window), on_batch_granted_(std::move(on_batch_granted)) {
  const MutexLock lock(window_.mutex_);
  if (window_.member_count_++ > 0) return;
  // What an earlier replay measured is outdated.
  window_.window_bytes_ = kInitialWindowBytes;
  window_.late_batch_count_ = 0;
  window_.typical_duration_ = {};
  window_.shrink_count_ = 0;
}

ReplayWindow::Member::~Member() {
  const MutexLock lock(window_.mutex_);
  --window_.member_count_;
  window_.release_batch(*this);
  window_.grant_batches();
}

void ReplayWindow::Member::request_batch() {
  const MutexLock lock(window_.mutex_);
  if (bypass_bytes_ > 0) {
    state_ = State::granted;
    return on_batch_granted_();
  }
  state_ = State::waiting;
  waiting_position_ = window_.waiting_.insert(window_.waiting_.end(), this);
  window_.grant_batches();
}

void ReplayWindow::Member::force_batch() {
  const MutexLock lock(window_.mutex_);
  if (state_ == State::waiting) window_.grant_batch(*this);
}

std::size_t ReplayWindow::Member::start_batch(TimePoint deadline) {
  const MutexLock lock(window_.mutex_);
  if (state_ != State::granted) return 0;
  if (bypass_bytes_ > 0) {
    state_ = State::idle;
    return bypass_bytes_;
  }
  state_ = State::started;
  started_position_ = window_.started_.emplace(deadline, this);
  return batch_bytes_;
}

void ReplayWindow::Member::set_written_bytes(std::size_t bytes) {
  const MutexLock lock(window_.mutex_);
  if (state_ != State::started) return;
  window_.in_flight_bytes_ += bytes;
  window_.in_flight_bytes_ -= std::exchange(batch_bytes_, bytes);
  window_.grant_batches();
}

// A session that is much faster than the others does not share their bottleneck, and must not wait for them.
void ReplayWindow::Member::update_bypass(Duration duration) {
  Duration& typical = window_.typical_duration_;
  std::shift_right(recent_durations_.begin(), recent_durations_.end(), 1);
  recent_durations_[0] = duration;
  // The minimum ignores lost packets, which would make every other batch on the same link look fast.
  if (bypass_bytes_ == 0) typical += (std::ranges::min(recent_durations_) - typical) / 16;
  if (4 * duration < typical) {
    bypass_bytes_ = 2 * std::max(bypass_bytes_, kMinBatchBytes);
  } else if (2 * duration >= typical) {
    bypass_bytes_ = bypass_bytes_ > kMinBatchBytes ? bypass_bytes_ / 2 : 0;
  }
}

void ReplayWindow::Member::finish_batch(TimePoint now, Duration duration, bool has_arrived_in_time) {
  // After slow start, the window is stable when about 3% of the batches are late. At 11%, some connection
  // loses the same packet often enough to time out.
  constexpr std::size_t kGrowthDivisor = 32;
  const MutexLock lock(window_.mutex_);
  update_bypass(duration);
  window_.release_late_batches(now);
  std::size_t timely_bytes = batch_bytes_;
  if (const std::size_t late_bytes = std::exchange(late_bytes_, 0); late_bytes > 0 && has_arrived_in_time) {
    timely_bytes = late_bytes;
    window_.window_bytes_ += shrunk_bytes_;
    --window_.shrink_count_;
  }
  if (state_ == State::started) window_.late_batch_count_ = 0;
  window_.window_bytes_ += window_.shrink_count_ == 0 ? timely_bytes : timely_bytes / kGrowthDivisor;
  window_.release_batch(*this);
  window_.grant_batches();
}

void ReplayWindow::Member::handle_tick(TimePoint now) {
  const MutexLock lock(window_.mutex_);
  window_.release_late_batches(now);
  window_.grant_batches();
}

}  // namespace seqlink::session
