#include "common/allocation.h"

#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <exception>
#include <thread>

#include "common/log.h"

namespace seqlink {
namespace {

// No part is ever written, so the reserve counts against RLIMIT_AS, RLIMIT_DATA and the commit limit, which
// are what makes an allocation fail, but is not resident.
constexpr std::size_t kPartBytes = std::size_t{96} << 10;  // Below the size at which malloc calls mmap.
// A freed mapping serves every thread's arena, but only while the process is within its limit. A freed heap
// block also serves a process whose limit was lowered below its size.
constexpr int kHeapPartCount = 8;
constexpr std::chrono::milliseconds kRetryDelay(2);

// 0 for a missing part. Otherwise its address, plus kMappedFlag unless it is a heap block.
std::array<std::atomic<std::byte*>, kReservePartCount> parts;
constexpr std::uintptr_t kMappedFlag = 1;

std::atomic<std::uint64_t> failure_count = 0;
std::atomic<std::uint64_t> reported_failure_count = 0;

std::byte* allocate_part(bool prefers_mapping) {
  if (prefers_mapping) {
    void* address = ::mmap(nullptr, kPartBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address != MAP_FAILED) return static_cast<std::byte*>(address) + kMappedFlag;
  }
  // The heap may hold free memory that it has not returned to the kernel.
  return static_cast<std::byte*>(::operator new(kPartBytes, std::nothrow));
}

void free_part(std::byte* part) {
  if ((reinterpret_cast<std::uintptr_t>(part) & kMappedFlag) != 0) {
    ::munmap(part - kMappedFlag, kPartBytes);
  } else {
    ::operator delete(part);
  }
}

// Counts a failed allocation. Returns false if the reserve is empty.
bool try_free_reserve_part() {
  ++failure_count;
  for (std::atomic<std::byte*>& slot : parts) {
    if (std::byte* part = slot.exchange(nullptr)) {
      ++detail::missing_reserve_part_count;
      free_part(part);
      return true;
    }
  }
  return false;
}

// A function that fails before the first messenger exists needs the reserve too.
[[maybe_unused]] const bool has_initial_reserve = [] {
  allocate_thread_locals();
  return restore_memory_reserve();
}();

}  // namespace

constinit std::atomic<int> detail::missing_reserve_part_count = kReservePartCount;

bool detail::allocate_reserve_parts() {
  // The heap parts come last, so that success also shows that the heap has memory.
  for (int index = kReservePartCount; index-- > 0;) {
    if (parts[index] != nullptr) continue;
    std::byte* part = allocate_part(index >= kHeapPartCount);
    if (part == nullptr) return false;
    if (std::byte* expected = nullptr; parts[index].compare_exchange_strong(expected, part)) {
      --missing_reserve_part_count;
    } else {
      free_part(part);
    }
  }
  return true;
}

void handle_allocation_failure() {
  if (!try_free_reserve_part()) std::this_thread::sleep_for(kRetryDelay);
}

bool can_allocate_memory() {
  constexpr std::size_t kProbeBytes = 4096;
  // Another thread may restore each part.
  for (int count = 0; count <= kReservePartCount; ++count) {
    // volatile, so that the compiler keeps the call.
    if (void* volatile block = ::operator new(kProbeBytes, std::nothrow)) {
      ::operator delete(block);
      return true;
    }
    if (!try_free_reserve_part()) break;
  }
  return false;
}

void report_allocation_failures() {
  const bool is_restored = restore_memory_reserve();
  const std::uint64_t count = failure_count;
  if (const std::uint64_t previous_count = reported_failure_count.exchange(count); count > previous_count) {
    SEQLINK_LOG(warning, "the process ran out of memory, and {} allocations were repeated; {}",
                count - previous_count,
                is_restored ? "memory is available again" : "sends and incoming messages are refused");
  }
}

void allocate_thread_locals() {
  while (!try_allocate_thread_locals()) std::this_thread::sleep_for(kRetryDelay);
}

bool try_allocate_thread_locals() {
  // Not operator new, whose failure is an exception.
  constexpr std::size_t kSufficientBytes = 16 << 10;
  // Another thread may restore each part.
  for (int count = 0;; ++count) {
    void* volatile block = std::malloc(kSufficientBytes);  // volatile, so that the compiler keeps the call.
    const bool has_memory = block != nullptr;
    std::free(block);
    if (has_memory) break;
    if (count == kReservePartCount || !try_free_reserve_part()) return false;
  }
  // One variable of this library, and one of libstdc++.
  [[maybe_unused]] thread_local volatile int exception_count = 0;
  exception_count = std::uncaught_exceptions();
  return true;
}

std::uint64_t get_allocation_failure_count() { return failure_count; }

}  // namespace seqlink
