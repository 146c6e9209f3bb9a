// A shard's lifetime, and the work that any thread queues for it.
#include "messenger/shard.h"

#include <algorithm>

#include "common/cpu_count.h"
#include "messenger/peer_link.h"

namespace seqlink::detail {
namespace {

// After a dispatch phase of this length, the sends of other threads go to an I/O thread.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(1);

// The shards share the CPUs that their dispatch threads leave.
std::size_t count_io_threads(const MessengerConfig& config) {
  if (config.application_loops) return 0;
  return std::min(config.max_io_threads, (count_usable_cpus() - 1) / config.dispatch_threads);
}

}  // namespace

Shard::Shard(std::size_t index, transport::Poller poller, const Handlers& handlers,
             const MessengerConfig& config, const session::PeerSettings& peer_settings,
             session::ProbeResults& probe_results)
    : index_(index),
      has_siblings_(config.dispatch_threads > 1),
      handlers_(handlers),
      config_(config),
      peer_settings_(peer_settings),
      transmit_queue_(count_io_threads(config)),
      probe_timers_(probe_results),
      closing_connections_(peer_settings.handshake_timeout),
      poller_(std::move(poller)) {}

Shard::~Shard() = default;

void Shard::request_stop() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  wake_dispatch_thread();
}

void Shard::wake_dispatch_thread() {
  if (config_.separate_handler_thread) {
    dispatch_condition_.notify_one();
  } else {
    poller_.wake_waiter();
  }
}

bool Shard::is_finished() {
  const MutexLock lock(mutex_);
  return is_finished_;
}

void Shard::release_resources() {
  transmit_queue_.stop_threads();
  link_table_.clear_links();
  own_ready_.clear();
  while (!backlogged_.empty()) std::ignore = backlogged_.pop_front();
  tenant_turns_ = {};
  // Links and tasks may own the runtime, so they go now, and outside the lock.
  mutex_.lock();
  const auto released =
      std::make_tuple(std::exchange(ready_, {}), std::exchange(woken_, {}), std::exchange(timed_wakeups_, {}),
                      std::exchange(retired_, {}), std::exchange(tasks_, {}));
  mutex_.unlock();
}

TimePoint Shard::begin_wait() { return begin_sleep(get_next_timer_time()); }

bool Shard::cancel_wait() {
  const MutexLock lock(mutex_);
  return std::exchange(sleep_deadline_, TimePoint::min()) != TimePoint::min();
}

// Returns when the dispatch thread has work, at the latest `deadline`. New work before then wakes it.
TimePoint Shard::begin_sleep(TimePoint deadline) {
  if (!own_ready_.empty() || has_remaining_turns()) return TimePoint::min();
  const MutexLock lock(mutex_);
  deadline = std::min({deadline, assist_at_, tasks_.get_next_time()});
  if (!ready_.empty() || transmit_queue_.has_links() || is_stopping_) deadline = TimePoint::min();
  return sleep_deadline_ = deadline;
}

void Shard::wait_for_work() {
  const TimePoint deadline = begin_sleep(TimePoint::max());
  const MutexLock lock(mutex_);
  while (sleep_deadline_ != TimePoint::min() && !is_stopping_ &&
         mutex_.wait_until(dispatch_condition_, deadline) != std::cv_status::timeout) {
  }
  sleep_deadline_ = TimePoint::min();
  collect_work(Clock::now());
}

bool Shard::try_collect_work() {
  const MutexLock lock(mutex_);
  collect_work(Clock::now());
  return has_collected_work();
}

void Shard::queue_dispatch(std::shared_ptr<PeerLink> link) {
  if (current_shard == this) return own_ready_.push_back(std::move(link));
  {
    const MutexLock lock(mutex_);
    if (is_finished_) return;
    ready_.push_back(std::move(link));
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min()) return;
  }
  wake_dispatch_thread();
}

void Shard::queue_transmit(std::shared_ptr<Transmitter> link) {
  const bool was_empty = transmit_queue_.add_link(std::move(link));
  if (polled_shard == this || (current_shard == this && !is_standby_active())) return;
  if (transmit_queue_.can_start_threads() && transmit_queue_.has_links())
    transmit_queue_.activate_thread_if_behind(is_flush_delayed(kMaxQueueDelay));
  if (!was_empty) return;
  if (!is_standby_active()) {
    const MutexLock lock(mutex_);
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min() && !is_standby_active()) return;
  }
  poller_.wake_waiter();
}

void Shard::queue_ended_holds(session::Holds holds) {
  {
    const MutexLock lock(mutex_);
    std::ranges::move(holds, std::back_inserter(ended_holds_));
    if (has_ended_holds_.exchange(true) || polled_shard == this) return;
  }
  poller_.wake_waiter();
}

// The end of a hold updates its source's link, which can return further ones.
void Shard::destroy_ended_holds() {
  while (has_ended_holds_) {
    session::Holds holds;  // Destroyed after the lock is released.
    const MutexLock lock(mutex_);
    holds.swap(ended_holds_);
    has_ended_holds_ = false;
  }
}

void Shard::queue_wakeup(std::shared_ptr<PeerLink> link) {
  {
    const MutexLock lock(mutex_);
    if (is_finished_) return;
    woken_.push_back(std::move(link));
    if (woken_.size() > 1) return;
  }
  poller_.wake_waiter();
}

void Shard::schedule_wakeup(std::shared_ptr<PeerLink> link, TimePoint time) {
  {
    const MutexLock lock(mutex_);
    if (is_finished_) return;
    timed_wakeups_.emplace(time, std::move(link));
    if (time >= next_wakeup_at_.load()) return;
    next_wakeup_at_ = time;
  }
  poller_.wake_waiter();
}

void Shard::retire_connection(LinkConnections& connections, LinkConnections::iterator position) {
  const MutexLock lock(mutex_);
  retired_.splice(retired_.end(), connections, position);
}

void Shard::close_gracefully(transport::Connection connection) {
  closing_connections_.add_connection(std::move(connection), Clock::now());
  poller_.wake_waiter();
}

TaskKey Shard::schedule_task(TimePoint time, Task task, TaskTiming timing) {
  // A separate handler thread does not wake for ticks.
  if (config_.separate_handler_thread) timing = TaskTiming::exact;
  TaskKey key;
  {
    const MutexLock lock(mutex_);
    if (is_stopping_) return key;
    key = tasks_.add_task(time, std::move(task), timing);
    if (time >= sleep_deadline_ || timing == TaskTiming::deferrable) return key;
    sleep_deadline_ = TimePoint::min();
  }
  wake_dispatch_thread();
  return key;
}

bool Shard::cancel_task(TaskKey key) { return take_task(key) != nullptr; }

Task Shard::take_task(TaskKey key) {
  const MutexLock lock(mutex_);
  return tasks_.take_task(key);
}

Duration Shard::get_dispatch_stall(TimePoint now) const {
  const std::uint64_t serial = handler_serial_;
  if (serial % 2 == 0 || serial != stalled_serial_) return {};
  return std::max(now - stalled_since_.load(), Duration(1));
}

bool Shard::is_flush_delayed(Duration delay) const {
  return dispatch_phase_ % 2 == 1 && !is_standby_active() &&
         Clock::now() - flushed_at_.load(std::memory_order_relaxed) > delay;
}

}  // namespace seqlink::detail
