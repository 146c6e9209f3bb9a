// Starts the call groups of a source's operations, and queues those that meet backpressure.
#include <algorithm>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

void OperationTracker::start_group_operation(const std::shared_ptr<Operation>& operation,
                                             std::size_t queue_capacity) {
  std::unique_lock lock(waiting_mutex_, std::defer_lock);
  std::optional<std::uint32_t> peer_index;
  if (has_waiting_operations_) {
    lock.lock();
    peer_index = find_blocking_peer(*operation);
    if (!peer_index) lock.unlock();
  }
  const bool is_behind_others = peer_index.has_value();
  if (!is_behind_others) {
    if (try_start_source_group(operation)) return;
    // The library does not say which target lacks room. An overloaded one is the likeliest.
    const Channel channel = context_.workload.traffic[operation->stream_index].channel;
    peer_index = *std::ranges::max_element(operation->peer_indexes, {}, [&](std::uint32_t index) {
      const std::lock_guard link_lock(links_[index].mutex);
      return sessions_->get_session(index).is_overloaded(channel);
    });
    lock.lock();
  }
  auto& queue = waiting_operations_[{*peer_index, operation->stream_index}];
  {
    const std::lock_guard link_lock(links_[*peer_index].mutex);
    refuse_expired_writes(*peer_index, queue);
    if (queue.size() >= queue_capacity) {
      count_refusal(*peer_index, *operation);
      return refuse_operation(*operation);
    }
  }
  queue.push_back(operation);
  has_waiting_operations_ = true;
  const bool is_first = queue.size() == 1;
  lock.unlock();
  // Another thread may have handled the writable event before the operation was in the queue.
  if (is_first) start_waiting_operations(*peer_index);
}

// A new operation that overtook the waiting ones would take all the room that becomes free.
std::optional<std::uint32_t> OperationTracker::find_blocking_peer(const Operation& operation) const {
  const TrafficSpec& traffic = context_.workload.traffic[operation.stream_index];
  std::uint32_t surplus_count = traffic.fanout - std::min(traffic.fanout, traffic.required_count);
  for (const std::uint32_t index : operation.peer_indexes) {
    if (waiting_operations_.contains({index, operation.stream_index}) && surplus_count-- == 0) return index;
  }
  return std::nullopt;
}

bool OperationTracker::try_start_source_group(const std::shared_ptr<Operation>& operation) {
  const TrafficSpec& traffic = context_.workload.traffic[operation->stream_index];
  const auto group = std::make_shared<Group>();
  group->header = {.kind = traffic.pattern == TrafficPattern::client_write
                               ? LoadHeader::Kind::request
                               : LoadHeader::Kind::replica_request,
                   .stream_index = operation->stream_index,
                   .scheduled_time = operation->scheduled_time};
  group->payload = *operation->payload;
  group->channel = traffic.channel;
  group->operation = operation;
  // After any other error, such as shutting_down, the operation waits too, and is refused in the end.
  return start_group(group, operation->peer_indexes).has_value();
}

// The writable event that follows a refused group can be that of any of its targets.
void OperationTracker::start_waiting_operations(std::uint32_t peer_index) {
  if (!has_waiting_operations_) return;
  const std::lock_guard lock(waiting_mutex_);
  for (auto& [key, queue] : waiting_operations_) {
    if (key.first != peer_index && std::ranges::count(queue.front()->peer_indexes, peer_index) == 0) continue;
    {
      const std::lock_guard link_lock(links_[key.first].mutex);
      refuse_expired_writes(key.first, queue);
    }
    for (; !queue.empty(); queue.pop_front()) {
      replace_avoided_peers(*queue.front());
      if (!try_start_source_group(queue.front())) break;
    }
  }
  std::erase_if(waiting_operations_, [](const auto& entry) { return entry.second.empty(); });
  has_waiting_operations_ = !waiting_operations_.empty();
}

void OperationTracker::replace_avoided_peers(Operation& operation) {
  if (!can_fail_over(operation.stream_index)) return;
  const TrafficSpec& traffic = context_.workload.traffic[operation.stream_index];
  for (std::uint32_t& index : operation.peer_indexes) {
    if (!is_avoided(index, traffic, traffic.channel, Clock::now())) continue;
    const std::optional<std::uint32_t> spare_index = find_spare_peer(
        operation.candidate_peer_indexes, operation.peer_indexes, traffic.channel, /*must_be_prompt=*/false);
    if (!spare_index) continue;
    if (context_.get_peer_slot(index).unhealthy_until.load() >=
        context_.get_start_time() + operation.scheduled_time)
      operation.has_unhealthy_replica = true;
    operation.is_retried = true;
    index = *spare_index;
  }
}

}  // namespace seqlink::bench
