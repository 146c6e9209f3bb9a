// Reads a user's file or stream without trusting its size.
#pragma once

#include <filesystem>
#include <string>

#include "seqlink/error.h"

namespace seqlink::client {

// Fails with invalid_argument as soon as the contents exceed `limit_bytes`.
[[nodiscard]] Result<std::string> read_limited_file(const std::filesystem::path& path,
                                                    std::size_t limit_bytes);

}  // namespace seqlink::client
