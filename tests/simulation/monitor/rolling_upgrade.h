// Monitors that present themselves as release 0.4.0 until their upgrade, and the checks of the feature
// version. Such a monitor runs the current code, but neither sends nor reads the version in a message header.
#pragma once

#include <set>

#include "monitor/node.h"
#include "simulation/monitor/scheduler.h"

namespace seqlink::monitor_simulation {

class RollingUpgrade {
 public:
  // Whether a third of the runs draw an upgrade time for each new or erased disk.
  bool is_random = false;
  // By machine. Until then it runs the previous release.
  std::map<consensus::MonitorId, TimePoint> upgrade_times;

  // Call at each start. The previous release cannot open a disk that the current one has used.
  void choose_release(Scheduler& scheduler, consensus::MonitorId id, const monitor::Node& node);
  // Call for each message that machine `id` sends to a monitor or receives from one.
  [[nodiscard]] Message translate_message(const Scheduler& scheduler, consensus::MonitorId id,
                                          Message message) const;
  // Call after each step of machine `id`, which runs the monitor `name`.
  void check_step(Scheduler& scheduler, consensus::MonitorId id, const std::string& name,
                  const monitor::Node& node);

 private:
  struct Observation {
    consensus::Term proposal_term;
    std::uint64_t sync_count = 0;
  };

  [[nodiscard]] bool runs_previous_release(const Scheduler& scheduler, consensus::MonitorId id) const;

  std::optional<bool> is_mixed_run_;
  std::set<std::string> upgraded_names_;  // The monitors that have ever run the current release.
  std::map<consensus::MonitorId, Observation> observations_;  // At each machine's last step.
};

}  // namespace seqlink::monitor_simulation
