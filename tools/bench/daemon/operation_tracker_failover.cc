// Moves the requests of `failover` streams away from an unresponsive peer, or one whose session was reset.
#include <algorithm>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

bool OperationTracker::is_avoided(std::uint32_t peer_index, const TrafficSpec& traffic, TimePoint now) const {
  constexpr Duration kAvoidanceDelay = std::chrono::seconds(2);
  const Link& link = links_[peer_index];
  return traffic.has_failover ? link.is_unresponsive()
                              : link.unresponsive_since.load() <= now - kAvoidanceDelay;
}

bool OperationTracker::can_fail_over(std::uint16_t stream_index) const {
  return context_.workload.traffic[stream_index].has_failover && context_.get_phase() < Phase::closing;
}

bool OperationTracker::try_acquire_retry(std::uint32_t peer_index, std::uint16_t stream_index) {
  return can_fail_over(stream_index) &&
         (links_[peer_index].is_unresponsive() || retry_budget_.try_acquire_retry());
}

std::optional<std::uint32_t> OperationTracker::claim_replacement_peer(Operation& operation) {
  const std::lock_guard lock(failover_mutex_);
  for (std::size_t count = 0; count < operation.candidate_peer_indexes.size(); ++count) {
    const std::uint32_t index =
        operation.candidate_peer_indexes[failover_cursor_++ % operation.candidate_peer_indexes.size()];
    if (links_[index].is_unresponsive() || std::ranges::count(operation.peer_indexes, index) > 0 ||
        std::ranges::count(operation.replacement_peer_indexes, index) > 0)
      continue;
    return operation.replacement_peer_indexes.emplace_back(index);
  }
  return std::nullopt;
}

void OperationTracker::fail_over_request(std::uint32_t peer_index,
                                         const std::shared_ptr<Operation>& operation) {
  while (const std::optional<std::uint32_t> index = claim_replacement_peer(*operation)) {
    if (submit_request(*index, operation, /*should_avoid_down_peer=*/true)) return;
  }
  submit_request(peer_index, operation, /*should_avoid_down_peer=*/false);
}

void OperationTracker::set_peer_unresponsive(std::uint32_t peer_index, bool is_unresponsive) {
  Link& link = links_[peer_index];
  std::vector<std::shared_ptr<Operation>> operations;
  {
    const std::lock_guard lock(link.mutex);
    if (link.is_unresponsive() == is_unresponsive) return;
    link.unresponsive_since = is_unresponsive ? Clock::now() : TimePoint::max();
    if (!is_unresponsive) return;
    ++verdict_count_;
    const auto take_operation = [&](const std::shared_ptr<Operation>& operation) {
      if (!can_fail_over(operation->stream_index)) return false;
      operation->is_retried = true;
      operations.push_back(operation);
      return true;
    };
    std::erase_if(link.unanswered_requests, [&](const auto& entry) { return take_operation(entry.second); });
    for (StreamQueues& queues : link.queues) queues.requests.remove_if(take_operation);
  }
  for (const auto& operation : operations) fail_over_request(peer_index, operation);
  fail_over_replica_calls(peer_index);
}

}  // namespace seqlink::bench
