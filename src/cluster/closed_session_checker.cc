#include "cluster/closed_session_checker.h"

#include <algorithm>

#include "map/path_report.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// Without another close for this long, the application no longer needs the path.
constexpr Duration kMaxCheckDuration = std::chrono::seconds(60);
// A longer interval between two probes includes a pause of this process.
constexpr Duration kMaxProbeInterval = 3 * map::kStatusInterval;

}  // namespace

void ClosedSessionChecker::record_close(const map::MapEntry& entry, std::size_t message_bytes,
                                        TimePoint now) {
  Target& target = targets_[entry.name];
  if (target.entry == nullptr || !target.is_current())
    target = {.entry = &entry, .state_epoch = entry.state_epoch};
  target.message_bytes = std::max(target.message_bytes, message_bytes);
  target.close_time = now;
}

std::vector<AddressProbe> ClosedSessionChecker::schedule_probes(TimePoint now) {
  std::erase_if(targets_, [&](const auto& item) {
    return !item.second.is_current() || now - item.second.close_time > kMaxCheckDuration;
  });
  std::vector<AddressProbe> probes;
  for (auto& [name, target] : targets_) {
    if (std::exchange(target.is_probing, true)) continue;
    const TimePoint previous_time = std::exchange(target.probe_time, now);
    if (previous_time != TimePoint())
      target.probe_interval = std::min(now - previous_time, kMaxProbeInterval);
    probes.push_back({.peer_name = name,
                      .address = target.entry->address,
                      .purpose = ProbePurpose::closed_session,
                      .should_query_keys = true,
                      .query_bytes = target.message_bytes});
  }
  return probes;
}

void ClosedSessionChecker::record_result(const AddressProbe& probe, bool is_delivered) {
  const auto found = targets_.find(probe.peer_name);
  if (found == targets_.end() || !std::exchange(found->second.is_probing, false)) return;
  found->second.failure_time += found->second.probe_interval;
  if (is_delivered) targets_.erase(found);
}

void ClosedSessionChecker::add_reports(map::proto::DaemonStatus& status, Duration timeout) const {
  for (const auto& [name, target] : targets_) {
    if (target.is_current() && target.failure_time >= timeout) map::add_path_report(status, name, map::kSlow);
  }
}

}  // namespace seqlink::cluster
