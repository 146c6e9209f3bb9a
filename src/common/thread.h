// Library threads.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <csignal>
#include <thread>
#include <utility>

namespace seqlink {

// Starts a thread named `name` (at most 15 characters). It blocks SIGPIPE, which OpenSSL's socket writes
// would otherwise raise in the application.
template <typename Function>
[[nodiscard]] std::thread start_library_thread(const char* name, Function function) {
  return std::thread([name, function = std::move(function)] {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    pthread_setname_np(pthread_self(), name);
    function();
  });
}

// The calling thread then does not preempt another when it wakes, such as the busy daemon that woke it.
inline void set_batch_policy() {
  const sched_param parameters{};
  if (::sched_getscheduler(0) == SCHED_OTHER) ::sched_setscheduler(0, SCHED_BATCH, &parameters);
}

}  // namespace seqlink
