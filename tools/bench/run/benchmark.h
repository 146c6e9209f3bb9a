// What `seqlink bench` does with its options: checks, directories, one run or a search, and the report.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "bench/run/run_config.h"

namespace seqlink::bench {

struct BenchOptions {
  std::filesystem::path workload_path;
  bool is_json = false;
  std::filesystem::path html_path;
  std::optional<std::uint64_t> seed;
  double rate_scale = 1;
  bool should_find_max_rate = false;
  std::string transport{kDefaultTransport};
  std::string security = "encrypted";
  std::optional<std::uint32_t> monitor_count;
  double idle_seconds = 0;
  bool should_start_all_at_once = false;
  std::filesystem::path previous_program_directory;
  std::filesystem::path history_directory;
  std::filesystem::path data_directory;

  // A multi-host run.
  std::filesystem::path hosts_path;
  std::uint32_t host_index = 0;
  double start_unix_seconds = 0;
  std::filesystem::path credentials_directory;
};

// Returns the exit status, or a usage or set-up error. Precondition: the process has one thread.
[[nodiscard]] Result<int> run_benchmark(const BenchOptions& options);

// Creates the certificate authority from which every machine of a run issues its certificates.
[[nodiscard]] Result<void> create_benchmark_credentials(const std::filesystem::path& directory);

}  // namespace seqlink::bench
