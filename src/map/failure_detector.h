// Decides, on the leader, which daemons to mark down and which to retire.
//
// It holds only what this leader has observed in this term: each daemon repeats its reports every second, so
// a new leader needs nothing from the old one, and every timeout restarts with it. Its clock does not advance
// while the monitor is paused. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/daemon_map.h"

namespace seqlink::map {

struct Verdict {
  std::string name;
  MapEpoch state_epoch;  // The verdict is void once the entry has another.
  DaemonState state = DaemonState::down;
  StateCause cause = StateCause::peer_reports;
  std::string evidence;  // For the log.
};

class FailureDetector {
 public:
  // `map` must outlive the detector.
  FailureDetector(const DaemonMap& map, TimePoint now) : map_(map), last_call_time_(now) {}

  // Ignores the status of any process but the one in the map.
  void record_status(const proto::DaemonStatus& status, TimePoint now);

  // Takes time linear in the number of daemons and reports.
  [[nodiscard]] std::vector<Verdict> evaluate_daemons(TimePoint now);

  // The daemons that the peers should be asked about, as of the last evaluation.
  [[nodiscard]] const std::vector<std::string>& get_unheard_daemons() const { return unheard_daemons_; }

 private:
  // Each Duration is a value of clock_.
  struct Observation {
    MapEpoch state_epoch;
    Duration state_time{};                           // When the leader first saw state_epoch.
    Duration status_time{};                          // Of the last status, or state_time if that is later.
    Duration contact_time = -std::chrono::hours(1);  // Of the last status, in any state.
    std::optional<proto::DaemonStatus> status;
    TimePoint report_expiry;  // Not a value of clock_: a report also ages during a pause of this monitor.
    std::optional<Duration> query_time;  // Since when it has been in unheard_daemons_.
    Duration peer_heard_time = -std::chrono::hours(1);
    Duration remote_peer_heard_time = -std::chrono::hours(1);  // By a peer on another host.
  };

  struct ReportTally {
    std::size_t report_count = 0;  // Discounted ones included.
    std::size_t credible_count = 0;
    std::set<std::string_view> credible_hosts;
  };
  using ReportTallies = std::unordered_map<const MapEntry*, ReportTally>;

  void advance_clock(TimePoint now);
  Observation& get_observation(const MapEntry& entry);
  [[nodiscard]] ReportTallies tally_reports();
  [[nodiscard]] bool are_most_heard_daemons_reported(const ReportTallies& tallies);
  [[nodiscard]] bool is_hearing_most_daemons();
  void update_peer_query(const MapEntry& entry, Observation& observation);
  [[nodiscard]] std::optional<Verdict> check_reports(const MapEntry& entry, const Observation& observation,
                                                     const ReportTally& tally, bool is_overloaded) const;
  [[nodiscard]] std::optional<Verdict> check_silence(const MapEntry& entry, const Observation& observation,
                                                     bool is_corroborated) const;
  [[nodiscard]] std::optional<Verdict> check_retirement(const MapEntry& entry,
                                                        const Observation& observation) const;

  const DaemonMap& map_;
  TimePoint last_call_time_;
  Duration clock_{};
  Duration isolation_time_ =
      -std::chrono::hours(1);  // When the leader last heard fewer than half of the daemons.
  std::unordered_map<const MapEntry*, Observation> observations_;  // Never iterated.
  std::vector<std::string> unheard_daemons_;
};

}  // namespace seqlink::map
