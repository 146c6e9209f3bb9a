// The driver of a Shard that an ApplicationLoop runs. It decides which thread is the dispatch thread.
#pragma once

#include <optional>
#include <thread>

#include "messenger/cpu_shortage_detector.h"
#include "messenger/shard.h"

namespace seqlink::detail {

// Whether the calling thread runs handlers, or is attached to a shard whose handlers would wait for it.
[[nodiscard]] bool is_waiting_forbidden();

// What the drivers of one messenger share. One thread can run several shards, so only the last shard to
// finish waits for closing connections, for those of all.
struct ApplicationShutdown {
  transport::ClosingConnections closing_connections;
  std::atomic<std::size_t> unfinished_shard_count = 0;
};

// The functions that run handlers are noexcept, so an exception ends the process, as on a library thread.
// Unwinding would leave a round half finished, and get_running_delivery() dangling.
class ApplicationDriver {
 public:
  ApplicationDriver(Shard& shard, ApplicationShutdown& shutdown) : shard_(shard), shutdown_(shutdown) {
    shard_.start_timers();
    ++shutdown_.unfinished_shard_count;
  }

  // Returns false if a thread is attached already.
  [[nodiscard]] bool try_attach_thread();
  [[nodiscard]] bool is_attached_to_calling_thread() {
    const MutexLock lock(mutex_);
    return attached_thread_ == std::this_thread::get_id();
  }
  // These two are for the attached thread. run_round returns false once the shard has finished.
  void detach_thread();
  [[nodiscard]] bool run_round() noexcept;

  // After Shard::request_stop, these run its last step on the calling thread. If another thread is attached,
  // the first has no effect, and the second waits until that thread has run the step or has detached.
  void try_finish_shard() noexcept;
  void finish_shard() noexcept;

  [[nodiscard]] int get_descriptor() const { return shard_.get_poller().get_descriptor(); }

 private:
  [[nodiscard]] bool may_finish_shard() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  enum class State : std::uint8_t { running, finishing, finished };

  Shard& shard_;
  ApplicationShutdown& shutdown_;
  // Owned by the attached thread.
  std::optional<RunQueueDelayReader> delay_reader_;
  CpuShortageDetector shortage_detector_;

  Mutex mutex_;
  std::condition_variable_any condition_;
  std::optional<std::thread::id> attached_thread_ ABSL_GUARDED_BY(mutex_);
  State state_ ABSL_GUARDED_BY(mutex_) = State::running;
};

}  // namespace seqlink::detail
