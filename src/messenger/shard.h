// A set of peers with their sockets, timers, tasks and handlers. It runs on the threads of its driver, which
// is ShardThreads or the application's own loop.
//
// The dispatch thread repeats rounds of two steps, so a message needs no thread handoff:
// 1. read_input reads the sockets, runs the timers, and collects the links with events and the due tasks.
// 2. dispatch_events runs their handlers, with no lock held, and flushes the output.
// Only one thread at a time polls. During step 2, the driver may let another one do that.
//
// A round with much work is batched. It flushes once, so that the messages for one peer share a system call,
// and its FlushLimiter can leave links for later rounds. It leaves the output for other shards' links to
// those shards, through their SubmissionQueues, so that a session's state stays in one core's cache. A small
// round does neither, because both add latency. See journal/shards.md.
//
// Lock order: the driver's mutex, Runtime's peer table, PeerLink's mutex, then mutex_ and other leaf locks.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "common/release_queue.h"
#include "common/ring_queue.h"
#include "flow/tenant_turn_queue.h"
#include "messenger/call_group_scheduler.h"
#include "messenger/flush_limiter.h"
#include "messenger/link_table.h"
#include "messenger/stall_timer.h"
#include "messenger/task_queue.h"
#include "messenger/transmit_queue.h"
#include "messenger/turn_allocator.h"
#include "seqlink/messenger.h"
#include "session/peer.h"
#include "transport/closing_connections.h"
#include "transport/poller.h"

namespace seqlink::detail {

class PeerLink;
struct LinkConnection;
using LinkConnections = std::list<std::unique_ptr<LinkConnection>>;

class Shard {
 public:
  using Links = std::vector<std::shared_ptr<PeerLink>>;

  // Makes the calling thread the shard's dispatch thread.
  class DispatchScope {
   public:
    explicit DispatchScope(Shard& shard) : outer_shard_(std::exchange(current_shard, &shard)) {}
    DispatchScope(const DispatchScope&) = delete;
    DispatchScope& operator=(const DispatchScope&) = delete;
    ~DispatchScope() { current_shard = outer_shard_; }

   private:
    Shard* outer_shard_;  // A handler can shut down another messenger.
  };

  // `index` counts the shards of one peer group.
  Shard(std::size_t index, transport::Poller poller, const Handlers& handlers, const MessengerConfig& config,
        const session::PeerSettings& peer_settings, session::ProbeResults& probe_results);
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;
  ~Shard();

  // The shard whose dispatch thread is the calling thread, or null.
  [[nodiscard]] static Shard* get_current() { return current_shard; }

  // Before the first step, so that the time until then does not count as a pause.
  void start_timers() { last_tick_at_ = last_poll_at_ = Clock::now(); }

  // For the dispatch thread.

  // Returns when the next round is due. Until then, new work makes the poller's descriptor readable.
  [[nodiscard]] TimePoint begin_wait();
  // Other threads no longer make the descriptor readable. Returns false if one has done so since begin_wait.
  [[nodiscard]] bool cancel_wait();
  // Waits for the descriptor until `deadline`, which is TimePoint::min() or the result of begin_wait. Returns
  // the number of ready sockets and due tasks.
  std::size_t read_input(TimePoint deadline);
  // With separate_handler_thread, this replaces those three: it waits for work that another thread has read.
  void wait_for_work();
  // Takes the work that another thread has read, and does not wait. Returns false if there is none.
  [[nodiscard]] bool try_collect_work();
  // `stall_timer` may be null.
  void dispatch_events(TimePoint now, StallTimer* stall_timer);
  // After request_stop, in this order. The first resets the sessions and dispatches the notices. Between the
  // two, the driver waits for the closing connections.
  void finish_sessions();
  void mark_finished();
  // Returns the shard that sends what this thread queues on a link of `owner`, or null if the thread must
  // send it at once. The standby thread sends for a long handler: a system call for each message would make
  // that handler several times longer, and the next one longer still.
  [[nodiscard]] Shard* choose_transmitter(Shard& owner) {
    if (is_standby_active() && config_.separate_handler_thread && !is_batching_ &&
        ++direct_update_count_ <= kMaxDirectUpdateCount)
      return nullptr;
    return &owner == this ? this : choose_foreign_transmitter(owner);
  }
  // Whether this thread may use the SubmissionQueues of the links of `owner`.
  [[nodiscard]] bool may_submit_to(Shard& owner) {
    return is_batching_ && has_siblings_ && choose_transmitter(owner) == &owner;
  }

  // For the standby thread, which polls while the dispatch thread is in dispatch_events or wait_for_work.

  void set_standby_active(bool is_active) { is_standby_active_ = is_active; }
  void poll_beside_handler(Duration max_wait);

  // For the polling thread.

  [[nodiscard]] TimePoint get_last_poll_time() const { return last_poll_at_; }
  // Whether the last poll left a bulk transfer with more to do.
  [[nodiscard]] bool has_unfinished_io() const { return has_unfinished_io_; }

