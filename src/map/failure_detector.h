// Decides, on the leader, which daemons to mark down, which suspected ones to mark up, and which to retire.
//
// It holds only what this leader has observed in this term: each daemon repeats its reports every second, so
// a new leader needs nothing from the old one, and every timeout restarts with it. Its clock does not advance
// while the monitor is paused. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/daemon_map.h"
#include "map/report_tally.h"

namespace seqlink::map {

struct Verdict {
  std::string name;
  MapEpoch map_epoch;  // The verdict is void once the entry or the settings change after it.
  DaemonState state = DaemonState::down;
  StateCause cause = StateCause::peer_reports;
  std::string evidence;     // For the log.
  bool is_stalled = false;  // With StallCause::network.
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
  static constexpr Duration kNever = -std::chrono::days(365);

  // Each Duration is a value of clock_.
  struct Observation {
    MapEpoch state_epoch;
    Duration state_time{};   // When the leader first saw state_epoch, or last saw a reason not to retire it.
    Duration status_time{};  // Of the last status, or state_time if that is later.
    Duration contact_time = kNever;  // Of the last status, in any state.
    Duration map_progress_time{};    // Of the last status whose map_epoch was current or had advanced.
    std::optional<proto::DaemonStatus> status;
    bool is_disconnected = false;  // The connection that carried its latest status has closed.
    TimePoint report_expiry;  // Not a value of clock_: a report also ages during a pause of this monitor.
    std::optional<Duration> query_time;        // Since when it has been in unheard_daemons_.
    std::optional<Duration> attribution_time;  // Since when paths without progress are attributed to it.
    Duration peer_heard_time = kNever;
    Duration remote_peer_heard_time = kNever;  // By a peer on another host.
  };

  // What one evaluation knows about the whole cluster.
  struct ClusterCondition {
    bool is_hearing_most = false;
    // A fault of some daemons or links leaves most daemons unreported. Overload of the whole cluster does
    // not.
    bool are_most_reported = false;
    std::size_t required_domain_count =
        0;  // The failure domains that must report a daemon that the leader hears.
  };

  void advance_clock(TimePoint now);
  Observation& get_observation(const MapEntry& entry);
  [[nodiscard]] bool is_unheard(const Observation& observation) const;
  [[nodiscard]] ReportTally tally_reports();
  [[nodiscard]] ClusterCondition assess_cluster(const ReportTally& tally);
  void update_peer_query(const MapEntry& entry, Observation& observation);
  [[nodiscard]] std::optional<Verdict> check_reports(const MapEntry& entry, const Observation& observation,
                                                     const DaemonReports& reports,
                                                     const ClusterCondition& cluster) const;
  [[nodiscard]] std::optional<Verdict> check_silence(const MapEntry& entry, const Observation& observation,
                                                     bool is_corroborated) const;
  [[nodiscard]] std::optional<Verdict> check_map_progress(const MapEntry& entry,
                                                          const Observation& observation) const;
  [[nodiscard]] std::optional<Verdict> check_recovery(const MapEntry& entry,
                                                      const Observation& observation) const;
  [[nodiscard]] std::optional<Verdict> check_retirement(const MapEntry& entry,
                                                        Observation& observation) const;

  const DaemonMap& map_;
  TimePoint last_call_time_;
  Duration clock_{};
  Duration isolation_time_ = kNever;  // When the leader last heard fewer than half of the daemons.
  Duration resume_time_{};            // The end of this monitor's latest pause.
  std::unordered_map<const MapEntry*, Observation> observations_;  // Never iterated.
  std::vector<std::string> unheard_daemons_;
};

}  // namespace seqlink::map
