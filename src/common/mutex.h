// A mutex whose uncontended operations are inline, because a message takes about 25 of them. See
// journal/cache-misses.md.
//
// It has Clang's thread-safety annotations. Annotate fields with ABSL_GUARDED_BY and functions with
// ABSL_EXCLUSIVE_LOCKS_REQUIRED; the lint stage checks them. ThreadSanitizer checks its lock order.
#pragma once

#include <absl/base/config.h>
#include <absl/base/thread_annotations.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>

#include "seqlink/types.h"

#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#define SEQLINK_ANNOTATE_MUTEX(event, ...) __tsan_mutex_##event(this, __VA_ARGS__)
#else
#define SEQLINK_ANNOTATE_MUTEX(event, ...)
#endif

namespace seqlink {

class ABSL_LOCKABLE Mutex {
 public:
  Mutex() = default;
  Mutex(const Mutex&) = delete;
  Mutex& operator=(const Mutex&) = delete;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() {
    SEQLINK_ANNOTATE_MUTEX(pre_lock, 0);
    if (!try_acquire()) [[unlikely]]
      wait_and_acquire();
    SEQLINK_ANNOTATE_MUTEX(post_lock, 0, 0);
  }

  [[nodiscard]] bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) {
    SEQLINK_ANNOTATE_MUTEX(pre_lock, __tsan_mutex_try_lock);
    const bool is_acquired = try_acquire();
    SEQLINK_ANNOTATE_MUTEX(post_lock,
                           __tsan_mutex_try_lock | (is_acquired ? 0 : __tsan_mutex_try_lock_failed), 0);
    return is_acquired;
  }

  void unlock() ABSL_UNLOCK_FUNCTION() {
    SEQLINK_ANNOTATE_MUTEX(pre_unlock, 0);
    if (state_.exchange(State::unlocked, std::memory_order_release) == State::contended) [[unlikely]]
      wake_waiter(&state_);
    SEQLINK_ANNOTATE_MUTEX(post_unlock, 0);
  }

  // Informs the analysis, in a callback that runs under its creator's lock.
  void assume_locked() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}

  // Releases the mutex during the wait, which can end spuriously.
  std::cv_status wait_until(std::condition_variable_any& condition, TimePoint deadline)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(this) {
    return condition.wait_until(*this, deadline);
  }

 private:
  // A futex word. It is `contended` whenever a thread may be asleep on it.
  enum class State : std::uint32_t { unlocked, locked, contended };

  [[nodiscard]] bool try_acquire() {
    State expected = State::unlocked;
    return state_.compare_exchange_strong(expected, State::locked, std::memory_order_acquire);
  }
  // These two preserve errno.
  void wait_and_acquire();
  // Another thread may have destroyed the mutex since its release, so this uses only the address.
  static void wake_waiter(const std::atomic<State>* state);

  std::atomic<State> state_ = State::unlocked;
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
