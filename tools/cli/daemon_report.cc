#include "cli/daemon_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/deploy/layout.h"

namespace seqlink::cli {

bool is_daemon_healthy(const DaemonInfo& daemon) {
  if (daemon.state == DaemonState::retired) return daemon.cause == StateCause::administrator;
  return daemon.state == DaemonState::up && !daemon.is_stalled;
}

void append_daemon_summary(Report& report, const Result<DaemonList>& daemons) {
  if (!daemons) {
    report.json["daemons"] = nullptr;
    report.text += fmt::format("daemons: unknown, because {}\n", escape_text(daemons.error().message));
    return;
  }
  Json counts{{"up", 0}, {"stalled", 0}, {"down", 0}, {"retired", 0}};
  DaemonList not_up{.epoch = daemons->epoch};
  for (const DaemonInfo& daemon : daemons->daemons) {
    const std::string state(get_display_state(daemon));
    counts[state] = counts[state].get<int>() + 1;
    if (!is_daemon_healthy(daemon)) not_up.daemons.push_back(daemon);
  }
  report.text += fmt::format("daemons: {} up, {} stalled, {} down, {} retired (map epoch {})\n",
                             counts["up"].dump(), counts["stalled"].dump(), counts["down"].dump(),
                             counts["retired"].dump(), daemons->epoch.value);
  const Report details = make_daemon_report(not_up);
  if (!not_up.daemons.empty()) report.text += details.text;
  counts["epoch"] = daemons->epoch.value;
  counts["unhealthy"] = details.json["daemons"];
  report.json["daemons"] = std::move(counts);
}

Report make_daemon_report(DaemonList list) {
  std::ranges::sort(list.daemons, deploy::is_name_less, &DaemonInfo::name);
  Json daemons = Json::array();
  std::vector<std::vector<std::string>> rows{
      {"DAEMON", "HOST", "ADDRESS", "INCARNATION", "STATE", "CAUSE", "SINCE_EPOCH"}};
  for (const DaemonInfo& daemon : list.daemons) {
    daemons.push_back({{"name", daemon.name},
                       {"host", daemon.host},
                       {"address", to_string(daemon.address)},
                       {"incarnation", daemon.incarnation.value},
                       {"state", get_display_state(daemon)},
                       {"cause", to_string(daemon.cause)},
                       {"state_epoch", daemon.state_epoch.value}});
    rows.push_back({daemon.name, daemon.host, to_string(daemon.address),
                    std::to_string(daemon.incarnation.value), std::string(get_display_state(daemon)),
                    std::string(to_string(daemon.cause)), std::to_string(daemon.state_epoch.value)});
  }
  return {.json = {{"epoch", list.epoch.value}, {"daemons", std::move(daemons)}},
          .text = format_table(std::move(rows))};
}

}  // namespace seqlink::cli
