#include "messenger/event_loop.h"

#include "common/thread.h"
#include "messenger/event_dispatch.h"
#include "messenger/visit_links.h"

namespace seqlink::detail {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinPauseDuration = milliseconds(1000);
// A peer's turn is bounded, so that a flood cannot delay the other peers. A bound on its events would starve
// the busiest peer of a loop that has fallen behind.
constexpr Duration kTurnDuration = std::chrono::microseconds(500);
constexpr int kEventsPerClockRead = 8;

thread_local EventLoop* current_loop = nullptr;

}  // namespace

EventLoop::EventLoop(transport::Poller poller, FileDescriptor stall_timer, const Handlers& handlers,
                     const MessengerConfig& config, Duration tick_interval)
    : handlers_(handlers),
      config_(config),
      tick_interval_(tick_interval),
      stall_timer_(std::move(stall_timer)),
      last_poll_at_(Clock::now()),
      next_tick_at_(last_poll_at_ + tick_interval),
      poller_(std::move(poller)) {}

EventLoop::~EventLoop() = default;

EventLoop* EventLoop::get_current() { return current_loop; }

bool EventLoop::can_defer_transmit(const EventLoop& link_loop) const {
  // Loops of one messenger share their handlers.
  return &link_loop.handlers_ == &handlers_ && !is_standby_active();
}

Result<void> EventLoop::start_threads() {
  auto thread = create_library_thread("seqlink-loop", [this] { run_dispatch_loop(); });
  SEQLINK_RETURN_IF_ERROR(thread);
  dispatch_thread_ = std::move(*thread);
  thread = create_library_thread(
      "seqlink-standby", [this] { config_.separate_handler_thread ? run_io_loop() : run_standby_loop(); });
  SEQLINK_RETURN_IF_ERROR(thread);
  standby_thread_ = std::move(*thread);
  return {};
}

void EventLoop::request_stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_dispatch_thread();
}

void EventLoop::wake_dispatch_thread() {
  if (config_.separate_handler_thread) {
    dispatch_condition_.notify_one();
  } else {
    poller_.wake_waiter();
  }
}

void EventLoop::join_threads() {
  if (dispatch_thread_.joinable()) dispatch_thread_.join();
  if (standby_thread_.joinable()) standby_thread_.join();
  // Links and tasks may own the runtime, so they go now, and outside the lock.
  std::unique_lock lock(mutex_);
  const auto released = std::make_tuple(std::exchange(links_, {}), std::exchange(links_snapshot_, {}),
                                        std::exchange(ready_, {}), std::exchange(deferred_, {}),
                                        std::exchange(retired_, {}), std::exchange(tasks_, {}));
  lock.unlock();
}

void EventLoop::add_link(std::shared_ptr<PeerLink> link) {
  const std::lock_guard lock(mutex_);
  links_.push_back(std::move(link));
  links_snapshot_.reset();
}

void EventLoop::remove_link(const PeerLink* link) {
  const std::lock_guard lock(mutex_);
  std::erase_if(links_, [link](const auto& candidate) { return candidate.get() == link; });
  links_snapshot_.reset();
}

std::shared_ptr<const EventLoop::Links> EventLoop::get_links() {
  const std::lock_guard lock(mutex_);
  if (!links_snapshot_) links_snapshot_ = std::make_shared<const Links>(links_);
  return links_snapshot_;
}

void EventLoop::queue_dispatch(std::shared_ptr<PeerLink> link) {
  std::unique_lock lock(mutex_);
  if (has_dispatch_ended_) return;
  ready_.push_back(std::move(link));
  if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min()) return;
  lock.unlock();
  wake_dispatch_thread();
}

void EventLoop::defer_transmit(std::shared_ptr<PeerLink> link) {
  const std::lock_guard lock(mutex_);
  deferred_.push_back(std::move(link));
  has_deferred_.store(true, std::memory_order_relaxed);
}

void EventLoop::retire_connection(std::unique_ptr<LinkConnection> connection) {
  const std::lock_guard lock(mutex_);
  retired_.push_back(std::move(connection));
}

TaskKey EventLoop::schedule_task(TimePoint time, Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return {};
  const TaskKey key = tasks_.add_task(time, std::move(task));
  if (time >= sleep_deadline_) return key;
  sleep_deadline_ = TimePoint::min();
  lock.unlock();
  wake_dispatch_thread();
  return key;
}

