// Keeps a data directory usable by its owner, however a command of root on it ends.
#pragma once

#include <filesystem>

#include "seqlink/error.h"

namespace seqlink::monitor {

// If the process is root's and `directory` is not, gives root's files in it to its owner, and makes that
// owner the effective user, to whom new files belong. A missing directory has the owner of its parent. The
// process keeps its capabilities, so it can still read root's credentials. Call before a thread starts.
[[nodiscard]] Result<void> assume_directory_owner(const std::filesystem::path& directory);

// Returns to the real user and group, for files outside the data directory.
[[nodiscard]] Result<void> resume_real_user();

}  // namespace seqlink::monitor
