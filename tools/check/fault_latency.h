// How long the operations of surviving sources waited during each fault.
#pragma once

#include "check/liveness_check.h"
#include "check/report.h"

namespace seqlink::check {

// Adds the surviving_* keys to each element of report["faults"].
void add_fault_latencies(const History& history, const LivenessSummary& liveness, Report& report);

}  // namespace seqlink::check
