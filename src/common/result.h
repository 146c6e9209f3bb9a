// Error propagation for seqlink::Result.
#pragma once

#include "seqlink/error.h"

// Returns the error of a failed Result from the enclosing function.
#define SEQLINK_RETURN_IF_ERROR(expression)                                   \
  do {                                                                        \
    if (auto&& checked_result = (expression); !checked_result) [[unlikely]] { \
      return ::tl::make_unexpected(checked_result.error());                   \
    }                                                                         \
  } while (false)
