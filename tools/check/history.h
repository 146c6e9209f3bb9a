// Everything that the history directories of one run hold, in memory.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "check/manifest.h"
#include "check/process_history.h"

namespace seqlink::check {

// The release that wrote history format 1, whose manifest has no version.
inline constexpr std::string_view kFirstVersion = "0.1.0";

struct Fault : FaultRecord {
  bool is_external = false;
  std::vector<std::uint32_t> hosts;  // Only for an external fault.
  double clock_offset_s = 0;         // Only for clock_step.

  // Whether the targets' processes end. Only those of a `shutdown` exit cleanly.
  [[nodiscard]] bool ends_process() const;
  // Whether it excuses no stall, slow reconnect, mark-down or verdict.
  [[nodiscard]] bool is_transparent() const;
  // Whether it broke some connections of its targets, which can still reach their peers over new ones.
  [[nodiscard]] bool affects_only_paths() const;
  // Whether it cut only a link, with these two daemons on opposite sides.
  [[nodiscard]] bool separates_daemons(std::uint32_t left, std::uint32_t right) const;
};

struct History {
  RunManifest run;  // The first manifest, with core_count and local_* summed over all machines.
  std::map<std::uint32_t, RunManifest> manifests;    // By host index.
  std::vector<std::vector<ProcessHistory>> daemons;  // By daemon index, each in process order.
  std::vector<ProcessHistory> clients;
  std::vector<Fault> faults;  // In order of their scheduled times.
  std::vector<FailureRecord> failures;
  std::map<std::uint32_t, LoadRecord> loads;  // By host index.
  std::vector<std::filesystem::path> dump_paths;

  // Whether the operations' sources and retries were recorded, as they are from history format 3 on.
  [[nodiscard]] bool has_operation_details() const;
  [[nodiscard]] std::int64_t get_start_us() const;
  [[nodiscard]] std::int64_t get_end_us() const;
};

[[nodiscard]] std::int64_t to_microseconds(double seconds);

// See build_report for the parameters.
[[nodiscard]] Result<History> load_history(const std::vector<std::filesystem::path>& history_directories,
                                           const std::optional<std::filesystem::path>& external_faults_file);

// Returns the text of one of History::dump_paths.
[[nodiscard]] Result<std::string> read_monitor_dump(const std::filesystem::path& path);

// Reads the faults that were injected from outside, and adds them to `history`. Corrects the times of
// processes that started while their host's clock was stepped.
[[nodiscard]] Result<void> add_external_faults(History& history, const std::filesystem::path& path);

}  // namespace seqlink::check
