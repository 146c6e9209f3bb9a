// Production Peers on the virtual network, in processes whose CPU time is limited. The random runs have
// faults and infinitely fast processes. This one has only scripted faults, and measures goodput and waits.
//
// Each process runs rounds as the messenger's loop does: it reads every record, gives each peer's handlers a
// time slice, and starts the operations that are due. Busy processes share the cores evenly. A message costs
// about 20 times as much as in the programs, so that a run takes few steps.
#pragma once

#include "simulation/session/network.h"

namespace seqlink::session::simulation {

enum class LoadPattern : std::uint8_t {
  echo,               // The handler answers a plain message on the same channel.
  client_write,       // The primary calls two replicas, and replies once both have. Uses four channels.
  worker_call,        // A worker replies to the call.
  worker_message,     // A worker confirms a plain message, and nothing answers it.
  handler_call,       // The handler replies to the call.
  handler_message,    // The handler confirms a plain message, and nothing answers it.
  forwarded_message,  // The same, but a handler first passes it to daemon 0, and confirms it at once.
};

enum class WorkerKind { fifo, tenant_round_robin, parallel, group_commit };

struct LoadOptions {
  std::size_t daemon_count = 2;
  std::vector<std::string> client_names{};  // One process for each, after the daemons. Names may repeat.
  std::size_t core_count = 1000;
  Duration record_cost = 40us;  // To write one, and to read one.
  Duration handler_cost = 40us;
  WorkerKind worker_kind = WorkerKind::fifo;
  Duration worker_time = 1ms;          // For a request, or for a group commit.
  std::size_t worker_count = 1;        // Of those that share a queue.
  std::size_t min_group_size = 1;      // A group commit waits for this many requests.
  int worker_time_range_percent = 50;  // Of a parallel worker's worker_time.
  std::size_t limit_bytes = MessengerConfig().inbox_limit_bytes;
  Duration target_queueing_delay = MessengerConfig().target_queueing_delay;
  // Reads and writes continue between the turns of slow handlers, and links get turns in the order of their
  // events.
  bool has_standby_thread = false;
  // The same, but a flow::TenantTurnQueue orders the turns of clients, as on a shard with several tenants.
  bool has_tenant_turns = false;
  std::size_t first_unlimited_index = SIZE_MAX;  // From this process on, target_queueing_delay is 0.
};

// Operations from one process. One that the library refuses is dropped, except in a closed loop. An
// operation without an answer completes at its confirmation by the receiver.
struct LoadSource {
  std::size_t process_index = 0;
  std::size_t stream_index = 0;  // Of the results.
  LoadPattern pattern = LoadPattern::echo;
  double operations_per_second = 0;
  std::size_t concurrency = 0;  // Of a closed loop.
  std::size_t payload_bytes = 4096;
  Channel channel = 0;
  std::optional<std::size_t> target_index{};  // Otherwise any other daemon.
  std::size_t operation_count = SIZE_MAX;     // A closed loop ends once this many are accepted.
  std::size_t reply_bytes = 0;            // Of a worker_call. A deferred reply pauses the request's channel.
  Duration added_handler_cost{};          // For the request.
  std::optional<Duration> worker_time{};  // Of a parallel worker, in place of the options' worker.
  // An open loop queues its refused operations, and drops new ones while target_index is overloaded.
  bool queues_until_overloaded = false;
  bool is_waiting = false;  // It sends plain messages as send_wait does. An open loop then drops nothing.
};

struct LoadResults {
  // Of the operations that were scheduled from `start_time` on.
  [[nodiscard]] Duration get_wait_percentile(double percent, TimePoint start_time = {}) const;

  std::vector<Duration> waits;             // Of the completed operations, from their scheduled times.
  std::vector<TimePoint> scheduled_times;  // One for each wait.
  std::size_t refused_count = 0;
  std::size_t blocked_count = 0;   // The attempts after which a waiting source had to wait.
  std::size_t rejected_count = 0;  // By a tenant's limit. A closed loop does not replace such a call.
  std::set<std::pair<std::size_t, std::string>> served_sessions;
};

class LoadProcess;

class LoadCluster {
 public:
  // Connects all daemons with each other, and each client with every daemon.
  LoadCluster(std::uint64_t seed, LoadOptions options);
  LoadCluster(const LoadCluster&) = delete;
  LoadCluster& operator=(const LoadCluster&) = delete;
  ~LoadCluster();

  void add_source(const LoadSource& source);
  void remove_sources();
  void run_for(Duration duration) { scheduler_.run_for(duration); }
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  // Only its loop stops. Its open-loop sources keep sending if they have threads.
  void pause_loop(std::size_t process_index, Duration duration);
  // The process still reads and ticks, as the messenger's standby thread does.
  void block_handlers(std::size_t process_index, Duration duration);
  void set_handler_cost(std::size_t process_index, Duration cost);
  void set_round_trip_time(Duration time) { network_.set_added_latency(time / 2); }
  // Each round of that loop waits this long for a CPU, however little work it has.
  void set_scheduling_delay(std::size_t process_index, Duration delay);
  void set_worker_time(Duration time) { options_.worker_time = time; }
  // Precondition: no request is queued, or more will arrive.
  void start_group_commits(std::size_t min_group_size, Duration commit_time) {
    options_.worker_kind = WorkerKind::group_commit;
    options_.min_group_size = min_group_size;
    options_.worker_time = commit_time;
  }
  // No worker of any process finishes a request for `duration`.
  void block_workers(Duration duration) { workers_blocked_until_ = scheduler_.get_time() + duration; }
  // These two also end the client's sources. A kill closes its connections, and not its sessions.
  void close_client_sessions(std::size_t process_index);
  void kill_client(std::size_t process_index);
  void set_tenant_limits(std::size_t process_index, TenantLimitTable table);
  // No worker finishes a request of that tenant.
  // Each waits for a peer with `stall_time`, unless that is 0.
  void hang_requests(std::string tenant_name, Duration stall_time = {}) {
    hung_tenant_name_ = std::move(tenant_name);
    hung_stall_time_ = stall_time;
  }
  // The process's sources run on threads of their own, which wait for no CPU.
  void enable_sender_threads(std::size_t process_index);

  // Since the previous call.
  [[nodiscard]] LoadResults take_results(std::size_t stream_index = 0) {
    return std::exchange(results_[stream_index], {});
  }
  [[nodiscard]] std::size_t count_accepted_operations() const { return accepted_count_; }
  [[nodiscard]] std::size_t count_unfinished_operations() const { return unfinished_count_; }
  // The highest of any process's send queues or inboxes.
  [[nodiscard]] std::size_t get_peak_bytes() const;
  [[nodiscard]] TenantStatus get_tenant_status(std::size_t process_index,
                                               const std::string& tenant_name) const;
  [[nodiscard]] std::size_t get_record_count() const { return network_.get_record_count(); }

 private:
  friend class LoadLink;
  friend class LoadProcess;

  LoadOptions options_;
  const Options network_options_{.latency = 100us, .socket_buffer_bytes = SIZE_MAX};
  Scheduler scheduler_;
  Network network_{scheduler_, network_options_};
  std::vector<std::unique_ptr<LoadProcess>> processes_;
  std::map<std::size_t, LoadResults> results_;
  std::string hung_tenant_name_;
  Duration hung_stall_time_{};
  TimePoint workers_blocked_until_;
  std::set<std::string> ended_tenant_names_;  // A client of each was killed, or has closed its sessions.
  std::size_t busy_process_count_ = 0;
  std::size_t accepted_count_ = 0;
  std::size_t unfinished_count_ = 0;
};

}  // namespace seqlink::session::simulation
