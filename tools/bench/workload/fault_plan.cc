#include "bench/workload/fault_plan.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "bench/workload/failure_domain.h"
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
  if (spec.kind == FaultKind::kill) return Duration::max();
  return spec.kind == FaultKind::pause || is_restart(spec.kind) ? spec.start_time + spec.duration
                                                                : spec.start_time;
}

std::uint32_t count_groups(const ClusterSpec& cluster, FaultTarget target) {
  return is_monitor_target(target) ? cluster.monitor_count : count_domains(cluster, target);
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
    if (spec.is_rolling) spec.target_index = 0;
    do {
      specs.emplace(spec.start_time, spec);
      spec.start_time += spec.repeat_period;
      if (!spec.is_rolling) continue;
      *spec.target_index += spec.count;
      if (*spec.target_index >= count_groups(workload.cluster, spec.target)) break;
    } while (spec.repeat_period > Duration::zero() && spec.start_time < workload.duration);
  }
  occurrences.reserve(specs.size());
  for (const auto& [time, spec] : specs)
    occurrences.push_back({static_cast<std::uint32_t>(occurrences.size() + 1), spec});
  FaultTargetSelector selector(workload);
  for (FaultOccurrence& occurrence : occurrences) {
    if (!is_monitor_target(occurrence.spec.target)) occurrence.daemons = selector.select_targets(occurrence);
  }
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
  const bool has_role = is_role_target(spec.target);
  const auto is_candidate = [&](std::uint32_t process) {
    return has_role ? std::ranges::count(monitors_in_role, process) > 0
                    : resume_times[process] <= spec.start_time;
  };

  const bool has_monitors = is_monitor_target(spec.target);
  const std::uint32_t group_count = count_groups(cluster_, spec.target);
  std::vector<std::vector<std::uint32_t>> groups(group_count);
  for (std::uint32_t process = 0; process < process_count; ++process) {
    if (is_candidate(process))
      groups[has_monitors ? process : get_daemon_domain(cluster_, spec.target, process)].push_back(process);
  }
  std::uint32_t remaining_groups = get_target_count(spec, group_count);
  std::vector<std::uint32_t> targets;
  for (const std::uint32_t group :
       Random(seed_, SeedDomain::faults, {fault.number}).draw_permutation(group_count)) {
    if (spec.target_index && (group < *spec.target_index || group >= *spec.target_index + spec.count))
      continue;
    targets.insert(targets.end(), groups[group].begin(), groups[group].end());
    if (!groups[group].empty() && --remaining_groups == 0) break;
  }
  for (const std::uint32_t target : targets) resume_times[target] = get_resume_time(spec);
  std::ranges::sort(targets);
  return targets;
}

std::vector<std::uint32_t> FaultTargetSelector::select_accompanying_monitors(
    const FaultOccurrence& fault, std::span<const std::uint32_t> leaders) {
  const FaultSpec& spec = fault.spec;
  std::vector<std::uint32_t> monitors;
  for (std::uint32_t monitor = 0; monitor < cluster_.monitor_count && can_hit_monitors(spec); ++monitor) {
    bool is_target = std::ranges::any_of(fault.daemons, [&](std::uint32_t daemon) {
      return get_daemon_domain(cluster_, spec.target, daemon) ==
             get_monitor_domain(cluster_, spec.target, monitor);
    });
    if (std::ranges::count(leaders, monitor) > 0) is_target = spec.includes_leader.value_or(is_target);
    if (!is_target || monitor_resume_times_[monitor] > spec.start_time) continue;
    monitor_resume_times_[monitor] = get_resume_time(spec);
    monitors.push_back(monitor);
  }
  return monitors;
}

bool is_closing_side(std::uint64_t seed, std::uint32_t fault_number, std::uint32_t daemon_index,
                     std::uint32_t peer_daemon_index) {
  const auto [lower, higher] = std::minmax(daemon_index, peer_daemon_index);
  const bool lower_closes =
      Random(seed, SeedDomain::closing_side, {fault_number, lower, higher}).draw_index(2) == 0;
  return lower_closes == (daemon_index == lower);
}

}  // namespace seqlink::bench
