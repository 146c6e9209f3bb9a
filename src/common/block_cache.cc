#include "common/block_cache.h"

#include <absl/base/config.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "common/allocation.h"
#include "common/fork_safe_static.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size)
#define ASAN_UNPOISON_MEMORY_REGION(address, size)
#endif

namespace seqlink {
namespace {

// One poll of a busy loop receives about this much.
constexpr std::size_t kMaxThreadCacheBytes = std::size_t{2} << 20;
// Above this total no block is cached, so idle threads cannot take the whole heap from the busy ones.
constexpr std::size_t kMaxCachingHeapBytes = kMaxHeapBlockBytes / 4 * 3;
// A cache is emptied if it has not fallen to kMaxUnusedBytes during this many stores. Otherwise it would keep
// the largest burst of each size, however long ago that was.
constexpr std::uint32_t kStoresPerInterval = 1U << 15;
constexpr std::size_t kMaxUnusedBytes = std::size_t{128} << 10;
constexpr int kLog2ClassesPerDoubling = 3;
constexpr int kLog2MinStepBytes = 4;

struct SizeClass {
  std::size_t index;
  std::size_t block_bytes;
};

constexpr SizeClass get_size_class(std::size_t size) {
  const int log2_step =
      std::max(static_cast<int>(std::bit_width(size - 1)) - 1 - kLog2ClassesPerDoubling, kLog2MinStepBytes);
  const std::size_t step_index = (size - 1) >> log2_step;
  return {(static_cast<std::size_t>(log2_step - kLog2MinStepBytes) << kLog2ClassesPerDoubling) + step_index,
          (step_index + 1) << log2_step};
}
static_assert(get_size_class(257).index == get_size_class(256).index + 1);
static_assert(get_size_class(4097).block_bytes == 4096 + 512);

constexpr std::size_t kClassCount = get_size_class(std::size_t{128} << 10).index + 1;

// Each block reads it, so it has a cache line of its own.
struct alignas(64) : std::atomic<std::size_t> {
} heap_block_bytes{0};

void delete_block(void* block, std::size_t block_bytes) {
  heap_block_bytes.fetch_sub(block_bytes, std::memory_order_relaxed);
  ::operator delete(block);
}

class ThreadCache {
 public:
  // Returns null if the class has no block.
  [[nodiscard]] void* take_block(SizeClass size_class) {
    if (size_class.index >= kClassCount) return nullptr;
    BlockList& list = lists_[size_class.index];
    if (list.head != nullptr) {
      ++list.storable_count;
      return pop_block(list.head);
    }
    if (is_registered_ || register_for_thread_exit()) ++list.storable_count;
    // The cache is full of sizes that the thread no longer uses.
    if (cached_bytes_ + size_class.block_bytes > kMaxThreadCacheBytes) delete_blocks();
    return nullptr;
  }

  [[nodiscard]] bool try_store_block(void* block, SizeClass size_class) {
    if (size_class.index >= kClassCount || lists_[size_class.index].storable_count == 0 ||
        cached_bytes_ + size_class.block_bytes > kMaxThreadCacheBytes ||
        get_heap_block_bytes() > kMaxCachingHeapBytes) {
      return false;
    }
    if (!is_memory_reserve_complete()) return false;  // Other threads may be waiting for this block.
    if (++store_count_ % kStoresPerInterval == 0) [[unlikely]]
      end_interval();
    auto& [head, storable_count] = lists_[size_class.index];
    --storable_count;
    head = new (block) FreeBlock{head, size_class.block_bytes};
    ASAN_POISON_MEMORY_REGION(head + 1, head->size - sizeof(FreeBlock));
    cached_bytes_ += size_class.block_bytes;
    return true;
  }

 private:
  struct FreeBlock {
    FreeBlock* next;
    std::size_t size;
  };
  static_assert(sizeof(FreeBlock) <= get_size_class(1).block_bytes);

  struct BlockList {
    FreeBlock* head = nullptr;
    // Allocated by this thread, less stored. So a thread that mostly frees other threads' blocks caches few.
    std::size_t storable_count = 0;
  };

  FreeBlock* pop_block(FreeBlock*& head) {
    ASAN_UNPOISON_MEMORY_REGION(head, head->size);
    cached_bytes_ -= head->size;
    min_cached_bytes_ = std::min(min_cached_bytes_, cached_bytes_);
    __builtin_prefetch(head->next, /*rw=*/1);
    return std::exchange(head, head->next);
  }

  void delete_blocks() {
    for (BlockList& list : lists_) {
      while (list.head != nullptr) {
        FreeBlock* block = pop_block(list.head);
        delete_block(block, block->size);
      }
    }
  }

  void end_interval() {
    if (min_cached_bytes_ > kMaxUnusedBytes) delete_blocks();
    min_cached_bytes_ = cached_bytes_;
  }

  // Not a destructor, because glibc ends the process if it has no memory to register that of a thread_local.
  static void handle_thread_exit(void* pointer) {
    auto& cache = *static_cast<ThreadCache*>(pointer);
    cache.delete_blocks();
    cache = {};
  }

  static std::optional<pthread_key_t> create_key() {
    pthread_key_t key = 0;
    return ::pthread_key_create(&key, &handle_thread_exit) == 0 ? std::optional(key) : std::nullopt;
  }

  [[nodiscard, gnu::cold]] bool register_for_thread_exit() {
    const std::optional<pthread_key_t> key = get_fork_safe_static<create_key>();
    is_registered_ = key && ::pthread_setspecific(*key, this) == 0;
    return is_registered_;
  }

  bool is_registered_ = false;
  std::uint32_t store_count_ = 0;
  std::size_t cached_bytes_ = 0;
  std::size_t min_cached_bytes_ = 0;  // In this interval.
  std::array<BlockList, kClassCount> lists_{};
};

constinit thread_local ThreadCache thread_cache;

void* take_or_create_block(std::size_t size, const auto& create_block) {
  const SizeClass size_class = get_size_class(size);
  if (void* block = thread_cache.take_block(size_class)) return block;
  void* block = create_block(size_class.block_bytes);
  heap_block_bytes.fetch_add(size_class.block_bytes, std::memory_order_relaxed);
  return block;
}

}  // namespace

void* allocate_payload_block(std::size_t size) {
  return take_or_create_block(size, [](std::size_t block_bytes) { return allocate_or_throw(block_bytes); });
}

void* allocate_object_block(std::size_t size) {
  return take_or_create_block(size, [](std::size_t block_bytes) { return ::operator new(block_bytes); });
}

void free_heap_block(void* block, std::size_t size) {
  const SizeClass size_class = get_size_class(size);
  if (!thread_cache.try_store_block(block, size_class)) delete_block(block, size_class.block_bytes);
}

std::size_t get_heap_block_bytes() { return heap_block_bytes.load(std::memory_order_relaxed); }

}  // namespace seqlink
