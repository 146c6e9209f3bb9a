// Probes the peers whose sessions were closed with unconfirmed messages.
//
// An application may close each session so soon that no timeout of a session measures its path, and such a
// session may rightly end without a confirmation. So a probe of the size of those messages decides: one
// success ends the check, and lasting failures are a bad path. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/address_probe.h"

namespace seqlink::cluster {

class ClosedSessionChecker {
 public:
  // `message_bytes` is the size of the unconfirmed messages. `entry` must outlive the checker.
  void record_close(const map::MapEntry& entry, std::size_t message_bytes, TimePoint now);
  // Call it once a status interval, and run the returned probes.
  [[nodiscard]] std::vector<AddressProbe> schedule_probes(TimePoint now);
  void record_result(const AddressProbe& probe, bool is_delivered);
  // Reports the peers whose probes have failed for `timeout` as slow, which marks no daemon down.
  void add_reports(map::proto::DaemonStatus& status, Duration timeout) const;
  void clear_results() { targets_.clear(); }

 private:
  struct Target {
    const map::MapEntry* entry = nullptr;
    MapEpoch state_epoch;
    std::size_t message_bytes = 0;
    TimePoint close_time;  // The latest.
    bool is_probing = false;
    TimePoint probe_time;       // The start of the latest probe.
    Duration failure_time{};    // From the first probe to the latest one that has failed, without pauses.
    Duration probe_interval{};  // Between the latest two probes.

    [[nodiscard]] bool is_current() const {
      return entry->state == DaemonState::up && entry->state_epoch == state_epoch;
    }
  };

  std::map<std::string, Target> targets_;
};

}  // namespace seqlink::cluster
