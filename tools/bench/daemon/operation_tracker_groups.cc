// Stamps and records the calls of a source's or a primary's call group, and chooses its spares.
#include <algorithm>
#include <bit>

#include "bench/daemon/operation_tracker.h"

namespace seqlink::bench {

Expected<void, ErrorCode> OperationTracker::start_group(const std::shared_ptr<Group>& group,
                                                        const PeerIndexes& peer_indexes) {
  group->header.request_id = next_group_request_id_++;
  group->target_count = static_cast<std::uint32_t>(peer_indexes.size());
  group->start_time = Clock::now();
  PeerIndexes sorted_indexes = peer_indexes;
  std::ranges::sort(sorted_indexes);
  absl::InlinedVector<std::unique_lock<std::mutex>, 4> locks;
  for (const std::uint32_t index : sorted_indexes) locks.emplace_back(links_[index].mutex);
  const std::lock_guard group_lock(group->mutex);

  absl::InlinedVector<CallTarget, 4> targets;
  for (const std::uint32_t index : peer_indexes) targets.push_back(stamp_call(*group, index));
  CallGroupOptions options = make_group_options(group);
  CallGroupCallback callback = [this, group](CallGroupResult& result) { finish_group(*group, result); };
  Result<CallGroupHandle> handle =
      group->client_request
          ? call_group(group->client_request->confirmation, targets, std::move(options), std::move(callback))
          : call_group(targets, std::move(options), std::move(callback));
  if (!handle) return tl::make_unexpected(handle.error().code);
  group->handle = *std::move(handle);
  for (const Call& call : group->calls) register_call(group, call);
  return {};
}

CallGroupOptions OperationTracker::make_group_options(const std::shared_ptr<Group>& group) {
  const TrafficSpec& traffic = context_.workload.traffic[group->header.stream_index];
  CallGroupOptions options{
      .required_count = group->header.kind == LoadHeader::Kind::request ? 1 : traffic.required_count,
      .timeout = Duration::max(),
      .hedges_late_calls = traffic.has_hedging,
      .accept_reply = [this, group](
                          std::size_t call_index,
                          const Delivery& reply) { return accept_reply(*group, call_index, reply); },
      .on_other_result = [this, group](
                             std::size_t call_index, const Session&,
                             CallResult& result) { record_other_result(*group, call_index, result); }};
  if (!traffic.has_failover) return options;
  options.choose_spare = [this, group](const SpareRequest& request) { return choose_spare(group, request); };
  options.on_spare_started = [this, &group = *group](std::size_t call_index) {
    const std::lock_guard lock(group.mutex);
    links_[group.calls[call_index].peer_index].mutex.unlock();
  };
  return options;
}

// Without a handle, the peer's last session has been reset, so the call fails.
CallTarget OperationTracker::stamp_call(Group& group, std::uint32_t peer_index) {
  check::RecordedCall call{.handle = links_[peer_index].handle};
  if (call.handle != nullptr) {
    call.stamp = context_.recorder->make_stamp(call.handle, group.channel, group.payload.checksum,
                                               std::bit_cast<check::ApplicationData>(group.header));
  }
  group.calls.push_back({peer_index, call});
  return {sessions_->get_session(peer_index),
          {group.payload.payload, MessageHeader::copy_from(call.stamp), group.channel}};
}

void OperationTracker::register_call(const std::shared_ptr<Group>& group, const Call& call) {
  context_.recorder->record_call_start(call.recorded);
  auto& groups = links_[call.peer_index].groups;
  groups.emplace_hint(groups.end(), group->header.request_id, group);
}

std::optional<std::uint32_t> OperationTracker::find_spare_peer(std::span<const std::uint32_t> candidates,
                                                               const PeerIndexes& used_indexes,
                                                               Channel channel, bool must_be_prompt) {
  std::optional<std::uint32_t> last_choice;
  for (std::size_t count = 0, first = spare_cursor_; count < candidates.size(); ++count) {
    ++spare_cursor_;
    const std::uint32_t index = candidates[(first + count) % candidates.size()];
    if (std::ranges::count(used_indexes, index) > 0) continue;
    const std::lock_guard lock(links_[index].mutex);
    if (!is_available(index)) continue;
    const Session& session = sessions_->get_session(index);
    if (!session.is_late(channel) && !session.is_overloaded(channel)) return index;
    if (!must_be_prompt) last_choice = index;
  }
  return last_choice;
}

std::optional<CallTarget> OperationTracker::choose_spare(const std::shared_ptr<Group>& group,
                                                         const SpareRequest& request) {
  if (!can_fail_over(group->header.stream_index)) return std::nullopt;
  PeerIndexes used_indexes;
  {
    const std::lock_guard lock(group->mutex);
    for (const Call& call : group->calls) used_indexes.push_back(call.peer_index);
  }
  const std::uint32_t replaced_index = used_indexes[request.call_index];
  update_group_health(*group, replaced_index);
  // The operations that wait for room at that peer have no call yet, so the library cannot move them.
  if (has_waiting_operations_)
    transport_.schedule_task({}, [this, replaced_index] { start_waiting_operations(replaced_index); });

  const std::optional<std::uint32_t> index =
      find_spare_peer(group->operation ? group->operation->candidate_peer_indexes : all_peer_indexes_,
                      used_indexes, group->channel, request.cause != SpareCause::peer_failed);
  if (!index) return std::nullopt;
  links_[*index].mutex.lock();
  const std::lock_guard lock(group->mutex);
  CallTarget spare = stamp_call(*group, *index);
  register_call(group, group->calls.back());
  return spare;
}

OperationTracker::Call OperationTracker::end_call(Group& group, std::size_t call_index) {
  std::unique_lock group_lock(group.mutex);
  group.calls[call_index].is_outstanding = false;
  const Call call = group.calls[call_index];
  group_lock.unlock();
  update_group_health(group, call.peer_index);
  const std::lock_guard lock(links_[call.peer_index].mutex);
  links_[call.peer_index].groups.erase(group.header.request_id);
  return call;
}

bool OperationTracker::accept_reply(Group& group, std::size_t call_index, const Delivery& reply) {
  const std::unique_lock lock =
      group.operation && enter_handler_ ? enter_handler_() : std::unique_lock<std::mutex>();
  const Message& message = reply.message;
  const std::optional<check::Stamp> stamp = context_.recorder->record_delivery(
      context_.get_peer_daemon_index(end_call(group, call_index).peer_index), message.channel,
      message.header.get_bytes(), message.payload.get_bytes());
  if (!stamp) return false;
  const auto header = std::bit_cast<LoadHeader>(stamp->application_data);
  if (header.has_unhealthy_replica) group.has_unhealthy_peer = true;
  if (header.is_retried && group.operation) group.operation->is_retried = true;
  return header.kind != LoadHeader::Kind::failure_reply;
}

void OperationTracker::record_other_result(Group& group, std::size_t call_index, const CallResult& result) {
  const check::RecordedCall call = end_call(group, call_index).recorded;
  const bool is_reset = !result && result.error() == ErrorCode::session_reset;
  context_.recorder->record_other_result(call, is_reset && result.is_never_sent());
  if (result || is_reset || call.handle == nullptr) return;
  if (result.is_never_sent()) {
    context_.recorder->record_withdrawal(call.handle, group.channel, call.stamp.counter);
  } else if (!result.is_rejected() &&
             (result.error() == ErrorCode::cancelled || result.error() == ErrorCode::outcome_unknown)) {
    context_.recorder->record_abandonment(call.handle, group.channel, call.stamp.counter);
  }
}

// Called when the wait for a peer ends, so a fault that hits it after its reply excuses nothing.
void OperationTracker::update_group_health(Group& group, std::uint32_t peer_index) const {
  if (context_.get_peer_slot(peer_index).unhealthy_until.load() >=
      context_.get_start_time() + group.header.scheduled_time)
    group.has_unhealthy_peer = true;
}

void OperationTracker::finish_group(Group& group, const CallGroupResult& result) {
  group.has_ended = true;
  absl::InlinedVector<check::CountedReply, 4> replies;
  {
    const std::lock_guard lock(group.mutex);
    for (const CallGroupReply& reply : result.replies)
      replies.push_back({group.calls.at(reply.call_index).recorded, reply.message.header.get_bytes()});
  }
  context_.recorder->record_call_group(
      {.traffic_index = group.header.stream_index,
       .scheduled_time = group.header.scheduled_time,
       .is_to_primary = group.header.kind == LoadHeader::Kind::request,
       .has_succeeded = result.has_value(),
       .target_count = group.target_count,
       .hedge_count = static_cast<std::uint32_t>(result.hedge_count),
       .failover_count = static_cast<std::uint32_t>(result.spare_count - result.hedge_count),
       .replies = replies});
  if (group.client_request) return answer_client(group, result.has_value(), result.spare_count > 0);

  Operation& operation = *group.operation;
  if (result.spare_count > 0) operation.is_retried = true;
  if (group.has_unhealthy_peer) operation.has_unhealthy_replica = true;
  finish_operation(operation, result ? check::OperationOutcome::completed : check::OperationOutcome::reset,
                   context_.get_run_time());
}

void OperationTracker::answer_call(std::uint32_t caller_index, const check::Stamp& call_stamp,
                                   const Delivery& delivery) {
  auto header = std::bit_cast<LoadHeader>(call_stamp.application_data);
  header.kind = LoadHeader::Kind::replica_reply;
  const std::lock_guard lock(links_[caller_index].mutex);
  if (!send_call_reply(caller_index, header, delivery.message.channel + 1, call_stamp, delivery))
    delivery.reject(ErrorCode::unavailable);
}

bool OperationTracker::send_call_reply(std::uint32_t peer_index, const LoadHeader& header, Channel channel,
                                       const check::Stamp& request_stamp, const DeliveryContext& request) {
  return send_stamped(peer_index, header, draw_reply_payload(header), channel, [&](const Message& message) {
    if (!request.reply(message)) return false;
    if (!request.is_call()) return true;
    check::Stamp reply_stamp;
    std::ignore = message.header.copy_to(reply_stamp);
    context_.recorder->record_reply(links_[peer_index].handle, request_stamp, reply_stamp);
    return true;
  });
}

}  // namespace seqlink::bench
