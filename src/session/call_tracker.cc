#include "session/call_tracker.h"

#include <algorithm>

#include "session/payload_compactor.h"

namespace seqlink::session {
namespace {

// The deferred calls that hold no source, or whose peer is stuck, may use this fraction of the send limit on
// one channel.
constexpr std::size_t kMaxBacklogDivisor = 32;

Completions& use_completions(SessionState& session) {
  if (!session.completions) session.completions = std::make_unique<Completions>();
  return *session.completions;
}

void end_hold(SessionState& session, std::shared_ptr<void>& hold) {
  if (hold) use_completions(session).ended_holds.push_back(std::move(hold));
}

// For a message that will not be sent.
void return_holds(SessionState& session, DeferralHolds& holds) {
  for (std::shared_ptr<void>* hold : {&holds.pause, &holds.confirmation}) {
    if (*hold) use_completions(session).holds.push_back(std::move(*hold));
  }
}

// `reply_time` is the maximum if no reply has arrived.
SlowCall make_slow_call(const CallRecord& call, TimePoint reply_time, TimePoint now,
                        std::string_view result) {
  reply_time = std::clamp(reply_time, call.start_time, now);
  const TimePoint write_time = std::clamp(call.write_time, call.start_time, reply_time);
  return {.channel = call.channel,
          .start_time = call.start_time,
          .stage_times = {write_time - call.start_time, reply_time - write_time, now - reply_time},
          .result = result};
}

void fail_call(const PeerContext& context, SessionState& session, CallId id, ErrorCode error,
               bool is_never_sent) {
  const CallRecord* call = session.calls.find_record(id);
  if (call == nullptr) return;
  SlowCallLog& slow_calls = *context.settings.slow_calls;
  if (const TimePoint now = context.host.get_time(); slow_calls.is_slow(call->start_time, now))
    slow_calls.record_call(context.peer_name, make_slow_call(*call, TimePoint::max(), now, to_string(error)));
  use_completions(session).failed_calls.push_back(
      {id, session.calls.take_callback(id), error, is_never_sent});
}

// Returns null unless the call is deferred or withdrawn.
DeferredMessage* find_deferred_call(const SessionState& session, CallId id) {
  if (!session.deferrals) return nullptr;
  const auto found = session.deferrals->calls.find(id);
  return found != session.deferrals->calls.end() ? &*found->second : nullptr;
}

bool is_deferred_call(const DeferredMessage& entry) {
  return is_request_tag(entry.message.call_tag) && !entry.is_withdrawn;
}

// Whether a deferral must fail, because it would stop other sessions for as long as a peer is slow or stuck.
bool is_backlog_excessive(const SessionState& session, const Message& message, Overdraft overdraft,
                          const PeerSettings& settings) {
  if (settings.send_budget->get_deferral_gate().is_saturated()) return true;
  const flow::MemoryAccount& account = session.channels.find_channel(message.channel)->sender.get_account();
  const flow::Backlog& backlog = account.get_backlog();
  if (backlog.state == flow::Backlog::State::draining ||
      !account.is_backlog_full(flow::get_message_cost(message)))
    return false;
  if (backlog.state == flow::Backlog::State::stuck) return true;
  // A call can be rejected instead. The sender of any other message relies on being slowed.
  if (!is_reply_tag(message.call_tag)) return false;
  // Under overload, many short backlogs are slow, and none is the cause. A few long ones can fill the
  // watermark.
  const flow::MemoryBudget& budget = *settings.send_budget;
  // A backlog that starts late has no room to become long, so it counts the replies that are still to come.
  std::size_t request_count = 0;
  for (const ChannelState& channel : session.channels)
    request_count += channel.index < message.channel ? channel.receiver.get_held_count() : 0;
  const std::size_t expected_bytes = std::max(backlog.bytes, request_count * flow::get_message_cost(message));
  const bool is_long = backlog.bytes > budget.get_max_backlog_bytes() / 3 * 2 ||
                       (budget.is_full() && expected_bytes > budget.get_limit_bytes() / 32);
  if (!is_long) return false;
  if (overdraft != Overdraft::none) return true;
  // A thread that waits delays only the requests that its application has yet to answer.
  std::size_t inbox_bytes = 0;
  for (const ChannelState& channel : session.channels)
    inbox_bytes += channel.receiver.get_account().get_used_bytes();
  return settings.inbox_budget->get_used_bytes() > inbox_bytes;
}

void update_stall_timer(CallStallTimer& timer, ChannelState& channel, bool has_sources, Duration elapsed,
                        TimePoint now) {
  const flow::MemoryAccount& account = channel.sender.get_account();
  // A stall outlasts the end of its calls, so that their retries need no timeout of their own.
  const bool is_waiting = has_sources || timer.get_stall_time() != Duration::zero();
  const bool is_transmitting = account.is_borrowing() && !account.is_stalling();
  if (!is_waiting || account.get_used_bytes() == 0 ||
      channel.sender.get_quota().get_release_time(now) == now) {
    timer.end_stall(elapsed);
  } else if (!is_transmitting) {
    timer.add_stall_time(elapsed);
  }
  // A delayed ack would look like a stall.
  if (timer.get_stall_time() >= flow::kStallTimeout) channel.sender.request_confirmation();
}

}  // namespace

inline SendResult CallTracker::accept_message(SessionState& session, const Message& message) {
  SendChannel& sender = context_.use_channel(session, message.channel).sender;
  const bool is_accepted = flow_.try_accept_message(sender, message);
  if (is_accepted) stream_.record_new_message(message);
  if (!connections_.has_active_connection()) connections_.update_dial();
  if (!is_accepted) return tl::unexpected(flow_.get_refusal_code(session, message.channel));
  return sender.get_last_accepted();
}

SendResult CallTracker::send_message(SessionState& session, const Message& message, Retry retry) {
  if (session.reset_reason) return tl::unexpected(session.get_reset_error());
  if (message.channel >= kChannelCount) return tl::unexpected(ErrorCode::invalid_argument);
  if (!flow_.is_within_send_limits(message)) return tl::unexpected(ErrorCode::message_too_large);
  if (message.min_map_epoch.value != 0) {
    // The first handshake decides on the messages that precede it.
    if (session.connection.connection_count > 0 && !connections_.is_map_epoch_supported())
      return tl::unexpected(ErrorCode::protocol_error);
    session.max_sent_map_epoch = std::max(session.max_sent_map_epoch, message.min_map_epoch);
  }
  const bool is_admission_needed = retry == Retry::when_writable || retry == Retry::by_waiting;
  if (session.deferrals && !session.deferrals->queues[message.channel].messages.empty()) {
    if (is_admission_needed) return send_behind_deferrals(session, message);
    return tl::unexpected(flow_.get_refusal_code(session, message.channel));
  }
  // A handler continues admitted work, and runs only as often as this process dispatches.
  if (!is_admission_needed || context_.settings.is_in_message_handler()) {
    flow_.get_queue_reporter().record_answer(message.channel);
  } else if (!flow_.get_admission().try_admit_message(message, retry == Retry::by_waiting)) {
    if (is_request_tag(message.call_tag)) flow_.record_refused_call();
    return tl::unexpected(ErrorCode::would_block);
  }
  if (retry != Retry::unneeded && !context_.use_channel(session, message.channel).sender.try_reserve_slot())
    return tl::unexpected(ErrorCode::resource_exhausted);
  return accept_message(session, message);
}

// Handlers can keep the queue from ever becoming empty. So a refused sender gets a writable event once the
// messages that were deferred before it are accepted. It may not overtake the later ones, so its retry has
// those accepted too, beyond the window. The next turn needs another acceptance within the window.
SendResult CallTracker::send_behind_deferrals(SessionState& session, const Message& message) {
  DeferredQueue& queue = session.deferrals->queues[message.channel];
  if (std::exchange(queue.is_senders_turn, false) &&
      flow_.get_stall_time(session, message.channel) < flow::kProbeTimeout) {
    flow::MemoryAccount& account = context_.use_channel(session, message.channel).sender.get_account();
    account.set_flushing_backlog(true);
    std::optional<SendResult> result;
    if (try_accept_deferred_messages(session, message.channel) && queue.messages.empty())
      result = send_message(session, message);
    account.set_flushing_backlog(false);
    if (result) return *result;
  }
  if (queue.refusal_ticket == 0) queue.refusal_ticket = session.last_deferral_ticket;
  return tl::unexpected(flow_.get_refusal_code(session, message.channel));
}

Expected<void, ErrorCode> CallTracker::send_or_defer(SessionState& session, const Message& message,
                                                     const DeferralHolds& holds, Overdraft overdraft) {
  const SendResult result = send_message(session, message, Retry::by_deferral);
  if (result) return {};
  const bool is_call = is_request_tag(message.call_tag);
  if (!flow::is_refusal(result.error())) return tl::unexpected(result.error());
  const bool is_excessive = is_backlog_excessive(session, message, overdraft, context_.settings);
  const bool is_unavailable = is_excessive || result.error() == ErrorCode::unavailable;
  // A call is withdrawn below, so that its callback gets unavailable. A rejection frees its request's memory.
  const bool is_exempt = (is_call && is_unavailable) || is_rejection_tag(message.call_tag);
  if (!is_exempt) {
    // A stuck client either takes its messages or gets a reset notice, so it loses none while they fit.
    if (is_excessive || (is_unavailable && !context_.is_peer_client))
      return tl::unexpected(ErrorCode::unavailable);
    const flow::MemoryBudget& budget = *context_.settings.send_budget;
    if (overdraft == Overdraft::one_message && budget.get_used_bytes() > budget.get_limit_bytes())
      return tl::unexpected(ErrorCode::resource_exhausted);
  }
  // The wait for a client that is already stuck ends by its eviction, like one that has started earlier.
  if (!flow_.try_charge_deferred(session, message, is_exempt || overdraft != Overdraft::none))
    return tl::unexpected(ErrorCode::would_block);
  append_deferred_message(session, message, holds);
  if (is_call) {
    if (is_excessive) withdraw_call(session, get_call_id(message.call_tag), ErrorCode::unavailable);
    update_stuck_calls(session, message.channel);
  }
  return {};
}

void CallTracker::append_deferred_message(SessionState& session, const Message& message,
                                          const DeferralHolds& holds) {
  if (!session.deferrals) session.deferrals = std::make_unique<Deferrals>();
  DeferredQueue& queue = session.deferrals->queues[message.channel];
  queue.messages.push_back({message, holds, ++session.last_deferral_ticket});
  if (!is_request_tag(message.call_tag)) return;
  session.deferrals->calls.emplace(get_call_id(message.call_tag), std::prev(queue.messages.end()));
  ++queue.call_count;
}

Expected<CallId, ErrorCode> CallTracker::start_call(SessionState& session, Message& request,
                                                    TimePoint deadline, CallCallback& callback,
                                                    const DeferralHolds* holds, Overdraft overdraft,
                                                    Retry retry) {
  // The reply needs a higher channel.
  if (request.channel >= kChannelCount - 1) return tl::unexpected(ErrorCode::invalid_argument);
  const CallId id = session.calls.allocate_id();
  request.call_tag = make_request_tag(id, deadline, request.call_tag.start_time);
  session.calls.add_call(
      id, {.deadline = deadline, .start_time = request.call_tag.start_time, .channel = request.channel},
      callback);
  const auto result =
      holds != nullptr
          ? send_or_defer(session, request, *holds, overdraft)
          : Expected<void, ErrorCode>(send_message(session, request, retry).map([](SequenceNumber) {}));
  if (result) return id;
  callback = session.calls.take_callback(id);
  return tl::unexpected(result.error());
}

bool CallTracker::try_admit_call(SessionState& session, const Message& request) {
  if (session.reset_reason) return true;
  if (session.deferrals && !session.deferrals->queues[request.channel].messages.empty()) {
    DeferredQueue& queue = session.deferrals->queues[request.channel];
    if (!queue.is_senders_turn && queue.refusal_ticket == 0)
      queue.refusal_ticket = session.last_deferral_ticket;
    return queue.is_senders_turn;
  }
  AdmissionController& admission = flow_.get_admission();
  if (!admission.is_overloaded(request.channel) || context_.settings.is_in_message_handler() ||
      admission.try_admit_message(request, /*is_waiter=*/false))
    return true;
  flow_.record_refused_call();
  return false;
}

bool CallTracker::add_withdrawn_call(SessionState& session, Channel channel, CallCallback callback,
                                     ErrorCode error) {
  if (session.reset_reason) return false;
  const CallId id = session.calls.allocate_id();
  const TimePoint now = context_.host.get_time();
  session.calls.add_call(id, {.start_time = now, .channel = channel}, callback);
  const Message request{.channel = channel, .call_tag = make_request_tag(id, TimePoint::max(), now)};
  std::ignore = flow_.try_charge_deferred(session, request, /*may_exceed_limit=*/true);
  append_deferred_message(session, request, {});
  return withdraw_call(session, id, error);
}

// Without its holds, nothing slows the call's source. So only the channel's share bounds such calls.
void CallTracker::release_call_holds(SessionState& session, CallId id) {
  DeferredMessage* entry = find_deferred_call(session, id);
  if (entry == nullptr || entry->is_withdrawn || session.reset_reason) return;
  const flow::MemoryAccount& account =
      context_.use_channel(session, entry->message.channel).sender.get_account();
  const flow::MemoryBudget& budget = *context_.settings.send_budget;
  const std::size_t cost = flow::get_message_cost(entry->message);
  if (account.get_deferred_bytes() - cost >= budget.get_limit_bytes() / kMaxBacklogDivisor ||
      budget.is_short(account.get_capacity() + cost)) {
    withdraw_call(session, id, ErrorCode::unavailable);
  } else {
    end_hold(session, entry->holds.pause);
    end_hold(session, entry->holds.confirmation);
  }
}

bool CallTracker::withdraw_call(SessionState& session, CallId id, ErrorCode error) {
  DeferredMessage* entry = find_deferred_call(session, id);
  if (entry == nullptr || entry->is_withdrawn) return false;
  fail_call(context_, session, id, error, /*is_never_sent=*/true);
  return_holds(session, entry->holds);
  flow_.release_deferred(session, entry->message);
  entry->message.payload = entry->message.metadata = {};
  entry->is_withdrawn = true;
  --session.deferrals->queues[entry->message.channel].call_count;
  ++session.deferrals->withdrawn_count;
  ++context_.counters.calls_withdrawn;
  return true;
}

void CallTracker::finish_withdrawal(SessionState& session, CallId id, TimePoint now) {
  if (find_deferred_call(session, id) == nullptr) return;  // The reset has removed it.
  Deferrals& deferrals = *session.deferrals;
  const auto entry = deferrals.calls.extract(id).mapped();
  deferrals.queues[entry->message.channel].messages.erase(entry);
  --deferrals.withdrawn_count;
  session.has_writable_event = true;
  if (!session.reset_reason) update_deferrals(now);
}

bool CallTracker::end_call(SessionState& session, CallId id, ErrorCode error) {
  if (!session.calls.has_call(id)) return false;
  if (!withdraw_call(session, id, error)) fail_call(context_, session, id, error, /*is_never_sent=*/false);
  return true;
}

void CallTracker::expire_calls(SessionState& session, TimePoint now) {
  // Otherwise, under a steady load, each withdrawal could stop the channel until the next call's deadline,
  // and no call would ever be sent again.
  std::array<bool, kChannelCount> is_postponed{};
  for (Channel channel = 0; channel < kChannelCount && session.deferrals; ++channel)
    is_postponed[channel] = session.deferrals->queues[channel].is_first_withdrawn();
  while (const std::optional<CallId> id = session.calls.take_expired_call(now)) {
    const DeferredMessage* entry = find_deferred_call(session, *id);
    if (entry != nullptr && is_postponed[entry->message.channel]) {
      session.deferrals->queues[entry->message.channel].overdue_calls.push_back(*id);
    } else {
      end_call(session, *id, ErrorCode::timed_out);
    }
  }
}

CallCallback CallTracker::take_reply_callback(SessionState& session, CallTag reply_tag) {
  const CallId id = get_call_id(reply_tag);
  // A correct peer does not answer a call that it has not received.
  if (find_deferred_call(session, id) != nullptr) return nullptr;
  const CallRecord* call = session.calls.find_record(id);
  if (call == nullptr) return nullptr;
  const TimePoint now = context_.host.get_time();
  // After a pause or a blocked handler, the reply is dispatched before the host's timer has run.
  if (now >= call->deadline) {
    end_call(session, id, ErrorCode::timed_out);
  } else if (SlowCallLog& slow_calls = *context_.settings.slow_calls;
             slow_calls.is_slow(call->start_time, now)) {
    const char* result = is_rejection_tag(reply_tag) ? "rejected" : "replied";
    slow_calls.record_call(context_.peer_name, make_slow_call(*call, reply_tag.start_time, now, result));
  }
  return session.calls.take_callback(id);
}

std::optional<SlowCall> CallTracker::find_waiting_slow_call(TimePoint now) const {
  const std::optional<CallId> id =
      context_.session ? context_.session->calls.get_oldest_call() : std::nullopt;
  const CallRecord* call = id ? context_.session->calls.find_record(*id) : nullptr;
  if (call == nullptr || !context_.settings.slow_calls->is_slow(call->start_time, now)) return std::nullopt;
  SlowCall slow_call = make_slow_call(*call, TimePoint::max(), now, "waiting");
  slow_call.peer_name = context_.peer_name;
  return slow_call;
}

void CallTracker::update_deferred_queues(TimePoint now) {
  SessionState& session = *context_.session;
  // Higher channels first: their messages complete work that is already in progress.
  for (Channel channel = kChannelCount; channel-- > 0;) {
    DeferredQueue& queue = session.deferrals->queues[channel];
    const bool may_have_room =
        !queue.messages.empty() &&
        (!context_.use_channel(session, channel).sender.has_refusal() || session.has_writable_event);
    if (may_have_room && !try_accept_deferred_messages(session, channel))
      return connections_.close_session(session, ResetReason::message_too_large, now);
    if (!queue.is_first_withdrawn()) {
      for (const CallId id : queue.overdue_calls) end_call(session, id, ErrorCode::timed_out);
      queue.overdue_calls.clear();
    }
    update_stuck_calls(session, channel);
  }
  if (session.completions && session.completions->is_empty()) session.completions.reset();
  if (std::ranges::all_of(session.deferrals->queues, [](const DeferredQueue& queue) {
        return queue.messages.empty() && queue.overdue_calls.empty();
      }))
    session.deferrals.reset();
}

bool CallTracker::try_accept_deferred_messages(SessionState& session, Channel channel) {
  DeferredQueue& queue = session.deferrals->queues[channel];
  while (!queue.messages.empty() && !queue.is_first_withdrawn()) {
    DeferredMessage& entry = queue.messages.front();
    const CallId id = is_deferred_call(entry) ? get_call_id(entry.message.call_tag) : CallId{};
    // The peer's limit is unknown until the session first connects.
    if (!flow_.is_within_send_limits(entry.message))
      return withdraw_call(session, id, ErrorCode::message_too_large);
    const SendResult sequence = accept_message(session, entry.message);
    if (!sequence) break;
    session.update_flush_targets(entry, *sequence);
    flow_.release_deferred(session, entry.message);
    end_hold(session, entry.holds.pause);
    end_hold(session, entry.holds.confirmation);
    queue.call_count -= session.deferrals->calls.erase(id);
    if (queue.refusal_ticket != 0 && entry.ticket >= queue.refusal_ticket) {
      queue.refusal_ticket = 0;
      queue.is_senders_turn = session.has_writable_event = true;
    }
    queue.messages.pop_front();
    session.has_writable_event |= queue.messages.empty();
  }
  return true;
}

// The source's later requests may be for healthy peers, so a call for a stalled one does not keep them
// paused. Any other message does: that pause is the only backpressure on its source.
void CallTracker::update_stuck_calls(SessionState& session, Channel channel) {
  DeferredQueue& queue = session.deferrals->queues[channel];
  if (queue.call_count == 0) return;
  const Duration stall_time = flow_.get_stall_time(session, channel);
  if (stall_time < flow::kProbeTimeout) return;
  auto entry = queue.messages.end();
  while (entry != queue.messages.begin() && std::prev(entry)->ticket > queue.unpaused_ticket) --entry;
  for (; entry != queue.messages.end(); ++entry) {
    if (is_deferred_call(*entry)) end_hold(session, entry->holds.pause);
  }
  queue.unpaused_ticket = session.last_deferral_ticket;
  // Each call also holds its source, so a long queue is a shortage in the inboxes of the sources' sessions.
  const std::size_t deferred_bytes =
      context_.use_channel(session, channel).sender.get_account().get_deferred_bytes();
  const bool is_unavailable =
      flow_.get_refusal_code(session, channel) == ErrorCode::unavailable ||
      (stall_time >= flow::kStuckTimeout &&
       deferred_bytes > context_.settings.send_budget->get_limit_bytes() / kMaxBacklogDivisor);
  if (!is_unavailable) return;
  for (std::size_t count = queue.call_count; count > 0;) count -= is_deferred_call(*--entry) ? 1 : 0;
  for (; entry != queue.messages.end(); ++entry) {
    if (is_deferred_call(*entry))
      withdraw_call(session, get_call_id(entry->message.call_tag), ErrorCode::unavailable);
  }
}

// An accepted request cannot be taken back. But the end of its call lets the application release the source.
void CallTracker::end_blocking_calls(ChannelState& channel, Duration unanswered_time, Duration elapsed,
                                     TimePoint now) {
  CallTable& calls = context_.session->calls;
  CallStallTimer* timer = calls.find_stall_timer(channel.index);
  if (timer == nullptr) return;
  update_stall_timer(*timer, channel, calls.has_sources(channel.index), elapsed, now);
  std::vector<CallId> ids;
  if (std::max(unanswered_time, channel.sender.get_quota().get_paused_time()) >= flow::kStuckTimeout) {
    ids = calls.take_blocking_calls(channel.index);
  } else if (timer->has_expired()) {
    // A peer that runs may still answer, so its calls continue if their end would free next to nothing.
    ids = calls.take_blocking_calls(channel.index, context_.settings.inbox_budget->get_standing_bytes(0),
                                    timer->get_latest_start_time(now));
    timer->record_ended_calls(ids.size());
  }
  for (const CallId id : ids) {
    if (!withdraw_call(*context_.session, id, ErrorCode::unavailable))
      end_call(*context_.session, id, ErrorCode::outcome_unknown);
  }
}

void CallTracker::compact_deferred_payloads(SessionState& session, Channel channel) {
  if (!session.deferrals) return;
  DeferredQueue& queue = session.deferrals->queues[channel];
  auto entry = queue.messages.end();
  while (entry != queue.messages.begin() && std::prev(entry)->ticket > queue.compacted_ticket) --entry;
  for (PayloadCompactor compactor; entry != queue.messages.end() && compactor.can_add_message(); ++entry) {
    if (compactor.add_message(entry->message)) queue.compacted_ticket = entry->ticket;
  }
}

void CallTracker::return_deferred_messages(SessionState& session, Channel channel,
                                           SequenceNumber last_accepted,
                                           std::vector<UnconfirmedMessage>& unconfirmed) {
  if (!session.deferrals) return;
  for (DeferredMessage& entry : session.deferrals->queues[channel].messages) {
    if (entry.is_withdrawn) continue;
    flow_.release_deferred(session, entry.message);
    return_holds(session, entry.holds);
    last_accepted = last_accepted.get_next();
    session.update_flush_targets(entry, last_accepted);
    unconfirmed.push_back({last_accepted, DeliveryState::never_sent, std::move(entry.message)});
  }
}

void CallTracker::end_calls(SessionState& session, const ResetNotice& notice) {
  session.deferrals.reset();
  ErrorCode error = ErrorCode::session_reset;
  if (notice.reason == ResetReason::fenced) error = ErrorCode::fenced;
  if (notice.reason == ResetReason::map_epoch_unsupported) error = ErrorCode::protocol_error;
  for (const ResetNotice::ChannelNotice& channel : notice.channels) {
    for (const auto& [sequence, state, message] : channel.unconfirmed) {
      if (state == DeliveryState::never_sent && is_request_tag(message.call_tag))
        fail_call(context_, session, get_call_id(message.call_tag), error, /*is_never_sent=*/true);
    }
  }
  while (const std::optional<CallId> id = session.calls.get_oldest_call())
    fail_call(context_, session, *id, error, /*is_never_sent=*/false);
  if (session.completions) std::ranges::sort(session.completions->failed_calls, {}, &FailedCall::id);
}

}  // namespace seqlink::session
