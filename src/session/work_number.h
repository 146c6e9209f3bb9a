// Orders the work that this process hands to its application: dispatched messages and pauses. A failure
// detector needs that order to tell work that waits in a queue from work that is stuck. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace seqlink::session {

// Returns a number above 0 and above every earlier result.
[[nodiscard]] inline std::uint64_t take_work_number() {
  alignas(64) static constinit std::atomic<std::uint64_t> last_number = 0;
  return last_number.fetch_add(1, std::memory_order_relaxed) + 1;
}

}  // namespace seqlink::session
