// The bad network paths that the daemons report in their statuses, summed by pair of hosts. They are only
// shown to the operator, and are no evidence against any daemon. Sans-I/O, and owned by the MapLeader.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "map/daemon_map.h"

namespace seqlink::map {

class BadPathReports {
 public:
  // `map` must outlive this.
  explicit BadPathReports(const DaemonMap& map) : map_(map) {}

  // Replaces the sender's previous report.
  void record_status(const proto::DaemonStatus& status);
  // As for DaemonList::bad_paths.
  [[nodiscard]] std::vector<BadHostPair> list_host_pairs() const;

 private:
  const DaemonMap& map_;
  std::map<std::string, std::vector<proto::BadPathReport>> reports_;  // By daemon. None is empty.
};

}  // namespace seqlink::map
