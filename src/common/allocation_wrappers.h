// Wrappers for the functions outside the library that throw std::bad_alloc: operator new, and the out-of-line
// functions of shared libraries that call it. cmake/redirect_allocations.sh makes the library's code call
// them. The host program keeps its own operator new and new_handler, and its allocations still throw.
#pragma once

#include "common/allocation.h"

// Defines the wrapper of the function with the mangled name `symbol`, which must be safe to repeat after
// std::bad_alloc. The first parameter of a member function is its object.
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are types and lists.
#define SEQLINK_WRAP_FUNCTION(Result, name, parameters, arguments, symbol) \
  Result name parameters asm(symbol ".original");                          \
  Result name##_with_retry parameters asm(symbol ".seqlink");              \
  Result name##_with_retry parameters {                                    \
    return retry_allocation([&]() -> Result { return name arguments; });   \
  }
// NOLINTEND(bugprone-macro-parentheses)
