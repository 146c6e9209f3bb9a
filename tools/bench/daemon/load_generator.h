// Starts the operations of the streams that this daemon is a source of.
//
// The load is divided among workers. With no sender threads there is one, which runs as a task of the
// dispatch thread. Otherwise each sender thread is a worker. A worker wakes only when an operation is due.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "bench/daemon/operation_tracker.h"
#include "bench/workload/traffic_plan.h"

namespace seqlink::bench {

class LoadGenerator {
 public:
  LoadGenerator(const DaemonContext& context, Transport& transport, OperationTracker& tracker);

  // Starts the operations scheduled from `time` on. Precondition: the run's start time is known.
  void start_workers(Duration time);
  // Whether every scheduled operation has been started.
  [[nodiscard]] bool is_finished() const { return unfinished_worker_count_ == 0; }
  // No further operation starts, and none counts as refused. Any thread.
  void cancel_schedule() { is_schedule_cancelled_ = true; }
  void stop_sender_threads();
  // Refuses the operations that were never started. Precondition: no worker runs.
  void refuse_remaining_operations();

 private:
  struct Stream {
    std::uint16_t index;
    const TrafficSpec& traffic;
    SourcePlan plan;
    WeightedSampler peer_sampler;
    PayloadPool payloads;
    std::size_t queue_capacity;
  };

  // One worker's share of a stream.
  struct Share {
    Share(const Stream& shared_stream, Random generator) : stream(shared_stream), random(generator) {}

    const Stream& stream;
    std::mutex random_mutex;  // In a closed loop, every dispatch thread draws operations.
    Random random;
    Duration next_time = Duration::max();            // The next arrival, or the start of a closed loop.
    std::atomic<std::uint32_t> idle_slot_count = 0;  // Closed loop: operations that may be started.
    std::function<void()> on_finished;
    // Open loop, as of the last batch.
    Duration lag{};
    int batch_size = 0;
    bool is_behind = false;
  };

  struct Worker {
    std::deque<Share> shares;
    std::mutex mutex;
    std::condition_variable_any condition;
    bool has_idle_slot = false;  // Guarded by `mutex`.
    std::jthread thread;
  };

  void add_share(Worker& worker, std::uint32_t worker_index, const Stream& stream, Duration time);
  // Returns when to call it again, or Duration::max().
  Duration start_due_operations(Worker& worker);
  void fill_idle_slots(Share& share, Duration now);
  std::shared_ptr<Operation> draw_operation(Share& share, Duration scheduled_time, Duration now);
  void advance_arrival(Share& share);
  void run_task();
  void run_sender_thread(Worker& worker, const std::stop_token& stop_token);

  const DaemonContext& context_;
  Transport& transport_;
  OperationTracker& tracker_;
  std::vector<Stream> streams_;
  std::atomic<std::size_t> unfinished_worker_count_;
  std::atomic<bool> is_schedule_cancelled_ = false;
  std::deque<Worker> workers_;
};

}  // namespace seqlink::bench
