// Everything that determines one run on one machine.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "bench/run/placement.h"
#include "bench/workload/workload.h"
#include "seqlink/config.h"

namespace seqlink::bench {

inline constexpr std::string_view kDefaultTransport = "seqlink";

struct RunConfig {
  std::string workload_text;
  Workload workload;  // With the seed and the monitor count of the command line.
  Placement placement;
  double rate_scale = 1;
  std::string transport{kDefaultTransport};
  Security security = Security::encrypted;
  Duration idle_time{};  // How long to measure the idle cluster before the warm-up.
  bool should_start_all_at_once = false;
  std::filesystem::path previous_program_directory;  // If set, holds the program of each first start.

  std::filesystem::path run_directory;  // Data directories, logs and the control file.
  std::filesystem::path history_directory;
  std::filesystem::path authority_directory;
  std::optional<TimePoint> warmup_start_time;  // Of a multi-host run. In the past if this machine rejoins.
};

}  // namespace seqlink::bench
