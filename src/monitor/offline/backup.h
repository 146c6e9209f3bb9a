// Backup files, written from and restored to the disk of a stopped monitor. The functions block.
#pragma once

#include <filesystem>

#include "monitor/offline/offline_volume.h"

namespace seqlink::monitor {

struct BackupSummary {
  StoreState state;
  LogSuffix suffix;
  std::string divergence;  // If not empty, how the disk's history conflicts with its cluster's.
  std::string loss;        // See CompleteVolume::describe_loss.
};

// Replaces `backup_path` atomically by the store with the log applied up to `limit`, by default all of it.
// The cluster may have confirmed later writes. Errors: those of resolve_output_path, and outcome_unknown if
// there is no `limit` and the disk is one of several voters, or shows that it lacks applied entries.
// With `archive_name`, it reads that archive instead of the live databases.
[[nodiscard]] Result<BackupSummary> write_backup(Disk& disk, const std::filesystem::path& backup_path,
                                                 std::optional<ReplayLimit> limit = std::nullopt,
                                                 std::optional<DatabaseId> archive_name = std::nullopt);

struct RestoreOptions {
  consensus::WallTime time = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  std::uint64_t min_version = 0;
  consensus::Membership membership;  // See initialize_disk.
};

// Like initialize_disk, with the store of a backup. The log index and the map epoch continue from
// compute_first_version at options.time, or from options.min_version. Equal arguments give equal stores.
// If the backup's version is up to a minute ahead of options.time, it waits for that long.
// Errors: already_exists, corrupt_data, invalid_argument (the clock was never set, or the backup is from
// owner.cluster_id, whose monitors could take the old store for a current one).
[[nodiscard]] Result<StoreState> restore_backup(Disk& disk, const DiskOwner& owner,
                                                const std::filesystem::path& backup_path,
                                                const RestoreOptions& options = {});

}  // namespace seqlink::monitor
