// When an unanswered connect is repeated from a new source port. Sans-I/O.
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

// Limits the repeated connects of one process. On a bad path, most connects succeed, and their successes pay
// for the others. In an outage none does, and hundreds of dials would take the CPU time of the healthy
// sessions. So those dials take turns, and the first success lets the others follow. Not thread-safe.
class ConnectBudget {
 public:
  static constexpr int kRepetitionsPerSuccess = 3;
  // Without a success, one repetition is earned in this time. It bounds the added wait after an outage.
  static constexpr Duration kInterval = std::chrono::milliseconds(40);
  static constexpr int kMaxSavedCount = 32;

  // For the next repetition.
  [[nodiscard]] TimePoint get_earliest_time() const { return empty_at_ + kInterval; }
  // Precondition: `now` is not before get_earliest_time().
  void record_repetition(TimePoint now) {
    empty_at_ = std::max(empty_at_, now - kMaxSavedCount * kInterval) + kInterval;
  }
  void record_success(TimePoint now) {
    empty_at_ = std::max(empty_at_ - kRepetitionsPerSuccess * kInterval, now - kMaxSavedCount * kInterval);
  }

 private:
  TimePoint empty_at_;  // The saved count is the time since then over kInterval.
};

}  // namespace seqlink
