// The event log, in which the monitors record each change of the cluster. See docs/operating/events.md.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/cluster_map.h"

namespace seqlink {

enum class EventKind {
  daemon,     // A daemon's entry in the map.
  settings,   // The timers, and maintenance.
  map_value,  // A MapValue.
  blocklist,
  monitors,  // The member list.
  access,    // Grants and revoked certificates.
  quota,
};
inline constexpr int kEventKindCount = static_cast<int>(EventKind::quota) + 1;
[[nodiscard]] std::string_view to_string(EventKind kind);

using EventTime = std::chrono::time_point<std::chrono::system_clock, std::chrono::microseconds>;

// The wording of `change` and `details` can differ between releases.
struct ClusterEvent {
  std::uint64_t number = 0;  // Rises in the order of the commits.
  EventTime time;            // From the leader's clock.
  EventKind kind = EventKind::daemon;
  std::vector<std::string> subjects;  // The names that have changed in the same way.
  std::string change;                 // Such as "down".
  std::string cause;                  // Such as "crash". Empty for a request.
  std::string actor;                  // The certificate name that has requested the change, if any.
  std::string details;
  MapEpoch map_epoch;  // 0 unless it has changed the map.
};

// An event must match every member that is set.
struct EventFilter {
  EventTime min_time{};
  std::uint64_t after_number = 0;
  std::optional<EventKind> kind{};
  std::string subject{};
};

struct EventList {
  std::vector<ClusterEvent> events;  // Oldest first.
  // Set if the log has discarded events that might match: the time of the latest.
  std::optional<EventTime> discarded_time;
};

}  // namespace seqlink
