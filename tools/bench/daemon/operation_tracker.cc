#include "bench/daemon/operation_tracker.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace seqlink::bench {

using check::OperationOutcome;

OperationTracker::OperationTracker(const DaemonContext& context, Transport& transport,
                                   SessionTransport* sessions, HandlerModel enter_handler)
    : context_(context),
      transport_(transport),
      sessions_(sessions),
      links_(context.get_peer_count()),
      empty_payload_{{}, check::compute_payload_checksum({})},
      enter_handler_(std::move(enter_handler)),
      all_peer_indexes_(links_.size()) {
  std::iota(all_peer_indexes_.begin(), all_peer_indexes_.end(), 0);
  for (const TrafficSpec& traffic : context.workload.traffic) {
    const WeightedSize size{traffic.reply_bytes, 1};
    reply_pools_.emplace_back(std::span(&size, 1), Random(context.workload.seed, SeedDomain::payloads,
                                                          {context.arguments.daemon_index}));
  }
}

void OperationTracker::open_session(std::uint32_t peer_index) {
  Link& link = links_[peer_index];
  {
    const std::lock_guard lock(link.mutex);
    if (link.handle != nullptr || context_.get_phase() >= Phase::closing) return;
    if (sessions_ != nullptr && !sessions_->open_session(peer_index)) return;
    link.handle = context_.recorder->open_handle(context_.get_peer_daemon_index(peer_index));
  }
  handle_writable(peer_index);
}

void OperationTracker::close_session(std::uint32_t peer_index) {
  const std::lock_guard lock(links_[peer_index].mutex);
  if (links_[peer_index].handle != nullptr) sessions_->close_session(peer_index);
}

void OperationTracker::set_peer_unresponsive(std::uint32_t peer_index, bool is_unresponsive) {
  std::atomic<TimePoint>& since = links_[peer_index].unresponsive_since;
  since = is_unresponsive ? std::min(since.load(), Clock::now()) : TimePoint::max();
  if (is_unresponsive) start_waiting_operations(peer_index);
}

bool OperationTracker::is_avoided(std::uint32_t peer_index, const TrafficSpec& traffic, Channel channel,
                                  TimePoint now) {
  constexpr Duration kAvoidanceDelay = std::chrono::seconds(2);
  Link& link = links_[peer_index];
  if (!traffic.has_failover || sessions_ == nullptr)
    return link.unresponsive_since.load() <= now - kAvoidanceDelay;
  const std::lock_guard lock(link.mutex);
  return !is_available(peer_index) ||
         (traffic.has_hedging && sessions_->get_session(peer_index).is_late(channel));
}

// unresponsive_since adds the verdict that the peer is slow.
bool OperationTracker::is_available(std::uint32_t peer_index) const {
  const Link& link = links_[peer_index];
  return link.handle != nullptr && link.unresponsive_since.load() == TimePoint::max() &&
         sessions_->get_session(peer_index).is_available();
}

bool OperationTracker::can_fail_over(std::uint16_t stream_index) const {
  return context_.workload.traffic[stream_index].has_failover && context_.get_phase() < Phase::closing;
}

OperationTracker::StreamQueues& OperationTracker::get_queues(Link& link, std::uint16_t stream_index) const {
  link.queues.resize(context_.workload.traffic.size());
  return link.queues[stream_index];
}

bool OperationTracker::send_message(std::uint32_t peer_index, const LoadHeader& header,
                                    const CheckedPayload& payload, Channel channel) {
  return send_stamped(peer_index, header, payload, channel, [&](const Message& message) {
    return transport_.send(peer_index, message) == SendStatus::accepted;
  });
}

