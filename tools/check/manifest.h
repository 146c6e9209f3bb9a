// What the orchestrator adds to a history directory: parameters, injected faults and failed processes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "seqlink/types.h"
#include "seqlink/version.h"

namespace seqlink::check {

// Converts with the clock offset that the process saw at its first call, so a later clock step has no effect.
[[nodiscard]] double to_unix_seconds(TimePoint time);

struct RunManifest {
  std::string version{kVersion};
  std::string workload;
  std::string transport = "seqlink";
  std::string security = "encrypted";
  double rate_scale = 1;
  std::uint64_t seed = 0;
  std::uint32_t daemon_count = 0;  // This and the next two cover all machines.
  std::uint64_t session_count = 0;
  std::uint32_t monitor_count = 0;
  std::uint64_t send_queue_limit_bytes = 0;
  std::uint64_t inbox_limit_bytes = 0;
  std::vector<std::string> traffic_names;  // In the order of Recorder::record_operation's traffic_index.
  // By traffic_index: how many daemons can fail while each request still has a peer to fail over to. It is 0
  // without `failover`, and absent from the histories of releases up to 0.5.0.
  std::vector<std::uint32_t> spare_peer_counts;
  // By traffic_index: the distinct replicas that a completed write needs.
  std::vector<std::uint32_t> required_replica_counts;
  bool has_monitor_traffic = false;
  double start_unix_s = 0;  // Start of the measured interval.
  double duration_s = 0;

  std::uint32_t host_index = 0;  // This and the rest describe the machine that writes the manifest.
  std::uint32_t core_count = 0;
  std::vector<std::uint32_t> local_daemons;
  std::vector<std::uint32_t> local_monitors;
};

struct FaultRecord {
  std::uint32_t fault_index = 0;  // With at_s, identifies one occurrence of a fault across machines.
  std::string kind;
  double at_s = 0;  // Scheduled time, from the start of the measured interval.
  double start_unix_s = 0;
  double end_unix_s = 0;                // Equals start_unix_s if the fault has no duration.
  std::vector<std::uint32_t> daemons;   // Targets that were hit.
  std::vector<std::uint32_t> monitors;  // Targets that were hit.
  // If the fault cut only the link between two groups of `daemons`: the daemons of one group, sorted.
  std::vector<std::uint32_t> first_side;
};

// The processes of one machine that ended by themselves, or did not end when told to.
struct FailureRecord {
  std::uint32_t host_index = 0;
  std::vector<std::string> descriptions;  // Each starts with the name of the process and the cause.
  std::vector<double> times_unix_s;       // One for each description. Empty in format 1.
};

struct LoadRecord {
  std::uint32_t host_index = 0;
  // The share of the machine's CPU time that was not idle, by second of the measured interval.
  std::map<std::uint32_t, std::uint32_t> busy_percents;
};

// Writes or replaces manifest-HOST_INDEX.json, and creates `history_directory` if it is missing.
[[nodiscard]] Result<void> write_manifest(const std::filesystem::path& history_directory,
                                          const RunManifest& manifest);

// Call when the fault starts, with its planned end, and optionally again with its actual end. Records with
// equal fault_index and at_s are merged: the union of the targets, the first start and the last end.
[[nodiscard]] Result<void> append_fault(const std::filesystem::path& history_directory,
                                        std::uint32_t host_index, const FaultRecord& fault);

[[nodiscard]] Result<void> append_failures(const std::filesystem::path& history_directory,
                                           const FailureRecord& failures);

// Writes or replaces load-HOST_INDEX.json.
[[nodiscard]] Result<void> write_load(const std::filesystem::path& history_directory, const LoadRecord& load);

// Where the output of `seqlink-monitor dump` for `monitor_index` belongs.
[[nodiscard]] std::filesystem::path get_monitor_dump_path(const std::filesystem::path& history_directory,
                                                          std::uint32_t monitor_index);

// Replaces the directory's process files by one compressed file. Precondition: their processes have ended.
[[nodiscard]] Result<void> pack_history(const std::filesystem::path& history_directory);

}  // namespace seqlink::check
