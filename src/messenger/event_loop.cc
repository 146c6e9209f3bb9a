#include "messenger/event_loop.h"

#include <algorithm>

#include "common/cpu_count.h"
#include "common/prefetch.h"
#include "common/thread.h"
#include "messenger/event_dispatch.h"
#include "messenger/visit_links.h"

namespace seqlink::detail {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinPauseDuration = milliseconds(1000);
// After a dispatch phase of this length, the sends of other threads go to an I/O thread.
constexpr Duration kMaxQueueDelay = milliseconds(1);
constexpr std::size_t kEventsPerBulkRead = 8;
constexpr std::uint32_t kMaxConsecutiveSlices = 16;

thread_local EventLoop* current_loop = nullptr;
thread_local const EventLoop* polled_loop = nullptr;  // While this thread handles that loop's I/O events.

LinkConnection& get_connection(const epoll_event& event) {
  return *static_cast<LinkConnection*>(event.data.ptr);
}

bool handle_socket_event(const epoll_event& event) {
  LinkConnection& connection = get_connection(event);
  return connection.link->handle_socket_event(connection, event.events);
}

}  // namespace

EventLoop::EventLoop(transport::Poller poller, FileDescriptor stall_timer, const Handlers& handlers,
                     const MessengerConfig& config, const session::PeerSettings& peer_settings,
                     session::ProbeResults& probe_results)
    : handlers_(handlers),
      config_(config),
      peer_settings_(peer_settings),
      stall_timer_(std::move(stall_timer)),
      transmit_queue_(
          std::min(config.max_io_threads, count_usable_cpus() - 1)),  // The dispatch thread needs one.
      probe_timers_(probe_results),
      closing_connections_(peer_settings.handshake_timeout),
      poller_(std::move(poller)) {}

EventLoop::~EventLoop() = default;

EventLoop* EventLoop::get_current() { return current_loop; }

bool EventLoop::can_defer_transmit(const EventLoop& link_loop) const {
  // Loops of one messenger share their handlers.
  return &link_loop.handlers_ == &handlers_ && !is_standby_active();
}

// No thread uses the timers yet. Locking io_mutex_ would invert its order with the caller's table mutex.
Result<void> EventLoop::start_threads() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  if (!dispatch_thread_.joinable()) {
    last_tick_at_ = last_poll_at_ = Clock::now();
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

void EventLoop::request_stop() {
  {
    const MutexLock lock(mutex_);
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
  transmit_queue_.stop_threads();
  link_table_.clear_links();
  // Links and tasks may own the runtime, so they go now, and outside the lock.
  mutex_.lock();
  const auto released =
      std::make_tuple(std::exchange(ready_, {}), std::exchange(woken_, {}), std::exchange(timed_wakeups_, {}),
                      std::exchange(retired_, {}), std::exchange(tasks_, {}));
  mutex_.unlock();
}

void EventLoop::queue_dispatch(std::shared_ptr<PeerLink> link) {
  {
    const MutexLock lock(mutex_);
    if (has_dispatch_ended_) return;
    ready_.push_back(std::move(link));
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min()) return;
  }
  wake_dispatch_thread();
}

void EventLoop::queue_transmit(std::shared_ptr<Transmitter> link) {
  const bool was_empty = transmit_queue_.add_link(std::move(link));
  if (polled_loop == this || (current_loop == this && !is_standby_active())) return;
  const bool is_loop_delayed =
      dispatch_phase_ % 2 == 1 && !is_standby_active() &&
      Clock::now() - phase_started_at_.load(std::memory_order_relaxed) > kMaxQueueDelay;
  transmit_queue_.activate_thread_if_behind(is_loop_delayed);
  if (!was_empty) return;
  if (!is_standby_active()) {
    const MutexLock lock(mutex_);
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min() && !is_standby_active()) return;
  }
  poller_.wake_waiter();
}