bool OperationTracker::send_stamped(std::uint32_t peer_index, const LoadHeader& header,
                                    const CheckedPayload& payload, Channel channel,
                                    absl::FunctionRef<bool(const Message&)> send) {
  check::HandleState* handle = links_[peer_index].handle;
  if (handle == nullptr) return false;
  const check::Stamp stamp = context_.recorder->make_stamp(handle, channel, payload.checksum,
                                                           std::bit_cast<check::ApplicationData>(header));
  const Message message{payload.payload, MessageHeader::copy_from(stamp), channel};
  if (!send(message)) return false;
  context_.recorder->record_accepted(handle, stamp);
  return true;
}

bool OperationTracker::send_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation) {
  Link& link = links_[peer_index];
  const TrafficSpec& traffic = context_.workload.traffic[operation->stream_index];
  const bool expects_answer = traffic.pattern != TrafficPattern::one_way || traffic.concurrency > 0;
  const LoadHeader header{.kind = expects_answer ? LoadHeader::Kind::request : LoadHeader::Kind::one_way,
                          .stream_index = operation->stream_index,
                          .request_id = link.next_request_id++,
                          .scheduled_time = operation->scheduled_time};
  if (!send_message(peer_index, header, *operation->payload, traffic.channel)) return false;
  if (expects_answer) link.unanswered_requests.emplace(header.request_id, operation);
  return true;
}

const CheckedPayload& OperationTracker::draw_reply_payload(const LoadHeader& header) const {
  Random random(header.request_id, SeedDomain::payloads);
  return header.kind == LoadHeader::Kind::receipt ? empty_payload_
                                                  : reply_pools_[header.stream_index].draw_payload(random);
}

bool OperationTracker::send_reply(std::uint32_t peer_index, const LoadHeader& header) {
  const TrafficSpec& traffic = context_.workload.traffic[header.stream_index];
  return send_message(peer_index, header, draw_reply_payload(header),
                      traffic.channel + (traffic.pattern == TrafficPattern::client_write ? 3 : 0));
}

void OperationTracker::start_operation(const std::shared_ptr<Operation>& operation,
                                       std::size_t queue_capacity) {
  const TrafficSpec& traffic = context_.workload.traffic[operation->stream_index];
  if (sessions_ != nullptr && traffic.has_source_groups())
    return start_group_operation(operation, queue_capacity);
  // An open loop cannot slow down, so it drops what the library has no room for.
  const bool may_shed = sessions_ != nullptr && traffic.concurrency == 0;
  const bool has_full_queue = std::ranges::any_of(operation->peer_indexes, [&](std::uint32_t peer_index) {
    Link& link = links_[peer_index];
    const std::lock_guard lock(link.mutex);
    if (link.queues.empty()) return false;
    StreamQueues& queues = link.queues[operation->stream_index];
    refuse_expired_writes(peer_index, queues.requests);
    const bool is_full = queues.requests.size() >= queue_capacity ||
                         (may_shed && link.handle != nullptr &&
                          sessions_->get_session(peer_index).is_overloaded(traffic.channel));
    if (is_full) count_refusal(peer_index, *operation);
    return is_full;
  });
  if (has_full_queue) return refuse_operation(*operation);

  for (const std::uint32_t peer_index : operation->peer_indexes) submit_request(peer_index, operation);
}

void OperationTracker::submit_request(std::uint32_t peer_index, const std::shared_ptr<Operation>& operation) {
  Link& link = links_[peer_index];
  const std::lock_guard lock(link.mutex);
  const bool has_waiting_request =
      !link.queues.empty() && !link.queues[operation->stream_index].requests.empty();
  if (has_waiting_request || !send_request(peer_index, operation))
    get_queues(link, operation->stream_index).requests.push_back(operation);
}