  // The rest is thread-safe.

  // No further message or task is dispatched after the running handler.
  void request_stop();
  [[nodiscard]] bool is_stopping() const { return is_stopping_; }
  // Whether mark_finished has run.
  [[nodiscard]] bool is_finished();
  // Joins the I/O threads, and destroys the links and tasks. Precondition: no thread runs a step.
  void release_resources();

  void queue_dispatch(std::shared_ptr<PeerLink> link);
  // Makes the link send at the next flush, so that its acks and messages share a record.
  void queue_transmit(std::shared_ptr<Transmitter> link);
  // The polling thread runs these three, so they wait for no handler.
  void queue_ended_holds(session::Holds holds);
  void queue_wakeup(std::shared_ptr<PeerLink> link);
  void schedule_wakeup(std::shared_ptr<PeerLink> link, TimePoint time);
  // Destroys a closed connection once no epoll event can refer to it.
  void retire_connection(LinkConnections& connections, LinkConnections::iterator position);
  // Closes a connection, which the poller no longer has, after the peer has received its last record.
  void close_gracefully(transport::Connection connection);
  // A shard that is stopping discards the task.
  TaskKey schedule_task(TimePoint time, Task task, TaskTiming timing = TaskTiming::exact);
  // Returns true if the task had not started. It is then destroyed, and never runs.
  bool cancel_task(TaskKey key);

  // For a loop with a few links, which a task wakes about once a second anyway. While no link is due, it then
  // does not wake for a tick until kMaxTickGap has passed. A pause of the process can go unnoticed for that
  // long, and another thread's ProbeTimers or new link can wait for that long.
  void enable_tick_skipping() { skips_ticks_ = true; }
  // If so, the links keep their deadlines exact, and each tick visits all of them.
  [[nodiscard]] bool is_skipping_ticks() const { return skips_ticks_.load(std::memory_order_relaxed); }
  // Call it after LinkTable::set_deadline. Precondition: is_skipping_ticks().
  void wake_for_deadline(TimePoint deadline);

  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] transport::Poller& get_poller() { return poller_; }
  [[nodiscard]] const session::PeerSettings& get_peer_settings() const { return peer_settings_; }
  [[nodiscard]] transport::ClosingConnections& get_closing_connections() { return closing_connections_; }
  [[nodiscard]] CallGroupScheduler& get_call_groups() { return call_groups_; }
  [[nodiscard]] LinkTable& get_link_table() { return link_table_; }
  [[nodiscard]] session::ProbeTimers& get_probe_timers() { return probe_timers_; }
  // The links have been told of any pause of this process before that time.
  [[nodiscard]] TimePoint get_last_tick_time() const { return last_tick_at_; }
  // Odd while dispatch_events runs handlers.
  [[nodiscard]] std::uint64_t get_dispatch_phase() const { return dispatch_phase_; }
  [[nodiscard]] bool is_standby_active() const { return is_standby_active_.load(std::memory_order_relaxed); }
  [[nodiscard]] Duration get_dispatch_stall(TimePoint now) const;
  [[nodiscard]] TimePoint get_last_pause_end() const { return last_pause_end_; }
  void record_cpu_shortage(TimePoint now) {
    last_cpu_shortage_end_ = now;
    probe_timers_.get_results().record_cpu_shortage(now);
  }
  [[nodiscard]] TimePoint get_last_cpu_shortage_end() const { return last_cpu_shortage_end_; }

 private:
  // A batched round that takes longer flushes all its output this often.
  static constexpr Duration kMaxFlushDelay = std::chrono::milliseconds(2);
  static constexpr Duration kMaxTickGap = std::chrono::milliseconds(1250);
  // With separate_handler_thread, a small round writes this many times by itself, which saves the handoff.
  static constexpr std::uint32_t kMaxDirectUpdateCount = 8;

  // shard.cc
  void wake_dispatch_thread();
  [[nodiscard]] TimePoint begin_sleep(TimePoint deadline);
  [[nodiscard]] Task take_task(TaskKey key);
  // Takes the mutexes of links.
  void destroy_ended_holds();
  // Whether handlers have kept the dispatch thread from a flush for `delay`.
  [[nodiscard]] bool is_flush_delayed(Duration delay) const;

  // shard_input.cc
  std::size_t poll_sockets(TimePoint deadline);
  void handle_socket_events(std::span<const epoll_event> events, TimePoint now);
  void read_bulk_sockets(std::size_t min_read_count, TimePoint waiting_since);
  [[nodiscard]] TimePoint get_next_tick_time() const;
  // The same, unless that tick is skipped.
  [[nodiscard]] TimePoint get_tick_wakeup_time() const;
  [[nodiscard]] TimePoint get_next_timer_time();
  void handle_timed_wakeups(TimePoint now);
  void handle_timers(TimePoint now);

