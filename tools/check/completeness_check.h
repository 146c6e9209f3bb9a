// Checks that the history covers every process of the run, and that a fault explains each one that failed.
#pragma once

#include "check/findings.h"
#include "check/history.h"

namespace seqlink::check {

// Adds an error for each daemon without records, monitor without a dump, and process that ended by itself.
void check_completeness(const History& history, Findings& findings);

}  // namespace seqlink::check
