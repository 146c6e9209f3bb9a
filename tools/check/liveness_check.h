// Checks P3 and P4, and measures reconnects and recovery, from the daemons' events and the fault log.
// Compares times of different machines, so their clocks should agree to well under a second.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "check/findings.h"
#include "check/history.h"

namespace seqlink::check {

// The longest time that a target counts as unhealthy after the end of its fault.
inline constexpr std::int64_t kMaxRecoveryUs = 10'000'000;

struct FaultRecovery {
  std::int64_t duration_us = 0;
  bool is_complete = true;  // False if a session or target had not recovered when the run ended.
  // From the start of the fault until every live peer of its targets had seen them down. Empty if one did
  // not.
  std::optional<std::int64_t> detection_us;
};

struct LivenessSummary {
  std::vector<FaultRecovery> recoveries;  // In the order of History::faults.
  std::uint64_t connected_session_count = 0;
  std::int64_t first_connect_us = 0;  // From the start of the last daemon to the last first connection.
  std::int64_t max_reconnect_us = 0;
  std::int64_t max_stall_us = 0;  // Stalls under 5 s are not recorded.
  std::uint64_t false_mark_down_count = 0;
  std::map<std::string, std::uint64_t> reset_counts;  // By reason. Both ends of a session count.
};

LivenessSummary check_liveness(const History& history, Findings& findings);

void check_memory(const History& history, Findings& findings);

}  // namespace seqlink::check
