// Measures for how long the connections of a session have brought one channel's messages no further. Guarded
// like its Peer.
//
// A path can pass every handshake and no message, so a new connection is no progress. Neither are bytes that
// the peer has received before, and has dropped.
#pragma once

#include <algorithm>
#include <utility>

#include "wire/frames.h"

namespace seqlink::session {

class ReplayWatchdog {
 public:
  void record_write() { has_written_ = true; }
  // The peer has answered a Ping. If nothing was written, the channel only waits for its credit.
  void record_pong() { has_pong_ = true; }

  // Call for each Resume of the peer. `has_backlog`: it lacks an accepted message.
  void record_resume(const wire::ChannelPosition& position, bool has_backlog, TimePoint now) {
    const Position current{position.received.value, position.partial_bytes};
    const bool has_failed = has_backlog && current <= max_position_ && (has_written_ || !has_pong_);
    failure_count_ = has_failed ? failure_count_ + 1 : 0;
    if (failure_count_ <= 1) failing_since_ = now;
    max_position_ = std::max(max_position_, current);
    has_written_ = has_pong_ = false;
  }

  // Whether the new connection needs a Ping, to tell a wait for credit from a path that passes nothing.
  [[nodiscard]] bool needs_ping() const { return failure_count_ >= kMinFailureCount - 1; }
  [[nodiscard]] Duration get_failure_time(TimePoint now) const {
    return failure_count_ >= kMinFailureCount ? now - failing_since_ : Duration::zero();
  }

 private:
  using Position = std::pair<std::uint64_t, std::uint64_t>;  // Whole messages, and bytes of the next one.

  // One connection may have been idle for most of that time.
  static constexpr std::uint32_t kMinFailureCount = 3;

  Position max_position_;
  TimePoint failing_since_;
  std::uint32_t failure_count_ = 0;  // Consecutive connections without progress.
  bool has_written_ = false;
  bool has_pong_ = false;
};

}  // namespace seqlink::session
