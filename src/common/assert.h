// Invariant checks that stay on in release builds. Input from a peer or a disk must never reach one.
#pragma once

#include <fmt/core.h>

#include <source_location>
#include <string_view>

namespace seqlink {

[[noreturn]] void abort_on_assertion(std::string_view condition, std::string_view operands,
                                     std::source_location location = std::source_location::current());

}  // namespace seqlink

// SEQLINK_ASSERT(size <= limit, "size {} limit {}", size, limit). The format arguments are optional.
#define SEQLINK_ASSERT(condition, ...)                                          \
  do {                                                                          \
    if (!(condition)) [[unlikely]] {                                            \
      ::seqlink::abort_on_assertion(#condition, ::fmt::format("" __VA_ARGS__)); \
    }                                                                           \
  } while (false)