bool EventLoop::cancel_task(TaskKey key) { return take_task(key) != nullptr; }

Task EventLoop::take_task(TaskKey key) {
  const std::lock_guard lock(mutex_);
  return tasks_.take_task(key);
}

Duration EventLoop::get_dispatch_stall(TimePoint now) const {
  const std::uint64_t serial = handler_serial_;
  if (serial % 2 == 0 || serial != stalled_serial_) return {};
  return std::max(now - stalled_since_.load(), Duration(1));
}

void EventLoop::run_dispatch_loop() {
  current_loop = this;
  while (!is_stopping_) {
    config_.separate_handler_thread ? wait_for_dispatch() : poll_for_dispatch();
    if (dispatching_.empty() && due_tasks_.empty()) continue;
    ++dispatch_phase_;
    if (!config_.separate_handler_thread) stall_timer_.begin_phase(Clock::now());
    dispatch_work();
    ++dispatch_phase_;
    if (!config_.separate_handler_thread) stall_timer_.end_phase();
  }
  dispatch_final_events();
  const std::lock_guard lock(mutex_);
  has_dispatch_ended_ = true;
  poller_.wake_waiter();
  stall_timer_.wake_waiter();
}

// Does one round of I/O, and collects the ready links and the due tasks.
void EventLoop::poll_for_dispatch() {
  std::unique_lock io_lock(io_mutex_, std::try_to_lock);
  if (!io_lock) {
    poller_.wake_waiter();
    io_lock.lock();
  }
  TimePoint deadline = begin_sleep(next_tick_at_);
  if (wakeup_limiter_.is_limiting() && !has_unfinished_io_ && sleep_until_next_poll())
    deadline = TimePoint::min();
  const std::size_t event_count = poll_sockets(deadline, true);
  std::unique_lock lock(mutex_);
  collect_work(last_poll_at_);
  const bool may_limit_wakeups = config_.limit_wakeups && links_.size() >= WakeupLimiter::kMinPeerCount;
  lock.unlock();
  wakeup_limiter_.record_events(may_limit_wakeups ? event_count : 0, last_poll_at_);
  if (may_limit_wakeups && !std::exchange(has_set_batch_policy_, true)) set_batch_policy();
}

// Neither sockets nor other threads end this sleep. Returns true if the next poll must not wait.
bool EventLoop::sleep_until_next_poll() {
  const TimePoint poll_time = last_poll_at_ + WakeupLimiter::kPollInterval;
  if (poll_time <= Clock::now()) return false;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min()) return true;
  }
  std::this_thread::sleep_until(poll_time);
  wakeup_limiter_.record_wait(poll_time, Clock::now());
  return true;
}

void EventLoop::wait_for_dispatch() {
  const TimePoint deadline = begin_sleep(TimePoint::max());
  std::unique_lock lock(mutex_);
  if (deadline != TimePoint::min()) {
    dispatch_condition_.wait_until(lock, deadline,
                                   [&] { return sleep_deadline_ != deadline || is_stopping_; });
  }
  sleep_deadline_ = TimePoint::min();
  collect_work(Clock::now());
}

// Returns when the dispatch thread has work, at the latest `deadline`. New work before then wakes it.
TimePoint EventLoop::begin_sleep(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  deadline = std::min(deadline, tasks_.get_next_time());
  if (!ready_.empty() || is_stopping_) deadline = TimePoint::min();
  return sleep_deadline_ = deadline;
}

void EventLoop::collect_work(TimePoint now) {
  dispatching_.swap(ready_);
  tasks_.visit_due_tasks(now, [&](TaskKey key) { due_tasks_.push_back(key); });
}

std::size_t EventLoop::poll_sockets(TimePoint deadline, bool is_dispatch_thread) {
  const Duration timeout = deadline > last_poll_at_ ? deadline - Clock::now() : Duration{};
  const auto events = poller_.wait_for_events(timeout);
  std::vector<std::unique_ptr<LinkConnection>> retired;  // Destroyed after this batch of events.
  {
    const std::lock_guard lock(mutex_);
    if (is_dispatch_thread) sleep_deadline_ = TimePoint::min();
    retired.swap(retired_);
  }
  const TimePoint now = Clock::now();
  if (is_dispatch_thread && timeout > Duration::zero() && now > deadline)
    wakeup_limiter_.record_wait(deadline, now);
  // One of the two threads polls at least once a tick, so a long gap means that the process did not run.
  if (const Duration gap = now - std::exchange(last_poll_at_, now);
      gap > std::min(kMinPauseDuration, 6 * tick_interval_)) {
    if (gap > kMinPauseDuration) last_pause_end_ = now;
    visit_links(*get_links(), [&](PeerLink& link) { link.handle_local_pause(gap, now); });
  }
  has_unfinished_io_ = false;
  for (const epoll_event& event : events) {
    auto& connection = *static_cast<LinkConnection*>(event.data.ptr);
    has_unfinished_io_ |= connection.link->handle_socket_event(connection, event.events, now);
  }
  if (now >= next_tick_at_) handle_timers(now);
  return events.size();
}

