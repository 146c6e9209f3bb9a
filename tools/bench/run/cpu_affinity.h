// Which cores the processes of a run use.
#pragma once

#include <span>
#include <vector>

#include "bench/run/placement.h"

namespace seqlink::bench {

// These two concern the calling thread. Threads and processes that it starts inherit its cores.
[[nodiscard]] std::vector<int> list_usable_cores();
[[nodiscard]] Result<void> set_usable_cores(std::span<const int> cores);

// Assigns the last usable cores to this machine's pinned daemons, and restricts the calling thread to the
// others.
[[nodiscard]] Result<void> reserve_pinned_cores(const Workload& workload, Placement& placement);

}  // namespace seqlink::bench
