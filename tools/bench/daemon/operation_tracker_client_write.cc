// The primary's and the replicas' part of a client_write, on four consecutive channels: the client's request,
// its replication, the replicas' replies and the client's reply. Handlers wait for queue space by deferring
// their delivery, and the primary confirms a request only when its replicas have answered.
#include <algorithm>
#include <set>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

struct OperationTracker::PendingWrite {
  DeferredConfirmation confirmation;
  LoadHeader header;
  CheckedPayload payload;
  std::uint32_t client_index = 0;
  const check::HandleState* client_handle = nullptr;
  std::uint64_t initial_verdict_count = 0;
  std::atomic<std::uint32_t> unanswered_count = 0;
  std::atomic<bool> has_failed = false;
  std::atomic<bool> is_retried = false;
  std::atomic<bool> has_unhealthy_replica = false;

  std::mutex mutex;                                       // No other lock is taken under it.
  absl::InlinedVector<std::uint32_t, 4> replica_indexes;  // Guarded by `mutex`. Includes replaced ones.
};

void OperationTracker::replicate_write(std::uint32_t client_index, const LoadHeader& header,
                                       std::uint32_t payload_checksum, Delivery& delivery) {
  const std::uint32_t replica_count = context_.workload.traffic[header.stream_index].replica_count;
  const auto write = std::make_shared<PendingWrite>();
  write->confirmation = delivery.defer_confirmation();
  write->header = header;
  write->payload = {delivery.message.payload, payload_checksum};
  write->client_index = client_index;
  write->initial_verdict_count = verdict_count_;
  write->unanswered_count = replica_count;
  {
    const std::lock_guard lock(links_[client_index].mutex);
    write->client_handle = links_[client_index].handle;
  }
  // All are claimed before the first call, whose failover could otherwise take the last candidate.
  absl::InlinedVector<std::optional<std::uint32_t>, 4> replica_indexes(replica_count);
  for (std::optional<std::uint32_t>& index : replica_indexes) {
    index = claim_replica(*write, /*should_avoid_peers=*/true);
    if (!index) index = claim_replica(*write, /*should_avoid_peers=*/false);
  }
  for (const std::optional<std::uint32_t>& index : replica_indexes) {
    if (index) {
      retry_budget_.record_request();
      forward_write(*index, write);
    } else {
      count_replica_result(*write, false);  // This daemon has fewer peers than `replicas`.
    }
  }
}

// Draws uniformly among the peers that have not had the write.
std::optional<std::uint32_t> OperationTracker::claim_replica(PendingWrite& write,
                                                             bool should_avoid_peers) const {
  constexpr std::size_t kMaxDrawCount = 32;  // Then it scans the peers in order.
  const TrafficSpec& traffic = context_.workload.traffic[write.header.stream_index];
  const TimePoint now = Clock::now();
  const std::lock_guard lock(write.mutex);
  Random random(context_.workload.seed, SeedDomain::peer_ranks,
                {context_.arguments.daemon_index, write.client_index, write.header.request_id,
                 write.replica_indexes.size()});
  std::uint32_t index = 0;
  for (std::size_t count = 0; count < kMaxDrawCount + links_.size(); ++count) {
    index =
        count < kMaxDrawCount ? random.draw_index(links_.size()) : (index + 1) % context_.get_peer_count();
    if (std::ranges::count(write.replica_indexes, index) == 0 &&
        !(should_avoid_peers && is_avoided(index, traffic, now)))
      return write.replica_indexes.emplace_back(index);
  }
  return std::nullopt;
}

std::optional<std::uint32_t> OperationTracker::claim_replacement_replica(PendingWrite& write) const {
  if (!can_fail_over(write.header.stream_index)) return std::nullopt;
  const std::optional<std::uint32_t> index = claim_replica(write, /*should_avoid_peers=*/true);
  if (index) write.is_retried = true;
  return index;
}

void OperationTracker::forward_write(std::uint32_t replica_index,
                                     const std::shared_ptr<PendingWrite>& write) {
  for (std::optional<std::uint32_t> index = replica_index; index;) {
    const Expected<void, ErrorCode> result = call_replica(*index, write);
    if (result) {
      // Another dispatch thread may have handled a verdict between the choice of the replica and the call.
      if (links_[*index].is_unresponsive() && verdict_count_ != write->initial_verdict_count)
        fail_over_replica_calls(*index);
      return;
    }
    index = handle_replica_error(*index, *write, result.error());
  }
}

Expected<void, ErrorCode> OperationTracker::call_replica(std::uint32_t replica_index,
                                                         const std::shared_ptr<PendingWrite>& write) {
  Link& link = links_[replica_index];
  CallHandle call = tl::make_unexpected(ErrorCode::session_reset);  // If the link has no session.
  const auto start_call = [&](const Message& message) {
    check::Stamp stamp;
    std::ignore = message.header.copy_to(stamp);
    const std::uint64_t request_id = link.next_request_id++;
    const auto handle_result = [this, replica_index, request_id, handle = link.handle,
                                channel = message.channel, counter = stamp.counter](CallResult& result) {
      if (result) handle_message(replica_index, result->message, false);
      // After a reset, the notice has returned the call.
      if (result.is_never_sent()) {
        if (result.error() != ErrorCode::session_reset)
          context_.recorder->record_withdrawal(handle, channel, counter);
      } else if (!result &&
                 (result.error() == ErrorCode::cancelled || result.error() == ErrorCode::outcome_unknown)) {
        context_.recorder->record_abandonment(handle, channel, counter);
      }
      handle_replica_result(replica_index, request_id, result);
    };
    call = write->confirmation.call_or_defer(sessions_->get_session(replica_index), message, Duration::max(),
                                             handle_result);
    if (call) link.replica_calls.emplace(request_id, ReplicaCall{write, call, Clock::now()});
    return call.has_value();
  };
  LoadHeader header = write->header;
  header.kind = LoadHeader::Kind::replica_request;
  const std::lock_guard lock(link.mutex);
  if (send_stamped(replica_index, header, write->payload,
                   context_.workload.traffic[header.stream_index].channel + 1, start_call))
    return {};
  return tl::make_unexpected(call.error());
}

