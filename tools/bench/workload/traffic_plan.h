// The sources, targets, rates and arrival times of one [[traffic]] stream, derived from the seed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "bench/workload/random.h"
#include "bench/workload/topology.h"
#include "bench/workload/workload.h"

namespace seqlink::bench {

// What one daemon originates in one stream.
struct SourcePlan {
  double operations_per_second = 0;                // Before bursts and the rate scale.
  std::vector<std::uint32_t> ranked_peer_indexes;  // Indexes into Topology::get_peers, most loaded first.
};

class TrafficPlan {
 public:
  TrafficPlan(const Workload& workload, const Topology& topology, std::uint32_t stream_index);

  // Less than the stream's `sources` if fewer daemons have `fanout` target peers.
  [[nodiscard]] std::size_t get_source_count() const { return sources_.size(); }
  [[nodiscard]] const std::vector<std::uint32_t>& get_sources() const { return sources_; }
  [[nodiscard]] std::vector<std::uint32_t> list_targets() const;
  // Returns nothing unless the daemon is a source.
  [[nodiscard]] std::optional<SourcePlan> get_source_plan(std::uint32_t daemon_index) const;

 private:
  const Workload& workload_;
  const Topology& topology_;
  std::uint32_t stream_index_;
  std::vector<bool> is_target_;
  std::vector<std::uint32_t> sources_;  // Most loaded first.
};

// By daemon index. The first [[pin]] that applies to a daemon counts.
[[nodiscard]] std::map<std::uint32_t, PinSpec> list_pinned_daemons(const Workload& workload,
                                                                   const Topology& topology);

// Returns the arrival that follows one at `time` in a Poisson process with the given base rate, or
// Duration::max() if there is none before `traffic.stop_time`. Burst periods count from time 0.
[[nodiscard]] Duration draw_next_arrival(const TrafficSpec& traffic, double operations_per_second,
                                         Duration time, Random& random);

}  // namespace seqlink::bench
