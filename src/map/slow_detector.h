// Decides, on the leader, when to set and to clear DaemonInfo::is_slow.
//
// Each daemon reports the peers whose answers of the last second all took several times as long as its other
// peers' did. A daemon is slow if most of those that sent it requests report that, from several hosts. One
// that handles far more messages than the others is only busy, unless the delay is on its path. If over 5% of
// the daemons would be slow, the cause is a wider one, and none is flagged.
//
// A slow daemon is also stalled if its peers' calls wait for its stall threshold. It cannot tell that itself,
// because its queue still moves.
//
// Applications avoid a slow daemon, which ends the evidence. So the flag ends after a time, which doubles for
// a daemon that is flagged again. Sans-I/O, and owned by the tasks of a BackgroundDetector.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/daemon_map.h"

namespace seqlink::map {

struct SlowVerdict {
  std::string name;
  bool is_slow = false;
  std::string evidence;  // For the log.
};

class SlowDetector {
 public:
  // `map` must outlive the detector.
  explicit SlowDetector(const DaemonMap& map) : map_(map) {}

  // Ignores the status of any process but the one in the map.
  void record_status(const proto::DaemonStatus& status, TimePoint now);
  // Takes time linear in the number of daemons and reports.
  [[nodiscard]] std::vector<SlowVerdict> evaluate_daemons(TimePoint now);
  // As of the last evaluation.
  [[nodiscard]] std::set<std::string> list_stalled_daemons() const;

 private:
  struct Daemon {
    const MapEntry* entry = nullptr;
    proto::ResponseReport report;
    TimePoint report_expiry;
    Duration probe_timeout{};
    bool is_overloaded = false;
    TimePoint unavailable_time;  // Of the last evaluation at which it was so.
    // For how long the evidence has lasted without a gap, weighted by its strength.
    std::optional<Duration> evidence_duration;
    TimePoint evidence_start_time;
    double total_response_count = 0;  // Since then. An unanswered call counts once in each period.
    bool was_slow = false;            // At the last evaluation.
    Duration flag_duration{};
    TimePoint flag_end_time;
    TimePoint evidence_time;   // Of the last evaluation that had evidence.
    TimePoint long_wait_time;  // Likewise, of calls that have waited for its stall threshold.
  };
  struct Evidence {
    std::size_t witness_count = 0;
    std::size_t long_wait_count = 0;  // The witnesses whose calls have waited for its stall threshold.
    std::uint64_t response_count = 0;
    double response_time_sum_us = 0;
    double weight_sum = 0;          // Of the witnesses.
    std::string_view witness_host;  // The first one.
    bool has_several_hosts = false;
  };
  struct Evaluation {
    std::unordered_map<std::uint64_t, Evidence> evidence;  // By get_peer_key.
    std::uint64_t median_message_count = 0;
    Duration median_probe_timeout{};
    bool has_several_hosts = false;
  };

  [[nodiscard]] Evaluation collect_evidence(TimePoint now) const;
  [[nodiscard]] bool is_stalled(const Daemon& daemon) const;
  [[nodiscard]] bool is_long_wait(const proto::ResponseReport::SlowPeer& peer) const;
  [[nodiscard]] static bool is_only_busy(const Daemon& daemon, const Evidence& evidence,
                                         const Evaluation& evaluation);
  [[nodiscard]] static bool is_slow(const Daemon& daemon, const Evidence& evidence,
                                    const Evaluation& evaluation);
  [[nodiscard]] static bool has_enough_responses(const Daemon& daemon, const Evidence& evidence,
                                                 TimePoint now);
  static void follow_flag(Daemon& daemon, TimePoint now);

  const DaemonMap& map_;
  TimePoint last_evaluation_time_;
  std::map<std::uint64_t, Daemon> daemons_;  // By get_peer_key. Only those that have had traffic or the flag.
};

}  // namespace seqlink::map
