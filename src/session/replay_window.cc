#include "session/replay_window.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {

void ReplayWindow::release_turn(Member& member) {
  if (member.state_ == Member::State::waiting) waiting_.erase(member.waiting_position_);
  if (member.state_ == Member::State::started) started_.erase(member.started_position_);
  member.state_ = Member::State::idle;
  in_flight_bytes_ -= std::exchange(member.turn_bytes_, 0);
}

// A late turn leaves the window, so that a stuck peer does not stop the replay to others.
void ReplayWindow::release_late_turns(TimePoint now) {
  while (!started_.empty() && now >= started_.begin()->first) {
    Member& member = *started_.begin()->second;
    is_in_slow_start_ = false;
    // Single late turns are lost packets. If all are late, a queue delays them, and each session backs off by
    // itself. The queue may be in the other direction, so a smaller window could leave this one idle.
    constexpr std::size_t kMaxSingleCount = 2;
    const std::size_t min_bytes = ++late_turn_count_ <= kMaxSingleCount ? kMinTurnBytes : kInitialWindowBytes;
    window_bytes_ = std::max(window_bytes_, min_bytes + member.turn_bytes_) - member.turn_bytes_;
    release_turn(member);
  }
}

void ReplayWindow::grant_turns() {
  while (!waiting_.empty() && in_flight_bytes_ < window_bytes_) grant_turn(*waiting_.front());
}

void ReplayWindow::grant_turn(Member& member) {
  waiting_.erase(member.waiting_position_);
  member.state_ = Member::State::granted;
  member.turn_bytes_ = std::max(kMinTurnBytes, window_bytes_ / std::max(member_count_, kInitialTurnCount));
  in_flight_bytes_ += member.turn_bytes_;
  member.on_turn_granted_();
}

ReplayWindow::Member::Member(ReplayWindow& window, std::function<void()> on_turn_granted)
    : window_(window), on_turn_granted_(std::move(on_turn_granted)) {
  const std::lock_guard lock(window_.mutex_);
  if (window_.member_count_++ > 0) return;
  // What an earlier replay measured is outdated.
  window_.window_bytes_ = kInitialWindowBytes;
  window_.late_turn_count_ = 0;
  window_.typical_duration_ = {};
  window_.is_in_slow_start_ = true;
}

ReplayWindow::Member::~Member() {
  const std::lock_guard lock(window_.mutex_);
  --window_.member_count_;
  window_.release_turn(*this);
  window_.grant_turns();
}

void ReplayWindow::Member::request_turn() {
  const std::lock_guard lock(window_.mutex_);
  if (bypass_bytes_ > 0) {
    state_ = State::granted;
    return on_turn_granted_();
  }
  state_ = State::waiting;
  waiting_position_ = window_.waiting_.insert(window_.waiting_.end(), this);
  window_.grant_turns();
}

void ReplayWindow::Member::force_turn() {
  const std::lock_guard lock(window_.mutex_);
  if (state_ == State::waiting) window_.grant_turn(*this);
}

std::size_t ReplayWindow::Member::start_turn(TimePoint deadline) {
  const std::lock_guard lock(window_.mutex_);
  if (state_ != State::granted) return 0;
  if (bypass_bytes_ > 0) {
    state_ = State::idle;
    return bypass_bytes_;
  }
  state_ = State::started;
  started_position_ = window_.started_.emplace(deadline, this);
  return turn_bytes_;
}

void ReplayWindow::Member::set_written_bytes(std::size_t bytes) {
  const std::lock_guard lock(window_.mutex_);
  if (state_ != State::started) return;
  window_.in_flight_bytes_ += bytes;
  window_.in_flight_bytes_ -= std::exchange(turn_bytes_, bytes);
  window_.grant_turns();
}

// A session that is much faster than the others does not share their bottleneck, and must not wait for them.
void ReplayWindow::Member::update_bypass(Duration duration) {
  Duration& typical = window_.typical_duration_;
  std::shift_right(recent_durations_.begin(), recent_durations_.end(), 1);
  recent_durations_[0] = duration;
  // The minimum ignores lost packets, which would make every other turn on the same link look fast.
  if (bypass_bytes_ == 0) typical += (std::ranges::min(recent_durations_) - typical) / 16;
  if (4 * duration < typical) {
    bypass_bytes_ = 2 * std::max(bypass_bytes_, kMinTurnBytes);
  } else if (2 * duration >= typical) {
    bypass_bytes_ = bypass_bytes_ > kMinTurnBytes ? bypass_bytes_ / 2 : 0;
  }
}

void ReplayWindow::Member::finish_turn(TimePoint now, Duration duration) {
  // After slow start, the window is stable when about 3% of the turns are late. At 11%, some connection loses
  // the same packet often enough to time out.
  constexpr std::size_t kGrowthDivisor = 32;
  const std::lock_guard lock(window_.mutex_);
  update_bypass(duration);
  window_.release_late_turns(now);
  if (state_ == State::started) window_.late_turn_count_ = 0;
  window_.window_bytes_ += window_.is_in_slow_start_ ? turn_bytes_ : turn_bytes_ / kGrowthDivisor;
  window_.release_turn(*this);
  window_.grant_turns();
}

void ReplayWindow::Member::handle_tick(TimePoint now) {
  const std::lock_guard lock(window_.mutex_);
  window_.release_late_turns(now);
  window_.grant_turns();
}

}  // namespace seqlink::session
