#include "cli/daemon_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "cli/deploy/layout.h"
#include "map/daemon_requests.h"

namespace seqlink::cli {

using map::is_in_maintenance;

std::string describe_details(const DaemonInfo& daemon, const ClusterSettings& settings) {
  std::vector<std::string> parts;
  if (daemon.is_unresponsive)
    parts.push_back(fmt::format("unresponsive ({})", to_string(daemon.unresponsive_cause)));
  if (daemon.is_slow) parts.emplace_back("slow");
  if (!daemon.stalled_peers.empty())
    parts.push_back(fmt::format("bad paths to {}", fmt::join(daemon.stalled_peers, " ")));
  if (daemon.is_held) parts.emplace_back("held");
  if (is_in_maintenance(daemon, settings)) parts.emplace_back("maintenance");
  if (daemon.client_address) parts.push_back("clients at " + to_string(*daemon.client_address));
  for (const auto& [key, value] : daemon.labels) parts.push_back(fmt::format("{}={}", key, value));
  return fmt::format("{}", fmt::join(parts, ", "));
}

bool is_daemon_healthy(const DaemonInfo& daemon) {
  return ((is_available(daemon) || map::is_connecting(daemon)) && !daemon.is_stalled) ||
         map::is_retired_by_administrator(daemon);
}

std::string describe_maintenance(const ClusterSettings& settings) {
  std::vector<std::string> scopes(settings.maintenance_hosts.begin(), settings.maintenance_hosts.end());
  if (settings.is_in_maintenance) scopes.insert(scopes.begin(), "the whole cluster");
  if (scopes.empty()) return "maintenance: none\n";
  return escape_text(fmt::format("maintenance: {}", fmt::join(scopes, ", "))) + "\n";
}

void append_daemon_summary(Report& report, const Result<DaemonList>& daemons) {
  if (!daemons) {
    report.json["daemons"] = nullptr;
    report.text += fmt::format("daemons: unknown, because {}\n", escape_text(daemons.error().message));
    return;
  }
  Json counts{{"up", 0}, {"stalled", 0}, {"down", 0}, {"retired", 0}};
  DaemonList not_up{.epoch = daemons->epoch, .settings = daemons->settings};
  std::vector<std::string> unresponsive_names;
  std::vector<std::string> connecting_names;
  std::vector<std::string> slow_names;
  for (const DaemonInfo& daemon : daemons->daemons) {
    const std::string state(get_display_state(daemon));
    counts[state] = counts[state].get<int>() + 1;
    if (!is_daemon_healthy(daemon)) not_up.daemons.push_back(daemon);
    if (daemon.is_slow) slow_names.push_back(daemon.name);
    if (daemon.is_unresponsive)
      (map::is_connecting(daemon) ? connecting_names : unresponsive_names).push_back(daemon.name);
  }
  report.text += fmt::format("daemons: {} up, {} stalled, {} down, {} retired (map epoch {})\n",
                             counts["up"].dump(), counts["stalled"].dump(), counts["down"].dump(),
                             counts["retired"].dump(), daemons->epoch.value);
  const Report details = make_daemon_report(not_up);
  if (!not_up.daemons.empty()) report.text += details.text;
  if (std::ranges::count(not_up.daemons, DaemonState::retired, &DaemonInfo::state) > 0)
    report.text += "Start each retired daemon, or remove it with `seqlink daemon retire NAME`.\n";
  const ClusterSettings& settings = daemons->settings;
  const auto append_names = [&](std::span<const std::string> names, std::string_view condition) {
    constexpr std::size_t kMaxPrintedNames = 10;
    if (names.empty()) return;
    report.text +=
        escape_text(fmt::format("{} {}: {}{}", names.size(), condition,
                                fmt::join(names.first(std::min(names.size(), kMaxPrintedNames)), ", "),
                                names.size() > kMaxPrintedNames ? ", ..." : "")) +
        "\n";
  };
  append_names(unresponsive_names, "unresponsive, so work fails over");
  append_names(slow_names, "slow, so work may avoid them");
  append_names(connecting_names, "connecting to peers after a boot or an outage");
  append_names(daemons->unheard_daemons,
               fmt::format("up without a status for {} s",
                           std::chrono::duration<double>(settings.status_timeout).count()));
  append_names(daemons->unverified_daemons,
               "unverified, because the address or client_address answers no probe");
  std::vector<std::string> host_pairs;
  counts["bad_paths"] = Json::array();
  for (const auto& [first_host, second_host, count] : daemons->bad_paths) {
    host_pairs.push_back(fmt::format("{} - {} ({})", first_host, second_host, count));
    counts["bad_paths"].push_back(
        {{"hosts", Json::array({first_host, second_host})}, {"replacement_count", count}});
  }
  append_names(host_pairs, "pairs of hosts have replaced connections on a bad network path");
  if (settings.is_in_maintenance || !settings.maintenance_hosts.empty())
    report.text += describe_maintenance(settings);
  counts["is_in_maintenance"] = settings.is_in_maintenance;
  counts["maintenance_hosts"] = settings.maintenance_hosts;
  counts["epoch"] = daemons->epoch.value;
  counts["unresponsive"] = unresponsive_names;
  counts["slow"] = slow_names;
  counts["connecting"] = connecting_names;
  counts["unheard"] = daemons->unheard_daemons;
  counts["unverified"] = daemons->unverified_daemons;
  counts["unhealthy"] = details.json["daemons"];
  report.json["daemons"] = std::move(counts);
}

Report make_daemon_report(DaemonList list) {
  std::ranges::sort(list.daemons, deploy::is_name_less, &DaemonInfo::name);
  Json daemons = Json::array();
  std::vector<std::vector<std::string>> rows{
      {"DAEMON", "HOST", "ADDRESS", "INCARNATION", "STATE", "CAUSE", "SINCE_EPOCH", "VERSION", "DETAIL"}};
  for (const DaemonInfo& daemon : list.daemons) {
    daemons.push_back(
        {{"name", daemon.name},
         {"host", daemon.host},
         {"address", to_string(daemon.address)},
         {"incarnation", daemon.incarnation.value},
         {"state", get_display_state(daemon)},
         {"cause", get_display_cause(daemon)},
         {"stalled_peers", daemon.stalled_peers},
         {"state_epoch", daemon.state_epoch.value},
         {"version", daemon.version.empty() ? Json() : Json(daemon.version)},
         {"client_address", daemon.client_address ? Json(to_string(*daemon.client_address)) : Json()},
         {"labels", daemon.labels},
         {"is_unresponsive", daemon.is_unresponsive},
         {"unresponsive_cause", daemon.is_unresponsive ? Json(to_string(daemon.unresponsive_cause)) : Json()},
         {"is_slow", daemon.is_slow},
         {"is_held", daemon.is_held},
         {"is_in_maintenance", is_in_maintenance(daemon, list.settings)}});
    rows.push_back({daemon.name, daemon.host, to_string(daemon.address),
                    std::to_string(daemon.incarnation.value), std::string(get_display_state(daemon)),
                    std::string(get_display_cause(daemon)), std::to_string(daemon.state_epoch.value),
                    daemon.version.empty() ? "-" : daemon.version, describe_details(daemon, list.settings)});
  }
  return {.json = {{"epoch", list.epoch.value}, {"daemons", std::move(daemons)}},
          .text = format_table(std::move(rows))};
}

}  // namespace seqlink::cli
