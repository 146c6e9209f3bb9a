#include "common/extent_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>

namespace seqlink {
namespace {

std::size_t round_up_to_page(std::size_t size) {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  return (size + page_bytes - 1) / page_bytes * page_bytes;
}

}  // namespace

std::byte* ExtentPool::allocate_extent(std::size_t size) {
  if (size > PTRDIFF_MAX) throw std::bad_alloc();
  size = round_up_to_page(size);
  {
    const MutexLock lock(mutex_);
    const auto best_fit = addresses_by_size_.lower_bound({size, nullptr});
    if (best_fit != addresses_by_size_.end()) return remove_free_bytes(best_fit->second, size).data();
  }
  unmap_free_bytes(size, kMaxUnusableBytes);
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  return static_cast<std::byte*>(address);
}

void ExtentPool::free_extent(std::byte* address, std::size_t size) {
  size = round_up_to_page(size);
  const MutexLock lock(mutex_);
  const std::size_t min_free_bytes = min_free_bytes_;  // Coalescing must not lower it.
  if (const auto next = sizes_by_address_.find(address + size); next != sizes_by_address_.end())
    size += remove_free_bytes(next->first, next->second).size();
  if (const auto next = sizes_by_address_.lower_bound(address); next != sizes_by_address_.begin()) {
    if (const auto [previous_address, previous_size] = *std::prev(next);
        previous_address + previous_size == address) {
      address = remove_free_bytes(previous_address, previous_size).data();
      size += previous_size;
    }
  }
  insert_free_extent({address, size});
  min_free_bytes_ = min_free_bytes;
}

void ExtentPool::unmap_free_bytes(std::size_t max_bytes, std::size_t retained_bytes) {
  std::vector<Extent> extents;
  {
    const MutexLock lock(mutex_);
    const std::size_t excess_bytes = free_bytes_ - std::min(free_bytes_, retained_bytes);
    // The smallest extents are the least likely to be reused.
    for (std::size_t size = round_up_to_page(std::min(max_bytes, excess_bytes)); size > 0;
         size -= extents.back().size()) {
      const auto [extent_size, address] = *addresses_by_size_.begin();
      extents.push_back(remove_free_bytes(address, std::min(extent_size, size)));
    }
  }
  for (const Extent extent : extents) {
    // munmap fails if it would split a mapping at vm.max_map_count.
    if (::munmap(extent.data(), extent.size()) != 0) free_extent(extent.data(), extent.size());
  }
}

std::size_t ExtentPool::take_min_free_bytes() {
  const MutexLock lock(mutex_);
  return std::exchange(min_free_bytes_, free_bytes_);
}

void ExtentPool::insert_free_extent(Extent extent) {
  sizes_by_address_.emplace(extent.data(), extent.size());
  addresses_by_size_.emplace(extent.size(), extent.data());
  free_bytes_ += extent.size();
}

ExtentPool::Extent ExtentPool::remove_free_bytes(std::byte* address, std::size_t size) {
  const Extent extent(address, sizes_by_address_.extract(address).mapped());
  addresses_by_size_.erase({extent.size(), address});
  free_bytes_ -= extent.size();
  if (size < extent.size()) insert_free_extent(extent.subspan(size));
  min_free_bytes_ = std::min(min_free_bytes_, free_bytes_);
  return extent.first(size);
}

}  // namespace seqlink
