// Checks the monitors' leases, locks and fences against the records of a LockLoad.
#pragma once

#include <span>

#include "check/findings.h"
#include "check/records.h"
#include "check/report.h"

namespace seqlink::check {

// Returns the counts for the report. The times of `steps` must come from one clock.
[[nodiscard]] Report check_locks(std::span<const LockRecord> steps, Findings& findings);

}  // namespace seqlink::check
