// Where the versions of a new history start, after a restore or a forced recovery. Stateless.
#pragma once

#include "consensus/history.h"

namespace seqlink::monitor {

// Exceeds every version that the history of `last_version` can have issued by `time_us`. No cluster commits a
// million entries a second, so that is the time itself. If the clock is behind `last_version` or was never
// set, it is a version at least 12 days of that rate later.
[[nodiscard]] constexpr std::uint64_t compute_first_version(std::uint64_t last_version,
                                                            std::uint64_t time_us) {
  constexpr std::uint64_t kMargin = std::uint64_t{1} << 40;
  constexpr std::uint64_t kEarliestTimeUs = consensus::kEarliestWallTime.time_since_epoch().count();
  // The remainder separates two histories that continue from one version.
  return time_us > last_version && time_us >= kEarliestTimeUs ? time_us
                                                              : last_version + kMargin + time_us % kMargin;
}

}  // namespace seqlink::monitor
