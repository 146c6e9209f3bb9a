// What the subcommands of `seqlink cluster` share.
#pragma once

#include "cli/command.h"
#include "cli/deploy/layout.h"

namespace seqlink::cli {

struct LocalClusterSize {
  std::size_t monitor_count = 5;
  std::size_t daemon_count = 8;
};

// Adds --monitors and --daemons.
void add_size_options(CLI::App& command, LocalClusterSize& size);

// Fails with not_found unless `directory` holds a cluster with each of `names`.
[[nodiscard]] Result<deploy::ClusterLayout> open_cluster_layout(const std::filesystem::path& directory,
                                                                const std::vector<std::string>& names = {});

void add_cluster_file_commands(CLI::App& parent, int& exit_status);

}  // namespace seqlink::cli
