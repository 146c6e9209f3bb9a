// Measures for how long the connections of a session have brought one channel's messages no further. Guarded
// like its Peer.
//
// A path can pass every handshake and no message, so a new connection is no progress. Neither are bytes that
// the peer has received before, and has dropped.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "wire/frames.h"

namespace seqlink::session {

class ReplayWatchdog {
 public:
  // Not for a first flight, which repeats messages that the peer may have, or may have no credit for.
  void record_write(TimePoint now) {
    // Until now, the channel has waited for credit on a path that works.
    if (!std::exchange(has_written_, true) && has_pong_) failing_since_ += now - resumed_at_;
  }
  // The peer has answered a Ping. If nothing was written, the channel only waits for its credit.
  void record_pong() { has_pong_ = true; }

  // Call for each Resume of the peer. `has_backlog`: it lacks an accepted message.
  void record_resume(const wire::ChannelPosition& position, bool has_backlog, TimePoint now) {
    const Position current{position.received.value, position.partial_bytes};
    const bool has_failed = has_backlog && current <= max_position_ && (has_written_ || !has_pong_);
    failure_count_ = has_failed ? failure_count_ + 1 : 0;
    if (failure_count_ <= kPingFailureCount) failing_since_ = now;
    max_position_ = std::max(max_position_.value_or(current), current);
    resumed_at_ = now;
    has_written_ = has_pong_ = false;
  }

  // Whether the new connection needs a Ping, to tell a wait for credit from a path that passes nothing.
  [[nodiscard]] bool needs_ping() const { return failure_count_ >= kPingFailureCount; }
  // Call after record_resume.
  [[nodiscard]] Duration get_failure_time(TimePoint now) const { return now - failing_since_; }

 private:
  using Position = std::pair<std::uint64_t, std::uint64_t>;  // Whole messages, and bytes of the next one.

  // Most reconnects need no Ping. The time counts from the first one, because an earlier connection may have
  // waited for credit.
  static constexpr std::uint32_t kPingFailureCount = 2;

  std::optional<Position> max_position_;  // Empty before the first Resume.
  TimePoint resumed_at_;
  TimePoint failing_since_;
  std::uint32_t failure_count_ = 0;  // Consecutive connections without progress.
  bool has_written_ = false;
  bool has_pong_ = false;
};

}  // namespace seqlink::session
