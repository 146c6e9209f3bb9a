#pragma once

#include <stdexcept>
#include <string>
#include <type_traits>

#include "seqlink/error.h"

namespace seqlink::test {

// Returns the value, or throws the error, which ends a test or a benchmark.
template <typename T>
T unwrap_result(Result<T> result) {
  if (!result)
    throw std::runtime_error(std::string(to_string(result.error().code)) + ": " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace seqlink::test