void EventLoop::queue_wakeup(std::shared_ptr<PeerLink> link) {
  {
    const MutexLock lock(mutex_);
    if (has_dispatch_ended_) return;
    woken_.push_back(std::move(link));
    if (woken_.size() > 1) return;
  }
  poller_.wake_waiter();
}

void EventLoop::schedule_wakeup(std::shared_ptr<PeerLink> link, TimePoint time) {
  {
    const MutexLock lock(mutex_);
    if (has_dispatch_ended_) return;
    timed_wakeups_.emplace(time, std::move(link));
    if (time >= next_wakeup_at_.load()) return;
    next_wakeup_at_ = time;
  }
  poller_.wake_waiter();
}

void EventLoop::retire_connection(LinkConnections& connections, LinkConnections::iterator position) {
  const MutexLock lock(mutex_);
  retired_.splice(retired_.end(), connections, position);
}

void EventLoop::close_gracefully(transport::Connection connection) {
  closing_connections_.add_connection(std::move(connection), Clock::now());
  poller_.wake_waiter();
}

TaskKey EventLoop::schedule_task(TimePoint time, Task task) {
  TaskKey key;
  {
    const MutexLock lock(mutex_);
    if (is_stopping_) return key;
    key = tasks_.add_task(time, std::move(task));
    if (time >= sleep_deadline_) return key;
    sleep_deadline_ = TimePoint::min();
  }
  wake_dispatch_thread();
  return key;
}

bool EventLoop::cancel_task(TaskKey key) { return take_task(key) != nullptr; }

Task EventLoop::take_task(TaskKey key) {
  const MutexLock lock(mutex_);
  return tasks_.take_task(key);
}

Duration EventLoop::get_dispatch_stall(TimePoint now) const {
  const std::uint64_t serial = handler_serial_;
  if (serial % 2 == 0 || serial != stalled_serial_) return {};
  return std::max(now - stalled_since_.load(), Duration(1));
}

void EventLoop::run_dispatch_loop() {
  current_loop = this;
  if (config_.batch_scheduling) set_batch_policy();
  const RunQueueDelayReader& delay_reader = delay_reader_.emplace();
  CpuShortageDetector shortage_detector;
  while (!is_stopping_) {
    iteration_work_ = 0;
    config_.separate_handler_thread ? wait_for_dispatch() : poll_for_dispatch();
    const TimePoint now = Clock::now();
    record_cpu_shortage(shortage_detector, delay_reader, now);
    if (dispatching_.empty() && due_tasks_.empty() && releases_.empty()) {
      if (transmit_queue_.has_links()) transmit_queue_.transmit_next_link();
      continue;
    }
    phase_started_at_.store(now, std::memory_order_relaxed);
    ++dispatch_phase_;
    if (!config_.separate_handler_thread) stall_timer_.begin_phase(now);
    dispatch_work(now);
    ++dispatch_phase_;
    if (!config_.separate_handler_thread) stall_timer_.end_phase();
  }
  dispatch_final_events();
  closing_connections_.finish_connections();
  const MutexLock lock(mutex_);
  has_dispatch_ended_ = true;
  poller_.wake_waiter();
  stall_timer_.wake_waiter();
}

// Does one round of I/O, and collects the ready links and the due tasks.
void EventLoop::poll_for_dispatch() {
  const ReleaseBatch::Scope release_scope(releases_);
  if (!io_mutex_.try_lock()) {
    poller_.wake_waiter();
    io_mutex_.lock();
  }
  const MutexLock io_lock(io_mutex_, std::adopt_lock);
  TimePoint deadline = begin_sleep(get_next_tick_time());
  if (deadline != TimePoint::min() && sleep_until_next_poll()) deadline = TimePoint::min();
  const std::size_t event_count = poll_sockets(deadline, true);
  transmit_queue_.flush_links(iteration_work_);
  {
    const MutexLock lock(mutex_);
    collect_work(last_poll_at_);
  }
  const bool may_limit_wakeups =
      config_.limit_wakeups && link_table_.get_link_count() >= WakeupLimiter::kMinPeerCount;
  update_poll_interval(may_limit_wakeups ? event_count + due_tasks_.size() : 0, last_poll_at_);
}