// An open loop above the cluster's capacity would otherwise queue one second of its load for each peer.
void OperationTracker::refuse_expired_writes(std::uint32_t peer_index,
                                             std::list<std::shared_ptr<Operation>>& requests) {
  constexpr Duration kMaxAdmissionDelay = std::chrono::milliseconds(500);
  for (; !requests.empty(); requests.pop_front()) {
    Operation& operation = *requests.front();
    const TrafficSpec& traffic = context_.workload.traffic[operation.stream_index];
    if (traffic.pattern != TrafficPattern::client_write || traffic.concurrency > 0 ||
        context_.get_run_time() <= operation.scheduled_time + kMaxAdmissionDelay)
      return;
    count_refusal(peer_index, operation);
    refuse_operation(operation);
  }
}

void OperationTracker::count_refusal(std::uint32_t peer_index, const Operation& operation) {
  using std::chrono::floor, std::chrono::seconds;
  Link& link = links_[peer_index];
  if (floor<seconds>(operation.scheduled_time) != floor<seconds>(link.refusal_time))
    record_refusals(peer_index);
  link.refusal_time = operation.scheduled_time;
  ++link.unrecorded_refusal_count;
}

void OperationTracker::record_refusals(std::uint32_t peer_index) {
  Link& link = links_[peer_index];
  if (link.unrecorded_refusal_count == 0) return;
  context_.recorder->record_refusals(context_.get_peer_daemon_index(peer_index),
                                     std::exchange(link.unrecorded_refusal_count, 0),
                                     context_.get_start_time() + link.refusal_time);
}

void OperationTracker::refuse_operation(Operation& operation) {
  finish_operation(operation, OperationOutcome::refused, operation.scheduled_time);
}

void OperationTracker::send_probe_and_abort_connection(std::uint32_t peer_index) {
  const std::lock_guard lock(links_[peer_index].mutex);
  send_message(peer_index, {}, empty_payload_, 0);
  if (sessions_ != nullptr && links_[peer_index].handle != nullptr) sessions_->abort_connection(peer_index);
}

void OperationTracker::handle_message(std::uint32_t peer_index, const Message& message, bool is_answerable,
                                      Delivery* delivery) {
  const std::optional<check::Stamp> stamp =
      context_.recorder->record_delivery(context_.get_peer_daemon_index(peer_index), message.channel,
                                         message.header.get_bytes(), message.payload.get_bytes());
  if (!stamp) return;
  const auto header = std::bit_cast<LoadHeader>(stamp->application_data);
  if (header.stream_index >= context_.workload.traffic.size()) return;
  switch (header.kind) {
    case LoadHeader::Kind::request:
      if (!is_answerable) break;
      if (context_.workload.traffic[header.stream_index].pattern == TrafficPattern::client_write) {
        replicate_write(peer_index, *stamp, *delivery);
      } else {
        answer_request(peer_index, header);
      }
      break;
    case LoadHeader::Kind::replica_request:
      if (is_answerable) answer_call(peer_index, *stamp, *delivery);
      break;
    case LoadHeader::Kind::one_way:
      finish_one_way_operation(peer_index, header, OperationOutcome::completed);
      break;
    case LoadHeader::Kind::reply:
    case LoadHeader::Kind::failure_reply:
    case LoadHeader::Kind::receipt:
      handle_reply(peer_index, header);
      break;
    case LoadHeader::Kind::replica_reply:
    case LoadHeader::Kind::probe:
      break;
  }
}

void OperationTracker::answer_request(std::uint32_t peer_index, LoadHeader header) {
  header.kind = LoadHeader::Kind::reply;
  if (context_.workload.traffic[header.stream_index].pattern == TrafficPattern::one_way) {
    header.kind = LoadHeader::Kind::receipt;
    header.delivery_time = context_.get_run_time();
  }
  Link& link = links_[peer_index];
  const std::lock_guard lock(link.mutex);
  const bool has_waiting_reply = !link.queues.empty() && !link.queues[header.stream_index].replies.empty();
  if (has_waiting_reply || !send_reply(peer_index, header)) {
    get_queues(link, header.stream_index).replies.push_back(header);
  }
}

