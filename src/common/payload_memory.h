// The memory of payloads, and its return to the operating system. Payloads of 128 KiB or more come from one
// ExtentPool. Smaller ones come from the heap, and above 16 MiB in all from slabs of that pool. The heap
// also serves those for which no memory can be mapped. It belongs to the host process, and is never trimmed.
// Thread-safe. See journal/payload-memory.md.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "seqlink/message.h"

#include "seqlink/types.h"

namespace seqlink {

// Throws std::bad_alloc.
[[nodiscard]] std::shared_ptr<std::byte[]> allocate_payload_memory(std::size_t size,
                                                                   std::size_t alignment_bytes);

// For BacklogAllocator. If no slab can be mapped, it uses the memory reserve or waits.
[[nodiscard]] void* allocate_backlog_block(std::size_t size);
void free_backlog_block(void* block, std::size_t size);

// A heap block of `size` bytes becomes a payload. Unmaps as many free extent bytes as an allocation would.
void adopt_heap_block(std::size_t size);

// Precedes the freeing of a heap block that held queued data. The block's contents become undefined.
void discard_heap_block(void* block, std::size_t size);

// Returns a bounded amount of idle memory to the operating system. The caller calls it again at the returned
// time. Freed extents are kept for reuse only while such calls continue.
[[nodiscard]] TimePoint release_idle_payload_memory(TimePoint now);

// Unmaps every free extent. For a caller that stops calling release_idle_payload_memory.
void release_free_payload_memory();

// Returns nullopt if memory is short. It neither uses the memory reserve nor waits.
[[nodiscard]] std::optional<PayloadBuffer> try_allocate_payload_buffer(std::size_t size);

}  // namespace seqlink
