// Orders the boots of two processes of one name by their ages, on the leader's clock, so that a process which
// was cut off during its start does not displace a later one. Owned by the leader's thread.
#pragma once

#include <string>
#include <unordered_map>

#include "map/daemon_map.h"
#include "map/timing.h"

namespace seqlink::map {

class BootOrder {
 public:
  // Returns whether the sender began its boot clearly before the process of the map's entry. False if that
  // process has sent no status to this leader, or either one is of an earlier release.
  [[nodiscard]] bool record_status(const DaemonMap& map, const proto::DaemonStatus& status, TimePoint now) {
    const MapEntry* entry = map.find_entry(status.name());
    if (entry == nullptr || !status.has_boot_age_ms()) return false;
    constexpr std::uint64_t kMaxAgeMs = std::uint64_t{1} << 40;
    // The status's time in transit makes this too late, by at most kMaxEchoAge unless the status is late.
    const TimePoint start_time = now - std::chrono::milliseconds(std::min(status.boot_age_ms(), kMaxAgeMs));
    Boot& boot = boots_[status.name()];
    if (boot.incarnation != entry->incarnation) boot = {entry->incarnation};
    if (is_status_of_entry(status, *entry) && !status.is_late())
      boot.start_time = std::min(start_time, boot.start_time.value_or(start_time));
    return status.boot_nonce() != entry->boot_nonce && boot.start_time &&
           start_time + kMaxEchoAge < *boot.start_time;
  }

 private:
  struct Boot {
    Incarnation incarnation;
    std::optional<TimePoint> start_time;
  };

  std::unordered_map<std::string, Boot> boots_;  // Of each entry's process.
};

}  // namespace seqlink::map
