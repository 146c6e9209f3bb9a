// Checks P3 and P4, and measures reconnects and recovery, from the daemons' events and the fault log.
// Compares times of different machines, so their clocks should agree to well under a second.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "check/detection.h"
#include "check/findings.h"
#include "check/history.h"

namespace seqlink::check {

struct FaultRecovery {
  std::int64_t duration_us = 0;
  bool is_complete = true;  // False if a session or target had not recovered when the run ended.
  FaultDetection detection;
  std::size_t backlog_second_count = 0;  // See measure_backlogs.
};

struct LivenessSummary {
  std::vector<FaultRecovery> recoveries;  // In the order of History::faults.
  std::uint64_t connected_session_count = 0;
  std::int64_t first_connect_us = 0;  // From the start of the last daemon to the last first connection.
  std::int64_t max_reconnect_us = 0;
  std::int64_t max_stall_us = 0;  // Stalls under 5 s are not recorded.
  std::uint64_t false_mark_down_count = 0;
  std::uint64_t false_verdict_count = 0;
  std::map<std::string, std::uint64_t> reset_counts;  // By reason. Both ends of a session count.
};

LivenessSummary check_liveness(const History& history, Findings& findings);

void check_memory(const History& history, Findings& findings);

}  // namespace seqlink::check
