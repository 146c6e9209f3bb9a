#include "common/run_queue_delay.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace seqlink {

RunQueueDelayReader::RunQueueDelayReader()
    : file_(FileDescriptor::create_close_on_fork(
          [] { return ::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC); })) {}

RunQueueDelay RunQueueDelayReader::read_delay() const {
  std::array<char, 64> text{};
  const ssize_t size = ::pread(file_.get(), text.data(), text.size(), 0);
  const char* position = text.data();
  const char* const end = position + std::max(size, ssize_t{0});
  // Nanoseconds on a CPU, nanoseconds on a run queue, and the number of time slices.
  std::array<std::int64_t, 3> fields{};
  for (std::int64_t& field : fields) {
    position = std::from_chars(position, end, field).ptr;
    if (position != end) ++position;
  }
  return {std::chrono::nanoseconds(fields[1]), fields[2], std::chrono::nanoseconds(fields[0])};
}

}  // namespace seqlink
