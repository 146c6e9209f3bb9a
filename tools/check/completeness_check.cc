#include "check/completeness_check.h"

#include <algorithm>
#include <csignal>
#include <set>

namespace seqlink::check {
namespace {

bool contains_index(const std::vector<std::uint32_t>& indexes, std::uint32_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

// Whether `index`, which is absent from `recorded_indexes`, may have run on a machine that left no manifest.
bool is_on_destroyed_host(const History& history, const std::vector<std::uint32_t>& recorded_indexes,
                          std::uint32_t index) {
  return std::ranges::count(history.faults, "destroy", &Fault::kind) > 0 &&
         !contains_index(recorded_indexes, index);
}

void check_daemons(const History& history, Findings& findings) {
  std::vector<std::size_t> kill_counts(history.daemons.size());
  // A daemon cannot start on a full disk, however often it is restarted.
  std::vector<bool> has_full_disk(history.daemons.size());
  for (const Fault& fault : history.faults) {
    for (const std::uint32_t daemon : fault.daemons) {
      kill_counts[daemon] += fault.ends_process() && fault.kind != "shutdown" ? 1 : 0;
      if (fault.kind == "disk_full") has_full_disk[daemon] = true;
    }
  }
  for (std::uint32_t daemon = 0; daemon < history.daemons.size(); ++daemon) {
    const auto& processes = history.daemons[daemon];
    if (processes.empty() && !is_on_destroyed_host(history, history.run.local_daemons, daemon)) {
      findings.add_error(fmt::format("daemon {} has no records", daemon));
    }
    const auto killed_count =
        static_cast<std::size_t>(std::ranges::count_if(processes, [&](const ProcessHistory& process) {
          return process.record.has_clean_exit == 0 && !(has_full_disk[daemon] && process.samples.empty());
        }));
    if (killed_count > kill_counts[daemon]) {
      findings.add_error(fmt::format("{} processes of daemon {} had no clean exit, but faults killed only {}",
                                     killed_count, daemon, kill_counts[daemon]));
    }
  }
}

// A monitor has no store to dump from the loss of its disk until the end of its sync.
void check_monitor_dump_presence(const History& history, Findings& findings) {
  if (!history.run.has_monitor_traffic) return;
  for (std::uint32_t monitor = 0; monitor < history.run.monitor_count; ++monitor) {
    const std::string name = get_monitor_dump_path({}, monitor).string();
    const bool has_dump = std::ranges::any_of(history.dump_paths, [&](const std::filesystem::path& path) {
      return path.filename().string().starts_with(name);
    });
    const bool may_lack_store = std::ranges::any_of(history.faults, [&](const Fault& fault) {
      return fault.ends_process() && contains_index(fault.monitors, monitor);
    });
    if (!has_dump && !may_lack_store && !is_on_destroyed_host(history, history.run.local_monitors, monitor)) {
      findings.add_error(fmt::format("monitor {} has no dump", monitor));
    }
  }
}

// A full disk explains the failures on its hosts while it lasts. A kill or a restart explains one SIGKILL of
// each process. Power loss also ends the process that records failures, so it explains none.
void check_process_failures(const History& history, Findings& findings) {
  constexpr double kTimeToleranceS = 2;
  std::set<std::pair<const Fault*, std::string>> explained_kills;
  for (const FailureRecord& failures : history.failures) {
    for (std::size_t index = 0; index < failures.descriptions.size(); ++index) {
      const std::string& description = failures.descriptions[index];
      const std::string process_name = description.substr(0, description.find(' '));
      const bool was_killed =
          description.starts_with(fmt::format("{} was ended by signal {}", process_name, SIGKILL));
      const bool is_explained = std::ranges::any_of(history.faults, [&](const Fault& fault) {
        const bool is_during_fault = index >= failures.times_unix_s.size() ||
                                     (failures.times_unix_s[index] >= fault.start_unix_s - kTimeToleranceS &&
                                      failures.times_unix_s[index] <= fault.end_unix_s + kTimeToleranceS);
        if (!is_during_fault || !contains_index(fault.hosts, failures.host_index)) return false;
        return fault.kind == "disk_full" ||
               ((fault.kind == "kill" || fault.kind == "restart") && was_killed &&
                explained_kills.emplace(&fault, process_name).second);
      });
      if (!is_explained) findings.add_error(fmt::format("host {}: {}", failures.host_index, description));
    }
  }
}

}  // namespace

void check_completeness(const History& history, Findings& findings) {
  check_daemons(history, findings);
  check_monitor_dump_presence(history, findings);
  check_process_failures(history, findings);
}

}  // namespace seqlink::check
