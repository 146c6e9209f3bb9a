// Heap blocks for payloads. Each thread keeps the last freed block of each power-of-two size range up to
// 128 KiB, so that a handler's messages reuse warm memory without malloc. See journal/cache-misses.md.
#pragma once

#include <pthread.h>

#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>

#include "common/allocation.h"

namespace seqlink {

class BlockCache {
 public:
  // Throws std::bad_alloc.
  [[nodiscard]] static void* allocate_block(std::size_t size) {
    Slot* slot = find_slot(size);
    if (slot == nullptr || slot->block == nullptr || slot->size != size) return allocate_or_throw(size);
    return std::exchange(slot->block, nullptr);
  }

  static void free_block(void* block, std::size_t size) {
    if (Slot* slot = find_slot(size)) block = std::exchange(*slot, {block, size}).block;
    ::operator delete(block);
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

  [[nodiscard]] bool register_for_thread_exit() {
    static pthread_key_t key = 0;
    static const bool has_key = ::pthread_key_create(&key, &free_blocks) == 0;
    return is_registered_ = has_key && ::pthread_setspecific(key, this) == 0;
  }

  [[nodiscard]] static Slot* find_slot(std::size_t size) {
    thread_local BlockCache cache;
    if (!cache.is_registered_ && !cache.register_for_thread_exit()) return nullptr;
    const std::size_t index = std::bit_width(size);
    return index < cache.slots_.size() ? &cache.slots_[index] : nullptr;
  }

  bool is_registered_ = false;
  std::array<Slot, 18> slots_;
};

}  // namespace seqlink
