// The kernel scheduler's time slice of a dispatch thread. See journal/wakeup-limiting.md.
#pragma once

#include <linux/sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace seqlink::detail {

constexpr std::size_t kSliceMicroseconds = 10000;

// struct sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
struct SchedulerAttributes {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t runtime_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;

  friend bool operator==(const SchedulerAttributes&, const SchedulerAttributes&) = default;
};

// For the calling thread. `size` is 0 after a failure.
[[nodiscard]] inline SchedulerAttributes get_scheduler_attributes() {
  SchedulerAttributes attributes{};
  ::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0);
  return attributes;
}

// With a long slice, the calling thread keeps its share of the CPU, but rarely preempts the thread that wakes
// it, which may hold a lock. Threads that it creates get the default slice. Linux before 6.12 ignores the
// slice.
inline void lengthen_scheduler_slice() {
  SchedulerAttributes attributes = get_scheduler_attributes();
  // The flag would also reset a real-time policy or a negative nice value in the application's threads.
  if (attributes.size == 0 || attributes.policy != SCHED_NORMAL || attributes.nice < 0) return;
  attributes.flags = SCHED_FLAG_RESET_ON_FORK;
  attributes.runtime_ns = kSliceMicroseconds * 1000;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace seqlink::detail
