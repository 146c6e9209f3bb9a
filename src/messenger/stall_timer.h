// Wakes a standby thread when a dispatch phase has lasted for one to two intervals.
//
// The dispatch thread postpones a kernel timer at most once an interval, which costs much less than a thread
// that wakes to check. See journal/idle-cost.md.
#pragma once

#include <atomic>

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::detail {

class StallTimer {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(40);

  [[nodiscard]] static Result<FileDescriptor> create_descriptor();
  explicit StallTimer(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  // These three are for the dispatch thread. Call begin_phase after the phase is visible to the waiter.
  void begin_phase(TimePoint now);
  void end_phase();
  void wake_waiter();

  // Can also return while no phase is running.
  void wait_for_expiry() const;

 private:
  void set_expiry(TimePoint expires_at);

  FileDescriptor descriptor_;
  std::atomic<TimePoint> expires_at_{};  // The clock's epoch while the timer is stopped.
  TimePoint last_phase_at_;
  std::uint64_t close_phase_count_ = 0;  // Consecutive ones that began within two intervals of the last.
};

}  // namespace seqlink::detail
