// The pages of the C and C++ libraries that every round of an event loop touches. One clock read alone passes
// through seven, each of which a thread with a cold TLB misses after the previous one. A poller prefetches
// them together when it wakes. See journal/wakeup-cost.md.
#pragma once

#include <array>

namespace seqlink {

// One address on or near each page, or null. They are only for prefetching.
using SystemLibraryPages = std::array<const void*, 11>;

// Takes no lock, so a forked child may call it.
[[nodiscard]] SystemLibraryPages list_system_library_pages();

}  // namespace seqlink
