// The file `revoked-keys` of a credentials or authority directory, with one key fingerprint on each line. It
// outlasts the monitors' disks, so that neither a forced recovery nor a restore undoes a revocation.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "client/cluster_directory.h"

namespace seqlink::client {

[[nodiscard]] Result<void> validate_key_fingerprint(std::string_view key_fingerprint);

// Empty if the file is missing. Errors: invalid_argument, which names the malformed line.
[[nodiscard]] Result<std::set<std::string>> read_revoked_keys(const std::filesystem::path& directory);
// Adds the keys of config.credentials_directory to `directory`.
[[nodiscard]] Result<void> load_revoked_keys(const ProcessConfig& config, ClusterDirectory& directory);
// Keeps the keys that the file has. The caller serializes concurrent writers.
[[nodiscard]] Result<void> add_revoked_keys(const std::filesystem::path& directory,
                                            const std::set<std::string>& keys);

}  // namespace seqlink::client
