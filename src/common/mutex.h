// std::mutex with Clang's thread-safety annotations, which libstdc++ lacks. Annotate fields with
// ABSL_GUARDED_BY and functions with ABSL_EXCLUSIVE_LOCKS_REQUIRED; the lint stage checks them.
#pragma once

#include <absl/base/thread_annotations.h>

#include <condition_variable>
#include <mutex>

#include "seqlink/types.h"

namespace seqlink {

class ABSL_LOCKABLE Mutex {
 public:
  // An adaptive mutex spins briefly before it sleeps. A sleep and a wake-up cost far more than a critical
  // section.
  Mutex() { *mutex_.native_handle() = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP; }

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  [[nodiscard]] bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }
  // Informs the analysis, in a callback that runs under its creator's lock.
  void assume_locked() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}

  // Releases the mutex during the wait, which can end spuriously.
  std::cv_status wait_until(std::condition_variable& condition, TimePoint deadline)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(this) {
    std::unique_lock lock(mutex_, std::adopt_lock);
    const std::cv_status status = condition.wait_until(lock, deadline);
    lock.release();
    return status;
  }

 private:
  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex_.lock(); }
  MutexLock(Mutex& mutex, std::adopt_lock_t) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) : mutex_(mutex) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace seqlink
