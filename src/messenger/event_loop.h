// One shard of peers: a dispatch thread, a standby thread and their sockets.
//
// The dispatch thread alternates between I/O and handlers, so a message needs no thread handoff. If one
// dispatch phase outlasts the StallTimer, the standby thread does the I/O until the phase ends.
// With separate_handler_thread, the standby thread does all the I/O.
// Whichever thread polls holds io_mutex_; no lock is held while a handler runs. While the loop is behind, the
// I/O threads of its TransmitQueue encrypt and send.
//
// Lock order: io_mutex_, Runtime's peer table, PeerLink's mutex, then mutex_ and the other leaf locks.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "common/release_queue.h"
#include "messenger/cpu_shortage_detector.h"
#include "messenger/link_table.h"
#include "messenger/stall_timer.h"
#include "messenger/task_queue.h"
#include "messenger/transmit_queue.h"
#include "messenger/turn_allocator.h"
#include "messenger/wakeup_limiter.h"
#include "seqlink/messenger.h"
#include "session/peer.h"
#include "transport/closing_connections.h"
#include "transport/poller.h"

namespace seqlink::detail {

class PeerLink;
struct LinkConnection;
using LinkConnections = std::list<std::unique_ptr<LinkConnection>>;

class EventLoop {
 public:
  using Links = std::vector<std::shared_ptr<PeerLink>>;

  EventLoop(transport::Poller poller, FileDescriptor stall_timer, const Handlers& handlers,
            const MessengerConfig& config, const session::PeerSettings& peer_settings,
            session::ProbeResults& probe_results);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Starts those that have not started. After an error, request_stop and join_threads end the thread that did
  // start.
  [[nodiscard]] Result<void> start_threads();
  // After the running handler, the loop resets its sessions, dispatches the notices, waits for the closing
  // connections and ends.
  void request_stop();
  void join_threads();

  // The loop whose dispatch thread is the calling thread, or null.
  [[nodiscard]] static EventLoop* get_current();
  // For the dispatch thread only.
  [[nodiscard]] bool can_defer_transmit(const EventLoop& link_loop) const;

  void queue_dispatch(std::shared_ptr<PeerLink> link);
  // Makes the link send after the running handler or poll, so that its acks and messages share a record.
  void queue_transmit(std::shared_ptr<Transmitter> link);
  // The polling thread runs both of these, so they wait for no handler.
  void queue_wakeup(std::shared_ptr<PeerLink> link);
  void schedule_wakeup(std::shared_ptr<PeerLink> link, TimePoint time);
  // Destroys a closed connection once no epoll event can refer to it.
  void retire_connection(LinkConnections& connections, LinkConnections::iterator position);
  // Closes a connection, which the poller no longer has, after the peer has received its last record.
  void close_gracefully(transport::Connection connection);
  // A loop that is stopping discards the task.
  TaskKey schedule_task(TimePoint time, Task task);
  // Returns true if the task had not started. It is then destroyed, and never runs.
  bool cancel_task(TaskKey key);

  [[nodiscard]] const transport::Poller& get_poller() const { return poller_; }
  [[nodiscard]] LinkTable& get_link_table() { return link_table_; }
  [[nodiscard]] session::ProbeTimers& get_probe_timers() { return probe_timers_; }
  // The links have been told of any pause of this process before that time.
  [[nodiscard]] TimePoint get_last_tick_time() const { return last_tick_at_; }
  [[nodiscard]] bool is_standby_active() const { return is_standby_active_.load(std::memory_order_relaxed); }
  [[nodiscard]] Duration get_dispatch_stall(TimePoint now) const;
  [[nodiscard]] TimePoint get_last_pause_end() const { return last_pause_end_; }
  [[nodiscard]] TimePoint get_last_cpu_shortage_end() const { return last_cpu_shortage_end_; }

