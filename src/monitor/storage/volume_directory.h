// The directories `volume-ID-COUNT` of a data directory, each of which holds a Disk. The functions block.
//
// A rename raises COUNT before and after each use, so a copy of any earlier state has another name, and lands
// beside the live files instead of on them. The step is random, so two copies that both run take different
// names too. A volume lists its earlier names, which tells its earlier states from copies with other data.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "seqlink/error.h"

namespace seqlink::monitor {

// The volumes of `data_directory`, from the highest COUNT to the lowest.
[[nodiscard]] Result<std::vector<std::filesystem::path>> list_volumes(
    const std::filesystem::path& data_directory);

// A path in `data_directory` with a new ID.
[[nodiscard]] std::filesystem::path draw_volume_path(const std::filesystem::path& data_directory);

// Whether `volume` once had the name of `other_volume`.
[[nodiscard]] Result<bool> is_later_state(const std::filesystem::path& volume,
                                          const std::filesystem::path& other_volume);

// Durably raises COUNT, and returns the new path. Precondition: no file of `volume` is open.
[[nodiscard]] Result<std::filesystem::path> advance_volume(const std::filesystem::path& volume);

// Both paths must be on one file system.
[[nodiscard]] Result<void> rename_durably(const std::filesystem::path& source,
                                          const std::filesystem::path& destination);

}  // namespace seqlink::monitor
