// Tells for how long a path has carried only a part of its load. Admission keeps such a path's queue short,
// so no message waits long enough to show it. This adds up the queue that the refused messages would have
// formed. Sans-I/O, and owned by the agent's thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "map/timing.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class RefusalTracker {
 public:
  // Call it once a status interval.
  void record_session(const SessionStatus& session, TimePoint now) {
    const std::uint64_t refusal_count =
        session.congestion_refusal_count -
        std::min(session.congestion_refusal_count,
                 std::exchange(refusal_count_, session.congestion_refusal_count));
    if (refusal_count > 0) {
      if (!series_ || now - series_->last_time > kMaxGap)
        series_ = {.start_time = now, .first_accepted_bytes = session.payload_bytes_accepted};
      series_->last_time = now;
    }
    if (!series_ || now - series_->last_time > kMaxGap) return series_.reset();
    series_->accepted_bytes = session.payload_bytes_accepted -
                              std::min(session.payload_bytes_accepted, series_->first_accepted_bytes);
    series_->refused_bytes +=
        refusal_count * (session.queued_bytes / std::max<std::uint64_t>(session.queued_messages, 1));
  }

  // For how long the oldest message of that queue would have waited.
  [[nodiscard]] Duration get_refused_age(TimePoint now) const {
    if (!series_) return {};
    const double share = static_cast<double>(std::min(series_->refused_bytes, kMaxQueueBytes)) /
                         static_cast<double>(std::max<std::uint64_t>(series_->accepted_bytes, 1));
    return std::chrono::duration_cast<Duration>(std::min(share, 1.0) * (now - series_->start_time));
  }

 private:
  // The connection takes a whole backlog now and then.
  static constexpr Duration kMaxGap = 5 * map::kStatusInterval;
  // A bulk sender retries until the link is full, however fast that is. This limit keeps it from counting.
  static constexpr std::uint64_t kMaxQueueBytes = 16 << 20;

  struct Series {
    TimePoint start_time;
    TimePoint last_time;
    std::uint64_t first_accepted_bytes = 0;
    std::uint64_t accepted_bytes = 0;  // Since start_time.
    std::uint64_t refused_bytes = 0;
  };

  std::uint64_t refusal_count_ = 0;
  std::optional<Series> series_;
};

}  // namespace seqlink::cluster
