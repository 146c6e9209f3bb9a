// Memory for an application's call while its operator new fails. Thread-safe and lock-free.
//
// A host can make its operator new fail until the call returns, by a quota or in a test, so a call that
// waited for it would never return. Once the reserve is empty, such a call gets a mapping for each block.
// Only the library's operator delete can free those (see allocation_wrappers.cc).
#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

namespace seqlink {

// Allows fallback blocks on this thread. The code in its scope must pass no allocation to the host or to a
// dependency, and must call no handler.
class FallbackScope {
 public:
  FallbackScope() : was_active_(std::exchange(is_active, true)) {}
  FallbackScope(const FallbackScope&) = delete;
  FallbackScope& operator=(const FallbackScope&) = delete;
  ~FallbackScope() { is_active = was_active_; }

  // Returns null outside a scope, or if the kernel has no memory either. The block is aligned to a page.
  [[nodiscard]] static void* allocate_block(std::size_t size);

 private:
  static inline constinit thread_local bool is_active = false;
  bool was_active_;
};

namespace detail {
extern std::atomic<int> fallback_block_count;
[[nodiscard]] bool unmap_fallback_block(void* block);
}  // namespace detail

[[nodiscard]] bool is_fallback_block(const void* block);

// Returns false if `block` is not a fallback block.
[[nodiscard]] inline bool try_free_fallback_block(void* block) {
  return detail::fallback_block_count.load(std::memory_order_relaxed) > 0 &&
         detail::unmap_fallback_block(block);
}

}  // namespace seqlink
