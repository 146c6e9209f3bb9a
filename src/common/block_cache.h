// Heap blocks for small payloads and for the objects that each message needs. Each thread keeps the blocks
// that it has freed, in one list for each size class, so that messages reuse warm memory without malloc. See
// journal/block-cache.md. Thread-safe.
#pragma once

#include <cstddef>

namespace seqlink {

// The heap is faster than slabs, but only its owner may trim it. So payloads use it only up to this total.
inline constexpr std::size_t kMaxHeapBlockBytes = std::size_t{16} << 20;

// Throws std::bad_alloc.
[[nodiscard]] void* allocate_payload_block(std::size_t size);
// Uses the memory reserve or waits, as the library's operator new does.
[[nodiscard]] void* allocate_object_block(std::size_t size);
void free_heap_block(void* block, std::size_t size);

// The blocks of all threads, in use or cached.
[[nodiscard]] std::size_t get_heap_block_bytes();

}  // namespace seqlink
