#include "session/dial_scheduler.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {

DialScheduler::DialScheduler(Dialer& host, std::minstd_rand& random, std::shared_ptr<DialSpread> spread)
    : host_(host), random_(random), spread_(std::move(spread)) {
  ++spread_->peer_count;
}

Duration DialScheduler::get_window() const {
  return std::clamp(spread_->window_per_peer * spread_->peer_count.load(), DialSpread::kMinWindow,
                    DialSpread::kMaxWindow);
}

Duration DialScheduler::draw_backoff() {
  const Duration limit = is_idle_ ? std::max(kMaxBackoff, get_window()) : kMaxBackoff;
  const Duration backoff =
      std::min<Duration>(limit, std::chrono::milliseconds(5 << std::min(failure_count_, 10U)));
  return backoff / 2 + draw_duration(backoff / 2);
}

Duration DialScheduler::draw_idle_delay(Side side) {
  if (side == Side::opening) return {};
  const Duration window = get_window();
  const Duration spread = window - DialSpread::kMinWindow;
  if (side == Side::first) return draw_duration(spread * 3 / 4);
  return window * 3 / 4 + draw_duration(window / 4) +
         (side == Side::last ? spread * 5 / 4 : Duration::zero());
}

// It needs no connect, and costs a small part of a redial.
Duration DialScheduler::draw_reopening_delay(Side side) {
  return side == Side::first ? draw_duration((get_window() - DialSpread::kMinWindow) / 16)
                             : draw_idle_delay(side);
}

std::optional<DialedConnection> DialScheduler::request_dial(Side side, bool has_waiting_message) {
  const bool is_urgent = has_waiting_message || max_delay_ == Duration::zero();
  // A first message expedites a dial, but never shortens a backoff below kMaxBackoff.
  if (!is_enabled_ || (is_dialing_ && !is_outdated_ && !(is_idle_ && is_urgent))) return std::nullopt;
  is_idle_ = !is_urgent && (failure_count_ == 0 || (is_successor_awaited_ && get_window() > kMaxBackoff));
  std::optional<DialedConnection> dialed;
  if (failure_count_ > 0) {
    host_.start_dial(is_repeating_attempt_ ? Duration::zero() : draw_backoff(), is_urgent);
  } else if (is_urgent) {
    dialed = host_.dial_now();
  } else {
    host_.start_dial(std::min(max_delay_, draw_idle_delay(side)), false);
  }
  is_dialing_ = true;
  is_outdated_ = false;
  return dialed;
}

void DialScheduler::cancel_dial() {
  if (std::exchange(is_dialing_, false)) host_.cancel_dial();
}

void DialScheduler::set_enabled(bool is_enabled) {
  cancel_dial();
  is_enabled_ = is_enabled;
  reset_backoff();
}

void DialScheduler::handle_dial_failure() {
  is_dialing_ = false;
  increase_backoff();
}

void DialScheduler::handle_unknown_secret() {
  if (std::exchange(is_repeating_attempt_, true)) return increase_backoff();
  limit_delay(Duration(1));
}

void DialScheduler::handle_peer_exit(bool can_peer_dial) {
  constexpr unsigned kMinFailureCount = 6;  // A delay of 160 to 320 ms.
  failure_count_ = std::max(failure_count_, kMinFailureCount);
  is_successor_awaited_ = can_peer_dial;
}

}  // namespace seqlink::session
