#include "messenger/stall_timer.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include "common/assert.h"
#include "common/result.h"

namespace seqlink::detail {

Result<FileDescriptor> StallTimer::create_descriptor() {
  auto descriptor =
      FileDescriptor::create_close_on_fork([] { return ::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC); });
  if (!descriptor) return make_system_error("timerfd_create");
  return descriptor;
}

void StallTimer::begin_phase(TimePoint now) {
  const bool is_close = now - std::exchange(last_phase_at_, now) < 2 * kInterval;
  close_phase_count_ = is_close ? close_phase_count_ + 1 : 0;
  if (expires_at_.load(std::memory_order_relaxed) < now + kInterval) set_expiry(now + 2 * kInterval);
}

void StallTimer::end_phase() {
  // After more, the next phase probably postpones the timer before it expires. An idle loop has this many for
  // a request and its answer.
  constexpr std::uint64_t kMaxIdlePhaseCount = 3;
  if (close_phase_count_ <= kMaxIdlePhaseCount) set_expiry({});
}

void StallTimer::wake_waiter() { set_expiry(Clock::now()); }

void StallTimer::set_expiry(TimePoint expires_at) {
  expires_at_ = expires_at;
  const std::int64_t nanoseconds = std::chrono::nanoseconds(expires_at.time_since_epoch()).count();
  const itimerspec time{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  const int status = ::timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &time, nullptr);
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
}

void StallTimer::wait_for_expiry() const {
  std::uint64_t expiry_count = 0;
  // The second condition skips an expiry that a new phase has postponed since.
  while (::read(descriptor_.get(), &expiry_count, sizeof(expiry_count)) < 0 ||
         Clock::now() < expires_at_.load()) {
  }
}

}  // namespace seqlink::detail
