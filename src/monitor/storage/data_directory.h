// A monitor's data directory: its lock, its seed file and the choice of the live volume. The functions block.
//
// Invariant: copying an earlier state of the directory over it, wholly or in part, changes no live file.
// Nothing here deletes a volume. docs/reference/disk-formats.md describes the files.
#pragma once

#include <filesystem>

#include "monitor/storage/volume.h"

namespace seqlink::monitor {

// Returns the live volume, and locks `data_directory` for as long as the result exists. Its databases must be
// closed before it. Unless `mode` is read_only, it migrates an earlier format, and renames the volume now and
// at the end. Mode create starts an empty volume if there is neither a volume nor a seed.
// Errors: unavailable (another process holds the lock), not_found, already_exists (the directory holds
// unrelated disks), invalid_argument (a seed or an earlier format's disk is not that of `owner`),
// corrupt_data (the seed is damaged).
[[nodiscard]] Result<std::unique_ptr<Disk>> open_data_directory(const std::filesystem::path& data_directory,
                                                                OpenMode mode,
                                                                const std::optional<DiskOwner>& owner = {});

// Fills an empty disk, and closes its databases.
using DiskWriter = std::function<Result<void>(Disk&)>;

// Creates `data_directory` with the volume that `write_disk` writes. After a failure or a crash, the
// directory has no disk. Errors: already_exists if it has one.
[[nodiscard]] Result<void> create_volume_directory(const std::filesystem::path& data_directory,
                                                   const DiskWriter& write_disk);

// The same for a disk without entries or records, which it stores as a seed file.
[[nodiscard]] Result<void> create_seed_file(const std::filesystem::path& data_directory,
                                            const DiskWriter& write_disk);

}  // namespace seqlink::monitor
