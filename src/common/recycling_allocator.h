// An allocator for std::allocate_shared of an object that each message needs.
#pragma once

#include "common/block_cache.h"

namespace seqlink {

template <typename T>
struct RecyclingAllocator {
  using value_type = T;

  RecyclingAllocator() = default;
  template <typename U>
  explicit RecyclingAllocator(const RecyclingAllocator<U>& /*other*/) {}

  [[nodiscard]] T* allocate(std::size_t count) {
    static_assert(alignof(T) <= alignof(std::max_align_t));
    return static_cast<T*>(allocate_object_block(count * sizeof(T)));
  }
  void deallocate(T* block, std::size_t count) { free_heap_block(block, count * sizeof(T)); }
  bool operator==(const RecyclingAllocator&) const = default;
};

}  // namespace seqlink
