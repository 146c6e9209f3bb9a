// Sums the failure reports of one evaluation by the daemon that they accuse. It holds pointers into the map,
// so it must not outlive the epoch. Sans-I/O.
#pragma once

#include <cstddef>
#include <set>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "map/daemon_map.h"

namespace seqlink::map {

// The credible reporters of one kind of failure of one daemon.
struct Reporters {
  void add_reporter(const MapEntry& reporter);

  std::size_t count = 0;
  // Each holds at most kRequiredHostCount.
  std::set<std::string_view> hosts;
  std::set<std::string_view> failure_domains;
  const MapEntry* last_reporter = nullptr;  // A status that repeats a name counts once.
};

struct DaemonReports {
  bool has_any_silence_report = false;  // Discounted ones included.
  Reporters silent;
  Reporters refusing;
  Reporters unreachable;
  Reporters silent_or_unreachable;
  Reporters no_progress;  // The other ends of the failed paths that are attributed to this daemon.
};

class ReportTally {
 public:
  explicit ReportTally(const DaemonMap& map) : map_(map) {}

  void add_status(const MapEntry& reporter, const proto::DaemonStatus& status);
  // Call once, after the last add_status. Only the sender notices a path that passes no data, whichever end
  // is faulty. So each such path is attributed to the end whose host has failed paths to more hosts.
  void attribute_failed_paths();

  [[nodiscard]] const DaemonReports& get_reports(const MapEntry& entry) const;

 private:
  // Null unless the report is about the daemon's current state.
  [[nodiscard]] const MapEntry* find_target(std::string_view name, const proto::DaemonStatus& status) const;

  const DaemonMap& map_;
  std::unordered_map<const MapEntry*, DaemonReports> reports_;  // Never iterated.
  std::vector<std::pair<const MapEntry*, const MapEntry*>> failed_paths_;
  DaemonReports no_reports_;
};

}  // namespace seqlink::map
