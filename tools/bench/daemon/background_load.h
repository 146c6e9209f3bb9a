// The load of a daemon that `seqlink cluster up` starts: replicated writes to peers from the cluster map,
// with no workload file and no history.
#pragma once

#include <cstdint>
#include <filesystem>

#include "seqlink/error.h"

namespace seqlink::bench {

struct BackgroundLoadOptions {
  std::filesystem::path config_path;
  double operations_per_second = 20;
  std::uint32_t max_peer_count = 200;
};

// Returns after SIGINT or SIGTERM. Precondition: the process has one thread.
[[nodiscard]] Result<void> run_background_load(const BackgroundLoadOptions& options);

}  // namespace seqlink::bench
