// Progress and warnings go to standard error, which leaves standard output to the report.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <string>
#include <string_view>

namespace seqlink::bench {

// A failed write, as on a full disk, is ignored.
inline void print_progress(std::string_view text) { std::fputs(fmt::format("{}\n", text).c_str(), stderr); }

inline void print_warning(std::string_view text) { print_progress(fmt::format("warning: {}", text)); }

}  // namespace seqlink::bench
