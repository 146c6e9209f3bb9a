// Runs the calling thread as SCHED_BATCH for the length of one sleep.
//
// Its wake-up then does not preempt a running thread, such as the busy daemon that woke it. A thread inherits
// its creator's policy, so the policy must not be in effect while application code runs.
// See journal/wakeup-limiting.md.
#pragma once

#include <sched.h>

namespace seqlink::detail {

class ScopedBatchPolicy {
 public:
  // A policy that the application has chosen stays.
  explicit ScopedBatchPolicy(bool is_enabled)
      : is_active_(is_enabled && ::sched_getscheduler(0) == SCHED_OTHER && set_policy(SCHED_BATCH)) {}
  ScopedBatchPolicy(const ScopedBatchPolicy&) = delete;
  ScopedBatchPolicy& operator=(const ScopedBatchPolicy&) = delete;
  ~ScopedBatchPolicy() {
    if (is_active_) set_policy(SCHED_OTHER);
  }

 private:
  static bool set_policy(int policy) {
    const sched_param parameters{};
    return ::sched_setscheduler(0, policy, &parameters) == 0;
  }

  const bool is_active_;
};

}  // namespace seqlink::detail
