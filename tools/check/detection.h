// Measures how the daemons learned of faults: mark-downs, and verdicts to fail over.
#pragma once

#include <optional>
#include <vector>

#include "check/daemon_timeline.h"

namespace seqlink::check {

struct FaultDetection {
  // The daemons that peers must fail over from. These are the fault's targets, except after the loss of a
  // link between two sides: one side should then continue, so they are the side with the larger share of
  // verdicts.
  std::vector<std::uint32_t> failed_daemons;
  std::size_t unresponsive_target_count = 0;  // Targets about which any peer got the verdict.
  // From the start of the fault until every live peer of failed_daemons had seen them down, and until it had
  // the verdict. Empty if one did not.
  std::optional<std::int64_t> down_us;
  std::optional<std::int64_t> unresponsive_us;
};

[[nodiscard]] FaultDetection measure_detection(const std::vector<DaemonTimeline>& timelines,
                                               const Fault& fault);

// Returns how many verdicts about the daemon no fault explains, as seen by the peer that got the most.
// Precondition: daemon.unhealthy includes the faults and their recoveries.
[[nodiscard]] std::uint64_t count_false_verdicts(const DaemonTimeline& daemon);

}  // namespace seqlink::check
