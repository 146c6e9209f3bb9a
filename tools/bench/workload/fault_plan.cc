#include "bench/workload/fault_plan.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "bench/workload/random.h"

namespace seqlink::bench {
namespace {

std::uint32_t get_target_count(const FaultSpec& spec, std::uint32_t population) {
  if (spec.count > 0) return spec.count;
  // The tolerance keeps 0.07 * 100, which is 7.000000000000001 in binary, from rounding up to 8.
  return std::max(1U, static_cast<std::uint32_t>(std::ceil(spec.fraction * population - 1e-9)));
}

// Returns when a target runs again.
Duration get_resume_time(const FaultSpec& spec) {
  switch (spec.kind) {
    case FaultKind::kill:
      return Duration::max();
    case FaultKind::pause:
    case FaultKind::restart:
    case FaultKind::wipe:
    case FaultKind::rollback:
      return spec.start_time + spec.duration;
    default:
      return spec.start_time;
  }
}

}  // namespace

void add_rolling_restart(Workload& workload) {
  const std::uint32_t monitor_count = workload.cluster.monitor_count;
  const std::uint32_t process_count = monitor_count + workload.cluster.daemon_count;
  Duration start_time{};
  for (const std::uint32_t index :
       Random(workload.seed, SeedDomain::faults).draw_permutation(process_count)) {
    start_time += workload.duration / (process_count + 1);
    const bool is_monitor = index < monitor_count;
    workload.faults.push_back({.start_time = start_time,
                               .kind = FaultKind::restart,
                               .target = is_monitor ? FaultTarget::monitors : FaultTarget::daemons,
                               .count = 1,
                               .target_index = is_monitor ? index : index - monitor_count});
  }
}

std::vector<FaultOccurrence> list_fault_occurrences(const Workload& workload) {
  std::vector<FaultOccurrence> occurrences;
  std::multimap<Duration, FaultSpec> specs;  // Equal times keep the file's order.
  for (FaultSpec spec : workload.faults) {
    do {
      specs.emplace(spec.start_time, spec);
      spec.start_time += spec.repeat_period;
    } while (spec.repeat_period > Duration::zero() && spec.start_time < workload.duration);
  }
  occurrences.reserve(specs.size());
  for (const auto& [time, spec] : specs)
    occurrences.push_back({static_cast<std::uint32_t>(occurrences.size() + 1), spec});
  return occurrences;
}

FaultTargetSelector::FaultTargetSelector(const Workload& workload)
    : cluster_(workload.cluster),
      seed_(workload.seed),
      daemon_resume_times_(cluster_.daemon_count, Duration::min()),
      monitor_resume_times_(cluster_.monitor_count, Duration::min()) {}

std::vector<std::uint32_t> FaultTargetSelector::select_targets(
    const FaultOccurrence& fault, std::span<const std::uint32_t> monitors_in_role) {
  const FaultSpec& spec = fault.spec;
  std::vector<Duration>& resume_times =
      is_monitor_target(spec.target) ? monitor_resume_times_ : daemon_resume_times_;
  const auto process_count = static_cast<std::uint32_t>(resume_times.size());
  const bool has_role = spec.target == FaultTarget::leader || spec.target == FaultTarget::sync_provider;
  const auto is_candidate = [&](std::uint32_t process) {
    if (spec.target_index.value_or(process) != process) return false;
    return has_role ? std::ranges::count(monitors_in_role, process) > 0
                    : resume_times[process] <= spec.start_time;
  };

  // A group is a host, or a single process.
  const std::uint32_t group_size = spec.target == FaultTarget::hosts ? cluster_.daemons_per_host : 1;
  const std::uint32_t group_count = (process_count + group_size - 1) / group_size;
  std::uint32_t remaining_groups = get_target_count(spec, group_count);
  std::vector<std::uint32_t> targets;
  for (const std::uint32_t group :
       Random(seed_, SeedDomain::faults, {fault.number}).draw_permutation(group_count)) {
    const std::size_t previous_size = targets.size();
    const std::uint32_t group_end = std::min(process_count, (group + 1) * group_size);
    for (std::uint32_t process = group * group_size; process < group_end; ++process) {
      if (is_candidate(process)) targets.push_back(process);
    }
    if (targets.size() > previous_size && --remaining_groups == 0) break;
  }
  for (const std::uint32_t target : targets) resume_times[target] = get_resume_time(spec);
  std::ranges::sort(targets);
  return targets;
}

bool is_closing_side(std::uint64_t seed, std::uint32_t fault_number, std::uint32_t daemon_index,
                     std::uint32_t peer_daemon_index) {
  const auto [lower, higher] = std::minmax(daemon_index, peer_daemon_index);
  const bool lower_closes =
      Random(seed, SeedDomain::closing_side, {fault_number, lower, higher}).draw_index(2) == 0;
  return lower_closes == (daemon_index == lower);
}

}  // namespace seqlink::bench
