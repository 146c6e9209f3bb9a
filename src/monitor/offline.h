// Operations on the disk of a stopped monitor. They block.
#pragma once

#include <filesystem>
#include <ostream>

#include "monitor/volume.h"

namespace seqlink::monitor {

// Writes the initialized disk of a new cluster's monitor. Errors: already_exists.
[[nodiscard]] Result<void> initialize_disk(Disk& disk, const DiskOwner& owner);

enum class DumpDetail { summary, hashed_values, values };

// Prints the store, and verifies its digest before the last line. See docs/reference/seqlink-monitor.md.
// Errors: not_found (no complete store), corrupt_data.
[[nodiscard]] Result<void> dump_store(Disk& disk, DumpDetail detail, std::ostream& output);

// States what the disk holds and what trust_disk could lose.
[[nodiscard]] Result<std::string> describe_trust_risk(Disk& disk, const DiskOwner& owner);
// Lets recovery finish with this disk's word alone, and clears the mark of a failed cross-check.
[[nodiscard]] Result<void> trust_disk(Disk& disk, const DiskOwner& owner);

// Replaces `backup_path` atomically, and returns the state of the store that it holds.
[[nodiscard]] Result<StoreState> write_backup(Disk& disk, const std::filesystem::path& backup_path);
// Like initialize_disk, with the store of a backup. Errors: already_exists, corrupt_data, invalid_argument
// (the backup is from owner.cluster_id, whose monitors could take the old store for a current one).
[[nodiscard]] Result<StoreState> restore_backup(Disk& disk, const DiskOwner& owner,
                                                const std::filesystem::path& backup_path);

}  // namespace seqlink::monitor
