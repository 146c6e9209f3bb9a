#include "transport/exit_order.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>

namespace seqlink::transport {
namespace {

// The table takes 8 bytes for each descriptor, and its size is a power of two.
constexpr rlim_t kMaxTableSize = 4096;
constexpr rlim_t kHighDescriptorCount = 32;

std::atomic<int> first_high_descriptor = 0;

}  // namespace

FileDescriptor raise_listener_descriptor(FileDescriptor listener) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  first_high_descriptor = static_cast<int>(std::clamp(limit.rlim_cur, kHighDescriptorCount, kMaxTableSize) -
                                           kHighDescriptorCount);
  FileDescriptor duplicate = duplicate_for_early_close(listener.get());
  return duplicate ? std::move(duplicate) : std::move(listener);
}

FileDescriptor duplicate_for_early_close(int socket) {
  const int minimum = first_high_descriptor;
  if (socket >= minimum) return {};
  return FileDescriptor::create_close_on_fork([&] { return ::fcntl(socket, F_DUPFD_CLOEXEC, minimum); });
}

}  // namespace seqlink::transport
