#include "check/history.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "common/file.h"
#include "common/result.h"

namespace seqlink::check {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunManifest, version, workload, transport, security, rate_scale, seed,
                                   daemon_count, session_count, monitor_count, send_queue_limit_bytes,
                                   inbox_limit_bytes, traffic_names, spare_peer_counts,
                                   required_replica_counts, has_monitor_traffic, start_unix_s, duration_s,
                                   host_index, core_count, local_daemons, local_monitors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FaultRecord, fault_index, kind, at_s, start_unix_s, end_unix_s, daemons,
                                   monitors, first_side)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureRecord, host_index, descriptions, times_unix_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadRecord, host_index, busy_percents)

namespace {

namespace fs = std::filesystem;

constexpr int kFormatVersion = 3;
constexpr double kMaxDurationS = 1e7;

auto add_path_to_error(const fs::path& path) {
  return [&path](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", path.string(), error.message)};
  };
}

Result<void> write_json(const fs::path& path, nlohmann::json value) {
  value["format_version"] = kFormatVersion;
  return write_file_atomically(path,
                               value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

void upgrade_from_format_1(nlohmann::json& value) {
  value["format_version"] = 2;
  value["version"] = kFirstVersion;
  value["times_unix_s"] = nlohmann::json::array();
  // Its mark-downs replaced every connection.
  if (value["kind"] == "mark_down") value["kind"] = "rebind";
  if (value["kind"] == "mark_down_reset") value["kind"] = "rebind_reset";
}

void upgrade_from_format_2(nlohmann::json& value) {
  value["format_version"] = 3;
  value["first_side"] = nlohmann::json::array();
}

template <typename T>
Result<T> read_json(const fs::path& path) {
  const auto text = read_file(path);
  SEQLINK_RETURN_IF_ERROR(text);
  try {
    auto value = nlohmann::json::parse(*text);
    if (value.at("format_version") == 1) upgrade_from_format_1(value);
    if (value.at("format_version") == 2) upgrade_from_format_2(value);
    for (const char* optional_key : {"spare_peer_counts", "required_replica_counts"})
      value.emplace(optional_key, nlohmann::json::array());
    if (value.at("format_version") == kFormatVersion) return value.get<T>();
    return make_error(ErrorCode::corrupt_data,
                      fmt::format("{}: format_version is not 1 to {}", path.string(), kFormatVersion));
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::corrupt_data, fmt::format("{}: {}", path.string(), error.what()));
  }
}

Result<std::set<fs::path>> list_files(const std::vector<fs::path>& directories) {
  std::set<fs::path> paths;
  for (const fs::path& directory : directories) {
    try {
      for (const auto& entry : fs::recursive_directory_iterator(fs::canonical(directory))) {
        if (entry.is_regular_file()) paths.insert(entry.path());
      }
    } catch (const fs::filesystem_error& error) {
      return make_system_error(fmt::format("list {}", directory.string()), error.code().value());
    }
  }
  return paths;
}

bool has_file_name(const fs::path& path, std::string_view prefix, std::string_view suffix) {
  const std::string name = path.filename().string();
  return name.starts_with(prefix) && name.ends_with(suffix);
}

// Appends the processes in `path`, if it is a process file or a pack.
Result<void> read_processes(const fs::path& path, std::vector<ProcessHistory>& processes) {
  const bool is_pack = has_file_name(path, "processes-", kPackExtension);
  if (!is_pack && !has_file_name(path, "process-", kProcessFileExtension)) return {};
  const auto bytes = read_file(path);
  SEQLINK_RETURN_IF_ERROR(bytes);
  auto parsed =
      (is_pack ? decode_pack(*bytes) : parse_process_file(*bytes)).map_error(add_path_to_error(path));
  SEQLINK_RETURN_IF_ERROR(parsed);
  std::ranges::move(*parsed, std::back_inserter(processes));
  return {};
}

void add_all(std::vector<std::uint32_t>& indexes, const std::vector<std::uint32_t>& more_indexes) {
  indexes.insert(indexes.end(), more_indexes.begin(), more_indexes.end());
  std::ranges::sort(indexes);
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
}

Result<void> add_manifest(History& history, const RunManifest& manifest) {
  if (manifest.daemon_count > kClientIndex ||
      !(manifest.duration_s > 0 && manifest.duration_s < kMaxDurationS)) {
    return make_error(ErrorCode::corrupt_data, fmt::format("daemon_count {} or duration_s {} is out of range",
                                                           manifest.daemon_count, manifest.duration_s));
  }
  if (!history.manifests.emplace(manifest.host_index, manifest).second) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("host_index {} has more than one manifest", manifest.host_index));
  }
  RunManifest& run = history.run;
  if (history.manifests.size() == 1) {
    run = manifest;
    return {};
  }
  if (run.workload != manifest.workload || run.seed != manifest.seed ||
      run.daemon_count != manifest.daemon_count || run.traffic_names != manifest.traffic_names) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("belongs to another run (workload {}, seed {}) than host_index {} (workload "
                    "{}, seed {})",
                    manifest.workload, manifest.seed, run.host_index, run.workload, run.seed));
  }
  run.core_count += manifest.local_daemons.empty() ? 0 : manifest.core_count;
  add_all(run.local_daemons, manifest.local_daemons);
  add_all(run.local_monitors, manifest.local_monitors);
  return {};
}

