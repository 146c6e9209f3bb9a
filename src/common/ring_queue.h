// A FIFO queue with indexing. Unlike std::deque, it allocates nothing in a steady state. Not thread-safe.
//
// An element that is added to an empty queue is stored inline, so a short queue touches no other allocation.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <new>
#include <utility>

#include "common/payload_memory.h"

namespace seqlink {

template <typename T>
class RingQueue {
 public:
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t size() const { return inline_count_ + size_; }
  T& operator[](std::size_t index) {
    return index < inline_count_ ? first_ : get_slot(index - inline_count_);
  }
  const T& operator[](std::size_t index) const {
    return index < inline_count_ ? first_ : get_slot(index - inline_count_);
  }

  // Returns false if the next push_back needs a block that is too large for the memory reserve, and there is
  // none. push_back would wait for it.
  [[nodiscard]] bool try_reserve_slot() {
    if (size_ < capacity_ || capacity_ * sizeof(Slot) < kMinLargeRingBytes) return true;
    return try_reallocate_slots(capacity_ * 2);
  }

  void push_back(T value) {
    if (empty()) {
      first_ = std::move(value);
      inline_count_ = 1;
      return;
    }
    if (size_ == capacity_) {
      const std::uint32_t capacity = std::max(capacity_ * 2, std::uint32_t{2});
      replace_slots(std::make_unique<Slot[]>(capacity), capacity);
    }
    get_slot(size_++) = std::move(value);
  }

  // Precondition: !empty().
  T pop_front() {
    if (std::exchange(inline_count_, 0) != 0) return std::move(first_);
    T value = std::move(get_slot(0));
    // Restarting at slot 0 keeps a queue that is usually short in the same cache lines.
    head_ = --size_ == 0 ? 0 : head_ + 1;
    if (capacity_ > kRetainedCapacity && size_ < capacity_ / 8) try_reallocate_slots(capacity_ / 2);
    return value;
  }

 private:
  static constexpr std::uint32_t kRetainedCapacity = 32;
  static constexpr std::size_t kMinLargeRingBytes = std::size_t{32} << 10;

  struct Slot {
    static void* operator new[](std::size_t size) { return ::operator new(size); }
    static void* operator new[](std::size_t size, const std::nothrow_t& tag) noexcept {
      return ::operator new(size, tag);
    }
    static void operator delete[](void* block, std::size_t size) {
      discard_heap_block(block, size);
      ::operator delete(block);
    }

    T value;
  };

  [[nodiscard]] T& get_slot(std::size_t index) const {
    return slots_[(head_ + index) & (capacity_ - 1)].value;
  }

  bool try_reallocate_slots(std::uint32_t capacity) {
    std::unique_ptr<Slot[]> slots(new (std::nothrow) Slot[capacity]());
    if (!slots) return false;
    replace_slots(std::move(slots), capacity);
    return true;
  }

  void replace_slots(std::unique_ptr<Slot[]> slots, std::uint32_t capacity) {
    for (std::uint32_t index = 0; index < size_; ++index) slots[index].value = std::move(get_slot(index));
    slots_ = std::move(slots);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<Slot[]> slots_;
  std::uint32_t capacity_ = 0;  // 0 or a power of two.
  std::uint32_t head_ = 0;
  std::uint32_t size_ = 0;          // Of the ring.
  std::uint32_t inline_count_ = 0;  // 1 while first_ precedes the ring.
  T first_{};
};

}  // namespace seqlink
