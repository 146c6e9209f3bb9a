// The primary's and the replicas' part of a client_write, on four consecutive channels: the client's request,
// its replication, the replicas' replies and the client's reply. Handlers wait for queue space by deferring
// their delivery, and the primary confirms a request only when its replicas have answered.
#include <algorithm>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

struct OperationTracker::PendingWrite {
  DeferredConfirmation confirmation;
  LoadHeader header;
  std::uint32_t client_index = 0;
  const check::HandleState* client_handle = nullptr;
  std::uint32_t unanswered_count = 0;
  bool has_failed = false;
};

void OperationTracker::replicate_write(std::uint32_t client_index, const LoadHeader& header,
                                       std::uint32_t payload_checksum, Delivery& delivery) {
  const TrafficSpec& traffic = context_.workload.traffic[header.stream_index];
  const auto write =
      std::make_shared<PendingWrite>(PendingWrite{.confirmation = delivery.defer_confirmation(),
                                                  .header = header,
                                                  .client_index = client_index,
                                                  .unanswered_count = traffic.replica_count});
  {
    const std::lock_guard lock(links_[client_index].mutex);
    write->client_handle = links_[client_index].handle;
  }

  LoadHeader replica_header = header;
  replica_header.kind = LoadHeader::Kind::replica_request;
  Random random(context_.workload.seed, SeedDomain::peer_ranks,
                {context_.arguments.daemon_index, client_index, header.request_id});
  absl::InlinedVector<std::uint32_t, 4> replica_indexes;
  while (replica_indexes.size() < traffic.replica_count) {
    const std::uint32_t index = random.draw_index(links_.size());
    if (std::ranges::count(replica_indexes, index) == 0) replica_indexes.push_back(index);
  }
  for (const std::uint32_t replica_index : replica_indexes) {
    const auto call_replica = [&](const Message& message) {
      check::Stamp stamp;
      std::ignore = message.header.copy_to(stamp);
      const auto handle_result = [this, write, replica_index, handle = links_[replica_index].handle,
                                  channel = message.channel, counter = stamp.counter](CallResult& result) {
        if (result) handle_message(replica_index, result->message, false);
        // After a reset, the notice has returned the call.
        if (result.is_never_sent() && result.error() != ErrorCode::session_reset)
          context_.recorder->record_withdrawal(handle, channel, counter);
        count_replica_result(*write, result.has_value());
      };
      return delivery
          .call_or_defer(sessions_->get_session(replica_index), message, Duration::max(), handle_result)
          .has_value();
    };
    std::unique_lock lock(links_[replica_index].mutex);
    const bool is_sent =
        send_stamped(replica_index, replica_header, {delivery.message.payload, payload_checksum},
                     traffic.channel + 1, call_replica);
    lock.unlock();
    if (!is_sent) count_replica_result(*write, false);
  }
}

void OperationTracker::answer_primary(std::uint32_t primary_index, LoadHeader header,
                                      const Delivery& delivery) {
  header.kind = LoadHeader::Kind::replica_reply;
  const std::lock_guard lock(links_[primary_index].mutex);
  if (!send_stamped(primary_index, header, draw_reply_payload(header), delivery.message.channel + 1,
                    [&](const Message& message) { return delivery.reply(message).has_value(); }))
    delivery.reject(ErrorCode::unavailable);
}

void OperationTracker::count_replica_result(PendingWrite& write, bool has_succeeded) {
  write.has_failed |= !has_succeeded;
  if (--write.unanswered_count > 0) return;
  write.header.kind = write.has_failed ? LoadHeader::Kind::failure_reply : LoadHeader::Kind::reply;
  Link& link = links_[write.client_index];
  if (const std::lock_guard lock(link.mutex); link.handle == write.client_handle) {
    const bool is_sent =
        send_stamped(write.client_index, write.header, draw_reply_payload(write.header),
                     context_.workload.traffic[write.header.stream_index].channel + 3,
                     [&](const Message& message) { return write.confirmation.reply(message).has_value(); });
    // A writable event follows unavailable.
    if (!is_sent) get_queues(link, write.header.stream_index).replies.push_back(write.header);
  }
  write.confirmation.confirm();
}

}  // namespace seqlink::bench
