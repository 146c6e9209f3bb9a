#include "common/slab_pool.h"

#include <algorithm>
#include <bit>

namespace seqlink {
namespace {

constexpr std::size_t kMinSlabBytes = std::size_t{256} << 10;
constexpr std::size_t kMinSlotCount = 8;
constexpr std::size_t kSizeClassesPerDoubling = 32;  // A slot is at most 3% larger than its block.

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
  std::vector<std::byte*>& free_slots = slabs_.at(key->second).free_slots;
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
  if (slab.free_slots.size() < slab.slot_count) return false;
  extents_.free_extent(address, slab.slot_count * slab.slot_bytes);
  partial_slabs_.erase(key);
  slabs_.erase(entry);
  return true;
}

}  // namespace seqlink
