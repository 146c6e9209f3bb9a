// Polls a condition in real time. Safe from any thread.
#pragma once

#include <chrono>
#include <thread>

#include "seqlink/types.h"

namespace seqlink::test {

// Long enough for a loaded two-core machine under a sanitizer. A passing test never waits for it.
inline constexpr Duration kTestTimeout = std::chrono::seconds(90);

// Returns false if `predicate` is still false after `timeout`.
template <typename Predicate>
[[nodiscard]] bool wait_until(Predicate predicate, Duration timeout = kTestTimeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!predicate()) {
    if (Clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

// Returns true if `predicate` is true at each poll during `duration`.
template <typename Predicate>
[[nodiscard]] bool holds_for(Predicate predicate, Duration duration = std::chrono::milliseconds(300)) {
  return !wait_until([&] { return !predicate(); }, duration);
}

}  // namespace seqlink::test
