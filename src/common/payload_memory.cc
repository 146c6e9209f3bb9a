#include "common/payload_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "common/block_cache.h"
#include "common/extent_pool.h"
#include "common/process_singleton.h"
#include "common/slab_pool.h"

namespace seqlink {
namespace {

constexpr std::size_t kMinExtentBytes = std::size_t{128} << 10;
constexpr std::size_t kMinDiscardBytes = std::size_t{512} << 10;
constexpr Duration kIdleInterval = std::chrono::seconds(1);
// The caller is a dispatch thread, so extents are unmapped in batches.
constexpr std::size_t kUnmapBatchBytes = std::size_t{8} << 20;
constexpr std::size_t kDiscardBatchSlabCount = 16;
constexpr Duration kUnmapBatchInterval = std::chrono::milliseconds(2);

struct ProcessMemory {
  const ForkDetector fork_detector;
  ExtentPool pool;
  SlabPool slabs{pool};
  std::atomic<bool> retains_free_extents = false;

  Mutex mutex;
  TimePoint interval_end ABSL_GUARDED_BY(mutex);
  std::size_t idle_extent_bytes ABSL_GUARDED_BY(mutex) = 0;

  void release_unretained_extents() {
    if (!retains_free_extents) pool.unmap_free_bytes(SIZE_MAX);
  }
};

ProcessMemory& get_process_memory() {
  static constinit ProcessSingleton<ProcessMemory> memory;
  return memory.get_or_create_instance();
}

// Slabs hold only blocks below kMinExtentBytes.
template <typename T>
struct SmallAllocator {
  using value_type = T;

  explicit SmallAllocator(ProcessMemory* slab_memory, std::size_t alignment = 1)
      : memory(slab_memory), alignment_bytes(alignment) {}
  template <typename U>
  explicit SmallAllocator(const SmallAllocator<U>& other)
      : SmallAllocator(other.memory, other.alignment_bytes) {}

  [[nodiscard]] T* allocate(std::size_t count) {
    const std::size_t size = count * sizeof(T);
    if (memory != nullptr) return reinterpret_cast<T*>(memory->slabs.allocate_block(size, alignment_bytes));
    return static_cast<T*>(allocate_payload_block(size));
  }
  void deallocate(T* block, std::size_t count) const {
    if (memory == nullptr) {
      free_heap_block(block, count * sizeof(T));
    } else if (!memory->fork_detector.is_in_child() &&
               memory->slabs.free_block(reinterpret_cast<std::byte*>(block))) {
      memory->release_unretained_extents();
    }
  }
  bool operator==(const SmallAllocator&) const = default;

