// A counting semaphore whose release never blocks. Thread-safe.
//
// std::condition_variable_any notifies with an internal mutex held, so a notifier that is preempted in its
// system call blocks the next one. The timed wait of std::counting_semaphore spins and yields first.
#pragma once

#include <semaphore.h>

#include <cerrno>

#include "seqlink/types.h"

namespace seqlink::detail {

class Semaphore {
 public:
  Semaphore() { ::sem_init(&semaphore_, 0, 0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { ::sem_destroy(&semaphore_); }

  void release_permit() { ::sem_post(&semaphore_); }
  // Returns false at `deadline`.
  [[nodiscard]] bool try_acquire_permit(TimePoint deadline) {
    const std::int64_t nanoseconds = std::chrono::nanoseconds(deadline.time_since_epoch()).count();
    const timespec time{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    while (::sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &time) != 0) {
      if (errno != EINTR) return false;
    }
    return true;
  }

 private:
  sem_t semaphore_{};
};

}  // namespace seqlink::detail
