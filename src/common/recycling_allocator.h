// Each thread keeps its last freed blocks, so that a handler's messages reuse warm memory without malloc. See
// journal/cache-misses.md.
#pragma once

#include <pthread.h>

#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <optional>
#include <utility>

#include "common/allocation.h"
#include "common/fork_safe_static.h"

namespace seqlink {

class BlockCache {
 public:
  // A payload's slot is the bit width of its size, which is never 0.
  static constexpr std::size_t kObjectSlotIndex = 0;

  // For a payload. Throws std::bad_alloc.
  [[nodiscard]] static void* allocate_block(std::size_t size) {
    void* block = take_block(std::bit_width(size), size);
    return block != nullptr ? block : allocate_or_throw(size);
  }
  static void free_block(void* block, std::size_t size) { store_block(std::bit_width(size), block, size); }

  // Returns null unless the slot has a block of `size`.
  [[nodiscard]] static void* take_block(std::size_t slot_index, std::size_t size) {
    Slot* slot = find_slot(slot_index);
    return slot != nullptr && slot->size == size ? std::exchange(slot->block, nullptr) : nullptr;
  }
  // Frees the slot's previous block.
  static void store_block(std::size_t slot_index, void* block, std::size_t size) {
    if (Slot* slot = find_slot(slot_index)) block = std::exchange(*slot, {block, size}).block;
    if (block != nullptr) ::operator delete(block);  // The call alone would touch two more pages.
  }

 private:
  struct Slot {
    void* block = nullptr;
    std::size_t size = 0;
  };

  // Not a destructor, because glibc ends the process if it has no memory to register that of a thread_local.
  static void free_blocks(void* pointer) {
    auto& cache = *static_cast<BlockCache*>(pointer);
    cache.is_registered_ = false;
    for (Slot& slot : cache.slots_) ::operator delete(std::exchange(slot, {}).block);
  }

  static std::optional<pthread_key_t> create_key() {
    pthread_key_t key = 0;
    return ::pthread_key_create(&key, &free_blocks) == 0 ? std::optional(key) : std::nullopt;
  }

  [[nodiscard, gnu::cold]] bool register_for_thread_exit() {
    const std::optional<pthread_key_t> key = get_fork_safe_static<create_key>();
    is_registered_ = key && ::pthread_setspecific(*key, this) == 0;
    return is_registered_;
  }

  [[nodiscard]] static Slot* find_slot(std::size_t index) {
    thread_local BlockCache cache;
    if (!cache.is_registered_ && !cache.register_for_thread_exit()) return nullptr;
    return index < cache.slots_.size() ? &cache.slots_[index] : nullptr;
  }

  bool is_registered_ = false;
  std::array<Slot, 18> slots_;  // For blocks below 128 KiB.
};

// For std::allocate_shared of an object that each message needs.
template <typename T>
struct RecyclingAllocator {
  using value_type = T;

  RecyclingAllocator() = default;
  template <typename U>
  explicit RecyclingAllocator(const RecyclingAllocator<U>& /*other*/) {}

  [[nodiscard]] T* allocate(std::size_t count) {
    void* block = BlockCache::take_block(BlockCache::kObjectSlotIndex, count * sizeof(T));
    return static_cast<T*>(block != nullptr ? block : ::operator new(count * sizeof(T)));
  }
  void deallocate(T* block, std::size_t count) {
    BlockCache::store_block(BlockCache::kObjectSlotIndex, block, count * sizeof(T));
  }
  bool operator==(const RecyclingAllocator&) const = default;
};

}  // namespace seqlink
