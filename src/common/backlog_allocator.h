// An allocator for the objects that exist once for each message of an application's backlog. Like payloads,
// they move from the heap to slabs once they are many, so that their memory returns to the operating system
// when the backlog has drained. See journal/bug-209-python-backlog-stays-resident.md.
#pragma once

#include "common/payload_memory.h"

namespace seqlink {

template <typename T>
struct BacklogAllocator {
  using value_type = T;

  BacklogAllocator() = default;
  template <typename U>
  explicit BacklogAllocator(const BacklogAllocator<U>& /*other*/) {}

  [[nodiscard]] T* allocate(std::size_t count) {
    static_assert(alignof(T) <= alignof(std::max_align_t));
    return static_cast<T*>(allocate_backlog_block(count * sizeof(T)));
  }
  void deallocate(T* block, std::size_t count) { free_backlog_block(block, count * sizeof(T)); }
  bool operator==(const BacklogAllocator&) const = default;
};

}  // namespace seqlink
