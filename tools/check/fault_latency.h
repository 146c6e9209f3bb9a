// How long the operations of surviving sources waited during each fault.
#pragma once

#include "check/liveness_check.h"
#include "check/report.h"

namespace seqlink::check {

// An open loop keeps scheduling operations while its source is a fault's target, and then has to catch up.
// Sets FaultRecovery::backlog_second_count: the seconds after the recovery in which it is still behind.
void measure_backlogs(const History& history, LivenessSummary& liveness);

// Reports a slow_operation for each operation that involved a fault's target, could fail over, and ended more
// than kLatencyLimitNs after the verdict. check_operation_latency covers those between healthy daemons.
void check_failover_latency(const History& history, const LivenessSummary& liveness, Findings& findings);

// Adds the surviving_* keys to each element of report["faults"].
void add_fault_latencies(const History& history, const LivenessSummary& liveness, Report& report);

}  // namespace seqlink::check
