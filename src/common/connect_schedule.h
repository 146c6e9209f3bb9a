// When an unanswered connect is repeated from a new source port. The transport and the simulator share it.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink {

// Assumed for a peer to which no connection has been measured.
inline constexpr Duration kInitialRoundTripTime = std::chrono::milliseconds(25);

// Returns the time from one SYN to the next. `connect_age` is that of the first SYN at the last one.
// The share of the age limits the added wait after an outage to a quarter of that outage.
[[nodiscard]] constexpr Duration get_connect_interval(Duration connect_age, Duration round_trip_time) {
  constexpr Duration kMinInterval = std::chrono::milliseconds(2);
  return std::max({kMinInterval, 2 * round_trip_time, connect_age / 4});
}

}  // namespace seqlink
