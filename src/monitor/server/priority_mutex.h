// A mutex that low-priority threads cannot monopolize. With std::mutex, a thread that locks again right after
// each unlock can starve a waiter. Here, lock waits for at most one critical section of each such thread.
#pragma once

#include <mutex>

namespace seqlink::monitor {

class PriorityMutex {
 public:
  void lock() {
    const std::lock_guard turnstile_lock(turnstile_);
    mutex_.lock();
  }
  void lock_with_low_priority() {
    turnstile_.lock();
    turnstile_.unlock();
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex turnstile_;
  std::mutex mutex_;
};

}  // namespace seqlink::monitor