void EventLoop::update_poll_interval(std::size_t event_count, TimePoint now) {
  wakeup_limiter_.record_poll(event_count, now, [this] { return delay_reader_->read_delay(); });
}

void EventLoop::record_cpu_shortage(CpuShortageDetector& detector, const RunQueueDelayReader& reader,
                                    TimePoint now) {
  if (detector.poll_shortage(now, [&] { return reader.read_delay(); })) last_cpu_shortage_end_ = now;
}

// Neither sockets nor other threads end this sleep. Returns true if the next poll must not wait.
bool EventLoop::sleep_until_next_poll() {
  const Duration interval = wakeup_limiter_.get_poll_interval();
  if (interval == Duration::zero() || has_unfinished_io_) return false;
  const TimePoint poll_time = last_poll_at_ + interval;
  if (poll_time <= Clock::now()) return false;
  {
    const MutexLock lock(mutex_);
    if (std::exchange(sleep_deadline_, TimePoint::min()) == TimePoint::min()) return true;
  }
  std::this_thread::sleep_until(poll_time);
  return true;
}

void EventLoop::wait_for_dispatch() {
  const TimePoint deadline = begin_sleep(TimePoint::max());
  const MutexLock lock(mutex_);
  while (sleep_deadline_ != TimePoint::min() && !is_stopping_ &&
         mutex_.wait_until(dispatch_condition_, deadline) != std::cv_status::timeout) {
  }
  sleep_deadline_ = TimePoint::min();
  collect_work(Clock::now());
}

// Returns when the dispatch thread has work, at the latest `deadline`. New work before then wakes it.
TimePoint EventLoop::begin_sleep(TimePoint deadline) {
  const MutexLock lock(mutex_);
  deadline = std::min(deadline, tasks_.get_next_time());
  if (!ready_.empty() || transmit_queue_.has_links() || is_stopping_) deadline = TimePoint::min();
  return sleep_deadline_ = deadline;
}

void EventLoop::collect_work(TimePoint now) {
  dispatching_.swap(ready_);
  tasks_.visit_due_tasks(now, [&](TaskKey key) { due_tasks_.push_back(key); });
}

std::size_t EventLoop::poll_sockets(TimePoint deadline, bool is_dispatch_thread) {
  const auto events = poller_.wait_for_events_until(
      std::min({deadline, next_wakeup_at_.load(), probe_timers_.get_next_deadline(),
                closing_connections_.get_next_deadline()}));
  for (const epoll_event& event : events) prefetch_object(event.data.ptr, 1);
  prefetch_object(&handlers_, 1);
  prefetch_object(&peer_settings_);
  Links woken;
  LinkConnections retired;  // Destroyed after this batch of events.
  {
    const MutexLock lock(mutex_);
    if (is_dispatch_thread) sleep_deadline_ = TimePoint::min();
    if (!retired_.empty()) retired.swap(retired_);  // The call would touch a page of libstdc++.
    woken.swap(woken_);
  }
  polled_loop = this;
  const TimePoint now = Clock::now();
  // One of the two threads polls at least once a tick, so a long gap means that the process did not run.
  const Duration gap = now - std::exchange(last_poll_at_, now);
  if (gap > std::min(kMinPauseDuration, 6 * session::get_tick_interval(peer_settings_))) {
    if (gap > kMinPauseDuration) last_pause_end_ = now;
    visit_links(link_table_.list_links(), [&](PeerLink& link) { link.handle_local_pause(gap, now); });
  }
  handle_socket_events(events, now);
  for (const auto& link : woken) link->handle_wakeup(now);
  // A nearly idle loop ticks up to half an interval early, which saves it a wake-up.
  if (now + std::min(gap, now - get_last_tick_time()) >= get_next_tick_time()) handle_timers(now);
  if (now >= next_wakeup_at_.load()) handle_timed_wakeups(now);
  probe_timers_.expire_timers(now);
  closing_connections_.update_connections(now);
  polled_loop = nullptr;
  return events.size();
}

