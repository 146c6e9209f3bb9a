#include "bench/workload/traffic_plan.h"

#include <algorithm>
#include <numeric>

namespace seqlink::bench {

TrafficPlan::TrafficPlan(const Workload& workload, const Topology& topology, std::uint32_t stream_index)
    : workload_(workload), topology_(topology), stream_index_(stream_index) {
  const TrafficSpec& traffic = workload.traffic[stream_index];
  const std::uint32_t daemon_count = topology.get_daemon_count();
  Random random(workload.seed, SeedDomain::traffic, {stream_index});

  const bool is_incast = traffic.target_count < daemon_count;
  is_target_.assign(daemon_count, !is_incast);
  std::vector<std::uint32_t> target_peer_counts(daemon_count);
  if (is_incast) {
    std::vector<std::uint32_t> targets = random.draw_permutation(daemon_count);
    targets.resize(traffic.target_count);
    for (const std::uint32_t target : targets) {
      is_target_[target] = true;
      for (const std::uint32_t peer : topology.get_peers(target)) ++target_peer_counts[peer];
    }
  }
  for (const std::uint32_t daemon : random.draw_permutation(daemon_count)) {
    if (sources_.size() == traffic.source_count) break;
    const std::uint32_t peer_count = is_incast ? target_peer_counts[daemon] : topology.get_peer_count(daemon);
    if (peer_count >= traffic.fanout) sources_.push_back(daemon);
  }
}

std::optional<SourcePlan> TrafficPlan::get_source_plan(std::uint32_t daemon_index) const {
  const auto source = std::ranges::find(sources_, daemon_index);
  if (source == sources_.end()) return std::nullopt;
  const TrafficSpec& traffic = workload_.traffic[stream_index_];

  SourcePlan plan;
  const std::vector<double> weights = make_zipf_weights(sources_.size(), traffic.daemon_skew);
  const double mean_weight =
      std::reduce(weights.begin(), weights.end()) / static_cast<double>(weights.size());
  plan.operations_per_second = traffic.rate_per_daemon * weights[source - sources_.begin()] / mean_weight;

  const std::vector<std::uint32_t> peers = topology_.get_peers(daemon_index);
  for (std::uint32_t peer_index = 0; peer_index < peers.size(); ++peer_index) {
    if (is_target_[peers[peer_index]]) plan.ranked_peer_indexes.push_back(peer_index);
  }
  Random(workload_.seed, SeedDomain::peer_ranks, {stream_index_, daemon_index})
      .shuffle_values(plan.ranked_peer_indexes);
  return plan;
}

std::vector<std::uint32_t> TrafficPlan::list_targets() const {
  std::vector<std::uint32_t> targets;
  for (std::uint32_t daemon = 0; daemon < is_target_.size(); ++daemon) {
    if (is_target_[daemon]) targets.push_back(daemon);
  }
  return targets;
}

std::map<std::uint32_t, PinSpec> list_pinned_daemons(const Workload& workload, const Topology& topology) {
  std::map<std::uint32_t, PinSpec> pins;
  for (const PinSpec& pin : workload.pins) {
    const TrafficPlan plan(workload, topology, pin.stream_index);
    for (const std::uint32_t daemon : pin.applies_to_targets ? plan.list_targets() : plan.get_sources())
      pins.emplace(daemon, pin);
  }
  return pins;
}

Duration draw_next_arrival(const TrafficSpec& traffic, double operations_per_second, Duration time,
                           Random& random) {
  // The rate is piecewise constant. The next arrival is where its integral reaches an exponential variate.
  double remaining_arrivals = random.draw_exponential();
  while (time < traffic.stop_time) {
    Duration segment_end = traffic.stop_time;
    double rate = operations_per_second;
    if (const auto& burst = traffic.burst) {
      const Duration phase = (time % burst->period + burst->period) % burst->period;
      const Duration burst_length = to_duration(to_seconds(burst->period) * burst->duty);
      const bool is_in_burst = phase < burst_length;
      if (is_in_burst) rate *= burst->factor;
      segment_end = std::min(segment_end, time - phase + (is_in_burst ? burst_length : burst->period));
    }
    const double segment_arrivals = rate * to_seconds(segment_end - time);
    if (remaining_arrivals < segment_arrivals) return time + to_duration(remaining_arrivals / rate);
    remaining_arrivals -= segment_arrivals;
    time = segment_end;
  }
  return Duration::max();
}

}  // namespace seqlink::bench
