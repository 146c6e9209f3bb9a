// How many CPUs the process can keep busy.
#pragma once

#include <cstddef>
#include <filesystem>

namespace seqlink {

// The CPUs of the calling thread's affinity mask, or fewer if a CPU quota of its control group, or of one
// above it, allows fewer. A fraction counts as a whole CPU. `root` contains proc and sys.
[[nodiscard]] std::size_t count_usable_cpus(const std::filesystem::path& root = "/");

}  // namespace seqlink
