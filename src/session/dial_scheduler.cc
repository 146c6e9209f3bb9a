#include "session/dial_scheduler.h"

#include <algorithm>
#include <utility>

namespace seqlink::session {

void DialScheduler::request_dial(Duration max_delay, bool is_urgent) {
  // A first message expedites a dial, but never shortens a backoff.
  if (!is_enabled_ || (is_dialing_ && (is_urgent_ || !is_urgent || failure_count_ > 0))) return;
  if (failure_count_ > 0)
    max_delay = std::chrono::milliseconds(std::min(1000, 5 << std::min(failure_count_, 8U)));
  const Duration half_delay = max_delay / 2;
  is_dialing_ = true;
  is_urgent_ = is_urgent;
  host_.start_dial(half_delay + half_delay * static_cast<int>(random_() % 1024) / 1024, is_urgent);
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

void DialScheduler::skip_short_backoffs() {
  constexpr unsigned kMinFailureCount = 6;  // A delay of 160 to 320 ms.
  failure_count_ = std::max(failure_count_, kMinFailureCount);
}

}  // namespace seqlink::session
