// A monotonic clock that, unlike Clock, continues while the machine is suspended.
#pragma once

#include <ctime>

#include "seqlink/types.h"

namespace seqlink {

struct BootClock {
  using duration = Duration;
  using time_point = std::chrono::time_point<BootClock>;

  [[nodiscard]] static time_point now() {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
  }
};

}  // namespace seqlink
