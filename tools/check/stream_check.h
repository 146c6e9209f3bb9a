// Checks P1, P2 and the replicas' hash chains by joining each stream's two sides. Reads no time.
#pragma once

#include "check/findings.h"
#include "check/history.h"

namespace seqlink::check {

// Returns the number of deliveries that were compared with their sender's record.
std::uint64_t check_streams(const History& history, Findings& findings);

}  // namespace seqlink::check
