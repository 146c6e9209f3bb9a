#include "busy_polling.h"

#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::datapath {
namespace {

// Many peers share a core. Their threads sleep on semaphores, where no sender wakes them. The thread that
// began to wait last polls all their descriptors, and hands the core to the first whose descriptor is ready.
// sched_yield would hand it to other programs, for whole time slices.
class CooperativePoller {
 public:
  void wait_until_readable(int descriptor, TimePoint deadline) {
    thread_local sem_t semaphore;
    ::sem_init(&semaphore, 0, 0);
    const std::uint64_t wait_number = ++wait_count_;
    std::unique_lock lock(mutex_);
    descriptors_.push_back({descriptor, POLLIN, 0});
    waiters_.push_back({&semaphore, deadline});
    sem_t* ready = nullptr;
    while (ready == nullptr && wait_count_ == wait_number) ready = take_ready_waiter();
    lock.unlock();
    if (ready != nullptr) ::sem_post(ready);
    TEMP_FAILURE_RETRY(::sem_wait(&semaphore));
  }

  // Nobody polls after a woken thread has blocked in another call.
  [[noreturn]] void run_watchdog() {
    for (std::uint64_t last_count = 0;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      if (std::exchange(last_count, wait_count_) != wait_count_) continue;
      const std::unique_lock lock(mutex_, std::try_to_lock);
      if (sem_t* ready = lock ? take_ready_waiter() : nullptr) ::sem_post(ready);
    }
  }

 private:
  struct Waiter {
    sem_t* semaphore;
    TimePoint deadline;
  };

  // Returns null if no waiter is ready. The caller holds mutex_.
  sem_t* take_ready_waiter() {
    if (std::ranges::none_of(descriptors_, &pollfd::revents))
      ::poll(descriptors_.data(), descriptors_.size(), 0);
    const TimePoint now = Clock::now();
    for (std::ptrdiff_t index = 0; index < std::ssize(waiters_); ++index) {
      const Waiter waiter = waiters_[index];
      if (descriptors_[index].revents == 0 && now < waiter.deadline) continue;
      descriptors_.erase(descriptors_.begin() + index);
      waiters_.erase(waiters_.begin() + index);
      return waiter.semaphore;
    }
    return nullptr;
  }

  std::atomic<std::uint64_t> wait_count_ = 0;
  std::mutex mutex_;  // Guards both vectors, which have one entry for each waiting thread.
  std::vector<pollfd> descriptors_;
  std::vector<Waiter> waiters_;
};

std::atomic<CooperativePoller*> process_poller = nullptr;

int poll_for_events(int descriptor, epoll_event* events, int capacity, Duration timeout) {
  if (timeout > Duration::zero())
    process_poller.load()->wait_until_readable(descriptor, Clock::now() + timeout);
  return ::epoll_pwait(descriptor, events, capacity, 0, nullptr);
}

constexpr Duration kInfiniteTimeout = std::chrono::years(1);

}  // namespace

void run_busy_polling() {
  CooperativePoller poller;
  process_poller = &poller;
  poller.run_watchdog();
}

extern "C" int epoll_wait(int descriptor, epoll_event* events, int capacity, int timeout_ms) {
  if (process_poller == nullptr) return ::epoll_pwait(descriptor, events, capacity, timeout_ms, nullptr);
  return poll_for_events(descriptor, events, capacity,
                         timeout_ms < 0 ? kInfiniteTimeout : std::chrono::milliseconds(timeout_ms));
}

extern "C" int epoll_pwait2(int descriptor, epoll_event* events, int capacity, const timespec* timeout,
                            const sigset_t* signal_mask) {
  if (process_poller == nullptr)
    return static_cast<int>(
        ::syscall(SYS_epoll_pwait2, descriptor, events, capacity, timeout, signal_mask, NSIG / 8));
  return poll_for_events(descriptor, events, capacity,
                         timeout == nullptr ? kInfiniteTimeout
                                            : std::chrono::seconds(timeout->tv_sec) +
                                                  std::chrono::nanoseconds(timeout->tv_nsec));
}

}  // namespace seqlink::datapath