void merge_fault(History& history, const FaultRecord& record) {
  const auto fault = std::ranges::find_if(history.faults, [&](const Fault& other) {
    return other.fault_index == record.fault_index && other.at_s == record.at_s;
  });
  if (fault == history.faults.end()) {
    history.faults.push_back(Fault{record});
    return;
  }
  // A machine without a target says nothing about when the fault took effect.
  if (record.daemons.empty() && record.monitors.empty()) return;
  const bool had_targets = !fault->daemons.empty() || !fault->monitors.empty();
  fault->start_unix_s =
      had_targets ? std::min(fault->start_unix_s, record.start_unix_s) : record.start_unix_s;
  fault->end_unix_s = had_targets ? std::max(fault->end_unix_s, record.end_unix_s) : record.end_unix_s;
  add_all(fault->daemons, record.daemons);
  add_all(fault->monitors, record.monitors);
}

Result<void> index_processes(History& history, std::vector<ProcessHistory> processes) {
  history.daemons.resize(history.run.daemon_count);
  std::ranges::sort(processes, {}, [](const ProcessHistory& process) { return process.record.process; });
  for (ProcessHistory& process : processes) {
    const std::uint32_t index = process.record.daemon_index;
    if (index != kClientIndex && index >= history.daemons.size()) {
      return make_error(
          ErrorCode::invalid_argument,
          fmt::format("daemon {} is not below the run's daemon_count {}", index, history.daemons.size()));
    }
    auto& siblings = index == kClientIndex ? history.clients : history.daemons[index];
    if (!siblings.empty() && siblings.back().record.process == process.record.process) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("daemon {} process {} is recorded twice", index, process.record.process));
    }
    siblings.push_back(std::move(process));
  }
  return {};
}

// The first path PREFIX-N.EXTENSION in `directory` that does not exist.
fs::path find_unused_path(const fs::path& directory, std::string_view prefix, std::string_view extension) {
  for (int number = 1;; ++number) {
    fs::path path = directory / fmt::format("{}-{}{}", prefix, number, extension);
    if (std::error_code error; !fs::exists(path, error)) return path;
  }
}

}  // namespace

bool Fault::is_transparent() const {
  return kind == "clock_step" || kind == "slow_network" || kind == "disk_full" || affects_only_paths();
}

bool Fault::affects_only_paths() const { return kind == "bad_path" || kind == "firewall_flush"; }

bool Fault::ends_process() const {
  constexpr std::array<std::string_view, 7> kKinds = {"kill",       "restart", "wipe",    "rollback",
                                                      "power_loss", "destroy", "shutdown"};
  return std::ranges::count(kKinds, kind) > 0;
}

bool Fault::separates_daemons(std::uint32_t left, std::uint32_t right) const {
  return std::ranges::binary_search(first_side, left) != std::ranges::binary_search(first_side, right) &&
         std::ranges::count(daemons, left) > 0 && std::ranges::count(daemons, right) > 0;
}

std::int64_t to_microseconds(double seconds) { return std::llround(std::clamp(seconds, -9e9, 9e9) * 1e6); }
std::int64_t History::get_start_us() const { return to_microseconds(run.start_unix_s); }
std::int64_t History::get_end_us() const { return get_start_us() + to_microseconds(run.duration_s); }

bool History::has_operation_details() const {
  for (const auto& processes : daemons) {
    for (const ProcessHistory& process : processes) {
      if (std::ranges::count(process.latencies, LatencyRecord::kUnknownSource, &LatencyRecord::source) > 0)
        return false;
    }
  }
  return true;
}

Result<void> write_manifest(const fs::path& history_directory, const RunManifest& manifest) {
  return write_json(history_directory / fmt::format("manifest-{}.json", manifest.host_index), manifest);
}

Result<void> append_fault(const fs::path& history_directory, std::uint32_t host_index,
                          const FaultRecord& fault) {
  const std::string prefix = fmt::format("fault-{}-{}-{}", host_index, fault.fault_index, fault.at_s);
  return write_json(find_unused_path(history_directory, prefix, ".json"), fault);
}