void EventLoop::handle_timed_wakeups(TimePoint now) {
  Links due_links;
  {
    const MutexLock lock(mutex_);
    while (!timed_wakeups_.empty() && timed_wakeups_.begin()->first <= now)
      due_links.push_back(std::move(timed_wakeups_.extract(timed_wakeups_.begin()).mapped()));
    next_wakeup_at_ = timed_wakeups_.empty() ? TimePoint::max() : timed_wakeups_.begin()->first;
  }
  for (const auto& link : due_links) link->handle_wakeup(now);
}

// Every socket with little input is read whole. Bulk sockets come last, so that they delay no small message.
void EventLoop::handle_socket_events(std::span<const epoll_event> events, TimePoint now) {
  // The last poll's bulk sockets have waited for all the work since then.
  const TimePoint waiting_since = bulk_events_.empty() ? now : bulk_reads_ended_at_;
  has_unfinished_io_ = false;
  bulk_events_.clear();
  for (const epoll_event& event : events) {
    if (get_connection(event).is_receiving_bulk) {
      bulk_events_.push_back(event);
    } else {
      has_unfinished_io_ |= handle_socket_event(event);
    }
  }
  if (bulk_events_.empty()) return;
  has_unfinished_io_ = true;
  read_bulk_sockets(1 + events.size() / kEventsPerBulkRead, waiting_since);
}

// Reads in round-robin order for as long as the other work has taken, so a loop that is behind gives large
// messages half of its time. With a fixed number of reads for each poll, they alone would bear its deficit.
void EventLoop::read_bulk_sockets(std::size_t min_read_count, TimePoint waiting_since) {
  TimePoint now = Clock::now();
  const TimePoint deadline =
      now + std::min(now - waiting_since, session::get_current_tick_interval(peer_settings_));
  min_read_count = std::min(min_read_count, bulk_events_.size());
  for (std::size_t read_count = 0; !bulk_events_.empty() && (read_count < min_read_count || now < deadline);
       ++read_count) {
    const auto event =
        bulk_events_.begin() + static_cast<std::ptrdiff_t>(bulk_read_index_++ % bulk_events_.size());
    event->events |= EPOLLIN;  // Only a read shows that the socket is empty.
    handle_socket_event(*event);
    if (!get_connection(*event).is_receiving_bulk) bulk_events_.erase(event);
    now = Clock::now();
  }
  bulk_reads_ended_at_ = now;
}

TimePoint EventLoop::get_next_tick_time() const {
  return get_last_tick_time() + session::get_current_tick_interval(peer_settings_);
}

void EventLoop::handle_timers(TimePoint now) {
  const Duration dispatch_stall = get_dispatch_stall(now);
  const bool ticks_all_links = session::should_probe_idle_peers(peer_settings_);
  visit_links(link_table_.list_due_links(ticks_all_links ? TimePoint::max() : now),
              [&](PeerLink& link) { link.handle_tick(now, dispatch_stall); });
  last_tick_at_ = now;
}

template <typename Function>
void EventLoop::run_handler(Function&& function) {
  const std::uint64_t serial = handler_serial_.load(std::memory_order_relaxed);
  handler_serial_.store(serial + 1, std::memory_order_relaxed);
  function();
  handler_serial_.store(serial + 2, std::memory_order_relaxed);
}

