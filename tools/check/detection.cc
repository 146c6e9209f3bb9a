#include "check/detection.h"

namespace seqlink::check {
namespace {

// When one observer first had a verdict during or after the start of `fault`, or kNever.
std::int64_t find_verdict_us(const DaemonTimeline& daemon, std::uint32_t observer, const Fault& fault) {
  const auto entry = daemon.verdicts.find(observer);
  if (entry == daemon.verdicts.end()) return kNever;
  const auto verdict = std::ranges::find_if(entry->second, [&](const Verdict& candidate) {
    return candidate.end_us >= get_interval(fault).start_us - daemon.clock_tolerance_us;
  });
  return verdict != entry->second.end() ? verdict->start_us : kNever;
}

std::size_t count_unresponsive_daemons(const std::vector<DaemonTimeline>& timelines, const Fault& fault,
                                       const std::vector<std::uint32_t>& daemons) {
  return std::ranges::count_if(daemons, [&](std::uint32_t index) {
    const DaemonTimeline& daemon = timelines[index];
    const std::int64_t horizon_us = daemon.get_horizon_us(get_interval(fault));
    return std::ranges::any_of(daemon.verdicts, [&](const auto& entry) {
      return find_verdict_us(daemon, entry.first, fault) < horizon_us;
    });
  });
}

std::vector<std::uint32_t> list_failed_daemons(const std::vector<DaemonTimeline>& timelines,
                                               const Fault& fault) {
  if (fault.first_side.empty()) return fault.daemons;
  std::vector<std::uint32_t> first_side;
  std::vector<std::uint32_t> second_side;
  for (const std::uint32_t daemon : fault.daemons)
    (std::ranges::binary_search(fault.first_side, daemon) ? first_side : second_side).push_back(daemon);
  const bool has_first_side_failed =
      count_unresponsive_daemons(timelines, fault, first_side) * second_side.size() >
      count_unresponsive_daemons(timelines, fault, second_side) * first_side.size();
  return has_first_side_failed ? first_side : second_side;
}

// `find_observation_us(daemon, peer)` returns when the peer learned of the daemon's failure, or kNever. A
// peer counts as live unless it was unreachable between the start of the fault and its observation.
std::optional<std::int64_t> measure_last_observation(const std::vector<DaemonTimeline>& timelines,
                                                     const Fault& fault,
                                                     const std::vector<std::uint32_t>& failed_daemons,
                                                     const auto& find_observation_us) {
  const Interval interval = get_interval(fault);
  std::vector<bool> is_on_failed_side(timelines.size());
  for (const std::uint32_t daemon : failed_daemons) is_on_failed_side[daemon] = !fault.first_side.empty();
  std::optional<std::int64_t> longest_us;
  for (const std::uint32_t daemon : failed_daemons) {
    const std::int64_t horizon_us = timelines[daemon].get_horizon_us(interval);
    for (const auto& [peer, events] : timelines[daemon].connection_events) {
      const std::int64_t observation_us = find_observation_us(daemon, peer);
      const bool is_observed = observation_us < horizon_us;
      const std::int64_t end_us = std::max(interval.start_us, is_observed ? observation_us : interval.end_us);
      const bool is_live = std::ranges::none_of(timelines[peer].unreachable, [&](const Interval& outage) {
        return outage.start_us <= end_us && outage.end_us >= interval.start_us;
      });
      if (!is_live || is_on_failed_side[peer]) continue;
      if (!is_observed) return std::nullopt;
      longest_us = std::max(longest_us.value_or(0), end_us - interval.start_us);
    }
  }
  return longest_us;
}

// A fault explains the verdicts until its recovery. It also explains an observer's first one, which can reach
// that observer after the target has recovered.
bool is_explained(const DaemonTimeline& daemon, std::uint32_t observer, const Verdict& verdict) {
  const std::int64_t time_us = verdict.start_us;
  return verdict.is_first_state ||
         std::ranges::any_of(daemon.unhealthy,
                             [&](const Interval& interval) {
                               return time_us >= interval.start_us - daemon.clock_tolerance_us &&
                                      time_us <= interval.end_us;
                             }) ||
         std::ranges::any_of(daemon.faults, [&](const Fault* fault) {
           const Interval interval = get_interval(*fault);
           return time_us >= interval.start_us && time_us <= interval.end_us + kMaxRecoveryUs &&
                  time_us == find_verdict_us(daemon, observer, *fault);
         });
}

}  // namespace

FaultDetection measure_detection(const std::vector<DaemonTimeline>& timelines, const Fault& fault) {
  FaultDetection detection{
      .failed_daemons = list_failed_daemons(timelines, fault),
      .unresponsive_target_count = count_unresponsive_daemons(timelines, fault, fault.daemons)};
  detection.down_us = measure_last_observation(
      timelines, fault, detection.failed_daemons, [&](std::uint32_t daemon, std::uint32_t peer_index) {
        const DaemonTimeline& peer = timelines[peer_index];
        const auto event = peer.peer_down_events.lower_bound(
            {daemon, get_interval(fault).start_us - peer.clock_tolerance_us});
        return event != peer.peer_down_events.end() && event->first == daemon ? event->second : kNever;
      });
  detection.unresponsive_us = measure_last_observation(
      timelines, fault, detection.failed_daemons, [&](std::uint32_t daemon, std::uint32_t peer_index) {
        return find_verdict_us(timelines[daemon], peer_index, fault);
      });
  return detection;
}

std::uint64_t count_false_verdicts(const DaemonTimeline& daemon) {
  std::uint64_t max_count = 0;
  for (const auto& [observer, verdicts] : daemon.verdicts) {
    std::uint64_t count = 0;
    for (const Verdict& verdict : verdicts) count += is_explained(daemon, observer, verdict) ? 0 : 1;
    max_count = std::max(max_count, count);
  }
  return max_count;
}

}  // namespace seqlink::check