  ProcessMemory* memory;        // Null for the heap.
  std::size_t alignment_bytes;  // 1 for the heap.
};

struct alignas(std::max_align_t) BacklogBlockHeader {
  ProcessMemory* slab_memory = nullptr;  // Null for the heap.
};

BacklogBlockHeader* try_allocate_backlog_slot(std::size_t block_bytes) try {
  ProcessMemory& memory = get_process_memory();
  return new (memory.slabs.allocate_block(block_bytes, 1)) BacklogBlockHeader{&memory};
} catch (const std::bad_alloc&) {
  return nullptr;
}

std::shared_ptr<std::byte[]> allocate_mapped_payload(std::size_t size, std::size_t alignment_bytes) {
  if (size >= kMinExtentBytes) {
    const auto free_extent = [size](std::byte* address) {
      ProcessMemory& memory = get_process_memory();
      memory.pool.free_extent(address, size);
      memory.release_unretained_extents();
    };
    return {get_process_memory().pool.allocate_extent(size), free_extent};
  }
  const SmallAllocator<std::byte> unaligned(&get_process_memory());
  if (alignment_bytes == 1) return std::allocate_shared_for_overwrite<std::byte[]>(unaligned, size);
  SmallAllocator<std::byte> aligned(unaligned.memory, alignment_bytes);
  return {aligned.allocate(size), [aligned, size](std::byte* block) { aligned.deallocate(block, size); },
          unaligned};
}

std::shared_ptr<std::byte[]> allocate_heap_payload(std::size_t size, std::size_t alignment_bytes) {
  // An aligned operator new leaves as many bytes unused, and needs a second block for the reference count.
  std::size_t padded_size = size + alignment_bytes - 1;
  auto block =
      std::allocate_shared_for_overwrite<std::byte[]>(SmallAllocator<std::byte>(nullptr), padded_size);
  if (alignment_bytes == 1) return block;
  void* address = block.get();
  return {std::move(block), static_cast<std::byte*>(std::align(alignment_bytes, size, address, padded_size))};
}

}  // namespace

void* allocate_backlog_block(std::size_t size) {
  const std::size_t block_bytes = sizeof(BacklogBlockHeader) + size;
  BacklogBlockHeader* header =
      get_heap_block_bytes() > kMaxHeapBlockBytes ? try_allocate_backlog_slot(block_bytes) : nullptr;
  if (header == nullptr) header = new (allocate_object_block(block_bytes)) BacklogBlockHeader();
  return header + 1;
}

void free_backlog_block(void* block, std::size_t size) {
  BacklogBlockHeader* header = static_cast<BacklogBlockHeader*>(block) - 1;
  SmallAllocator<std::byte>(header->slab_memory)
      .deallocate(reinterpret_cast<std::byte*>(header), sizeof(BacklogBlockHeader) + size);
}

std::shared_ptr<std::byte[]> allocate_payload_memory(std::size_t size, std::size_t alignment_bytes) {
  if (size >= kMinExtentBytes || get_heap_block_bytes() > kMaxHeapBlockBytes) {
    try {
      return allocate_mapped_payload(size, alignment_bytes);
    } catch (const std::bad_alloc&) {
      if (size > PTRDIFF_MAX) throw;
      // At the process's limit, malloc can keep all freed memory permanently, and no mapping then succeeds.
    }
  }
  return allocate_heap_payload(size, alignment_bytes);
}

void adopt_heap_block(std::size_t size) {
  if (size >= kMinExtentBytes)
    get_process_memory().pool.unmap_free_bytes(size, ExtentPool::kMaxUnusableBytes);
}

// A free block of n bytes makes malloc retain up to 2n bytes at the top of each thread's arena.
void discard_heap_block(void* block, std::size_t size) {
  if (size < kMinDiscardBytes) return;
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  std::align(page_bytes, page_bytes, block, size);
  ::madvise(block, size - size % page_bytes,
            MADV_DONTNEED);  // After a failure, the pages only stay resident.
}

TimePoint release_idle_payload_memory(TimePoint now) {
  ProcessMemory& memory = get_process_memory();
  memory.retains_free_extents = true;
  if (!memory.mutex.try_lock()) return now + kIdleInterval;  // Another messenger is releasing memory.
  const MutexLock lock(memory.mutex, std::adopt_lock);
  if (now >= memory.interval_end) {
    memory.interval_end = now + kIdleInterval;
    memory.idle_extent_bytes = memory.pool.take_min_free_bytes();
    memory.slabs.start_interval();
  }
  const std::size_t batch_bytes = std::min(memory.idle_extent_bytes, kUnmapBatchBytes);
  memory.pool.unmap_free_bytes(batch_bytes);
  memory.idle_extent_bytes -= batch_bytes;
  const bool has_idle_slabs = memory.slabs.discard_idle_pages(kDiscardBatchSlabCount);
  return now + (memory.idle_extent_bytes > 0 || has_idle_slabs ? kUnmapBatchInterval : kIdleInterval);
}

void release_free_payload_memory() {
  ProcessMemory& memory = get_process_memory();
  memory.retains_free_extents = false;
  memory.pool.unmap_free_bytes(SIZE_MAX);
}

}  // namespace seqlink
