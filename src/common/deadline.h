// Arithmetic on timeouts that come from the application, which may be Duration::max() or negative.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink {

// Small enough that a multiple of up to 100 can be added to a TimePoint.
inline constexpr Duration kMaxTimeout = std::chrono::years(1);

[[nodiscard]] constexpr Duration clamp_timeout(Duration timeout) {
  return std::clamp(timeout, Duration::zero(), kMaxTimeout);
}

[[nodiscard]] inline TimePoint make_deadline(Duration timeout) {
  return Clock::now() + clamp_timeout(timeout);
}

}  // namespace seqlink
