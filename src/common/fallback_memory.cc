#include "common/fallback_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace seqlink {
namespace {

constexpr std::size_t kMinPageBytes = 4096;

struct Mapping {
  std::atomic<void*> address = nullptr;
  std::atomic<std::size_t> size = 0;
};

// Calls are refused while operator new fails, so only those that began before need entries.
std::array<Mapping, 4096> mappings;

Mapping* find_mapping(const void* block) {
  if (block == nullptr || reinterpret_cast<std::uintptr_t>(block) % kMinPageBytes != 0) return nullptr;
  const auto found =
      std::ranges::find_if(mappings, [&](const Mapping& mapping) { return mapping.address == block; });
  return found != mappings.end() ? &*found : nullptr;
}

}  // namespace

constinit std::atomic<int> detail::fallback_block_count = 0;

void* FallbackScope::allocate_block(std::size_t size) {
  if (!is_active) return nullptr;
  size = std::max(size, kMinPageBytes);
  void* block = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (block == MAP_FAILED) return nullptr;
  for (Mapping& mapping : mappings) {
    if (void* expected = nullptr; mapping.address.compare_exchange_strong(expected, block)) {
      mapping.size = size;
      ++detail::fallback_block_count;
      return block;
    }
  }
  ::munmap(block, size);
  return nullptr;
}

bool is_fallback_block(const void* block) { return find_mapping(block) != nullptr; }

bool detail::unmap_fallback_block(void* block) {
  Mapping* mapping = find_mapping(block);
  if (mapping == nullptr) return false;
  const std::size_t size = mapping->size;
  mapping->address = nullptr;  // Before munmap, after which malloc can return the same address.
  --fallback_block_count;
  ::munmap(block, size);
  return true;
}

}  // namespace seqlink
