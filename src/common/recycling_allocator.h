// Heap blocks for payloads. Each thread keeps the last freed block of each power-of-two size range up to
// 128 KiB, so that a handler's messages reuse warm memory without malloc. See journal/cache-misses.md.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <new>
#include <utility>

namespace seqlink {

class BlockCache {
 public:
  [[nodiscard]] static void* allocate_block(std::size_t size) {
    Slot* slot = find_slot(size);
    if (slot == nullptr || slot->block == nullptr || slot->size != size) return ::operator new(size);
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

  ~BlockCache() {
    is_destroyed = true;
    for (const Slot& slot : slots_) ::operator delete(slot.block);
  }

  [[nodiscard]] static Slot* find_slot(std::size_t size) {
    // Another thread-local object may free a payload after the cache is destroyed.
    if (is_destroyed) return nullptr;
    thread_local BlockCache cache;
    const std::size_t index = std::bit_width(size);
    return index < cache.slots_.size() ? &cache.slots_[index] : nullptr;
  }

  static inline thread_local bool is_destroyed = false;
  std::array<Slot, 18> slots_;
};

}  // namespace seqlink
