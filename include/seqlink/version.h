// The release of this library. The build reads its version from this file.
#pragma once

#include <string_view>

namespace seqlink {

inline constexpr std::string_view kVersion = "0.6.0";

}  // namespace seqlink
