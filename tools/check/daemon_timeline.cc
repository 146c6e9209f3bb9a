#include "check/daemon_timeline.h"

namespace seqlink::check {
namespace {

// A fault is timed on one machine, so a daemon on another can see its effects before it starts.
constexpr std::int64_t kClockToleranceUs = 100'000;

bool is_connection_event(const EventRecord& event) { return event.kind <= EventKind::reset; }

// A verdict that the process never saw end lasts until the end of the process.
void add_verdict_event(const ProcessHistory& observer, const EventRecord& event, DaemonTimeline& subject) {
  std::vector<Verdict>& verdicts = subject.verdicts[observer.record.daemon_index];
  if (event.kind == EventKind::peer_unresponsive) {
    verdicts.push_back({{event.time_us, std::max(event.time_us, observer.get_end_us())}, event.value != 0});
  } else if (!verdicts.empty()) {
    verdicts.back().end_us = event.time_us;
  }
}

}  // namespace

std::vector<DaemonTimeline> build_timelines(const History& history) {
  std::vector<DaemonTimeline> timelines(history.daemons.size());
  for (std::size_t daemon = 0; daemon < timelines.size(); ++daemon) {
    DaemonTimeline& timeline = timelines[daemon];
    timeline.clock_tolerance_us = history.manifests.size() > 1 ? kClockToleranceUs : 0;
    for (const ProcessHistory& process : history.daemons[daemon]) {
      timeline.unreachable.push_back({timeline.end_us, process.record.start_us});
      timeline.end_us = process.get_end_us();
      for (const EventRecord& event : process.events) {
        if (is_connection_event(event) && event.peer < timelines.size()) {
          timeline.connection_events[event.peer].push_back(event);
        }
        if (event.kind == EventKind::marked_down || event.kind == EventKind::marked_up)
          timeline.map_events.push_back(event);
        if (event.kind == EventKind::peer_down) timeline.peer_down_events.emplace(event.peer, event.time_us);
        if (event.kind == EventKind::backlog_end) timeline.backlog_end_times_us.insert(event.time_us);
        if ((event.kind == EventKind::peer_unresponsive || event.kind == EventKind::peer_responsive) &&
            event.peer < timelines.size())
          add_verdict_event(process, event, timelines[event.peer]);
        if (event.kind == EventKind::replica_wait && event.channel < timelines.size())
          timeline.replica_waits[event.peer].push_back(event);
      }
    }
    timeline.unreachable.push_back({timeline.end_us, kNever});
    timeline.unhealthy = timeline.unreachable;
  }
  for (const Fault& fault : history.faults) {
    if (fault.is_transparent()) continue;
    const Interval interval = get_interval(fault);
    const bool is_outage =
        interval.end_us > interval.start_us && fault.kind != "slow" && fault.first_side.empty();
    for (const std::uint32_t daemon : fault.daemons) {
      timelines[daemon].faults.push_back(&fault);
      if (is_outage) timelines[daemon].unreachable.push_back(interval);
    }
  }
  return timelines;
}

}  // namespace seqlink::check