void EventLoop::handle_timers(TimePoint now) {
  next_tick_at_ = now + tick_interval_;
  const Duration dispatch_stall = get_dispatch_stall(now);
  visit_links(*get_links(), [&](PeerLink& link) { link.handle_tick(now, dispatch_stall); });
}

template <typename Function>
void EventLoop::run_handler(Function&& function) {
  const std::uint64_t serial = handler_serial_.load(std::memory_order_relaxed);
  handler_serial_.store(serial + 1, std::memory_order_relaxed);
  function();
  handler_serial_.store(serial + 2, std::memory_order_relaxed);
}

void EventLoop::dispatch_work() {
  for (const auto& link : dispatching_) {
    dispatch_turn(*link);
    transmit_deferred(transmitting_);
  }
  dispatching_.clear();
  for (const TaskKey key : due_tasks_) {
    // An earlier handler or task of this phase may have cancelled it.
    if (Task task = take_task(key); task && !is_stopping_) run_handler(task);
    transmit_deferred(transmitting_);
  }
  due_tasks_.clear();
}

void EventLoop::dispatch_turn(PeerLink& link) {
  TimePoint turn_end = TimePoint::max();
  bool is_turn_over = false;
  for (int count = 1; auto event = link.take_event(is_turn_over || is_stopping_); ++count) {
    run_handler([&] { dispatch_event(handlers_, *event); });
    if (count % kEventsPerClockRead != 0) continue;
    const TimePoint now = Clock::now();
    turn_end = std::min(turn_end, now + kTurnDuration);
    is_turn_over = now >= turn_end;
  }
}

void EventLoop::dispatch_final_events() {
  const Links links = *get_links();
  for (const auto& link : links) link->change_identity(std::nullopt, ResetReason::shutdown);
  for (const auto& link : links) {
    while (auto event = link->take_event(false)) run_handler([&] { dispatch_event(handlers_, *event); });
  }
}

void EventLoop::transmit_deferred(Links& links) {
  if (!has_deferred_.load(std::memory_order_relaxed)) return;
  {
    const std::lock_guard lock(mutex_);
    links.swap(deferred_);
    has_deferred_.store(false, std::memory_order_relaxed);
  }
  for (const auto& link : links) link->transmit_deferred();
  links.clear();
}

bool EventLoop::has_dispatch_ended() {
  const std::lock_guard lock(mutex_);
  return has_dispatch_ended_;
}

void EventLoop::run_standby_loop() {
  while (!has_dispatch_ended()) {
    stall_timer_.wait_for_expiry();
    if (const std::uint64_t phase = dispatch_phase_; phase % 2 == 1) take_over_io(phase);
  }
}

void EventLoop::take_over_io(std::uint64_t phase) {
  // If the lock is taken, the phase has just ended. Waiting for it could mean waiting for a whole poll.
  const std::unique_lock io_lock(io_mutex_, std::try_to_lock);
  if (!io_lock) return;
  is_standby_active_ = true;
  while (dispatch_phase_ == phase) poll_beside_handler();
  is_standby_active_ = false;
}

void EventLoop::run_io_loop() {
  const std::lock_guard io_lock(io_mutex_);
  is_standby_active_ = true;
  while (!has_dispatch_ended()) poll_beside_handler();
}

void EventLoop::poll_beside_handler() {
  const TimePoint now = Clock::now();
  if (const std::uint64_t serial = handler_serial_; serial != stalled_serial_) {
    stalled_since_ = now;
    stalled_serial_ = serial;
  }
  Links links;
  transmit_deferred(links);
  poll_sockets(std::min(next_tick_at_, now + StallTimer::kInterval), false);
}

}  // namespace seqlink::detail
