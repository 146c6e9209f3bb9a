// Makes a messenger's queue limits fit in the memory that its process may use.
#pragma once

#include <filesystem>
#include <string>

#include "seqlink/config.h"
#include "seqlink/error.h"

namespace seqlink::detail {

struct MemoryLimit {
  std::string name;  // Of the resource limit or the control group file.
  std::size_t limit_bytes = SIZE_MAX;
  std::size_t available_bytes = SIZE_MAX;  // Without what already counts toward a resource limit.
};

// The tightest of RLIMIT_DATA, RLIMIT_AS and the limits of the process's control groups. Tests pass the
// `root` of other /proc and /sys directories.
[[nodiscard]] MemoryLimit read_memory_limit(const std::filesystem::path& root = "/");

// The send queue limit and the inbox limit after fit_limits_to_memory.
[[nodiscard]] std::array<std::size_t, 2> get_fitted_limits(const MessengerConfig& config,
                                                           const MemoryLimit& memory);

// What those limits leave of 7/8 of the available memory, for the groups without reserves_memory.
[[nodiscard]] std::size_t get_unreserved_bytes(const MessengerConfig& config, const MemoryLimit& memory);

// The smaller queue limit after fit_limits_to_memory.
[[nodiscard]] std::size_t get_fitted_limit(const MessengerConfig& config, const MemoryLimit& memory);

// If the queue limits of all peer groups exceed 7/8 of the available memory, lowers those that have their
// default value, and logs that. Fails with resource_exhausted if that is not enough, or if a server would
// lose messages of 16 MiB.
[[nodiscard]] Result<void> fit_limits_to_memory(MessengerConfig& config, const MemoryLimit& memory);

}  // namespace seqlink::detail
