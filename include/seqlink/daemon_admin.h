// An administrator's changes of the cluster map, besides MonitorClient::mark_daemons_down and retire_daemons.
//
// Each function blocks until its change is committed, and makes all of it in one epoch or none of it. Each
// needs an admin.* certificate, and has the errors of a MonitorClient write. MonitorClient::list_daemons
// reads the settings.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "seqlink/monitor_client.h"

namespace seqlink {

class DaemonAdmin {
 public:
  // `client` must outlive this object.
  explicit DaemonAdmin(MonitorClient& client) : client_(client) {}

  // Marks the daemons down and keeps them down, also across their restarts. Their sessions keep delivering.
  // Errors: not_found.
  [[nodiscard]] Result<MapEpoch> hold_daemons(const std::vector<std::string>& names);
  // Lets held daemons be marked up again. Errors: not_found.
  [[nodiscard]] Result<MapEpoch> release_daemons(const std::vector<std::string>& names);
  // Takes daemons that an administrator has retired out of every list. Peers keep refusing their old
  // incarnations, and a name can boot again. Errors: not_found, invalid_argument (one is not retired).
  [[nodiscard]] Result<MapEpoch> remove_daemons(const std::vector<std::string>& names);

  // Each key is a timer of ClusterSettings with the suffix "_s", such as "report_timeout_s". No value selects
  // the default. Errors: invalid_argument (an unknown name, or a value outside the timer's range).
  [[nodiscard]] Result<ClusterSettings> set_timers(
      const std::map<std::string, std::optional<Duration>>& timers);

  // Sets or clears the maintenance flag of each of `hosts`, or that of the cluster if there are none.
  // Errors: not_found (a host has no daemon).
  [[nodiscard]] Result<ClusterSettings> start_maintenance(const std::vector<std::string>& hosts = {});
  [[nodiscard]] Result<ClusterSettings> end_maintenance(const std::vector<std::string>& hosts = {});

 private:
  [[nodiscard]] Result<DaemonList> send_request(const std::string& encoded_request);

  MonitorClient& client_;
};

}  // namespace seqlink
