// Page-aligned memory for large payloads, mapped directly. malloc would keep freed blocks in per-thread
// arenas, outside any queue limit, and a mapping for each message would fault in every page again. See
// journal/payload-memory.md. Thread-safe.
//
// Invariant: the mapped bytes exceed the peak of the allocated bytes by at most kMaxUnusableBytes.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/mutex.h"

namespace seqlink {

class ExtentPool {
 public:
  // When no free extent is large enough, free bytes above this are unmapped before a new extent is mapped.
  static constexpr std::size_t kMaxUnusableBytes = std::size_t{32} << 20;

  ExtentPool() = default;
  ExtentPool(const ExtentPool&) = delete;
  ExtentPool& operator=(const ExtentPool&) = delete;
  ~ExtentPool() { unmap_free_bytes(SIZE_MAX); }

  // Throws std::bad_alloc.
  [[nodiscard]] std::byte* allocate_extent(std::size_t size);
  void free_extent(std::byte* address, std::size_t size);

  // Unmaps up to max_bytes, rounded up to a page, of the free bytes above retained_bytes.
  void unmap_free_bytes(std::size_t max_bytes, std::size_t retained_bytes = 0);
  // The minimum of the free bytes since the previous call. No allocation has needed that many.
  [[nodiscard]] std::size_t take_min_free_bytes();

 private:
  using Extent = std::span<std::byte>;

  void insert_free_extent(Extent extent) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Removes the first `size` bytes of the free extent at `address`.
  Extent remove_free_bytes(std::byte* address, std::size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  // The free extents. No two are adjacent.
  std::map<std::byte*, std::size_t> sizes_by_address_ ABSL_GUARDED_BY(mutex_);
  std::set<std::pair<std::size_t, std::byte*>> addresses_by_size_ ABSL_GUARDED_BY(mutex_);
  std::size_t free_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t min_free_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace seqlink
