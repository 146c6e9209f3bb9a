#include "common/payload_memory.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>

#include "common/extent_pool.h"
#include "common/fork.h"
#include "common/recycling_allocator.h"

namespace seqlink {
namespace {

constexpr std::size_t kMinExtentBytes = std::size_t{128} << 10;
constexpr std::size_t kMinDiscardBytes = std::size_t{512} << 10;
constexpr Duration kIdleInterval = std::chrono::seconds(1);
// The caller is a dispatch thread, so extents are unmapped in batches.
constexpr std::size_t kUnmapBatchBytes = std::size_t{8} << 20;
constexpr Duration kUnmapBatchInterval = std::chrono::milliseconds(2);
// malloc_trim locks each arena for milliseconds, so it runs once after heavy use, when the heap is almost
// idle.
constexpr std::size_t kMinTrimBytes = std::size_t{8} << 20;
constexpr std::size_t kMaxIdleFreedBytes = std::size_t{4} << 20;  // In one kIdleInterval.

struct ProcessMemory {
  const ForkDetector fork_detector;
  ExtentPool pool;
  std::atomic<bool> retains_free_extents = false;

  Mutex mutex;
  TimePoint interval_end ABSL_GUARDED_BY(mutex);
  std::size_t idle_extent_bytes ABSL_GUARDED_BY(mutex) = 0;
  std::size_t untrimmed_bytes ABSL_GUARDED_BY(mutex) = 0;
};

// Never destroyed, because a global may own a payload. A child process creates its own, because the parent's
// mutexes may be locked.
ProcessMemory& get_process_memory() {
  static std::atomic<ProcessMemory*> instance = nullptr;
  ProcessMemory* memory = instance;
  if (memory != nullptr && !memory->fork_detector.is_in_child()) return *memory;
  auto created = std::make_unique<ProcessMemory>();
  return instance.compare_exchange_strong(memory, created.get()) ? *created.release() : *memory;
}

}  // namespace

std::shared_ptr<std::byte[]> allocate_payload_memory(std::size_t size, std::size_t alignment_bytes) {
  if (size >= kMinExtentBytes) {
    const auto free_extent = [size](std::byte* address) {
      ProcessMemory& memory = get_process_memory();
      memory.pool.free_extent(address, size);
      if (!memory.retains_free_extents) memory.pool.unmap_free_bytes(SIZE_MAX);
    };
    return {get_process_memory().pool.allocate_extent(size), free_extent};
  }
  if (alignment_bytes == 1)
    return std::allocate_shared_for_overwrite<std::byte[]>(RecyclingAllocator<std::byte>(), size);
  const std::align_val_t alignment{alignment_bytes};
  const auto free_block = [size, alignment](std::byte* block) {
    ::operator delete(block, alignment);
    FreedByteCounter::add_bytes(size);
  };
  return {static_cast<std::byte*>(::operator new(size, alignment)), free_block};
}

void adopt_heap_block(std::size_t size) {
  if (size >= kMinExtentBytes)
    get_process_memory().pool.unmap_free_bytes(size, ExtentPool::kMaxUnusableBytes);
}

// A free block of n bytes makes malloc retain up to 2n bytes at the top of each thread's arena, which
// malloc_trim does not release.
void discard_heap_block(void* block, std::size_t size) {
  FreedByteCounter::add_bytes(size);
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
    const std::size_t freed_bytes = FreedByteCounter::take_bytes();
    memory.untrimmed_bytes += freed_bytes;
    if (freed_bytes <= kMaxIdleFreedBytes && memory.untrimmed_bytes >= kMinTrimBytes) {
      memory.untrimmed_bytes = 0;
      ::malloc_trim(0);
    }
  }
  const std::size_t batch_bytes = std::min(memory.idle_extent_bytes, kUnmapBatchBytes);
  memory.pool.unmap_free_bytes(batch_bytes);
  memory.idle_extent_bytes -= batch_bytes;
  return now + (memory.idle_extent_bytes > 0 ? kUnmapBatchInterval : kIdleInterval);
}

void release_free_payload_memory() {
  ProcessMemory& memory = get_process_memory();
  memory.retains_free_extents = false;
  memory.pool.unmap_free_bytes(SIZE_MAX);
}

}  // namespace seqlink
