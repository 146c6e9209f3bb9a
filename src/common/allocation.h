// Converts std::bad_alloc, for the functions that promise no exception.
#pragma once

#include <new>

#include "seqlink/error.h"

namespace seqlink {

// For work that is optional or is repeated later. Returns false if an allocation has ended it.
template <typename Function>
bool try_allocating(Function&& function) try {
  function();
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

// For a function that has no effect if it throws, and that returns a value or an ErrorCode.
template <typename Function>
[[nodiscard]] auto report_allocation_failure(Function&& function) -> decltype(function()) try {
  return function();
} catch (const std::bad_alloc&) {
  return tl::unexpected(ErrorCode::resource_exhausted);
}

}  // namespace seqlink
