// The time that a thread has been runnable but waiting for a CPU, from the scheduler's own accounting.
// Unlike the lateness of a timer, it includes no timer slack.
#pragma once

#include <cstdint>

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink {

// Totals since the thread started.
struct RunQueueDelay {
  Duration wait_time{};
  std::int64_t wait_count = 0;
  Duration run_time{};
};

// Measures the thread that constructs it.
class RunQueueDelayReader {
 public:
  RunQueueDelayReader();

  // Returns zeros if /proc/thread-self/schedstat cannot be read.
  [[nodiscard]] RunQueueDelay read_delay() const;

 private:
  FileDescriptor file_;
};

}  // namespace seqlink
