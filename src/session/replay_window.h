// Congestion control of replay across the sessions of a process. Thread-safe. See docs/internals/sessions.md.
//
// TCP controls each connection by itself, and lets a new one send a whole initial window at once. After a
// long outage, thousands of them would fill a shared link's queue, and handshakes and keepalives would time
// out in it. So a backlog is written in batches. The window bounds the bytes of the batches that the peers
// have not answered, and shrinks when an answer is late.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>

#include "common/mutex.h"
#include "seqlink/types.h"

namespace seqlink::session {

class ReplayWindow {
 public:
  static constexpr std::size_t kMinBatchBytes = 16 << 10;

  class Member;

 private:
  void release_batch(Member& member) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_late_batches(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_batches() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void grant_batch(Member& member) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  static constexpr std::size_t kInitialBatchCount = 4;
  static constexpr std::size_t kInitialWindowBytes = kInitialBatchCount * kMinBatchBytes;

  Mutex mutex_;  // Also guards the members of each Member. Held during on_batch_granted.
  std::size_t window_bytes_ ABSL_GUARDED_BY(mutex_) = kInitialWindowBytes;
  std::size_t shrink_count_ ABSL_GUARDED_BY(mutex_) = 0;      // Not undone. Slow start lasts while this is 0.
  std::size_t late_batch_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Since the last batch that was not late.
  Duration typical_duration_
      ABSL_GUARDED_BY(mutex_){};  // A moving average over the batches inside the window.
  std::size_t in_flight_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t member_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::list<Member*> waiting_ ABSL_GUARDED_BY(mutex_);                 // Oldest first.
  std::multimap<TimePoint, Member*> started_ ABSL_GUARDED_BY(mutex_);  // By deadline.
};

// One session, while its replay is paced. A batch is requested, granted, started and finished, in that order.
class ReplayWindow::Member {
 public:
  // `on_batch_granted` runs on any thread, and must not call the window.
  Member(ReplayWindow& window, std::function<void()> on_batch_granted);
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;
  ~Member();

  void request_batch();
  // Grants the requested batch although the window is full.
  void force_batch();
  // Returns the bytes that the batch may write, or 0 if none is granted. It is late from `deadline` on.
  [[nodiscard]] std::size_t start_batch(TimePoint deadline);
  // Replaces the granted size of the started batch.
  void set_written_bytes(std::size_t bytes);
  // With `has_arrived_in_time`, a late answer was delayed in the other direction, and the window recovers.
  void finish_batch(TimePoint now, Duration duration, bool has_arrived_in_time = false);
  void handle_tick(TimePoint now);

 private:
  friend class ReplayWindow;

  enum class State { idle, waiting, granted, started };

  void update_bypass(Duration duration) ABSL_EXCLUSIVE_LOCKS_REQUIRED(window_.mutex_);

  ReplayWindow& window_;
  const std::function<void()> on_batch_granted_;
  State state_ = State::idle;
  std::size_t batch_bytes_ = 0;   // Counted in the window.
  std::size_t bypass_bytes_ = 0;  // If not 0, the size of the next batch, which is outside the window.
  std::size_t late_bytes_ = 0;    // The size of the batch once it is late.
  std::size_t shrunk_bytes_ = 0;  // What the window lost for it.
  std::array<Duration, 3> recent_durations_{};
  std::list<Member*>::iterator waiting_position_;
  std::multimap<TimePoint, Member*>::iterator started_position_;
};

}  // namespace seqlink::session
