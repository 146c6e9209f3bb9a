#include "bench/run/cpu_affinity.h"

#include <fmt/format.h>
#include <sched.h>

#include "bench/workload/traffic_plan.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {

std::vector<int> list_usable_cores() {
  cpu_set_t mask{};
  ::sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

Result<void> set_usable_cores(std::span<const int> cores) {
  cpu_set_t mask{};
  for (const int core : cores) CPU_SET(core, &mask);
  if (::sched_setaffinity(0, sizeof(mask), &mask) != 0)
    return make_system_error(fmt::format("set the CPU affinity to {}", fmt::join(cores, ",")));
  return {};
}

Result<void> reserve_pinned_cores(const Workload& workload, Placement& placement) {
  auto pins = list_pinned_daemons(workload, Topology(workload.cluster, workload.seed));
  std::erase_if(pins, [&](const auto& entry) { return !placement.daemons[entry.first].is_local; });
  if (pins.empty()) return {};
  std::vector<int> cores = list_usable_cores();
  std::size_t pinned_core_count = 0;
  for (const auto& [daemon, pin] : pins) pinned_core_count += pin.core_count;
  if (pinned_core_count >= cores.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format(
            "[[pin]] needs {} cores for {} daemon(s) and one for the other processes, but {} are usable",
            pinned_core_count, pins.size(), cores.size()));
  }
  for (const auto& [daemon, pin] : pins) {
    placement.daemons[daemon].pinned_cores.assign(cores.end() - pin.core_count, cores.end());
    cores.resize(cores.size() - pin.core_count);
  }
  return set_usable_cores(cores);
}

}  // namespace seqlink::bench
