// What the call groups of one shard share: their mutex, the detectors of late calls with one timer, and the
// budget for spares. Thread-safe.
//
// Lock order: the mutex of a link or the peer table, then `mutex`, then the shard's.
#pragma once

#include <condition_variable>
#include <map>
#include <vector>

#include "common/mutex.h"
#include "messenger/task_queue.h"
#include "seqlink/message.h"
#include "seqlink/retry_budget.h"
#include "seqlink/status.h"
#include "session/late_call_detector.h"

namespace seqlink::detail {

class CallGroup;
class Shard;

class CallGroupScheduler {
 public:
  struct CallReference {
    CallGroup* group = nullptr;
    std::size_t index = 0;
  };
  using Detector = session::LateCallDetector<CallReference>;

  explicit CallGroupScheduler(Shard& shard) : shard_(shard) {}

  // For the groups.

  // The scheduler owns a group while that has an outstanding call.
  void add_group(std::shared_ptr<CallGroup> group, std::size_t target_count)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // These two enclose the start of calls, until each has been passed to its session or to post_report.
  // Returns false once the shard is stopping.
  [[nodiscard]] bool try_begin_start() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void end_start() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // The caller destroys the result after it has released the mutex.
  [[nodiscard]] std::shared_ptr<CallGroup> remove_group(CallGroup& group)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  [[nodiscard]] Detector& use_detector(const Message& request) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  // Call after a change of `detector`.
  void update_timer(const Detector& detector) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  [[nodiscard]] bool try_acquire_spare(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  void record_spare(bool is_hedge) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    ++(is_hedge ? hedge_count_ : failover_count_);
  }
  // During a start. Runs `report` on the dispatch thread. Unlike a task, it also runs at shutdown.
  void post_report(Task report) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  [[nodiscard]] Shard& get_shard() const { return shard_; }

  // For the messenger.

  // A peer has become unavailable.
  void handle_verdict();
  // On the dispatch thread, at shutdown.
  void finish_groups();
  void add_metrics(MessengerMetrics& metrics);

  Mutex mutex;  // Also guards the groups.

 private:
  void run_reports();
  void handle_timer();
  void cancel_timer() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  Shard& shard_;
  std::vector<std::shared_ptr<CallGroup>> groups_ ABSL_GUARDED_BY(mutex);
  std::map<std::pair<Channel, int>, Detector> detectors_
      ABSL_GUARDED_BY(mutex);  // By channel and size class.
  // Due no later than the first deadline of a detector.
  TaskKey timer_ ABSL_GUARDED_BY(mutex){.time = TimePoint::max()};
  bool is_timer_of_other_thread_ ABSL_GUARDED_BY(mutex) = false;
  bool has_new_verdict_ ABSL_GUARDED_BY(mutex) = false;
  std::size_t starting_count_ ABSL_GUARDED_BY(mutex) = 0;
  RetryBudget budget_;
  std::vector<Task> reports_ ABSL_GUARDED_BY(mutex);
  std::condition_variable_any starts_ended_;

  std::uint64_t group_count_ ABSL_GUARDED_BY(mutex) = 0;
  std::uint64_t target_count_ ABSL_GUARDED_BY(mutex) = 0;
  std::uint64_t late_call_count_ ABSL_GUARDED_BY(mutex) = 0;
  std::uint64_t hedge_count_ ABSL_GUARDED_BY(mutex) = 0;
  std::uint64_t failover_count_ ABSL_GUARDED_BY(mutex) = 0;
  std::uint64_t denied_spare_count_ ABSL_GUARDED_BY(mutex) = 0;
};

}  // namespace seqlink::detail
