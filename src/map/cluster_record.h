// The part of the map that belongs to no daemon: its encoding, and the names and ranges of the timers.
// Stateless.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "map/map.pb.h"
#include "seqlink/cluster_map.h"

namespace seqlink::map {

struct ClusterRecord {
  ClusterSettings settings;
  Incarnation incarnation_floor;  // Every boot must be above it.
  MapEpoch changed_epoch;

  friend bool operator==(const ClusterRecord&, const ClusterRecord&) = default;
};

struct TimerDefinition {
  std::string_view name;
  Duration ClusterSettings::* member;
  std::chrono::seconds minimum;
  std::chrono::seconds maximum;
};

// A healthy peer is silent for up to 2.7 s between keepalives. A change of monitor, and the round trip of a
// peer query, each take up to 2.5 s.
inline constexpr std::chrono::seconds kMinTimer{3};
inline constexpr std::array<TimerDefinition, 7> kTimerDefinitions{{
    {"report_timeout_s", &ClusterSettings::report_timeout, kMinTimer, std::chrono::hours(1)},
    {"first_connection_timeout_s", &ClusterSettings::first_connection_timeout, kMinTimer,
     std::chrono::hours(1)},
    {"progress_timeout_s", &ClusterSettings::progress_timeout, kMinTimer, std::chrono::hours(1)},
    {"status_timeout_s", &ClusterSettings::status_timeout, kMinTimer, std::chrono::hours(1)},
    {"peer_query_timeout_s", &ClusterSettings::peer_query_timeout, kMinTimer, std::chrono::hours(1)},
    {"isolated_leader_timeout_s", &ClusterSettings::isolated_leader_timeout, kMinTimer,
     std::chrono::days(30)},
    {"retirement_timeout_s", &ClusterSettings::retirement_timeout, kMinTimer, std::chrono::days(30)},
}};

// Errors: invalid_argument (an unknown name, or a value outside its range).
[[nodiscard]] Result<void> apply_timer(const proto::Timer& timer, ClusterSettings& settings);
// One line, for the log.
[[nodiscard]] std::string describe_settings(const ClusterSettings& settings);

[[nodiscard]] std::string encode_cluster_record(const ClusterRecord& record);
// Skips the timers of later releases. Errors: corrupt_data.
[[nodiscard]] Result<ClusterRecord> decode_cluster_record(const std::string& encoded);

}  // namespace seqlink::map
