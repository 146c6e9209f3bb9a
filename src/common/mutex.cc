#include "common/mutex.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace seqlink {
namespace {

// A failure is a changed value or a signal, after which a waiter checks the value again.
void call_futex(const void* address, int operation, std::uint32_t value) {
  const int error_number = errno;
  ::syscall(SYS_futex, address, operation, value, nullptr);
  errno = error_number;
}

void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace

void Mutex::wait_and_acquire() {
  // A sleep and a wake-up cost far more than a critical section.
  constexpr int kSpinCount = 100;
  for (int count = 0; count < kSpinCount; ++count) {
    pause_processor();
    if (state_.load(std::memory_order_relaxed) == State::unlocked && try_acquire()) return;
  }
  while (state_.exchange(State::contended, std::memory_order_acquire) != State::unlocked)
    call_futex(&state_, FUTEX_WAIT_PRIVATE, static_cast<std::uint32_t>(State::contended));
}

void Mutex::wake_waiter(const std::atomic<State>* state) { call_futex(state, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace seqlink