void OperationTracker::handle_reply(std::uint32_t peer_index, const LoadHeader& header) {
  std::shared_ptr<Operation> operation;
  {
    Link& link = links_[peer_index];
    const std::lock_guard lock(link.mutex);
    const auto request = link.unanswered_requests.find(header.request_id);
    // The reply is a duplicate, which the recorder reports.
    if (request == link.unanswered_requests.end()) return;
    operation = std::move(request->second);
    link.unanswered_requests.erase(request);
  }
  if (header.is_retried) operation->is_retried = true;
  if (header.has_unhealthy_replica) operation->has_unhealthy_replica = true;
  if (header.kind == LoadHeader::Kind::failure_reply)
    return finish_operation(*operation, OperationOutcome::reset, context_.get_run_time());
  const TrafficSpec& traffic = context_.workload.traffic[operation->stream_index];
  if (++operation->reply_count < std::min(traffic.fanout, traffic.required_count)) return;
  const bool is_receipt = header.kind == LoadHeader::Kind::receipt;
  finish_operation(*operation, OperationOutcome::completed,
                   is_receipt ? header.delivery_time : context_.get_run_time());
}

void OperationTracker::handle_writable(std::uint32_t peer_index) {
  start_waiting_operations(peer_index);
  Link& link = links_[peer_index];
  const std::lock_guard lock(link.mutex);
  for (StreamQueues& queues : link.queues) {
    while (!queues.replies.empty() && send_reply(peer_index, queues.replies.front()))
      queues.replies.pop_front();
  }
  for (StreamQueues& queues : link.queues) {
    refuse_expired_writes(peer_index, queues.requests);
    while (!queues.requests.empty() && send_request(peer_index, queues.requests.front()))
      queues.requests.pop_front();
  }
}

void OperationTracker::handle_reset(std::uint32_t peer_index, const ResetNotice& notice) {
  Link& link = links_[peer_index];
  std::unordered_map<std::uint64_t, std::shared_ptr<Operation>> unanswered_requests;
  {
    const std::lock_guard lock(link.mutex);
    context_.recorder->record_reset(link.handle, notice, context_.get_phase() >= Phase::closing);
    link.handle = nullptr;
    unanswered_requests.swap(link.unanswered_requests);
    // A reply must not cross a reset. Waiting requests were never accepted, and go to the next session.
    for (StreamQueues& queues : link.queues) queues.replies.clear();
  }
  open_session(peer_index);

  const Duration now = context_.get_run_time();
  for (const auto& [request_id, operation] : unanswered_requests)
    finish_operation(*operation, OperationOutcome::reset, now);
  for (const ResetNotice::ChannelNotice& channel : notice.channels) {
    for (const UnconfirmedMessage& unconfirmed : channel.unconfirmed) {
      const std::optional<check::Stamp> stamp = check::parse_stamp(unconfirmed.message.header.get_bytes());
      if (!stamp) continue;
      const auto header = std::bit_cast<LoadHeader>(stamp->application_data);
      if (header.kind == LoadHeader::Kind::one_way)
        finish_one_way_operation(peer_index, header, OperationOutcome::reset);
    }
  }
}

void OperationTracker::finish_one_way_operation(std::uint32_t peer_index, const LoadHeader& header,
                                                OperationOutcome outcome) {
  Operation operation{
      .stream_index = header.stream_index,
      .scheduled_time = header.scheduled_time,
      .remote_source = outcome == OperationOutcome::completed ? &context_.get_peer_slot(peer_index) : nullptr,
      .peer_indexes = {peer_index}};
  finish_operation(operation, outcome, context_.get_run_time());
}

