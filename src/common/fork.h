// Fork detection. A child has none of the library's threads, and any library mutex may be locked permanently
// in it. An object with threads therefore checks a ForkDetector in each public function, and leaks its state
// in its destructor. FileDescriptor::create_close_on_fork releases the descriptors.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <new>
#include <string_view>
#include <utility>

#include "seqlink/error.h"

namespace seqlink {

// From 1. It is higher in a child than in each of its ancestors.
extern std::atomic<std::uint32_t> fork_generation;

class ForkDetector {
 public:
  ForkDetector();

  // Whether an ancestor of this process constructed the detector.
  [[nodiscard]] bool is_in_child() const {
    return generation_ != fork_generation.load(std::memory_order_relaxed);
  }
  // Fails with used_after_fork if is_in_child().
  [[nodiscard]] Result<void> check_process(std::string_view operation) const;

 private:
  std::uint32_t generation_;
};

// Takes ownership of `object`, and never runs its destructor.
template <typename T>
void leak_object(T object) {
  alignas(T) std::byte storage[sizeof(T)];
  new (storage) T(std::move(object));
}

}  // namespace seqlink
