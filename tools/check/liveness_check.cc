#include "check/liveness_check.h"

#include <algorithm>
#include <set>

#include "seqlink/status.h"

namespace seqlink::check {
namespace {

constexpr std::int64_t kStallLimitUs = 5'000'000;
constexpr std::int64_t kReconnectLimitUs = 10'000'000;
constexpr std::uint64_t kResidentAllowanceBytes = std::uint64_t{128} << 20;

bool is_mark_down(const Fault& fault) {
  return fault.kind.starts_with("mark_down") || fault.kind.starts_with("rebind");
}

bool replaces_connections(const Fault& fault) {
  return fault.ends_process() || fault.kind.starts_with("rebind") || fault.kind == "drop_connections";
}

std::int64_t get_established_us(const EventRecord& event) { return event.time_us - event.value; }

// The length of the longest part of `interval` that lies outside all of `left` and `right`.
std::int64_t measure_longest_gap(Interval interval, std::vector<Interval> left,
                                 const std::vector<Interval>& right) {
  left.insert(left.end(), right.begin(), right.end());
  std::ranges::sort(left, {}, &Interval::start_us);
  std::int64_t longest_us = 0;
  for (const Interval& excluded : left) {
    longest_us = std::max(longest_us, std::min(excluded.start_us, interval.end_us) - interval.start_us);
    interval.start_us = std::max(interval.start_us, excluded.end_us);
  }
  return std::max(longest_us, interval.end_us - interval.start_us);
}

// When one side of a session had replayed its backlog after `fault`, or kNever.
std::int64_t find_session_recovery_us(std::span<const EventRecord> events, const Fault& fault,
                                      std::int64_t horizon_us, std::int64_t clock_tolerance_us) {
  const Interval interval = get_interval(fault);
  const bool needs_new_connection = replaces_connections(fault);
  std::size_t first =
      0;  // The event that gives the state at the end of the fault, or a reset that it caused.
  for (std::size_t index = 0; index < events.size(); ++index) {
    const EventRecord& event = events[index];
    if (event.time_us <= interval.end_us || (event.kind == EventKind::reset && event.time_us < horizon_us)) {
      first = index;
    }
  }
  for (const EventRecord& event : events.subspan(first)) {
    if (event.kind == EventKind::connected &&
        (!needs_new_connection || get_established_us(event) >= interval.start_us - clock_tolerance_us)) {
      return event.time_us;
    }
  }
  return events.empty() ? interval.end_us : kNever;
}

// When `target` was up in the map after `fault`, or kNever.
std::int64_t find_map_recovery_us(const DaemonTimeline& target, const Fault& fault) {
  const Interval interval = get_interval(fault);
  const std::int64_t horizon_us = target.get_horizon_us(interval);
  std::int64_t up_us = fault.ends_process() && !target.map_events.empty() ? kNever : interval.end_us;
  for (const EventRecord& event : target.map_events) {
    if (event.time_us < interval.start_us - (fault.ends_process() ? 0 : target.clock_tolerance_us)) continue;
    if (event.kind == EventKind::marked_down && event.time_us < horizon_us) up_us = kNever;
    if (event.kind == EventKind::marked_up && up_us == kNever) up_us = event.time_us;
  }
  return up_us;
}

FaultRecovery measure_recovery(const std::vector<DaemonTimeline>& timelines, const Fault& fault,
                               bool has_backlog_events) {
  const Interval interval = get_interval(fault);
  FaultRecovery recovery{.detection = measure_detection(timelines, fault)};
  // Ignores a wait that another fault or a dead process can explain. A wait that lasts until the end of
  // the run counts up to that end.
  const auto add_wait = [&](std::int64_t recovered_us, const DaemonTimeline& left,
                            const DaemonTimeline& right) {
    const std::int64_t end_us = std::min({recovered_us, left.end_us, right.end_us});
    for (const DaemonTimeline* timeline : {&left, &right}) {
      for (const Fault* other : timeline->faults) {
        const Interval other_interval = get_interval(*other);
        if (other == &fault || other_interval.start_us >= recovered_us) continue;
        const bool is_final = other->ends_process() && timeline->end_us <= other_interval.start_us;
        if (is_final || other_interval.end_us > std::max(interval.end_us, other_interval.start_us)) return;
      }
    }
    if (end_us <= interval.end_us) return;
    recovery.duration_us = std::max(recovery.duration_us, end_us - interval.end_us);
    recovery.is_complete &= recovered_us != kNever;
  };
  for (const std::uint32_t daemon : fault.daemons) {
    const DaemonTimeline& target = timelines[daemon];
    add_wait(find_map_recovery_us(target, fault), target, target);
    if (is_mark_down(fault) && has_backlog_events) {
      const auto end_us =
          target.backlog_end_times_us.lower_bound(interval.start_us - target.clock_tolerance_us);
      add_wait(end_us != target.backlog_end_times_us.end() ? *end_us : kNever, target, target);
    }
    for (const auto& [peer_index, events] : target.connection_events) {
      const DaemonTimeline& peer = timelines[peer_index];
      const std::int64_t horizon_us =
          std::min(target.get_horizon_us(interval), peer.get_horizon_us(interval));
      add_wait(std::max(find_session_recovery_us(events, fault, horizon_us, target.clock_tolerance_us),
                        find_session_recovery_us(peer.get_events(daemon), fault, horizon_us,
                                                 peer.clock_tolerance_us)),
               target, peer);
    }
  }
  return recovery;
}

// The longest time that one side saw its session down while both ends could reach each other.
std::int64_t measure_longest_outage(std::span<const EventRecord> events,
                                    const std::vector<DaemonTimeline>& timelines, std::uint32_t daemon,
                                    std::uint32_t peer) {
  std::vector<Interval> unreachable = timelines[daemon].unreachable;
  for (const Fault* fault : timelines[daemon].faults) {
    if (fault->separates_daemons(daemon, peer)) unreachable.push_back(get_interval(*fault));
  }
  std::int64_t longest_us = 0;
  std::int64_t down_us = kNever;
  const auto end_outage = [&](std::int64_t up_us) {
    if (down_us >= up_us) return;
    longest_us =
        std::max(longest_us, measure_longest_gap({down_us, up_us}, unreachable, timelines[peer].unreachable));
  };
  for (const EventRecord& event : events) {
    if (event.kind == EventKind::disconnected || event.kind == EventKind::reset) {
      down_us = std::min(down_us, event.time_us);
    } else {
      // After a reset, the next session can open on the same connection.
      end_outage(get_established_us(event) > down_us ? get_established_us(event) : event.time_us);
      down_us = kNever;
    }
  }
  end_outage(kNever);
  return longest_us;
}

std::int64_t check_reconnects(const std::vector<DaemonTimeline>& timelines, Findings& findings) {
  std::int64_t max_outage_us = 0;
  std::set<std::pair<std::uint32_t, std::uint32_t>> slow_pairs;
  for (std::uint32_t daemon = 0; daemon < timelines.size(); ++daemon) {
    for (const auto& [peer, events] : timelines[daemon].connection_events) {
      const std::int64_t outage_us = measure_longest_outage(events, timelines, daemon, peer);
      max_outage_us = std::max(max_outage_us, outage_us);
      if (outage_us <= kReconnectLimitUs || !slow_pairs.insert(std::minmax(daemon, peer)).second) continue;
      findings.add_violation(Violation::slow_reconnect, 1,
                             "daemon {} had no connection to the reachable daemon {} for {} ms", daemon, peer,
                             outage_us / 1000);
    }
  }
  return max_outage_us;
}

// Counts the sessions that both ends saw connected, and measures the first connections of the run.
void measure_first_connections(const History& history, const std::vector<DaemonTimeline>& timelines,
                               LivenessSummary& summary) {
  std::int64_t last_start_us = 0;
  for (const auto& processes : history.daemons) {
    if (!processes.empty()) last_start_us = std::max(last_start_us, processes.front().record.start_us);
  }
  const auto find_connected_us = [](std::span<const EventRecord> events) {
    const auto event = std::ranges::find(events, EventKind::connected, &EventRecord::kind);
    return event != events.end() ? event->time_us : kNever;
  };
  for (std::uint32_t daemon = 0; daemon < timelines.size(); ++daemon) {
    for (const auto& [peer, events] : timelines[daemon].connection_events) {
      const std::int64_t connected_us =
          std::max(find_connected_us(events), find_connected_us(timelines[peer].get_events(daemon)));
      if (peer < daemon || connected_us == kNever) continue;
      ++summary.connected_session_count;
      summary.first_connect_us = std::max(summary.first_connect_us, connected_us - last_start_us);
    }
  }
}

// When `receiver` need not confirm the messages of `sender`: while it is unhealthy, and while a request of
// `sender` waits for a replica that is.
std::vector<Interval> list_excused_intervals(const std::vector<DaemonTimeline>& timelines,
                                             std::uint32_t sender, std::uint32_t receiver) {
  std::vector<Interval> intervals = timelines[receiver].unhealthy;
  const auto waits = timelines[receiver].replica_waits.find(sender);
  if (waits == timelines[receiver].replica_waits.end()) return intervals;
  for (const EventRecord& wait : waits->second) {
    for (const Interval& unhealthy : timelines[wait.channel].unhealthy) {
      const Interval overlap{std::max(wait.time_us, unhealthy.start_us),
                             std::min(wait.time_us + wait.value, unhealthy.end_us)};
      if (overlap.start_us < overlap.end_us) intervals.push_back(overlap);
    }
  }
  return intervals;
}

void check_process_events(const History& history, const ProcessHistory& process,
                          const std::vector<DaemonTimeline>& timelines, LivenessSummary& summary,
                          Findings& findings) {
  const std::uint32_t daemon = process.record.daemon_index;
  const DaemonTimeline& timeline = timelines[daemon];
  findings.add_violation(
      Violation::slow_reconnect, process.record.max_handshake_us > kReconnectLimitUs ? 1 : 0,
      "a handshake of daemon {} took {} ms", daemon, process.record.max_handshake_us / 1000);
  std::set<std::uint32_t> stalled_peers;
  for (const EventRecord& event : process.events) {
    if (event.kind == EventKind::reset) {
      const bool is_known =
          event.value >= 0 && event.value <= static_cast<std::int64_t>(ResetReason::shutdown);
      ++summary.reset_counts[std::string(is_known ? to_string(static_cast<ResetReason>(event.value))
                                                  : "unknown")];
    } else if (event.kind == EventKind::marked_down && event.time_us < process.get_end_us()) {
      summary.false_mark_down_count += std::ranges::none_of(timeline.faults, [&](const Fault* fault) {
        const Interval interval = get_interval(*fault);
        return fault->kind != "slow" && event.time_us >= interval.start_us - timeline.clock_tolerance_us &&
               event.time_us <= interval.end_us + kMaxRecoveryUs;
      });
    } else if (event.kind == EventKind::stall && event.peer < timelines.size()) {
      const std::int64_t stall_us =
          measure_longest_gap({event.time_us, event.time_us + event.value},
                              list_excused_intervals(timelines, daemon, event.peer), timeline.unhealthy);
      summary.max_stall_us = std::max(summary.max_stall_us, stall_us);
      if (stall_us < kStallLimitUs || !stalled_peers.insert(event.peer).second) continue;
      findings.add_violation(
          Violation::stalled, 1,
          "daemon {} had no confirmation from the healthy daemon {} for {} ms (pending since {} ms)", daemon,
          event.peer, stall_us / 1000, (event.time_us - history.get_start_us()) / 1000);
    }
  }
}

}  // namespace

LivenessSummary check_liveness(const History& history, Findings& findings) {
  std::vector<DaemonTimeline> timelines = build_timelines(history);
  LivenessSummary summary;
  for (const Fault& fault : history.faults) {
    FaultRecovery& recovery = summary.recoveries.emplace_back();
    if (fault.is_transparent()) continue;
    recovery = measure_recovery(timelines, fault, history.run.version != kFirstVersion);
    Interval interval = get_interval(fault);
    interval.end_us += std::min(recovery.duration_us, kMaxRecoveryUs);
    for (const std::uint32_t daemon : fault.daemons) timelines[daemon].unhealthy.push_back(interval);
  }
  for (const DaemonTimeline& timeline : timelines)
    summary.false_verdict_count += count_false_verdicts(timeline);
  measure_first_connections(history, timelines, summary);
  summary.max_reconnect_us = check_reconnects(timelines, findings);
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      check_process_events(history, process, timelines, summary, findings);
    }
  }
  return summary;
}

void check_memory(const History& history, Findings& findings) {
  const RunManifest& run = history.run;
  const std::uint64_t rss_limit_bytes =
      run.send_queue_limit_bytes + run.inbox_limit_bytes + kResidentAllowanceBytes;
  for (const auto& processes : history.daemons) {
    const auto process = std::ranges::find_if(processes, [&](const ProcessHistory& candidate) {
      return candidate.record.peak_send_queue_bytes > run.send_queue_limit_bytes ||
             candidate.record.peak_inbox_bytes > run.inbox_limit_bytes ||
             candidate.record.max_rss_bytes > rss_limit_bytes;
    });
    if (process == processes.end()) continue;
    const ProcessRecord& record = process->record;
    findings.add_violation(
        Violation::memory, 1, "daemon {}: send queues {} of {} bytes, inboxes {} of {}, resident {} of {}",
        record.daemon_index, record.peak_send_queue_bytes, run.send_queue_limit_bytes,
        record.peak_inbox_bytes, run.inbox_limit_bytes, record.max_rss_bytes, rss_limit_bytes);
  }
}

}  // namespace seqlink::check
