#include "messenger/shard_threads.h"

#include "common/result.h"
#include "common/thread.h"
#include "messenger/cpu_shortage_detector.h"

namespace seqlink::detail {

Result<void> ShardThreads::start_threads() {
  if (!dispatch_thread_.joinable()) {
    shard_.start_timers();
    auto thread = create_library_thread("seqlink-loop", [this] { run_dispatch_loop(); });
    SEQLINK_RETURN_IF_ERROR(thread);
    dispatch_thread_ = std::move(*thread);
  }
  if (!standby_thread_.joinable()) {
    auto thread = create_library_thread("seqlink-standby", [this] {
      config_.separate_handler_thread ? run_polling_loop() : run_standby_loop();
    });
    SEQLINK_RETURN_IF_ERROR(thread);
    standby_thread_ = std::move(*thread);
  }
  return {};
}

void ShardThreads::join_threads() {
  if (dispatch_thread_.joinable()) dispatch_thread_.join();
  if (standby_thread_.joinable()) standby_thread_.join();
}

void ShardThreads::run_dispatch_loop() {
  const Shard::DispatchScope dispatch_scope(shard_);
  if (config_.batch_scheduling) set_batch_policy();
  const RunQueueDelayReader delay_reader;
  CpuShortageDetector shortage_detector;
  StallTimer* stall_timer = config_.separate_handler_thread ? nullptr : &stall_timer_;
  while (!shard_.is_stopping()) {
    config_.separate_handler_thread ? shard_.wait_for_work() : read_input(delay_reader);
    const TimePoint now = Clock::now();
    if (shortage_detector.poll_shortage(now, [&] { return delay_reader.read_delay(); }))
      shard_.record_cpu_shortage(now);
    shard_.dispatch_events(now, stall_timer);
  }
  shard_.finish_sessions();
  shard_.get_closing_connections().finish_connections();
  shard_.mark_finished();
  stall_timer_.wake_waiter();
}

void ShardThreads::read_input(const RunQueueDelayReader& delay_reader) {
  if (!poll_mutex_.try_lock()) {
    shard_.get_poller().wake_waiter();
    // The standby thread may have to wait for a CPU before it can hand the sockets back.
    if (shard_.try_collect_work()) return;
    poll_mutex_.lock();
  }
  const MutexLock lock(poll_mutex_, std::adopt_lock);
  TimePoint deadline = shard_.get_last_poll_time() < busy_poll_end_ ? TimePoint::min() : shard_.begin_wait();
  if (deadline != TimePoint::min() && sleep_until_next_poll()) deadline = TimePoint::min();
  const std::size_t event_count = shard_.read_input(deadline);
  const TimePoint now = shard_.get_last_poll_time();
  if (event_count > 0) busy_poll_end_ = now + busy_poll_time_;
  const bool may_limit_wakeups =
      config_.limit_wakeups && shard_.get_link_table().get_link_count() >= WakeupLimiter::kMinPeerCount;
  wakeup_limiter_.record_poll(may_limit_wakeups ? event_count : 0, now,
                              [&] { return delay_reader.read_delay(); });
}

// Neither sockets nor other threads end this sleep. Returns true if the next poll must not wait.
bool ShardThreads::sleep_until_next_poll() {
  const Duration interval = wakeup_limiter_.get_poll_interval();
  if (interval == Duration::zero() || shard_.has_unfinished_io()) return false;
  const TimePoint poll_time = shard_.get_last_poll_time() + interval;
  if (poll_time <= Clock::now()) return false;
  if (shard_.cancel_wait()) std::this_thread::sleep_until(poll_time);
  return true;
}

void ShardThreads::run_standby_loop() {
  while (!shard_.is_finished()) {
    stall_timer_.wait_for_expiry();
    if (const std::uint64_t phase = shard_.get_dispatch_phase(); phase % 2 == 1) take_over_polling(phase);
  }
}

void ShardThreads::take_over_polling(std::uint64_t phase) {
  // If the lock is taken, the phase has just ended. Waiting for it could mean waiting for a whole poll.
  if (!poll_mutex_.try_lock()) return;
  const MutexLock lock(poll_mutex_, std::adopt_lock);
  shard_.set_standby_active(true);
  while (shard_.get_dispatch_phase() == phase) shard_.poll_beside_handler(StallTimer::kInterval);
  shard_.set_standby_active(false);
}

void ShardThreads::run_polling_loop() {
  const MutexLock lock(poll_mutex_);
  shard_.set_standby_active(true);
  const RunQueueDelayReader delay_reader;
  CpuShortageDetector shortage_detector;
  while (!shard_.is_finished()) {
    shard_.poll_beside_handler(StallTimer::kInterval);
    const TimePoint now = shard_.get_last_poll_time();
    if (shortage_detector.poll_shortage(now, [&] { return delay_reader.read_delay(); }))
      shard_.record_cpu_shortage(now);
  }
}

}  // namespace seqlink::detail