 private:
  void run_dispatch_loop();
  void poll_for_dispatch() ABSL_LOCKS_EXCLUDED(io_mutex_);
  void wait_for_dispatch();
  [[nodiscard]] TimePoint begin_sleep(TimePoint deadline);
  [[nodiscard]] bool sleep_until_next_poll() ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);
  void update_poll_interval(std::size_t event_count, TimePoint now);
  void record_cpu_shortage(CpuShortageDetector& detector, const RunQueueDelayReader& reader, TimePoint now);
  void collect_work(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void wake_dispatch_thread();
  void dispatch_work(TimePoint now);
  [[nodiscard]] bool dispatch_time_slices(PeerLink& link, TimePoint now);
  [[nodiscard]] Task take_task(TaskKey key);
  void dispatch_final_events();
  [[nodiscard]] bool has_dispatch_ended();
  void run_standby_loop();
  void run_polling_loop();
  void take_over_polling(std::uint64_t phase);
  void poll_beside_handler() ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);
  std::size_t poll_sockets(TimePoint deadline, bool is_dispatch_thread)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);
  void handle_socket_events(std::span<const epoll_event> events, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);
  void read_bulk_sockets(std::size_t min_read_count, TimePoint waiting_since)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);
  [[nodiscard]] TimePoint get_next_tick_time() const;
  void handle_timed_wakeups(TimePoint now);
  void handle_timers(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(io_mutex_);

  // Runs application code, and counts it for the standby thread.
  template <typename Function>
  void run_handler(Function&& function);

  const Handlers& handlers_;
  const MessengerConfig& config_;
  const session::PeerSettings& peer_settings_;
  std::atomic<std::uint64_t> dispatch_phase_ = 0;  // Odd while the dispatch thread is not doing I/O.
  std::atomic<std::uint64_t> handler_serial_ = 0;  // Odd while a handler runs.
  std::atomic<std::uint64_t> stalled_serial_ = 0;
  std::atomic<TimePoint> stalled_since_{};
  std::atomic<TimePoint> last_pause_end_{};
  std::atomic<TimePoint> last_cpu_shortage_end_{};
  std::atomic<TimePoint> last_tick_at_{};
  std::atomic<TimePoint> phase_started_at_{};                 // Of the latest dispatch phase.
  std::atomic<TimePoint> next_wakeup_at_ = TimePoint::max();  // The first key of timed_wakeups_.
  std::atomic<bool> is_standby_active_ = false;
  std::atomic<bool> is_stopping_ = false;
  StallTimer stall_timer_;
  TransmitQueue transmit_queue_;
  LinkTable link_table_;
  session::ProbeTimers probe_timers_;
  transport::ClosingConnections closing_connections_;

  // Owned by the dispatch thread.
  std::size_t iteration_work_ = 0;  // For TransmitQueue::flush_links.
  std::optional<RunQueueDelayReader> delay_reader_;
  WakeupLimiter wakeup_limiter_;
  TurnAllocator turn_allocator_;
  Links dispatching_;
  std::vector<TaskKey> due_tasks_;
  ReleaseBatch releases_;

  Mutex mutex_;
  Links ready_ ABSL_GUARDED_BY(mutex_);
  Links woken_ ABSL_GUARDED_BY(mutex_);
  std::multimap<TimePoint, std::shared_ptr<PeerLink>> timed_wakeups_ ABSL_GUARDED_BY(mutex_);
  LinkConnections retired_ ABSL_GUARDED_BY(mutex_);
  TaskQueue tasks_ ABSL_GUARDED_BY(mutex_);
  // The minimum while the dispatch thread is awake.
  TimePoint sleep_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  bool has_dispatch_ended_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable_any dispatch_condition_;  // Only with separate_handler_thread.

  Mutex io_mutex_ ABSL_ACQUIRED_BEFORE(mutex_);
  // The last poll left a bulk transfer with more to do.
  bool has_unfinished_io_ ABSL_GUARDED_BY(io_mutex_) = false;
  std::size_t bulk_read_index_ ABSL_GUARDED_BY(io_mutex_) = 0;
  std::vector<epoll_event> bulk_events_ ABSL_GUARDED_BY(io_mutex_);  // Those that have more input.
  TimePoint bulk_reads_ended_at_ ABSL_GUARDED_BY(io_mutex_);
  TimePoint last_poll_at_ ABSL_GUARDED_BY(io_mutex_);
  transport::Poller poller_;  // wait_for_events needs io_mutex_.

  std::thread dispatch_thread_;
  std::thread standby_thread_;
};

}  // namespace seqlink::detail