void EventLoop::dispatch_work(TimePoint now) {
  if (!releases_.empty()) run_handler([&] { releases_.run_callbacks(); });
  turn_allocator_.begin_phase(now);
  for (const auto& link : dispatching_) {
    const bool is_finished = dispatch_time_slices(*link, now);
    transmit_queue_.flush_links(iteration_work_);
    const TimePoint started_at = std::exchange(now, Clock::now());
    turn_allocator_.record_turn(now - started_at, is_finished);
  }
  dispatching_.clear();
  for (const TaskKey key : due_tasks_) {
    // An earlier handler or task of this phase may have cancelled it.
    if (Task task = take_task(key); task && !is_stopping_) run_handler(task);
    transmit_queue_.flush_links(iteration_work_);
  }
  due_tasks_.clear();
}

// A link gets one time slice for each multiple of the lowest weight in its channel's weight, and then spare
// ones. What the handlers of a slice have sent leaves at its end. Returns false if the slices have run out.
bool EventLoop::dispatch_time_slices(PeerLink& link, TimePoint now) {
  TimePoint slice_end = now + TurnAllocator::kTimeSlice;
  std::uint32_t slice_count = 0;
  Duration::rep extra_count = 0;
  bool is_slice_over = false;
  while (auto event = link.take_event(is_slice_over || is_stopping_)) {
    const Channel channel = event->message.channel;
    run_handler([&] { dispatch_event(handlers_, *event); });
    if (Clock::now() < slice_end) continue;
    transmit_queue_.flush_links(iteration_work_);
    slice_end = Clock::now() + TurnAllocator::kTimeSlice;
    const std::uint32_t relative_weight =
        config_.channel_weights[channel] / std::ranges::min(config_.channel_weights);
    is_slice_over = ++slice_count >= std::min(relative_weight, kMaxConsecutiveSlices) &&
                    !turn_allocator_.try_take_extra_slice(extra_count++);
  }
  return !is_slice_over;
}

void EventLoop::dispatch_final_events() {
  const Links links = link_table_.list_links();
  for (const auto& link : links) link->change_identity(std::nullopt, ResetReason::shutdown);
  for (const auto& link : links) {
    while (auto event = link->take_event(false)) run_handler([&] { dispatch_event(handlers_, *event); });
  }
}

bool EventLoop::has_dispatch_ended() {
  const MutexLock lock(mutex_);
  return has_dispatch_ended_;
}

void EventLoop::run_standby_loop() {
  while (!has_dispatch_ended()) {
    stall_timer_.wait_for_expiry();
    if (const std::uint64_t phase = dispatch_phase_; phase % 2 == 1) take_over_polling(phase);
  }
}

void EventLoop::take_over_polling(std::uint64_t phase) {
  // If the lock is taken, the phase has just ended. Waiting for it could mean waiting for a whole poll.
  if (!io_mutex_.try_lock()) return;
  const MutexLock io_lock(io_mutex_, std::adopt_lock);
  is_standby_active_ = true;
  while (dispatch_phase_ == phase) poll_beside_handler();
  is_standby_active_ = false;
}

void EventLoop::run_polling_loop() {
  const MutexLock io_lock(io_mutex_);
  is_standby_active_ = true;
  const RunQueueDelayReader delay_reader;
  CpuShortageDetector shortage_detector;
  while (!has_dispatch_ended()) {
    poll_beside_handler();
    record_cpu_shortage(shortage_detector, delay_reader, last_poll_at_);
  }
}

void EventLoop::poll_beside_handler() {
  const TimePoint now = Clock::now();
  if (const std::uint64_t serial = handler_serial_; serial != stalled_serial_) {
    stalled_since_ = now;
    stalled_serial_ = serial;
  }
  std::size_t iteration_work = 0;
  transmit_queue_.flush_links(iteration_work);  // The sends of a handler that has since blocked.
  poll_sockets(std::min(get_next_tick_time(), now + StallTimer::kInterval), false);
  transmit_queue_.flush_links(iteration_work);
}

}  // namespace seqlink::detail
