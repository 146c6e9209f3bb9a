// With hundreds of processes on a machine, a thread wakes with cold caches and a cold TLB, and its first
// access to each page takes as long as a thousand instructions. Prefetches overlap those misses. See
// journal/cache-misses.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace seqlink {

// `object` may be null or destroyed.
template <typename T>
void prefetch_object(const T* object, std::size_t size = sizeof(T)) {
  constexpr std::size_t kCacheLineBytes = 64;
  const auto address = reinterpret_cast<std::uintptr_t>(object);
#pragma GCC unroll 32
  for (std::size_t offset = 0; offset < size; offset += kCacheLineBytes)
    __builtin_prefetch(reinterpret_cast<const void*>(address + offset));  // NOLINT(performance-no-int-to-ptr)
  asm volatile("");  // GCC removes the calls to a function that only prefetches.
}

}  // namespace seqlink
