// Backup files, written from and restored to the disk of a stopped monitor. The functions block.
#pragma once

#include <filesystem>

#include "monitor/offline/offline_volume.h"

namespace seqlink::monitor {

struct BackupSummary {
  StoreState state;
  LogSuffix suffix;
};

// Replaces `backup_path` atomically by the store with the log applied up to `limit`, by default its committed
// entries. Errors: outcome_unknown if there is no `limit` and the monitor may have confirmed later entries.
[[nodiscard]] Result<BackupSummary> write_backup(Disk& disk, const std::filesystem::path& backup_path,
                                                 std::optional<ReplayLimit> limit = std::nullopt);

using RestoreTime = std::chrono::sys_time<std::chrono::microseconds>;

// Like initialize_disk, with the store of a backup. The log index and the map epoch continue from `time` in
// microseconds. No cluster commits a million entries a second, so they exceed those of every cluster that was
// created or restored earlier. Equal arguments give equal stores.
// Errors: already_exists, corrupt_data, invalid_argument (`time` is too early, or the backup is from
// owner.cluster_id, whose monitors could take the old store for a current one).
[[nodiscard]] Result<StoreState> restore_backup(
    Disk& disk, const DiskOwner& owner, const std::filesystem::path& backup_path,
    RestoreTime time = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now()),
    const consensus::Membership& membership = {});

}  // namespace seqlink::monitor
