#include "common/slab_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace seqlink {
namespace {

constexpr std::size_t kMinSlabBytes = std::size_t{256} << 10;
constexpr std::size_t kMinSlotCount = 8;
constexpr std::size_t kSizeClassesPerDoubling = 32;  // A slot is at most 3% larger than its block.

void discard_whole_pages(void* address, std::size_t size) {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  // After a failure, the pages only stay resident.
  if (std::align(page_bytes, page_bytes, address, size) != nullptr)
    ::madvise(address, size - size % page_bytes, MADV_DONTNEED);
}

}  // namespace

std::byte* SlabPool::allocate_block(std::size_t size, std::size_t alignment_bytes) {
  const std::size_t step_bytes =
      std::max({alignment_bytes, alignof(std::max_align_t), std::bit_floor(size) / kSizeClassesPerDoubling});
  const std::size_t slot_bytes = (size + step_bytes - 1) / step_bytes * step_bytes;
  const MutexLock lock(mutex_);
  auto key = partial_slabs_.lower_bound({slot_bytes, nullptr});
  if (key == partial_slabs_.end() || key->first != slot_bytes) {
    const std::size_t slot_count = std::max(kMinSlotCount, kMinSlabBytes / slot_bytes);
    std::byte* address = extents_.allocate_extent(slot_count * slot_bytes);
    Slab& slab = slabs_[address] = {slot_bytes, slot_count};
    slab.free_slots.reserve(slot_count);
    for (std::size_t index = slot_count; index-- > 0;)
      slab.free_slots.push_back(address + index * slot_bytes);
    key = partial_slabs_.emplace(slot_bytes, address).first;
  }
  Slab& slab = slabs_.at(key->second);
  slab.allocation_interval = interval_;
  std::vector<std::byte*>& free_slots = slab.free_slots;
  std::byte* block = free_slots.back();
  free_slots.pop_back();
  if (free_slots.empty()) full_slabs_.insert(partial_slabs_.extract(key));
  return block;
}

bool SlabPool::free_block(std::byte* block) {
  const MutexLock lock(mutex_);
  const auto entry = std::prev(slabs_.upper_bound(block));
  auto& [address, slab] = *entry;
  const SlabKey key(slab.slot_bytes, address);
  if (slab.free_slots.empty()) partial_slabs_.insert(full_slabs_.extract(key));
  slab.free_slots.push_back(block);
  slab.has_undiscarded_pages = true;
  if (slab.free_slots.size() < slab.slot_count) return false;
  extents_.free_extent(address, slab.slot_count * slab.slot_bytes);
  partial_slabs_.erase(key);
  slabs_.erase(entry);
  return true;
}

void SlabPool::start_interval() {
  const MutexLock lock(mutex_);
  ++interval_;
  discard_position_ = {};
}

// The lock keeps the free slots from being allocated during madvise.
bool SlabPool::discard_idle_pages(std::size_t max_slab_count) {
  const MutexLock lock(mutex_);
  for (auto key = partial_slabs_.upper_bound(discard_position_); key != partial_slabs_.end(); ++key) {
    if (max_slab_count == 0) return true;
    discard_position_ = *key;
    Slab& slab = slabs_.at(key->second);
    if (interval_ < slab.allocation_interval + 2 || !std::exchange(slab.has_undiscarded_pages, false))
      continue;
    --max_slab_count;
    std::ranges::sort(slab.free_slots, std::greater{});
    for (auto slot = slab.free_slots.rbegin(); slot != slab.free_slots.rend();) {
      std::byte* const begin = *slot;
      std::byte* end = begin;
      for (; slot != slab.free_slots.rend() && *slot == end; ++slot) end += slab.slot_bytes;
      discard_whole_pages(begin, static_cast<std::size_t>(end - begin));
    }
  }
  return false;
}

}  // namespace seqlink
