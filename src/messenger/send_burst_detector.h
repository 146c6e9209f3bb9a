// Tells when an application thread sends to one peer faster than it could write each message by itself.
// Sans-I/O, and guarded like its link.
//
// Only then does the loop's queue pay for its handoff, because the messages share records. Sends to many
// peers share nothing there, and under a shortage of CPU would all wait for the loop's share of it.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::detail {

class SendBurstDetector {
 public:
  // Returns true if the send should use the loop's queue.
  [[nodiscard]] bool record_send(TimePoint now) {
    // About three times the CPU time of a send, so that an application keeps most of its threads' time.
    constexpr Duration kTimePerSend = std::chrono::microseconds(50);
    constexpr Duration kMaxBacklog = 8 * kTimePerSend;
    const TimePoint start = std::clamp(backlog_end_, now, now + 2 * kMaxBacklog);
    backlog_end_ = start + kTimePerSend;
    return start >= now + kMaxBacklog;
  }

 private:
  TimePoint backlog_end_;  // When the counted sends would have been written.
};

}  // namespace seqlink::detail
