// Reads a user's file or stream without trusting its size.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "seqlink/error.h"

namespace seqlink::config {

// Both fail with invalid_argument as soon as the contents exceed `limit_bytes`. `name` appears in errors.
[[nodiscard]] Result<std::string> read_limited_stream(int descriptor, std::string_view name,
                                                      std::size_t limit_bytes);
[[nodiscard]] Result<std::string> read_limited_file(const std::filesystem::path& path,
                                                    std::size_t limit_bytes);

}  // namespace seqlink::config
