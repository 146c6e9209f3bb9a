#pragma once

#include "common/assert.h"
#include "seqlink/error.h"

namespace seqlink {

template <typename T>
T unwrap_result(Result<T> result) {
  SEQLINK_ASSERT(result.has_value(), "{}", result.error().message);
  return std::move(*result);
}

}  // namespace seqlink
