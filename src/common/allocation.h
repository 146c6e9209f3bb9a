// What the library does when an allocation fails. Thread-safe, lock-free and usable in a forked child.
//
// The library's own allocations do not throw, so its code has no error path for them: the build redirects
// them to retry_allocation (see allocation_wrappers.h). A failed one frees a part of the process's memory
// reserve and is repeated. Once the reserve is empty, it uses fallback_memory.h, or waits for memory.
//
// Waiting is the last resort, because the waiting thread may hold a lock. So the library takes no new work
// until the reserve is restored, and payloads, whose size others choose, do not use the reserve.
#pragma once

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <new>

#include "seqlink/error.h"

namespace seqlink {

inline constexpr int kReservePartCount = 64;

// Frees a part of the reserve, or sleeps briefly if it is empty.
void handle_allocation_failure();

// Repeats `function` until it does not throw std::bad_alloc. Only a call into a dependency needs this.
template <typename Function>
decltype(auto) retry_allocation(const Function& function) {
  const int error_number = errno;  // The caller may be building the message for it.
  while (true) {
    try {
      return function();
    } catch (const std::bad_alloc&) {
      handle_allocation_failure();
      errno = error_number;
    }
  }
}

// Also for a std::bad_alloc from the application's code, such as the copy of its function in a PeerGroup.
[[nodiscard]] inline tl::unexpected<Error> make_allocation_error() {
  return make_error(ErrorCode::resource_exhausted, "out of memory");  // The string needs no allocation.
}

// For payloads. Throws std::bad_alloc.
[[nodiscard]] inline void* allocate_or_throw(std::size_t size, auto... alignment) {
  void* block = ::operator new(size, alignment..., std::nothrow);  // This overload is not redirected.
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

namespace detail {
extern std::atomic<int> missing_reserve_part_count;
[[nodiscard]] bool allocate_reserve_parts();
}  // namespace detail

[[nodiscard]] inline bool is_memory_reserve_complete() {
  return detail::missing_reserve_part_count.load(std::memory_order_relaxed) <= 0;
}

// Returns false if the reserve stays incomplete. The caller then refuses new work with resource_exhausted.
[[nodiscard]] inline bool restore_memory_reserve() {
  return is_memory_reserve_complete() || detail::allocate_reserve_parts();
}

// Returns false if operator new fails even after the whole reserve was freed. The caller then also refuses
// work that may use the reserve.
[[nodiscard]] bool can_allocate_memory();

// Restores the reserve, and logs the failures since the previous call. handle_allocation_failure cannot log,
// because the log allocates.
void report_allocation_failures();

// In a library that dlopen has loaded, such as the Python module, glibc allocates a thread's thread_local
// variables at their first use, and aborts if that fails. The first exception is such a use.
void allocate_thread_locals();
// The same, but returns false instead of waiting for memory.
[[nodiscard]] bool try_allocate_thread_locals();

[[nodiscard]] std::uint64_t get_allocation_failure_count();

}  // namespace seqlink
