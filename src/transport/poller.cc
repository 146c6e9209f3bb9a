#include "transport/poller.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "common/assert.h"
#include "common/result.h"

namespace seqlink::transport {

Result<Poller> Poller::create() {
  Poller poller;
  poller.epoll_ = FileDescriptor::create_close_on_fork([] { return ::epoll_create1(EPOLL_CLOEXEC); });
  poller.wake_event_ =
      FileDescriptor::create_close_on_fork([] { return ::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC); });
  poller.timer_ =
      FileDescriptor::create_close_on_fork([] { return ::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC); });
  if (!poller.epoll_ || !poller.wake_event_ || !poller.timer_) return make_system_error("create epoll");
  // Edge-triggered: each write or expiry reports one event, so the counters never have to be read.
  SEQLINK_RETURN_IF_ERROR(poller.add_descriptor(poller.wake_event_.get(), EPOLLIN | EPOLLET, nullptr));
  SEQLINK_RETURN_IF_ERROR(poller.add_descriptor(poller.timer_.get(), EPOLLIN | EPOLLET, nullptr));
  return poller;
}

Result<void> Poller::add_descriptor(int descriptor, std::uint32_t events, void* context) const {
  epoll_event event{events, {context}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
    return make_system_error("epoll_ctl");
  return {};
}

void Poller::modify_descriptor(int descriptor, std::uint32_t events, void* context) const {
  epoll_event event{events, {context}};
  const int status = ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event);
  SEQLINK_ASSERT(status == 0, "descriptor {} errno {}", descriptor, errno);
}

void Poller::remove_descriptor(int descriptor) const {
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Poller::wake_waiter() const { ::eventfd_write(wake_event_.get(), 1); }

void Poller::wake_waiter_at(TimePoint deadline) {
  deadline != TimePoint::min() && deadline > Clock::now() ? set_timer(deadline) : wake_waiter();
}

void Poller::set_timer(TimePoint deadline) {
  if (std::exchange(timer_deadline_, deadline) == deadline) return;
  const std::int64_t nanoseconds = std::chrono::nanoseconds(deadline.time_since_epoch()).count();
  const itimerspec time{.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
  const int status = ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &time, nullptr);
  SEQLINK_ASSERT(status == 0, "errno {}", errno);
}

std::span<const epoll_event> Poller::wait_for_events(Duration timeout) {
  const TimePoint now = Clock::now();
  return wait_for_events_until(now + std::clamp(timeout, Duration::zero(), TimePoint::max() - now));
}

std::span<const epoll_event> Poller::wait_for_events_until(TimePoint deadline) {
  const bool should_wait = deadline != TimePoint::min() && deadline > Clock::now();
  if (should_wait) set_timer(deadline);
  int count = 0;
  do {
    // SIGCONT interrupts the wait. Repeating it reads the sockets before any timer judges a peer.
    count =
        ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), should_wait ? -1 : 0);
  } while (count < 0 && errno == EINTR);
  SEQLINK_ASSERT(count >= 0, "errno {}", errno);
  const auto end = std::remove_if(events_.begin(), events_.begin() + count,
                                  [](const epoll_event& event) { return event.data.ptr == nullptr; });
  return {events_.begin(), end};
}

}  // namespace seqlink::transport