void OperationTracker::handle_replica_result(std::uint32_t replica_index, std::uint64_t request_id,
                                             const CallResult& result) {
  std::unique_lock lock(links_[replica_index].mutex);
  const ReplicaCall call = std::move(links_[replica_index].replica_calls.extract(request_id).mapped());
  lock.unlock();
  if (call.is_replaced) return;
  update_write_health(*call.write, replica_index);
  // A rejection signals overload, which a retry would increase.
  if (result || result.is_rejected()) return count_replica_result(*call.write, result.has_value());
  if (const auto index = handle_replica_error(replica_index, *call.write, result.error()))
    forward_write(*index, call.write);
}

std::optional<std::uint32_t> OperationTracker::handle_replica_error(std::uint32_t replica_index,
                                                                    PendingWrite& write, ErrorCode error) {
  // While memory is short, the messenger ends the calls to a stuck replica with one of the last two.
  const bool has_replica_failed = error == ErrorCode::session_reset || error == ErrorCode::unavailable ||
                                  error == ErrorCode::outcome_unknown;
  const auto index = has_replica_failed && try_acquire_retry(replica_index, write.header.stream_index)
                         ? claim_replacement_replica(write)
                         : std::nullopt;
  if (!index) count_replica_result(write, false);
  return index;
}

// A write without a replacement keeps waiting for the replica.
void OperationTracker::fail_over_replica_calls(std::uint32_t replica_index) {
  std::vector<std::pair<std::uint32_t, std::shared_ptr<PendingWrite>>> replacements;
  {
    const std::lock_guard lock(links_[replica_index].mutex);
    for (auto& [request_id, call] : links_[replica_index].replica_calls) {
      const auto index = call.is_replaced ? std::nullopt : claim_replacement_replica(*call.write);
      if (!index) continue;
      call.is_replaced = true;
      call.handle.cancel();  // A deferred call would keep holding the client's request.
      replacements.emplace_back(*index, call.write);
    }
  }
  for (const auto& [index, write] : replacements) {
    update_write_health(*write, replica_index);
    forward_write(index, write);
  }
}

// Called when the wait for a replica ends, so a fault that hits it after its reply excuses nothing.
void OperationTracker::update_write_health(PendingWrite& write, std::uint32_t replica_index) const {
  if (context_.get_peer_slot(replica_index).unhealthy_until.load() >=
      context_.get_start_time() + write.header.scheduled_time)
    write.has_unhealthy_replica = true;
}

void OperationTracker::record_replica_waits(TimePoint now) {
  constexpr Duration kMinRecordedWait = std::chrono::seconds(1);
  for (std::uint32_t replica_index = 0; replica_index < links_.size(); ++replica_index) {
    Link& link = links_[replica_index];
    const std::lock_guard lock(link.mutex);
    std::set<std::uint32_t> client_indexes;
    for (const auto& [request_id, call] : link.replica_calls) {
      if (now - call.start_time < kMinRecordedWait) break;
      if (call.is_replaced || !client_indexes.insert(call.write->client_index).second) continue;
      context_.recorder->record_replica_wait(context_.get_peer_daemon_index(call.write->client_index),
                                             context_.get_peer_daemon_index(replica_index), call.start_time,
                                             now);
    }
  }
}

void OperationTracker::cancel_replica_calls(std::uint32_t replica_index) {
  const std::lock_guard lock(links_[replica_index].mutex);
  for (const auto& [request_id, call] : links_[replica_index].replica_calls) call.handle.cancel();
}

void OperationTracker::answer_primary(std::uint32_t primary_index, LoadHeader header,
                                      const check::Stamp& call_stamp, const Delivery& delivery) {
  header.kind = LoadHeader::Kind::replica_reply;
  Link& link = links_[primary_index];
  const auto send_answer = [&](const Message& message) {
    if (!delivery.reply(message)) return false;
    check::Stamp reply_stamp;
    std::ignore = message.header.copy_to(reply_stamp);
    context_.recorder->record_reply(link.handle, call_stamp, reply_stamp);
    return true;
  };
  const std::lock_guard lock(link.mutex);
  if (!send_stamped(primary_index, header, draw_reply_payload(header), delivery.message.channel + 1,
                    send_answer))
    delivery.reject(ErrorCode::unavailable);
}

void OperationTracker::count_replica_result(PendingWrite& write, bool has_succeeded) {
  if (!has_succeeded) write.has_failed = true;
  if (--write.unanswered_count > 0) return;
  LoadHeader header = write.header;
  header.is_retried = write.is_retried;
  header.has_unhealthy_replica = write.has_unhealthy_replica;
  header.kind = write.has_failed ? LoadHeader::Kind::failure_reply : LoadHeader::Kind::reply;
  Link& link = links_[write.client_index];
  if (const std::lock_guard lock(link.mutex); link.handle == write.client_handle) {
    const bool is_sent =
        send_stamped(write.client_index, header, draw_reply_payload(header),
                     context_.workload.traffic[header.stream_index].channel + 3,
                     [&](const Message& message) { return write.confirmation.reply(message).has_value(); });
    // A writable event follows unavailable.
    if (!is_sent) get_queues(link, header.stream_index).replies.push_back(header);
  }
  write.confirmation.confirm();
}

}  // namespace seqlink::bench
