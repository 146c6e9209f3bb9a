// What the subcommands of `seqlink cluster` share.
#pragma once

#include "cli/command.h"
#include "cli/deploy/layout.h"
#include "cli/stop_signal.h"

namespace seqlink::cli {

// The options of a new cluster that `init` and `up` share.
struct CreationOptions {
  std::size_t monitor_count = 5;
  std::size_t daemon_count = 8;
  std::uint16_t first_metrics_port = 0;  // 0: no metrics.
};

// Adds --monitors, --daemons and --metrics-port.
void add_creation_options(CLI::App& command, CreationOptions& options);

// Creates `directory` if it is missing, waits until no other command starts it or changes its files, and
// returns its lock.
[[nodiscard]] Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory);

// Writes the cluster's files. After an error or a stop, `directory` is empty.
[[nodiscard]] Result<deploy::ClusterLayout> create_cluster(const std::filesystem::path& directory,
                                                           deploy::ClusterSpec spec,
                                                           const CreationOptions& options,
                                                           const StopSignal& stop);

// Fails with not_found unless `directory` holds a cluster with each of `names`.
[[nodiscard]] Result<deploy::ClusterLayout> open_cluster_layout(const std::filesystem::path& directory,
                                                                const std::vector<std::string>& names = {});

void add_cluster_file_commands(CLI::App& parent, int& exit_status);

}  // namespace seqlink::cli