Result<void> append_failures(const fs::path& history_directory, const FailureRecord& failures) {
  if (failures.descriptions.empty()) return {};
  const std::string prefix = fmt::format("failures-{}", failures.host_index);
  return write_json(find_unused_path(history_directory, prefix, ".json"), failures);
}

Result<void> write_load(const fs::path& history_directory, const LoadRecord& load) {
  return write_json(history_directory / fmt::format("load-{}.json", load.host_index), load);
}

fs::path get_monitor_dump_path(const fs::path& history_directory, std::uint32_t monitor_index) {
  return history_directory / fmt::format("monitor-{}.dump", monitor_index);
}

Result<std::string> read_monitor_dump(const fs::path& path) {
  auto bytes = read_file(path);
  if (!bytes || path.extension() != ".zst") return bytes;
  return decompress_bytes(*bytes).map_error(add_path_to_error(path));
}

Result<void> pack_history(const fs::path& history_directory) {
  const auto paths = list_files({history_directory});
  SEQLINK_RETURN_IF_ERROR(paths);
  std::vector<ProcessHistory> processes;
  std::vector<fs::path> packed_paths;
  for (const fs::path& path : *paths) {
    if (has_file_name(path, "process-", kProcessFileExtension)) {
      SEQLINK_RETURN_IF_ERROR(read_processes(path, processes));
      packed_paths.push_back(path);
    } else if (has_file_name(path, "monitor-", ".dump")) {
      SEQLINK_RETURN_IF_ERROR(read_file(path).and_then([&](const std::string& text) {
        return write_file_atomically(path.string() + ".zst", compress_bytes(text));
      }));
      packed_paths.push_back(path);
    }
  }
  if (!processes.empty()) {
    SEQLINK_RETURN_IF_ERROR(write_file_atomically(
        find_unused_path(history_directory, "processes", kPackExtension), encode_pack(std::move(processes))));
  }
  for (const fs::path& path : packed_paths) {
    if (std::error_code error; !fs::remove(path, error)) {
      return make_system_error(fmt::format("remove {}", path.string()), error.value());
    }
  }
  return {};
}

Result<History> load_history(const std::vector<fs::path>& history_directories,
                             const std::optional<fs::path>& external_faults_file) {
  const auto paths = list_files(history_directories);
  SEQLINK_RETURN_IF_ERROR(paths);
  History history;
  std::vector<ProcessHistory> processes;
  for (const fs::path& path : *paths) {
    if (has_file_name(path, "manifest-", ".json")) {
      const auto manifest = read_json<RunManifest>(path);
      SEQLINK_RETURN_IF_ERROR(manifest);
      SEQLINK_RETURN_IF_ERROR(add_manifest(history, *manifest).map_error(add_path_to_error(path)));
    } else if (has_file_name(path, "fault-", ".json")) {
      const auto fault = read_json<FaultRecord>(path);
      SEQLINK_RETURN_IF_ERROR(fault);
      merge_fault(history, *fault);
    } else if (has_file_name(path, "failures-", ".json")) {
      auto failures = read_json<FailureRecord>(path);
      SEQLINK_RETURN_IF_ERROR(failures);
      history.failures.push_back(*std::move(failures));
    } else if (has_file_name(path, "load-", ".json")) {
      const auto load = read_json<LoadRecord>(path);
      SEQLINK_RETURN_IF_ERROR(load);
      history.loads[load->host_index] = *load;
    } else if (has_file_name(path, "monitor-", ".dump") || has_file_name(path, "monitor-", ".dump.zst")) {
      history.dump_paths.push_back(path);
    } else {
      SEQLINK_RETURN_IF_ERROR(read_processes(path, processes));
    }
  }
  if (history.manifests.empty()) {
    return make_error(ErrorCode::not_found, "the history directories contain no manifest-N.json");
  }
  SEQLINK_RETURN_IF_ERROR(index_processes(history, std::move(processes)));
  if (external_faults_file) SEQLINK_RETURN_IF_ERROR(add_external_faults(history, *external_faults_file));
  std::ranges::sort(history.faults, {},
                    [](const Fault& fault) { return std::pair(fault.at_s, fault.fault_index); });
  for (const Fault& fault : history.faults) {
    if (!fault.daemons.empty() && std::ranges::max(fault.daemons) >= history.daemons.size()) {
      return make_error(
          ErrorCode::invalid_argument,
          fmt::format("the {} fault at {} s names daemon {}, but daemon_count is {}", fault.kind, fault.at_s,
                      std::ranges::max(fault.daemons), history.daemons.size()));
    }
  }
  return history;
}

}  // namespace seqlink::check
