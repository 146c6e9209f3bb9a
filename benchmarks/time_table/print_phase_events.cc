// Usage: print_phase_events FAULTS_FILE HISTORY_DIRECTORY...
// Prints the hosts, faults, process starts and connections of a run, one on each line, for
// print_time_table.py. Times are Unix seconds.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "check/history.h"

int main(int argc, char** argv) {
  using namespace seqlink::check;
  if (argc < 3) {
    fmt::print(stderr, "usage: print_phase_events FAULTS_FILE HISTORY_DIRECTORY...\n");
    return 2;
  }
  const auto history = load_history({argv + 2, argv + argc}, argv[1]);
  if (!history) {
    fmt::print(stderr, "{}\n", history.error().message);
    return 2;
  }
  const auto to_seconds = [](std::int64_t time_us) { return static_cast<double>(time_us) / 1e6; };
  fmt::print("run {} {}\n", history->run.start_unix_s, history->run.duration_s);
  for (const auto& [host_index, manifest] : history->manifests)
    fmt::print("host {} {}\n", host_index, fmt::join(manifest.local_daemons, " "));
  for (const Fault& fault : history->faults)
    fmt::print("fault {} {} {} {}\n", fault.kind, fault.start_unix_s, fault.end_unix_s,
               fmt::join(fault.daemons, " "));
  for (const std::vector<ProcessHistory>& processes : history->daemons) {
    for (const ProcessHistory& process : processes) {
      const std::uint32_t daemon_index = process.record.daemon_index;
      fmt::print("process {} {}\n", daemon_index, to_seconds(process.record.start_us));
      for (const EventRecord& event : process.events) {
        if (event.kind == EventKind::connected)
          fmt::print("connected {} {} {}\n", daemon_index, event.peer, to_seconds(event.time_us));
      }
    }
  }
}
