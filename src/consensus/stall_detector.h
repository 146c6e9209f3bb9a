// Decides when a leader resigns because its own disk has stalled. Sans-I/O. Owned by the replica's thread.
//
// A slow log write alone delays no client, because the leader applies what the followers have committed. So
// a leader resigns only if all of these hold:
// 1. The followers have committed an entry that its disk lacks. A majority of the other disks then works, so
//    a successor can be elected and can commit.
// 2. Its log write is overdue, judged by this disk's recent writes. Disks that are all slow or saturated
//    therefore cause no series of elections.
// 3. For as long, it has applied nothing, although entries or proposals wait.
#pragma once

#include <algorithm>
#include <utility>

#include "consensus/types.h"

namespace seqlink::consensus {

class StallDetector {
 public:
  enum class Verdict {
    working,
    // The disk has every committed entry, so only the commit of another one can show condition 1.
    needs_entry,
    stalled,
  };

  struct Observation {
    LogIndex applied_index;
    bool has_waiting_work = false;  // Committed entries are not applied, or proposals are refused.
    bool is_commit_ahead_of_disk = false;
    bool is_log_committed = false;
    Duration write_age{};  // 0 if no write is outstanding.
  };

  // Call in every role.
  void record_write(Duration duration) {
    recent_write_time_ = std::max(duration, recent_write_time_ * 7 / 8);
  }

  // Call on each tick of a leader that has committed an entry of its term.
  [[nodiscard]] Verdict evaluate_leader(const Observation& observed, Duration min_timeout, TimePoint now) {
    if (std::exchange(applied_index_, observed.applied_index) != observed.applied_index ||
        !observed.has_waiting_work) {
      progress_time_ = now;
      has_requested_entry_ = false;
    }
    const Duration timeout = std::max(min_timeout, 4 * recent_write_time_);
    const Duration wait = std::min(now - progress_time_, observed.write_age);
    if (observed.is_commit_ahead_of_disk) return wait >= timeout ? Verdict::stalled : Verdict::working;
    if (wait < timeout / 4 || !observed.is_log_committed || std::exchange(has_requested_entry_, true))
      return Verdict::working;
    return Verdict::needs_entry;
  }

 private:
  Duration recent_write_time_{};  // A maximum that decays with each write.
  LogIndex applied_index_;
  TimePoint progress_time_;
  bool has_requested_entry_ = false;
};

}  // namespace seqlink::consensus
