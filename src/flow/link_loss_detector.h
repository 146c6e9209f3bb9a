// Whether this process's link is losing packets now. A connection that waits for TCP's retransmissions looks
// like one that is cut off, but beside it others wait too, and then continue. Thread-safe.
#pragma once

#include <algorithm>
#include <array>

#include "common/mutex.h"
#include "flow/peer_condition.h"

namespace seqlink::flow {

class LinkLossDetector {
 public:
  // A connection has continued after TCP has delivered nothing for `stall_time`. Those that stalled with it
  // try again within twice that time, because TCP doubles its timeout.
  void record_recovery(Duration stall_time, TimePoint now) {
    const MutexLock lock(mutex_);
    TimePoint& earliest = *std::ranges::min_element(expiry_times_);
    earliest = std::max(earliest, now + std::max(kStuckTimeout, 2 * stall_time + kProbeTimeout));
  }

  [[nodiscard]] bool is_lossy(TimePoint now) const {
    const MutexLock lock(mutex_);
    return now < std::ranges::min(expiry_times_);
  }

 private:
  // One lossy client cannot have that many at once.
  static constexpr std::size_t kRecoveryCount = 3;

  mutable Mutex mutex_;
  std::array<TimePoint, kRecoveryCount> expiry_times_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace seqlink::flow
