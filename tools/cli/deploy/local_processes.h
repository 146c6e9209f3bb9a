// Runs a layout's processes in the background on this machine. DIRECTORY/NAME/pid records each one's process
// ID and start time, so a reused process ID is never signaled.
#pragma once

#include <string>
#include <vector>

#include "cli/deploy/child_process.h"
#include "cli/deploy/layout.h"

namespace seqlink::deploy {

// The command line of a monitor, or of a load daemon, from the directory of the running program.
[[nodiscard]] std::vector<std::string> make_process_arguments(const ClusterLayout& layout,
                                                              const std::string& name);

[[nodiscard]] bool is_process_running(const ClusterLayout& layout, const std::string& name);

// Starts a process that outlives the caller.
[[nodiscard]] Result<void> start_background_process(const ClusterLayout& layout, const std::string& name,
                                                    const std::vector<std::string>& arguments);

// Sends SIGTERM to those of `names` that run, and SIGKILL after 10 s. Returns their names after they exit.
[[nodiscard]] Result<std::vector<std::string>> stop_background_processes(
    const ClusterLayout& layout, const std::vector<std::string>& names);

}  // namespace seqlink::deploy
