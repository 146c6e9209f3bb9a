// Measures for how long TCP has waited for an acknowledgement on one connection. The kernel has no event for
// one, and a sample costs system calls. So this remembers one write, and a single later sample shows whether
// that write is still unacknowledged.
//
// Invariant: the start time never precedes the write of the first unacknowledged byte. A healthy path
// therefore never shows a stall above its round trip and the peer's ACK delay.
#pragma once

#include <optional>
#include <utility>

#include "common/tcp_sample.h"

namespace seqlink::session {

// Offsets in the stream that this side writes.
struct ByteRange {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
};

class AckWatch {
 public:
  // The socket has taken `bytes`. With `is_awaited`, they start a watch, or replace one whose
  // peer has confirmed a message since. So a busy session on a healthy path needs no sample.
  void record_write(ByteRange bytes, bool is_awaited, TimePoint now) {
    written_bytes_ = bytes.end;
    last_written_at_ = now;
    if (is_awaited && (std::exchange(has_confirmation_, false) || !watched_)) {
      watched_ = {bytes.start, now};
      stall_ = {};
    }
  }
  void record_confirmation() { has_confirmation_ = true; }
  void stop_watch() {
    watched_.reset();
    stall_ = {};
  }

  // A sample with unacknowledged segments also starts a watch.
  void record_sample(const TcpSample& sample, TimePoint now) {
    has_confirmation_ = false;
    // Another thread may not have recorded its write yet, and the rest of a partial one is never recorded.
    if (std::exchange(written_bytes_, sample.written_bytes) < sample.written_bytes) last_written_at_ = now;
    if (!sample.has_backlog() || !sample.is_awaiting_ack) return stop_watch();
    if (!watched_ || sample.acked_bytes != watched_->offset) {
      const bool is_older = watched_ && sample.acked_bytes < watched_->offset;
      const TimePoint written_by = is_older ? watched_->time : last_written_at_;
      watched_ = {sample.acked_bytes, std::max(written_by, now - sample.last_ack_age)};
    }
    stall_ = now - watched_->time;
  }

  // Of the current wait for an acknowledgement. Empty without a watch.
  [[nodiscard]] std::optional<TimePoint> get_start_time() const {
    return watched_ ? std::optional(watched_->time) : std::nullopt;
  }
  // As of the last sample.
  [[nodiscard]] Duration get_stall() const { return stall_; }

 private:
  // The byte at `offset` has been waiting for its acknowledgement since `time`, unless it has one.
  struct WatchedByte {
    std::uint64_t offset = 0;
    TimePoint time;
  };

  std::optional<WatchedByte> watched_;
  std::uint64_t written_bytes_ = 0;  // By last_written_at_.
  TimePoint last_written_at_;
  Duration stall_{};
  bool has_confirmation_ = false;  // Since the watched write, and the last sample.
};

}  // namespace seqlink::session
