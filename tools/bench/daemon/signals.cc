#include "bench/daemon/signals.h"

#include <algorithm>
#include <csignal>

namespace seqlink::bench {
namespace {

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  return signals;
}

}  // namespace

void block_signals(std::initializer_list<int> signal_numbers) {
  const sigset_t signals = make_signal_set(signal_numbers);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::optional<int> wait_for_signal(std::initializer_list<int> signal_numbers, TimePoint deadline) {
  const sigset_t signals = make_signal_set(signal_numbers);
  do {
    const std::chrono::nanoseconds remaining = std::max(Duration::zero(), deadline - Clock::now());
    const timespec timeout{.tv_sec = remaining.count() / std::nano::den,
                           .tv_nsec = remaining.count() % std::nano::den};
    if (const int signal_number = ::sigtimedwait(&signals, nullptr, &timeout); signal_number > 0)
      return signal_number;
  } while (Clock::now() < deadline);
  return std::nullopt;
}

}  // namespace seqlink::bench
