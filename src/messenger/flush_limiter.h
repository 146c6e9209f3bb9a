// Decides for how many links a shard sends before it polls again. Sans-I/O, and owned by the dispatch thread.
//
// A system call costs as much as several messages. So a shard that is behind sends for its oldest links only,
// and then reads the input that has arrived meanwhile. Its backlog then waits in the send queues instead of
// the sockets, and each send carries more messages. A poll without input costs little, so a shard that keeps
// up empties its queue almost as soon. See journal/datapath-tuning.md.
#pragma once

#include <algorithm>

#include "seqlink/types.h"

namespace seqlink::detail {

class FlushLimiter {
 public:
  static constexpr std::size_t kMinLinkCount = 8;
  // The flushes pass through the queue at least once for this much other work, so input cannot starve output.
  static constexpr Duration kMaxCycleTime = std::chrono::milliseconds(4);

  // For a flush at `now`, with `queued_count` links that have output. record_flush follows.
  [[nodiscard]] std::size_t choose_link_count(std::size_t queued_count, TimePoint round_start,
                                              TimePoint now) {
    const Duration work_time = std::min(now - (has_backlog_ ? flushed_at_ : round_start), kMaxCycleTime);
    const auto due_count =
        static_cast<std::size_t>(work_time * static_cast<Duration::rep>(queued_count) / kMaxCycleTime);
    const std::size_t link_count = std::min(queued_count, std::max(kMinLinkCount, due_count));
    has_backlog_ = link_count < queued_count;
    return link_count;
  }
  void record_flush(TimePoint now) { flushed_at_ = now; }
  // Instead of both, for a flush of all links.
  void clear_backlog() { has_backlog_ = false; }

  // Whether the last flush has left links for the next one.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

 private:
  TimePoint flushed_at_;
  bool has_backlog_ = false;
};

}  // namespace seqlink::detail
