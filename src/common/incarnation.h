// The range of incarnations.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink {

[[nodiscard]] inline std::uint64_t get_wall_clock_us() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<std::uint64_t>(std::max<std::int64_t>(time / std::chrono::microseconds(1), 0));
}

// The highest incarnation that this process accepts from a peer, a file or the application. A fixed limit
// would itself be a value without a successor. This one increases by 1 each microsecond, and stays below
// 2^64.
[[nodiscard]] inline Incarnation get_max_incarnation() {
  constexpr std::uint64_t kLimitAtUnixEpoch = (std::uint64_t{1} << 63U) + (std::uint64_t{1} << 32U);
  return {kLimitAtUnixEpoch + get_wall_clock_us()};
}

}  // namespace seqlink
