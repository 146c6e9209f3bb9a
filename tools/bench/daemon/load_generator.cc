#include "bench/daemon/load_generator.h"

#include <algorithm>
#include <cmath>

namespace seqlink::bench {
namespace {

// A worker that has fallen behind returns to its event loop after this many operations of each stream.
constexpr int kBatchSize = 512;
constexpr int kMaxBatchSize = 32 * kBatchSize;  // While it keeps falling behind.
constexpr int kMaxPeerDrawCount = 32;

}  // namespace

LoadGenerator::LoadGenerator(const DaemonContext& context, Transport& transport, OperationTracker& tracker)
    : context_(context), transport_(transport), tracker_(tracker) {
  const Workload& workload = context.workload;
  const std::uint32_t daemon_index = context.arguments.daemon_index;
  for (std::uint32_t index = 0; index < workload.traffic.size(); ++index) {
    std::optional<SourcePlan> plan =
        TrafficPlan(workload, context.topology, index).get_source_plan(daemon_index);
    if (!plan) continue;
    const TrafficSpec& traffic = workload.traffic[index];
    // A closed loop bounds itself, and is never refused.
    const std::size_t queue_capacity =
        traffic.concurrency > 0 ? SIZE_MAX
                                : std::max<std::size_t>(1, std::llround(plan->operations_per_second));
    WeightedSampler peer_sampler(make_zipf_weights(plan->ranked_peer_indexes.size(), traffic.peer_skew));
    streams_.push_back(
        {static_cast<std::uint16_t>(index), traffic, std::move(*plan), std::move(peer_sampler),
         PayloadPool(traffic.sizes, Random(workload.seed, SeedDomain::payloads, {daemon_index, index})),
         queue_capacity});
  }
  if (!streams_.empty()) workers_.resize(std::max(1U, workload.application.sender_thread_count));
  unfinished_worker_count_ = workers_.size();
}

void LoadGenerator::start_workers(Duration time) {
  for (std::uint32_t worker_index = 0; worker_index < workers_.size(); ++worker_index) {
    Worker& worker = workers_[worker_index];
    for (const Stream& stream : streams_) add_share(worker, worker_index, stream, time);
    if (context_.workload.application.sender_thread_count == 0) {
      transport_.schedule_task({}, [this] { run_task(); });
    } else {
      worker.thread =
          std::jthread([this, &worker](const std::stop_token& token) { run_sender_thread(worker, token); });
    }
  }
}

void LoadGenerator::add_share(Worker& worker, std::uint32_t worker_index, const Stream& stream,
                              Duration time) {
  Share& share = worker.shares.emplace_back(
      stream, Random(context_.workload.seed, SeedDomain::arrivals,
                     {context_.arguments.daemon_index, stream.index, worker_index}));
  share.next_time = std::max(time, stream.traffic.start_time);
  if (stream.traffic.concurrency == 0) return advance_arrival(share);

  const auto worker_count = static_cast<std::uint32_t>(workers_.size());
  share.idle_slot_count = (stream.traffic.concurrency + worker_index) / worker_count;
  share.on_finished = [this, &worker, &share] {
    ++share.idle_slot_count;
    if (context_.workload.application.sender_thread_count == 0)
      return fill_idle_slots(share, context_.get_run_time());
    const std::lock_guard lock(worker.mutex);
    worker.has_idle_slot = true;
    worker.condition.notify_one();
  };
}

void LoadGenerator::advance_arrival(Share& share) {
  const double rate = share.stream.plan.operations_per_second / static_cast<double>(workers_.size());
  share.next_time = draw_next_arrival(share.stream.traffic, rate, share.next_time, share.random);
}

std::shared_ptr<Operation> LoadGenerator::draw_operation(Share& share, Duration scheduled_time,
                                                         Duration now) {
  const Stream& stream = share.stream;
  auto operation = std::make_shared<Operation>();
  operation->stream_index = stream.index;
  operation->scheduled_time = scheduled_time;
  operation->payload = &stream.payloads.draw_payload(share.random);
  operation->candidate_peer_indexes = stream.plan.ranked_peer_indexes;

  const TimePoint current_time = context_.get_start_time() + now;
  auto& peers = operation->peer_indexes;
  const auto add_peer = [&](std::uint32_t peer_index, bool should_avoid_down_peer) {
    if (peers.size() == stream.traffic.fanout || std::ranges::count(peers, peer_index) > 0) return;
    if (should_avoid_down_peer &&
        tracker_.is_avoided(peer_index, stream.traffic, stream.traffic.channel, current_time))
      return;
    peers.push_back(peer_index);
  };
  for (std::uint32_t count = 0;
       count < kMaxPeerDrawCount * stream.traffic.fanout && peers.size() < stream.traffic.fanout; ++count) {
    add_peer(stream.plan.ranked_peer_indexes[stream.peer_sampler.draw_index(share.random)], true);
  }
  // With a steep skew or many peers down, the draws may not suffice. Down peers are the last choice.
  for (const bool should_avoid_down_peer : {true, false}) {
    if (peers.size() == stream.traffic.fanout) break;
    for (const std::uint32_t peer_index : stream.plan.ranked_peer_indexes)
      add_peer(peer_index, should_avoid_down_peer);
  }
  return operation;
}

void LoadGenerator::fill_idle_slots(Share& share, Duration now) {
  if (is_schedule_cancelled_ || now < share.stream.traffic.start_time ||
      now >= share.stream.traffic.stop_time)
    return;
  for (std::uint32_t count = share.idle_slot_count.exchange(0); count > 0; --count) {
    std::unique_lock lock(share.random_mutex);
    const std::shared_ptr<Operation> operation = draw_operation(share, now, now);
    lock.unlock();
    operation->on_finished = &share.on_finished;
    tracker_.start_operation(operation, share.stream.queue_capacity);
  }
}

Duration LoadGenerator::start_due_operations(Worker& worker) {
  if (is_schedule_cancelled_) return Duration::max();
  const Duration now = context_.get_run_time();
  Duration next_time = Duration::max();
  for (Share& share : worker.shares) {
    const TrafficSpec& traffic = share.stream.traffic;
    if (traffic.concurrency > 0) {
      fill_idle_slots(share, now);
      if (now >= traffic.start_time)
        share.next_time = now < traffic.stop_time ? traffic.stop_time : Duration::max();
    } else {
      // With a fixed batch, a saturated loop would offer less than the workload's rate, and keep the rest in
      // a queue of which the library knows nothing.
      const Duration lag = now - share.next_time;
      const Duration previous_lag = std::exchange(share.lag, lag);
      share.batch_size = !share.is_behind     ? kBatchSize
                         : lag > previous_lag ? std::min(2 * share.batch_size, kMaxBatchSize)
                                              : share.batch_size;
      // A refused operation is cheap. If it counted, the admitted ones would wait here for several rounds.
      for (int count = 0; count < share.batch_size && share.next_time <= now; advance_arrival(share)) {
        const std::shared_ptr<Operation> operation = draw_operation(share, share.next_time, now);
        tracker_.start_operation(operation, share.stream.queue_capacity);
        count += operation->is_finished ? 0 : 1;
      }
      share.is_behind = share.next_time <= now;
    }
    next_time = std::min(next_time, share.next_time);
  }
  if (next_time == Duration::max()) --unfinished_worker_count_;
  return next_time;
}

void LoadGenerator::run_task() {
  const Duration next_time = start_due_operations(workers_.front());
  if (next_time == Duration::max()) return;
  transport_.schedule_task(context_.get_start_time() + next_time, [this] { run_task(); });
}

void LoadGenerator::run_sender_thread(Worker& worker, const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const Duration next_time = start_due_operations(worker);
    if (next_time == Duration::max()) return;
    std::unique_lock lock(worker.mutex);
    const TimePoint deadline = context_.get_start_time() + next_time;
    if (Clock::now() < deadline)
      worker.condition.wait_until(lock, stop_token, deadline, [&] { return worker.has_idle_slot; });
    worker.has_idle_slot = false;
  }
}

void LoadGenerator::stop_sender_threads() {
  for (Worker& worker : workers_) worker.thread = {};
}

void LoadGenerator::refuse_remaining_operations() {
  if (is_schedule_cancelled_) return;
  const Duration now = context_.get_run_time();
  for (Worker& worker : workers_) {
    for (Share& share : worker.shares) {
      if (share.stream.traffic.concurrency > 0) continue;
      for (; share.next_time <= now; advance_arrival(share))
        tracker_.refuse_operation(*draw_operation(share, share.next_time, now));
    }
  }
}

}  // namespace seqlink::bench
