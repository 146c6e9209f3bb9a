// Library threads. None of them receives an asynchronous signal, so the host process keeps its own signal
// handling, and a write to a closed socket or pipe returns EPIPE instead of raising SIGPIPE.
#pragma once

#include <fmt/core.h>
#include <pthread.h>
#include <sched.h>

#include <csignal>
#include <exception>
#include <thread>
#include <utility>

#include "common/allocation.h"
#include "seqlink/error.h"

namespace seqlink {

// Blocks every asynchronous signal in the calling thread until it is destroyed. A thread that is created
// meanwhile, also by a dependency, inherits the mask from its first instruction.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t signals;
    sigfillset(&signals);
    // If a fault's signal is blocked, the kernel kills the process without running the host's crash handler.
    for (const int fault_signal : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP})
      sigdelset(&signals, fault_signal);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  ScopedSignalBlock(const ScopedSignalBlock&) = delete;
  ScopedSignalBlock& operator=(const ScopedSignalBlock&) = delete;
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

// Starts a thread named `name` (a literal of at most 15 characters) that runs function().
// Errors: resource_exhausted (the process has reached a limit on threads or memory).
template <typename Function>
[[nodiscard]] Result<std::thread> create_library_thread(const char* name, Function function) {
  const ScopedSignalBlock signal_block;
  try {
    return std::thread([name, function = std::move(function)]() mutable {
      pthread_setname_np(pthread_self(), name);
      allocate_thread_locals();
      function();
    });
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::resource_exhausted,
                      fmt::format("create thread {}: {}", name, exception.what()));
  }
}

// The calling thread then does not preempt another when it wakes, such as the busy daemon that woke it.
inline void set_batch_policy() {
  const sched_param parameters{};
  if (::sched_getscheduler(0) == SCHED_OTHER) ::sched_setscheduler(0, SCHED_BATCH, &parameters);
}

}  // namespace seqlink
