// Tells deliveries that are stuck from deliveries that wait in a long queue. Their age cannot do that, but
// their order can: a queue that moves keeps finishing its oldest entry. So only two kinds of work age here:
// - The oldest of the process. A hung worker or a lost request becomes that once the earlier work has ended.
// - A delivery that a worker has overtaken on its own channel, which therefore waits in no FIFO queue.
// Sans-I/O, and owned by the agent's thread.
#pragma once

#include <map>
#include <span>

#include "seqlink/status.h"

namespace seqlink::cluster {

class DeliveryStallTracker {
 public:
  // Call once in each status interval, with the open and the unfinished sessions. Returns the highest age.
  [[nodiscard]] Duration measure_stall(std::span<const SessionStatus> sessions, TimePoint now);

 private:
  struct TrackedWork {
    Duration age{};
    Duration absent_time{};  // Since a session last listed it.
  };

  std::map<std::uint64_t, TrackedWork> tracked_work_;  // By work number.
  TimePoint measurement_time_;
};

}  // namespace seqlink::cluster
