// Disk formats 2 to 5 keep the superblock and the databases in the data directory itself. This moves them
// into a volume, and keeps earlier releases away from it. The caller holds the directory's lock. The
// functions block.
#pragma once

#include <filesystem>

#include "monitor/storage/volume.h"

namespace seqlink::monitor {

// Whether `data_directory` holds files of a flat disk, or an unfinished migration of one.
[[nodiscard]] Result<bool> has_flat_disk(const std::filesystem::path& data_directory);

// Errors: unavailable if a migration has been interrupted, already_exists if the files are of two disks.
[[nodiscard]] Result<void> check_flat_disk_is_readable(const std::filesystem::path& data_directory);

// Moves the flat disk into a new volume, whose path it returns. After a crash, the next call continues.
// Errors, before any change: invalid_argument (another version or owner), already_exists (two disks).
[[nodiscard]] Result<std::filesystem::path> migrate_flat_disk(const std::filesystem::path& data_directory,
                                                              const std::optional<DiskOwner>& owner);

// Errors: already_exists if a flat log beside `volume` is more recent than the one that `volume` started
// with.
[[nodiscard]] Result<void> check_flat_disk_is_superseded(const std::filesystem::path& volume);

// Writes a file `superblock` with only the format version, so that an earlier release refuses the directory
// instead of treating it as empty. The superblock of a flat copy stays as `superblock.ignored`.
[[nodiscard]] Result<void> exclude_earlier_releases(const std::filesystem::path& data_directory);

}  // namespace seqlink::monitor
