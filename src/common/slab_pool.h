// Small blocks in slabs of equal slots. An empty slab returns to its ExtentPool, so that the memory of a
// backlog of small payloads can be unmapped, or reused for large ones. Thread-safe.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/extent_pool.h"

namespace seqlink {

class SlabPool {
 public:
  explicit SlabPool(ExtentPool& extents) : extents_(extents) {}

  // `alignment_bytes` is a power of two of at most a page. Throws std::bad_alloc.
  [[nodiscard]] std::byte* allocate_block(std::size_t size, std::size_t alignment_bytes);
  // Allocates nothing. Returns true if that freed an extent.
  bool free_block(std::byte* block);

  // A slab is idle once a whole interval has passed without an allocation from it.
  void start_interval();
  // Returns the free pages of up to `max_slab_count` idle slabs to the system, so that a few long-lived
  // blocks do not keep their slabs resident. Allocates nothing. Returns false once no such slab remains.
  bool discard_idle_pages(std::size_t max_slab_count);

 private:
  struct Slab {
    std::size_t slot_bytes = 0;
    std::size_t slot_count = 0;
    std::vector<std::byte*> free_slots;
    std::uint64_t allocation_interval = 0;  // Of the latest allocation.
    bool has_undiscarded_pages = true;
  };
  using SlabKey = std::pair<std::size_t, std::byte*>;  // The slot size and the address.

  ExtentPool& extents_;
  Mutex mutex_;
  std::uint64_t interval_ ABSL_GUARDED_BY(mutex_) = 0;
  SlabKey discard_position_ ABSL_GUARDED_BY(mutex_){};  // In partial_slabs_.
  std::map<std::byte*, Slab> slabs_ ABSL_GUARDED_BY(mutex_);
  // Each slab is in one of these.
  std::set<SlabKey> partial_slabs_ ABSL_GUARDED_BY(mutex_);
  std::set<SlabKey> full_slabs_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink
