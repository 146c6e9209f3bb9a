// One random run in which an operator follows the advice of `seqlink status`. The cluster grows and shrinks,
// disks are damaged or lost, and the operator reaches only some monitors, which may be in a partition.
//
// Besides the checker's properties: no disk forgets the member list, only a recovery or the `reinstate` of an
// only member loses a confirmed write, and once every monitor is reachable the advice ends the outage.
#pragma once

#include "simulation/monitor/random_run.h"

namespace seqlink::monitor_simulation {

[[nodiscard]] RunResult run_advice_schedule(std::uint64_t seed, bool is_traced = false);

}  // namespace seqlink::monitor_simulation
