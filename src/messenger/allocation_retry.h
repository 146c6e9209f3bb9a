// For the allocations whose failure cannot be reported: those of an event, or of a function without a Result.
#pragma once

#include <chrono>
#include <new>
#include <thread>

namespace seqlink::detail {

// Repeats `function`, which must be safe to repeat after std::bad_alloc, until it returns. The caller holds
// no lock, so connections continue meanwhile, as they do while a handler blocks.
template <typename Function>
auto retry_allocation(const Function& function) {
  constexpr std::chrono::milliseconds kRetryDelay(1);
  while (true) {
    try {
      return function();
    } catch (const std::bad_alloc&) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

}  // namespace seqlink::detail
