// The work of a shard's dispatch thread: handlers, tasks, and the flushes of their output.
#include <algorithm>

#include "messenger/event_dispatch.h"
#include "messenger/peer_link.h"
#include "messenger/shard.h"

namespace seqlink::detail {
namespace {

constexpr std::uint32_t kMaxConsecutiveSlices = 16;
// A round is batched if it has this many links and tasks, or follows a round that had this many handlers or
// has left output.
constexpr std::size_t kMinBatchedTurnCount = 8;
constexpr std::uint64_t kMinBatchedHandlerCount = 32;

}  // namespace

template <typename Function>
void Shard::run_handler(Function&& function) {
  const std::uint64_t serial = handler_serial_.load(std::memory_order_relaxed);
  handler_serial_.store(serial + 1, std::memory_order_relaxed);
  function();
  handler_serial_.store(serial + 2, std::memory_order_relaxed);
}

void Shard::collect_work(TimePoint now) {
  dispatching_.swap(own_ready_);
  std::ranges::move(ready_, std::back_inserter(dispatching_));
  ready_.clear();
  tasks_.visit_due_tasks(now, [&](TaskKey key) { due_tasks_.push_back(key); });
  const std::uint64_t serial = handler_serial_.load(std::memory_order_relaxed);
  const std::uint64_t handler_count = (serial - std::exchange(collected_serial_, serial)) / 2;
  is_batching_ = dispatching_.size() + backlogged_.size() + due_tasks_.size() >= kMinBatchedTurnCount ||
                 handler_count >= kMinBatchedHandlerCount || flush_limiter_.has_backlog();
  round_work_ = 0;
  direct_update_count_ = 0;
}

void Shard::dispatch_events(TimePoint now, StallTimer* stall_timer) {
  if (now >= assist_at_) assist_delayed_shards(now);
  if (!has_collected_work()) {
    if (transmit_queue_.has_links()) transmit_queue_.transmit_next_link();
    return;
  }
  flushed_at_.store(now, std::memory_order_relaxed);
  ++dispatch_phase_;
  if (stall_timer != nullptr) stall_timer->begin_phase(now);
  if (!releases_.empty()) run_handler([&] { releases_.run_callbacks(); });
  bool has_old_backlog = !backlogged_.empty();
  const bool has_old_tenant_turns = !tenant_turns_.is_empty();
  for (std::shared_ptr<PeerLink>& link : dispatching_) {
    if (try_queue_tenant_turn(link, Turn::regular)) continue;
    turn_allocator_.record_regular_turn();
    now = dispatch_turn(std::move(link), Turn::regular, now);
  }
  dispatching_.clear();
  if (!tenant_turns_.is_empty()) now = dispatch_tenant_turns(now, has_old_tenant_turns);
  const TimePoint tasks_started_at = now;
  for (const TaskKey key : due_tasks_) {
    // An earlier handler or task of this phase may have cancelled it.
    if (Task task = take_task(key); task && !is_stopping_) run_handler(task);
    now = flush_output_if_due(Clock::now());
  }
  due_tasks_.clear();
  turn_allocator_.record_task_time(now - tasks_started_at);
  // A backlog that has begun in this round has had its slice.
  for (const TimePoint deadline = turn_allocator_.get_backlog_deadline(now);
       !backlogged_.empty() && (std::exchange(has_old_backlog, false) || now < deadline) && !is_stopping_;)
    now = dispatch_turn(backlogged_.pop_front(), Turn::backlog, now);
  turn_allocator_.end_round(now);
  flush_oldest_output();
  ++dispatch_phase_;
  if (stall_timer != nullptr) stall_timer->end_phase();
}

bool Shard::try_queue_tenant_turn(std::shared_ptr<PeerLink>& link, Turn turn) {
  const flow::TenantShare share = link->get_tenant_share();
  if (share.tenant == nullptr) return false;
  if (first_tenant_ == nullptr) first_tenant_ = share.tenant;
  has_several_tenants_ |= share.tenant != first_tenant_;
  if (!has_several_tenants_) return false;
  tenant_turns_.push_turn(share, {std::move(link), turn == Turn::backlog});
  return true;
}

TimePoint Shard::dispatch_tenant_turns(TimePoint now, bool follows_remaining_turns) {
  const TimePoint deadline = turn_allocator_.get_tenant_deadline(now, follows_remaining_turns);
  do {
    tenant_turns_.run_next_turn([&](auto turn) {
      const TimePoint started_at = now;
      turn_allocator_.record_regular_turn();
      now = dispatch_turn(std::move(turn.session), turn.is_backlog ? Turn::backlog : Turn::regular, now);
      return now - started_at;
    });
  } while (!tenant_turns_.is_empty() && now < deadline && !is_stopping_);
  return now;
}

// A link gets one time slice for each multiple of the lowest weight in its channel's weight. What the
// handlers of a full slice have sent leaves at its end.
TimePoint Shard::dispatch_turn(std::shared_ptr<PeerLink> link, Turn turn, TimePoint now) {
  const TimePoint started_at = now;
  const bool is_short = turn == Turn::regular && (!backlogged_.empty() || tenant_turns_.has_backlog());
  const Duration slice = is_short ? TurnAllocator::kShortTimeSlice : TurnAllocator::kTimeSlice;
  TimePoint slice_end = started_at + slice;
  std::uint32_t event_count = 0;
  std::uint32_t slice_count = 0;
  bool is_turn_over = false;
  bool needs_backlog_turn = false;
  while (auto event = link->take_event(turn, is_turn_over || is_stopping_, needs_backlog_turn)) {
    const Channel channel = event->message.channel;
    run_handler([&] { dispatch_event(handlers_, *event); });
    now = Clock::now();
    ++event_count;
    if (now < slice_end || (is_short && event_count < TurnAllocator::kMinShortTurnEventCount)) continue;
    if (!is_short) now = flush_output();
    slice_end = now + slice;
    const std::uint32_t relative_weight =
        config_.channel_weights[channel] / std::ranges::min(config_.channel_weights);
    is_turn_over = ++slice_count >= std::min(relative_weight, kMaxConsecutiveSlices);
  }
  if (needs_backlog_turn && !try_queue_tenant_turn(link, Turn::backlog)) {
    backlogged_.push_back(std::move(link));
    if (turn == Turn::regular) turn_allocator_.record_new_backlog(now - started_at);
  }
  return flush_output_if_due(now);
}

TimePoint Shard::flush_output_if_due(TimePoint now) {
  const bool can_wait = is_batching_ && now - flushed_at_.load(std::memory_order_relaxed) < kMaxFlushDelay;
  return can_wait ? now : flush_output();
}

// A link that is queued during the flush waits for the next one, and collects more messages meanwhile.
void Shard::flush_all_output() {
  flush_limiter_.clear_backlog();
  transmit_queue_.flush_links(round_work_, transmit_queue_.get_link_count());
}

// I/O threads send while this thread reads, so with them no link needs to wait.
void Shard::flush_oldest_output() {
  const std::size_t queued_count = transmit_queue_.get_link_count();
  if (queued_count <= FlushLimiter::kMinLinkCount || transmit_queue_.can_start_threads())
    return flush_all_output();
  const TimePoint round_start = flushed_at_.load(std::memory_order_relaxed);
  transmit_queue_.flush_links(round_work_,
                              flush_limiter_.choose_link_count(queued_count, round_start, Clock::now()));
  flush_limiter_.record_flush(Clock::now());
}

TimePoint Shard::flush_output() {
  flush_all_output();
  const TimePoint now = Clock::now();
  flushed_at_.store(now, std::memory_order_relaxed);
  return now;
}

Shard* Shard::choose_foreign_transmitter(Shard& owner) {
  if (&owner.handlers_ != &handlers_) return nullptr;  // It belongs to another messenger.
  if (!is_batching_ || &owner.peer_settings_ != &peer_settings_) return this;
  if (std::ranges::find(assisted_shards_, &owner) == assisted_shards_.end()) {
    assisted_shards_.push_back(&owner);
    assist_at_ = std::min(assist_at_, flushed_at_.load(std::memory_order_relaxed) + kMaxFlushDelay);
  }
  return &owner;
}

// A handler that blocks on another shard must not delay this shard's messages until a standby thread starts.
void Shard::assist_delayed_shards(TimePoint now) {
  std::erase_if(assisted_shards_, [&](Shard* shard) {
    TransmitQueue& queue = shard->transmit_queue_;
    if (shard->is_flush_delayed(2 * kMaxFlushDelay)) queue.flush_links(round_work_);
    return !queue.has_links();
  });
  assist_at_ = assisted_shards_.empty() ? TimePoint::max() : now + kMaxFlushDelay;
}

void Shard::finish_sessions() {
  is_batching_ = false;
  const Links links = link_table_.list_links();
  for (const auto& link : links) link->change_identity(std::nullopt, ResetReason::shutdown);
  destroy_ended_holds();
  for (const auto& link : links) {
    bool needs_backlog_turn = false;
    while (auto event = link->take_event(Turn::backlog, false, needs_backlog_turn))
      run_handler([&] { dispatch_event(handlers_, *event); });
  }
  run_handler([&] { call_groups_.finish_groups(); });
}

void Shard::mark_finished() {
  const MutexLock lock(mutex_);
  is_finished_ = true;
  poller_.wake_waiter();
}

}  // namespace seqlink::detail