  // shard_dispatch.cc
  void collect_work(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool has_collected_work() const {
    return !dispatching_.empty() || has_remaining_turns() || !due_tasks_.empty() || !releases_.empty();
  }
  [[nodiscard]] bool has_remaining_turns() const { return !backlogged_.empty() || !tenant_turns_.is_empty(); }
  // Moves `link` to tenant_turns_ and returns true, if it is a client's and the shard has several tenants.
  [[nodiscard]] bool try_queue_tenant_turn(std::shared_ptr<PeerLink>& link, Turn turn);
  // Returns the current time.
  [[nodiscard]] TimePoint dispatch_tenant_turns(TimePoint now, bool follows_remaining_turns);
  // Returns the current time.
  [[nodiscard]] TimePoint dispatch_turn(std::shared_ptr<PeerLink> link, Turn turn, TimePoint now);
  // After a link's turn or a task, which has ended at `now`. Both return the current time.
  [[nodiscard]] TimePoint flush_output_if_due(TimePoint now);
  TimePoint flush_output();
  void flush_all_output();
  void flush_oldest_output();
  [[nodiscard]] Shard* choose_foreign_transmitter(Shard& owner);
  void assist_delayed_shards(TimePoint now);
  // Runs application code, and counts it for the standby thread.
  template <typename Function>
  void run_handler(Function&& function);

  static inline constinit thread_local Shard* current_shard = nullptr;
  // While this thread handles that shard's I/O events.
  static inline constinit thread_local const Shard* polled_shard = nullptr;

  // These change at most a few times in a round, and other shards read them.
  const std::size_t index_;
  const bool has_siblings_;
  const Handlers& handlers_;
  const MessengerConfig& config_;
  const session::PeerSettings& peer_settings_;
  std::atomic<bool> is_standby_active_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> skips_ticks_ = false;
  std::atomic<bool> has_ended_holds_ = false;  // Changes only under mutex_.
  std::atomic<std::uint64_t> dispatch_phase_ = 0;
  std::atomic<TimePoint> flushed_at_{};  // Or the start of the dispatch phase, if that is later.
  std::atomic<std::uint64_t> stalled_serial_ = 0;
  std::atomic<TimePoint> stalled_since_{};
  std::atomic<TimePoint> last_pause_end_{};
  std::atomic<TimePoint> last_cpu_shortage_end_{};
  std::atomic<TimePoint> last_tick_at_ = Clock::now();
  std::atomic<TimePoint> next_wakeup_at_ = TimePoint::max();  // The first key of timed_wakeups_.

  // Owned by the dispatch thread.
  alignas(64) std::atomic<std::uint64_t> handler_serial_ =
      0;                                // Odd while a handler runs. The standby thread reads it.
  std::uint64_t collected_serial_ = 0;  // Its value at the last collect_work.
  bool is_batching_ = false;
  std::size_t round_work_ = 0;             // For TransmitQueue::flush_links.
  std::uint32_t direct_update_count_ = 0;  // In this round.
  FlushLimiter flush_limiter_;
  TurnAllocator turn_allocator_;
  Links dispatching_;
  RingQueue<std::shared_ptr<PeerLink>> backlogged_;  // In the order of their next turns.
  Links own_ready_;                                  // Like ready_, for the links that this thread queues.
  // The turns of clients, once two tenants have had one. Until then, they are ordered like those of daemons.
  flow::TenantTurnQueue<std::shared_ptr<PeerLink>> tenant_turns_;
  const flow::Tenant* first_tenant_ = nullptr;
  bool has_several_tenants_ = false;
  std::vector<TaskKey> due_tasks_;
  ReleaseBatch releases_;
  // Those that may have unsent output of this thread, and when it checks that no handler delays them.
  std::vector<Shard*> assisted_shards_;
  TimePoint assist_at_ = TimePoint::max();

  // Owned by the polling thread.
  bool has_unfinished_io_ = false;
  std::size_t bulk_read_index_ = 0;
  std::vector<epoll_event> bulk_events_;  // Those that have more input.
  TimePoint bulk_reads_ended_at_;
  TimePoint last_poll_at_;

  Mutex mutex_;
  Links ready_ ABSL_GUARDED_BY(mutex_);
  Links woken_ ABSL_GUARDED_BY(mutex_);
  std::multimap<TimePoint, std::shared_ptr<PeerLink>> timed_wakeups_ ABSL_GUARDED_BY(mutex_);
  session::Holds ended_holds_ ABSL_GUARDED_BY(mutex_);
  LinkConnections retired_ ABSL_GUARDED_BY(mutex_);
  TaskQueue tasks_ ABSL_GUARDED_BY(mutex_);
  // The minimum while the dispatch thread is awake.
  TimePoint sleep_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
  std::condition_variable_any dispatch_condition_;  // Only with separate_handler_thread.

  TransmitQueue transmit_queue_;
  CallGroupScheduler call_groups_{*this};
  LinkTable link_table_;
  session::ProbeTimers probe_timers_;
  transport::ClosingConnections closing_connections_;
  transport::Poller poller_;  // Only the polling thread waits on it.
};

}  // namespace seqlink::detail
