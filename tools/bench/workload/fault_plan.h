// When faults occur and which processes they hit. The choice depends only on the seed and on the planned
// times, so that every machine of a multi-host run makes the same one.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "bench/workload/workload.h"

namespace seqlink::bench {

// One repetition of a [[fault]].
struct FaultOccurrence {
  std::uint32_t number = 0;            // From 1, in order of start_time.
  FaultSpec spec;                      // With this repetition's start_time.
  std::vector<std::uint32_t> daemons;  // Its targets, sorted. Monitors are chosen when it starts.
};

// Adds one restart of each daemon and monitor, in a random order, at equal intervals.
void add_rolling_restart(Workload& workload);

[[nodiscard]] std::vector<FaultOccurrence> list_fault_occurrences(const Workload& workload);

// Draws among the processes that no earlier fault has killed or paused.
class FaultTargetSelector {
 public:
  explicit FaultTargetSelector(const Workload& workload);

  // Returns sorted indexes: of monitors if is_monitor_target, and otherwise of daemons. For `leader`
  // and `sync_provider`, `monitors_in_role` lists the candidates. Call in order of start_time.
  [[nodiscard]] std::vector<std::uint32_t> select_targets(
      const FaultOccurrence& fault, std::span<const std::uint32_t> monitors_in_role = {});
  // Returns the monitors that a fault on daemons also hits: those of its racks or zones, and `leaders` as
  // includes_leader says.
  [[nodiscard]] std::vector<std::uint32_t> select_accompanying_monitors(
      const FaultOccurrence& fault, std::span<const std::uint32_t> leaders);

 private:
  ClusterSpec cluster_;
  std::uint64_t seed_;
  std::vector<Duration> daemon_resume_times_;
  std::vector<Duration> monitor_resume_times_;
};

// Whether `daemon_index`, rather than its peer, closes their session in a mark_down_reset fault.
[[nodiscard]] bool is_closing_side(std::uint64_t seed, std::uint32_t fault_number, std::uint32_t daemon_index,
                                   std::uint32_t peer_daemon_index);

}  // namespace seqlink::bench
