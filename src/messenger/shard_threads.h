// The library's driver of a Shard: a dispatch thread, and a standby thread.
//
// If one dispatch phase outlasts the StallTimer, the standby thread polls until the phase ends. With
// separate_handler_thread, it always does. Whichever thread polls holds poll_mutex_.
#pragma once

#include <thread>

#include "messenger/shard.h"
#include "messenger/stall_timer.h"
#include "messenger/wakeup_limiter.h"

namespace seqlink::detail {

class ShardThreads {
 public:
  ShardThreads(Shard& shard, FileDescriptor stall_timer, const MessengerConfig& config,
               Duration busy_poll_time)
      : shard_(shard),
        config_(config),
        busy_poll_time_(busy_poll_time),
        stall_timer_(std::move(stall_timer)) {}

  // Starts those that have not started. After an error, Shard::request_stop and join_threads end the thread
  // that did start.
  [[nodiscard]] Result<void> start_threads();
  void join_threads();

 private:
  void run_dispatch_loop();
  void read_input(const RunQueueDelayReader& delay_reader) ABSL_LOCKS_EXCLUDED(poll_mutex_);
  [[nodiscard]] bool sleep_until_next_poll() ABSL_EXCLUSIVE_LOCKS_REQUIRED(poll_mutex_);
  void run_standby_loop();
  void take_over_polling(std::uint64_t phase);
  void run_polling_loop();

  Shard& shard_;
  const MessengerConfig& config_;
  const Duration busy_poll_time_;
  StallTimer stall_timer_;
  Mutex poll_mutex_;

  // Owned by the dispatch thread.
  WakeupLimiter wakeup_limiter_;
  TimePoint busy_poll_end_ = TimePoint::min();

  std::thread dispatch_thread_;
  std::thread standby_thread_;
};

}  // namespace seqlink::detail
