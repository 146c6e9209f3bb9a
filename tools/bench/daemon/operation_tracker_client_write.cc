// The primary's part of a client_write, on four consecutive channels: the client's request, its replication,
// the replicas' replies and the client's reply. Handlers wait for queue space by deferring their delivery,
// and the primary confirms a request only when its replicas have answered.
#include <algorithm>
#include <bit>
#include <set>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

void OperationTracker::replicate_write(std::uint32_t client_index, const check::Stamp& stamp,
                                       Delivery& delivery) {
  const auto group = std::make_shared<Group>();
  group->header = std::bit_cast<LoadHeader>(stamp.application_data);
  group->header.kind = LoadHeader::Kind::replica_request;
  group->payload = {delivery.message.payload, stamp.payload_checksum};
  group->channel = delivery.message.channel + 1;
  std::unique_lock lock(links_[client_index].mutex);
  const ClientRequest& request = group->client_request.emplace(
      ClientRequest{delivery.defer_confirmation(), stamp, client_index, links_[client_index].handle});
  lock.unlock();

  const std::uint32_t replica_count = context_.workload.traffic[group->header.stream_index].replica_count;
  PeerIndexes replica_indexes;
  for (const bool should_avoid_peers : {true, false}) {
    while (replica_indexes.size() < replica_count &&
           draw_replica(request, replica_indexes, should_avoid_peers)) {
    }
  }
  // This daemon can have fewer peers than `replicas`.
  if (replica_indexes.size() < replica_count || !start_group(group, replica_indexes))
    answer_client(*group, /*has_succeeded=*/false, /*is_retried=*/false);
}

// Draws uniformly among the other peers.
bool OperationTracker::draw_replica(const ClientRequest& request, PeerIndexes& replica_indexes,
                                    bool should_avoid_peers) {
  constexpr std::size_t kMaxDrawCount = 32;  // Then it scans the peers in order.
  const auto header = std::bit_cast<LoadHeader>(request.stamp.application_data);
  const TrafficSpec& traffic = context_.workload.traffic[header.stream_index];
  const TimePoint now = Clock::now();
  Random random(
      context_.workload.seed, SeedDomain::peer_ranks,
      {context_.arguments.daemon_index, request.client_index, header.request_id, replica_indexes.size()});
  std::uint32_t index = 0;
  for (std::size_t count = 0; count < kMaxDrawCount + links_.size(); ++count) {
    index =
        count < kMaxDrawCount ? random.draw_index(links_.size()) : (index + 1) % context_.get_peer_count();
    if (std::ranges::count(replica_indexes, index) > 0 ||
        (should_avoid_peers && is_avoided(index, traffic, traffic.channel + 1, now)))
      continue;
    replica_indexes.push_back(index);
    return true;
  }
  return false;
}

void OperationTracker::answer_client(const Group& group, bool has_succeeded, bool is_retried) {
  const auto& [confirmation, stamp, client_index, client_handle] = *group.client_request;
  auto header = std::bit_cast<LoadHeader>(stamp.application_data);
  header.is_retried = is_retried;
  header.has_unhealthy_replica = group.has_unhealthy_peer;
  header.kind = has_succeeded ? LoadHeader::Kind::reply : LoadHeader::Kind::failure_reply;
  Link& link = links_[client_index];
  if (const std::lock_guard lock(link.mutex);
      link.handle == client_handle &&
      !send_call_reply(client_index, header, group.channel + 2, stamp, confirmation)) {
    if (confirmation.is_call()) {
      confirmation.reject(ErrorCode::unavailable);
    } else {
      get_queues(link, header.stream_index)
          .replies.push_back(header);  // A writable event follows unavailable.
    }
  }
  confirmation.confirm();
}

void OperationTracker::record_replica_waits(TimePoint now) {
  constexpr Duration kMinRecordedWait = std::chrono::seconds(1);
  for (std::uint32_t replica_index = 0; replica_index < links_.size(); ++replica_index) {
    Link& link = links_[replica_index];
    const std::lock_guard lock(link.mutex);
    std::set<std::uint32_t> client_indexes;
    for (const auto& [request_id, group] : link.groups) {
      if (now - group->start_time < kMinRecordedWait) break;
      const std::optional<ClientRequest>& request = group->client_request;
      if (group->has_ended || !request || !client_indexes.insert(request->client_index).second) continue;
      context_.recorder->record_replica_wait(context_.get_peer_daemon_index(request->client_index),
                                             context_.get_peer_daemon_index(replica_index), group->start_time,
                                             now);
    }
  }
}

void OperationTracker::cancel_replica_calls(std::uint32_t replica_index) {
  const auto can_reply = [&](const Call& call) {
    return call.is_outstanding && !context_.get_peer_slot(call.peer_index).is_dead;
  };
  const std::lock_guard lock(links_[replica_index].mutex);
  for (const auto& [request_id, group] : links_[replica_index].groups) {
    const std::lock_guard group_lock(group->mutex);
    if (group->client_request && std::ranges::none_of(group->calls, can_reply)) group->handle.cancel();
  }
}

}  // namespace seqlink::bench
