// Checks the results of call groups against the replicas' records, and measures their spares.
#pragma once

#include "check/findings.h"
#include "check/history.h"
#include "check/liveness_check.h"
#include "check/report.h"

namespace seqlink::check {

// Reports missing_replica and call_result. Returns the number of completed writes that it has checked.
std::uint64_t check_call_groups(const History& history, Findings& findings);

// Adds the *_percent keys to `report` and to each element of report["traffic"].
void add_spare_shares(const History& history, const LivenessSummary& liveness, Report& report);

}  // namespace seqlink::check
