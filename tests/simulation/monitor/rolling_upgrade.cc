#include "simulation/monitor/rolling_upgrade.h"

#include <fmt/core.h>

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;

bool RollingUpgrade::runs_previous_release(const Scheduler& scheduler, consensus::MonitorId id) const {
  const auto upgrade_time = upgrade_times.find(id);
  return upgrade_time != upgrade_times.end() && scheduler.get_time() < upgrade_time->second;
}

void RollingUpgrade::choose_release(Scheduler& scheduler, consensus::MonitorId id,
                                    const monitor::Node& node) {
  observations_[id] = {};
  if (!is_mixed_run_) is_mixed_run_ = is_random && scheduler.draw_chance(333);
  if (*is_mixed_run_ && node.get_replica().get_metadata().write_id == 0 && scheduler.draw_chance(600))
    upgrade_times[id] = scheduler.get_time() + scheduler.draw_duration(3s);
}

Message RollingUpgrade::translate_message(const Scheduler& scheduler, consensus::MonitorId id,
                                          Message message) const {
  constexpr std::size_t kPreviousHeaderBytes = 10;
  if (runs_previous_release(scheduler, id) && !map::is_map_message(message))
    message.header = MessageHeader(message.header.get_bytes().first(kPreviousHeaderBytes));
  return message;
}

void RollingUpgrade::check_step(Scheduler& scheduler, consensus::MonitorId id, const std::string& name,
                                const monitor::Node& node) {
  const monitor::FeatureGate& gate = node.get_feature_gate();
  const Observation current{gate.get_proposal_term(), node.get_counters().sync_count};
  const Observation previous = std::exchange(observations_[id], current);
  if (!runs_previous_release(scheduler, id)) {
    upgraded_names_.insert(name);
  } else if (gate.get_enabled_version() > monitor::kInitialFeatureVersion) {
    if (current.sync_count != previous.sync_count)
      scheduler.report_violation(fmt::format("unsupported_store: {} synced before its upgrade", name));
    // Release 0.4.0 exits at the enabling entry, and the operator upgrades it.
    upgrade_times.erase(id);
  }
  if (current.proposal_term == previous.proposal_term) return;
  for (const std::string& member_name : node.get_replica().get_membership().list_names()) {
    if (member_name == name || upgraded_names_.contains(member_name)) continue;
    scheduler.report_violation(
        fmt::format("early_feature: {} proposed a version that {} has never supported", name, member_name));
  }
}

}  // namespace seqlink::monitor_simulation
