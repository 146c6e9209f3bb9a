// The length of time slice that a thread asks of Linux's scheduler. Kernels before 6.12 ignore the request.
//
// A shorter slice gives a thread no larger share of a CPU, but an earlier turn. See journal/storm.md.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>

namespace seqlink::detail {

// The first version of struct sched_attr. glibc before 2.41 has no declaration of it.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;  // 0 selects the kernel's default.
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// Of the calling thread. `slice_ns` is 0 if the kernel or the policy has no such slice.
[[nodiscard]] inline SchedulingAttributes get_scheduling_attributes() {
  SchedulingAttributes attributes;
  ::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0);
  return attributes;
}

// For a thread that is behind, while the threads that it wakes compete for its CPU.
constexpr std::chrono::nanoseconds kShortTimeSlice = std::chrono::microseconds(200);

// Keeps the calling thread's policy and nice value.
inline void set_short_time_slice(bool is_short) {
  SchedulingAttributes attributes = get_scheduling_attributes();
  if (attributes.slice_ns == 0 || attributes.period_ns != 0) return;
  attributes.slice_ns = is_short ? kShortTimeSlice.count() : 0;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace seqlink::detail
