// Allocates an application thread's thread_local variables at its first call into a library that dlopen may
// have loaded, where glibc would abort without memory (see allocate_thread_locals). Safe from any thread.
#pragma once

#include <pthread.h>

#include "common/allocation.h"

namespace seqlink {

// It has static storage duration, and never deletes its key.
class ThreadLocalGuard {
 public:
  ThreadLocalGuard() : has_key_(::pthread_key_create(&key_, nullptr) == 0) {}

  // Returns false if there is no memory for them. Without a key or its value, each call repeats the check.
  [[nodiscard]] bool try_prepare_thread() const {
    if (has_key_ && ::pthread_getspecific(key_) != nullptr) [[likely]]
      return true;
    if (!try_allocate_thread_locals()) return false;
    if (has_key_) ::pthread_setspecific(key_, this);
    return true;
  }

 private:
  pthread_key_t key_{};
  const bool has_key_;
};

}  // namespace seqlink
