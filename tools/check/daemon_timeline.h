// Each daemon's events and faults, indexed for the checks that compare times.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "check/history.h"

namespace seqlink::check {

inline constexpr std::int64_t kNever = std::numeric_limits<std::int64_t>::max() / 2;
// The longest time that a target counts as unhealthy after the end of its fault.
inline constexpr std::int64_t kMaxRecoveryUs = 10'000'000;

struct Interval {
  std::int64_t start_us;
  std::int64_t end_us;
};

[[nodiscard]] inline Interval get_interval(const Fault& fault) {
  return {to_microseconds(fault.start_unix_s), to_microseconds(fault.end_unix_s)};
}

// The time for which one process had the verdict to fail over from one peer.
struct Verdict : Interval {
  bool is_first_state = false;  // The process had never seen the peer without it.
};

struct DaemonTimeline {
  std::map<std::uint32_t, std::vector<EventRecord>> connection_events;  // By peer, in recorded order.
  std::vector<EventRecord> map_events;
  std::set<std::pair<std::uint32_t, std::int64_t>> peer_down_events;  // Peer and time.
  std::map<std::uint32_t, std::vector<Verdict>>
      verdicts;  // About this daemon, by observer, in order of time.
  std::map<std::uint32_t, std::vector<EventRecord>> replica_waits;  // By client.
  std::set<std::int64_t> backlog_end_times_us;
  std::vector<const Fault*> faults;
  std::int64_t clock_tolerance_us = 0;
  std::vector<Interval> unreachable;  // No process runs, or a fault cuts it off from every peer.
  std::vector<Interval> unhealthy;    // The same, any other fault, and the recovery from a fault.
  std::int64_t end_us = 0;

  [[nodiscard]] std::span<const EventRecord> get_events(std::uint32_t peer) const {
    const auto entry = connection_events.find(peer);
    return entry != connection_events.end() ? entry->second : std::span<const EventRecord>();
  }

  // Effects after this time are attributed to a later fault, or to none.
  [[nodiscard]] std::int64_t get_horizon_us(Interval fault_interval) const {
    std::int64_t horizon_us = fault_interval.end_us + kMaxRecoveryUs;
    for (const Fault* fault : faults) {
      const std::int64_t start_us = get_interval(*fault).start_us;
      if (start_us > fault_interval.end_us) horizon_us = std::min(horizon_us, start_us - clock_tolerance_us);
    }
    return horizon_us;
  }
};

// By daemon index. `unhealthy` lacks the faults until their recoveries are known. `history` must outlive the
// result.
[[nodiscard]] std::vector<DaemonTimeline> build_timelines(const History& history);

}  // namespace seqlink::check