void OperationTracker::finish_operation(Operation& operation, OperationOutcome outcome, Duration end_time) {
  if (operation.is_finished.exchange(true)) return;
  // Giving up on a write that should have failed over must not look faster than waiting for it.
  if (outcome == OperationOutcome::reset && can_fail_over(operation.stream_index))
    outcome = OperationOutcome::refused;
  const TimePoint scheduled_at = context_.get_start_time() + operation.scheduled_time;
  const auto was_healthy = [&](const DaemonSlot& slot) { return slot.unhealthy_until.load() < scheduled_at; };
  const bool is_healthy = !operation.has_unhealthy_replica && was_healthy(context_.get_own_slot()) &&
                          std::ranges::all_of(operation.peer_indexes, [&](std::uint32_t peer_index) {
                            return was_healthy(context_.get_peer_slot(peer_index));
                          });
  // Between machines, a one-way latency includes the difference of their clocks, which can make it negative.
  const Duration latency = std::max(Duration::zero(), end_time - operation.scheduled_time);
  const DaemonSlot& source =
      operation.remote_source != nullptr ? *operation.remote_source : context_.get_own_slot();
  context_.recorder->record_operation({.traffic_index = operation.stream_index,
                                       .source = source.recorded_source,
                                       .scheduled_time = operation.scheduled_time,
                                       .latency = latency,
                                       .outcome = outcome,
                                       .is_healthy = is_healthy,
                                       .is_retried = operation.is_retried});
  outcome_counts_[static_cast<std::size_t>(outcome)].fetch_add(1, std::memory_order_relaxed);
  if (operation.on_finished != nullptr) (*operation.on_finished)();
}

bool OperationTracker::has_backlog(std::uint32_t peer_index, Duration time) {
  if (const std::lock_guard lock(waiting_mutex_);
      std::ranges::any_of(waiting_operations_, [&](const auto& entry) {
        return entry.first.first == peer_index && entry.second.front()->scheduled_time < time;
      }))
    return true;
  Link& link = links_[peer_index];
  const std::lock_guard lock(link.mutex);
  const auto is_waiting = [&](const StreamQueues& queues) {
    return !queues.replies.empty() ||
           (!queues.requests.empty() && queues.requests.front()->scheduled_time < time);
  };
  const bool has_call =
      !link.groups.empty() && link.groups.begin()->second->start_time - context_.get_start_time() < time;
  return has_call || std::ranges::any_of(link.queues, is_waiting) ||
         std::ranges::any_of(link.unanswered_requests,
                             [&](const auto& entry) { return entry.second->scheduled_time < time; });
}

bool OperationTracker::update_confirmations(std::uint32_t peer_index, bool should_request_confirmation) {
  Link& link = links_[peer_index];
  const std::lock_guard lock(link.mutex);
  record_refusals(peer_index);
  if (sessions_ == nullptr || link.handle == nullptr ||
      !check::Recorder::has_unconfirmed_messages(link.handle))
    return true;
  context_.recorder->record_confirmed(link.handle, sessions_->get_confirmed_sequences(peer_index),
                                      Clock::now());
  if (!check::Recorder::has_unconfirmed_messages(link.handle)) return true;
  if (should_request_confirmation) sessions_->request_confirmation(peer_index);
  return false;
}

void OperationTracker::abandon_operations() {
  const Duration now = context_.get_run_time();
  for (Link& link : links_) {
    for (const auto& [request_id, operation] : std::exchange(link.unanswered_requests, {})) {
      finish_operation(*operation, OperationOutcome::reset, now);
    }
    for (const StreamQueues& queues : std::exchange(link.queues, {})) {
      for (const auto& operation : queues.requests) refuse_operation(*operation);
    }
  }
  for (const auto& [key, operations] : std::exchange(waiting_operations_, {})) {
    for (const auto& operation : operations) refuse_operation(*operation);
  }
}

OperationCounts OperationTracker::take_operation_counts() {
  const auto take_count = [&](OperationOutcome outcome) {
    return outcome_counts_[static_cast<std::size_t>(outcome)].exchange(0);
  };
  return {take_count(OperationOutcome::completed), take_count(OperationOutcome::refused),
          take_count(OperationOutcome::reset)};
}

}  // namespace seqlink::bench
