#include "session/flow_controller.h"

#include <algorithm>
#include <bit>

namespace seqlink::session {
namespace {

constexpr int kTicksPerCreditReturn = 8;
constexpr Duration kRecentMessageInterval = std::chrono::seconds(2);
constexpr Duration kShortTickInterval = std::chrono::milliseconds(50);
// The stall that confirms an early eviction.
constexpr Duration kEarlyStallTimeout = std::chrono::milliseconds(100);
// A client whose deferred messages exceed this fraction of the send limit can be evicted early.
constexpr std::size_t kEarlyBacklogDivisor = 4;

void add_sample(LatencyHistogram& histogram, Duration latency) {
  const auto bound_count =
      static_cast<std::uint64_t>((latency - Duration(1)) / LatencyHistogram::kFirstBound);
  ++histogram.counts[std::min<std::size_t>(std::bit_width(bound_count), histogram.counts.size() - 1)];
  histogram.sum += latency;
}

bool has_other_blocked_sender(const SessionState& session, const flow::MemoryBudget& inbox_budget) {
  std::size_t blocked_count = inbox_budget.get_pressure()->blocked_count;
  if (blocked_count == 0) return false;
  for (const ChannelState& channel : session.channels)
    blocked_count -= channel.receiver.get_account().is_blocked() ? 1 : 0;
  return blocked_count > 0;
}

// A paused channel gets no more than the small window again, so a replay does not repeat the revocation.
bool has_revocable_paused_messages(const ChannelState& channel) {
  return channel.receiver.is_paused() && channel.receiver.get_undispatched_count() > 0 &&
         channel.receiver.get_account().exceeds_small_window();
}

// Whether the peer is stuck, and its deferred replies hold requests for whose memory another sender waits.
bool is_blocking_inbox(const SessionState& session, const flow::MemoryBudget& inbox_budget) {
  if (!has_other_blocked_sender(session, inbox_budget)) return false;
  bool is_stuck = false;
  bool holds_memory = false;
  for (const ChannelState& channel : session.channels) {
    const flow::MemoryAccount& queue = channel.sender.get_account();
    const flow::MemoryAccount& inbox = channel.receiver.get_account();
    is_stuck |= queue.get_deferred_bytes() > 0 && queue.get_stall_time() >= flow::kStuckTimeout;
    holds_memory |= inbox.get_used_bytes() > inbox.get_standing_bytes();
  }
  return is_stuck && holds_memory;
}

}  // namespace

Duration get_current_tick_interval(const PeerSettings& settings) {
  const bool has_waiter =
      settings.send_budget->is_under_pressure() || settings.inbox_budget->is_under_pressure() ||
      settings.send_budget->get_deferred_bytes() > 0 || settings.request_scheduler->has_waiter();
  if (!has_waiter) return get_tick_interval(settings);
  // Under overload something always waits, and ticks and probes take the CPU from messages.
  const bool is_overloaded = settings.send_budget->is_overloaded() || settings.inbox_budget->is_overloaded();
  return std::min(get_tick_interval(settings), is_overloaded ? kMaxTickInterval / 2 : kShortTickInterval);
}

// Otherwise each idle replica that has stopped accepts one request's write, and holds the inbox for a
// timeout.
bool should_probe_idle_peers(const PeerSettings& settings) {
  return settings.inbox_budget->is_contended() && !settings.inbox_budget->is_overloaded();
}

void FlowController::start_session(TimePoint now) {
  send_limits_ = context_.settings.limits;
  session_created_at_ = now;
  context_.settings.send_budget->add_session();
  context_.settings.inbox_budget->add_session();
  admission_.start_session();
  if (!context_.is_peer_client || context_.settings.target_queueing_delay == Duration::zero()) return;
  tenant_client_ = std::make_unique<flow::RequestScheduler::Client>(
      *context_.settings.request_scheduler, *context_.session->channels.get_tenant(), context_.host);
}

void FlowController::end_session(SessionState& session) {
  context_.settings.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
  refused_deferral_channel_ = 0;
  admission_.end_session(session);
  tenant_client_.reset();
  context_.settings.send_budget->remove_session();
  context_.settings.inbox_budget->remove_session();
}

void FlowController::end_connection() {
  for (ChannelState& channel : context_.session->channels) channel.receiver.revoke_credit();
  next_credit_return_at_ = {};
  admission_.end_connection();
}

bool FlowController::try_accept_message(SendChannel& sender, const Message& message) {
  const bool had_refusal = sender.has_refusal();
  if (!sender.try_accept_message(message, get_condition())) {
    ++context_.counters.would_block_count;
    admission_.record_memory_refusal(message.channel);
    probe_for_waiter(sender);
    return false;
  }
  SessionState& session = *context_.session;
  if (had_refusal && !sender.has_refusal()) session.has_writable_event = true;
  if (is_reply_tag(message.call_tag)) record_answer(session, message.call_tag);
  if (sender.get_account().is_borrowing()) recent_message_time_ = kRecentMessageInterval;
  ++context_.counters.messages_accepted;
  context_.counters.payload_bytes_accepted += message.payload.size();
  return true;
}

std::size_t FlowController::reserve_send_capacity(SessionState& session, Channel channel) {
  if (!get_condition().is_connected || !admission_.is_open(channel) ||
      get_stall_time(session, channel) != Duration::zero())
    return 0;
  const std::size_t free_bytes = context_.use_channel(session, channel).sender.reserve_capacity();
  return std::min<std::size_t>(
      {free_bytes, send_limits_.payload_bytes[channel], send_limits_.metadata_bytes});
}

ErrorCode FlowController::get_refusal_code(const SessionState& session, Channel channel) const {
  if (get_stall_time(session, channel) < flow::kStuckTimeout) return ErrorCode::would_block;
  // One stream to one stuck peer takes nothing from others, and a client that does is evicted.
  const flow::MemoryAccount& account = session.channels.find_channel(channel)->sender.get_account();
  const std::size_t own_bytes =
      account.get_capacity() + (context_.is_peer_client ? account.get_deferred_bytes() : 0);
  const bool is_short =
      context_.settings.send_budget->is_short(own_bytes) || context_.settings.inbox_budget->is_short();
  return is_short ? ErrorCode::unavailable : ErrorCode::would_block;
}

Duration FlowController::get_stall_time(const SessionState& session, Channel channel) const {
  const ChannelState* state = session.channels.find_channel(channel);
  if (state == nullptr) return Duration::zero();
  return std::max(state->sender.get_quota().get_stall_time(), get_condition().unanswered_time);
}

void FlowController::exempt_request(SessionState& session, Channel channel, SequenceNumber sequence,
                                    Duration stall_time) {
  if (stall_time < flow::kProbeTimeout || session.reset_reason) return;
  ReceiveChannel& receiver = context_.use_channel(session, channel).receiver;
  const std::size_t cost = receiver.exempt_request(sequence);
  if (cost > 0) release_ticket(channel, receiver.take_ticket(sequence), ReleasedBy::handler);
  // Under overload, a shorter stall is no reason to admit more.
  if (stall_time >= flow::kStallTimeout) receiver.get_account().add_stalled_bytes(cost);
  update_receiver(receiver);
}

bool FlowController::try_charge_deferred(SessionState& session, const Message& message,
                                         bool may_exceed_limit) {
  flow::MemoryAccount& account = context_.use_channel(session, message.channel).sender.get_account();
  // The gate of the next lower channel is open if a maximum-size message of this one fits.
  const bool may_wait = !may_exceed_limit;
  const bool is_gate_closed = may_wait && !is_gate_open(message.channel - 1);
  // The second wait ends with a writable event at the next acceptance or tick.
  if (is_gate_closed || (may_wait && account.is_backlog_full(flow::get_message_cost(message)))) {
    if (is_gate_closed && refused_deferral_channel_ == 0 && context_.is_peer_client)
      context_.host.schedule_wakeup();  // It may be stuck already.
    refused_deferral_channel_ = std::max(refused_deferral_channel_, message.channel);
    return false;
  }
  account.add_deferred_bytes(flow::get_message_cost(message), is_reply_tag(message.call_tag));
  return true;
}

void FlowController::release_deferred(SessionState& session, const Message& message) {
  context_.use_channel(session, message.channel)
      .sender.get_account()
      .remove_deferred_bytes(flow::get_message_cost(message));
}

void FlowController::update_sender(SendChannel& sender, TimePoint now) {
  if (const auto latency = sender.take_latency_sample(now))
    add_sample(context_.counters.confirmation_latency, *latency);
  if (!sender.has_refusal()) return;
  admission_.extend_memory_refusal(sender, now);
  if (sender.try_end_refusal(get_condition(), now)) context_.session->has_writable_event = true;
  probe_for_waiter(sender);
}

void FlowController::probe_for_waiter(const SendChannel& sender) {
  if (sender.get_account().is_waiting()) liveness_.start_probing();
}

void FlowController::record_answer(SessionState& session, CallTag tag) {
  liveness_.record_answer(is_rejection_tag(tag) ? flow::Answer::rejection : flow::Answer::reply);
  if (!is_rejection_tag(tag)) return;
  for (ChannelState& channel : session.channels) channel.receiver.get_account().record_rejection();
}

void FlowController::update_channels(TimePoint now) {
  get_queue_reporter().handle_wakeup(now);
  for (ChannelState& channel : context_.session->channels) {
    update_sender(channel.sender, now);
    update_receiver(channel.receiver);
  }
  if (refused_deferral_channel_ != 0 && is_gate_open(refused_deferral_channel_ - 1)) {
    refused_deferral_channel_ = 0;
    context_.settings.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
    context_.session->has_writable_event = true;
  }
}

void FlowController::sample_delays(TimePoint now) {
  admission_.update_windows(now);
  context_.session->channels.visit_changed_channels(Scan::delays, [&](ChannelState& channel) {
    get_queue_reporter().update_entry(channel, now);
    channel.sender.get_account().sample_delay(now);
    if (get_condition().last_answer != flow::Answer::rejection)
      channel.receiver.get_account().sample_delay(now);
    return get_condition().last_answer == flow::Answer::rejection;
  });
}

void FlowController::handle_credit_request(const wire::CreditRequest& request, TimePoint now) {
  if (const flow::Answer answer = get_condition().last_answer;
      answer == flow::Answer::none || answer == flow::Answer::none_in_new_session)
    liveness_.record_answer(now - session_created_at_ < flow::kStuckTimeout
                                ? flow::Answer::none_in_new_session
                                : flow::Answer::none);
  context_.use_channel(*context_.session, request.channel)
      .receiver.handle_credit_request(request, get_condition());
}

bool FlowController::try_acquire_client_turn(const SessionState& session, const ChannelState& channel) const {
  if (!channel.receiver.is_work_next()) return true;
  if (session.reset_reason)
    return context_.settings.request_scheduler->has_room_for_ended_session(channel.index);
  return !tenant_client_ || tenant_client_->try_acquire_turn(channel.index, channel.receiver.get_next_cost());
}

std::uint64_t FlowController::take_ticket(const SessionState& session, const ChannelState& channel) {
  if (!channel.receiver.is_work_next()) return 0;
  if (session.reset_reason)
    return context_.settings.request_scheduler->take_ticket_for_ended_session(channel.index);
  return tenant_client_ ? tenant_client_->take_ticket(channel.index) : 0;
}

void FlowController::release_ticket(Channel channel, std::uint64_t ticket, ReleasedBy released_by) {
  flow::RequestScheduler& scheduler = *context_.settings.request_scheduler;
  if (released_by == ReleasedBy::worker) {
    scheduler.release_by_worker(channel, ticket, [this] { return context_.host.get_time(); });
  } else if (ticket != 0) {
    scheduler.return_ticket(channel);
  }
}

void FlowController::add_tenant_status(TenantStatuses& statuses) const {
  const flow::Tenant* tenant = context_.session ? context_.session->channels.get_tenant() : nullptr;
  if (tenant == nullptr) return;
  TenantStatus& status = statuses[tenant->name];
  if (status.session_count++ == 0) {
    status.name = tenant->name;
    status.limits = tenant->quota.get_limits();
    status.messages_received = tenant->message_count;
    status.payload_bytes_received = tenant->payload_bytes;
    status.limit_refusal_count = tenant->refusal_count;
  }
  for (const ChannelState& channel : std::as_const(context_.session->channels)) {
    const flow::MemoryAccount& queue = channel.sender.get_account();
    status.dispatched_count += channel.receiver.get_held_count();
    status.waiting_count += channel.receiver.get_undispatched_count();
    status.inbox_bytes += channel.receiver.get_account().get_used_bytes();
    status.send_queue_bytes += queue.get_used_bytes() + queue.get_deferred_bytes();
  }
}

bool FlowController::needs_tick() const {
  if (admission_.needs_tick() || (tenant_client_ && tenant_client_->is_waiting())) return true;
  return !get_condition().is_responsive() || gate_ticket_ != 0 || recent_message_time_ > Duration::zero() ||
         context_.session->calls.has_sources() ||
         context_.session->channels.has_channel([this](const ChannelState& channel) {
           return channel.sender.needs_tick() || channel.receiver.needs_tick() ||
                  (context_.is_peer_client && channel.receiver.get_account().get_used_bytes() > 0) ||
                  channel.sender.get_credit_bytes() > get_standing_credit(channel.index);
         });
}

void FlowController::update_recent_message_time(Duration elapsed) {
  recent_message_time_ -= std::min(recent_message_time_, elapsed);
  if (!context_.is_peer_client && context_.counters.messages_accepted > 0 &&
      should_probe_idle_peers(context_.settings))
    recent_message_time_ = kRecentMessageInterval;
}

void FlowController::handle_admission_tick(TimePoint now) {
  admission_.handle_tick(now);
  if (tenant_client_) tenant_client_->handle_tick(now);
}

void FlowController::handle_channel_tick(ChannelState& channel, Duration elapsed, TimePoint now) const {
  channel.sender.handle_tick(get_condition(), elapsed, now);
  channel.receiver.handle_tick(get_condition(), elapsed, now);
}

void FlowController::update_availability(ChannelState& channel) {
  // A sender that waits learns of `unavailable` by its retry.
  const bool is_unavailable = channel.sender.has_refusal() &&
                              get_refusal_code(*context_.session, channel.index) == ErrorCode::unavailable;
  if (!std::exchange(channel.is_unavailable, is_unavailable) && is_unavailable)
    context_.session->has_writable_event = true;
}

void FlowController::update_probe(TimePoint now) {
  // Peers are probed before anything waits for them, so that those that stop together cost one timeout.
  const flow::MemoryBudget& budget = *context_.settings.send_budget;
  // Waiting requests may be for this peer.
  const bool is_likely_target =
      recent_message_time_ > Duration::zero() &&
      (context_.settings.inbox_budget->is_under_pressure() || budget.is_under_pressure());
  bool is_probing = is_likely_target || gate_ticket_ != 0 || admission_.needs_probe(now);
  bool is_stalling = false;
  for (const ChannelState& channel : context_.session->channels) {
    const flow::MemoryAccount& inbox = channel.receiver.get_account();
    const bool awaits_reply = context_.is_peer_client && inbox.get_used_bytes() > 0 && budget.is_short();
    is_stalling |= channel.sender.get_account().is_stalling();
    is_probing |= awaits_reply || channel.sender.has_refusal() || channel.sender.get_account().is_needed() ||
                  channel.receiver.has_credit_request() || inbox.is_needed() ||
                  context_.session->calls.is_source_under_pressure(channel.index);
  }
  if (!is_probing && !is_stalling) return liveness_.stop_probing();
  const bool is_suspected =
      (is_stalling || (is_likely_target && !context_.is_peer_client)) && get_condition().is_responsive();
  const Duration short_interval =
      std::min(flow::kProbeTimeout, 2 * get_current_tick_interval(context_.settings));
  liveness_.continue_probing(is_suspected ? short_interval : flow::kProbeTimeout, now);
}

bool FlowController::should_evict_client(TimePoint now) const {
  const flow::MemoryBudget& budget = *context_.settings.send_budget;
  if (context_.is_peer_client && is_blocking_inbox(*context_.session, *context_.settings.inbox_budget))
    return true;
  if (!context_.is_peer_client || !budget.is_short()) return false;
  // Others have just waited kStuckTimeout for a stuck client, and must not wait as long for each further one.
  // So the timeout of a client that shows no sign of reading has run since its last confirmation.
  const bool follows_eviction = now - budget.get_eviction_time() < flow::kStuckTimeout;
  bool holds_memory = false;
  bool is_stuck = false;
  bool is_stuck_early = false;
  std::size_t inbox_bytes = 0;
  for (const ChannelState& channel : context_.session->channels) {
    inbox_bytes += channel.receiver.get_account().get_used_bytes();
    const flow::MemoryAccount& account = channel.sender.get_account();
    if (account.get_used_bytes() + account.get_deferred_bytes() <= account.get_standing_bytes()) continue;
    holds_memory = true;
    const TimePoint confirmed_at =
        std::max(session_created_at_, channel.sender.get_quota().get_release_time(now));
    // That time includes its wait for this process, so a client that has read before may be merely slow.
    const bool is_unproven = channel.sender.get_confirmed().value == 0 ||
                             account.get_deferred_bytes() > budget.get_limit_bytes() / kEarlyBacklogDivisor;
    const bool is_paused = get_condition().is_responsive() && !get_condition().is_ready(channel.index);
    const bool shows_no_reading = is_unproven ? account.get_stall_time() >= kEarlyStallTimeout ||
                                                    !get_condition().is_ready(channel.index)
                                              : is_paused && account.get_deferred_bytes() > 0;
    is_stuck |= account.get_stall_time() >= flow::kStuckTimeout;
    is_stuck_early |= follows_eviction && shows_no_reading && now - confirmed_at >= flow::kStuckTimeout;
  }
  // A peer that runs and has work for this process reconnects within kProbeTimeout.
  const bool is_gone = get_condition().unanswered_time >=
                       (get_condition().is_connected ? flow::kStallTimeout : flow::kProbeTimeout);
  if (is_stuck && is_gone) return true;
  // A client that answers may read its messages later, so it keeps them until another session waits. A worker
  // that waits to reply to this client does not get to the requests of other sessions.
  const bool blocks_worker =
      refused_deferral_channel_ != 0 && context_.settings.inbox_budget->get_used_bytes() > inbox_bytes;
  return holds_memory && (is_stuck || is_stuck_early || is_gone) &&
         (blocks_worker || budget.has_other_waiter(context_.host));
}

bool FlowController::must_return_inbox() const {
  const SessionState& session = *context_.session;
  if (context_.is_peer_client || !has_other_blocked_sender(session, *context_.settings.inbox_budget))
    return false;
  return get_condition().unanswered_time >= flow::kStuckTimeout ||
         session.channels.has_channel([&](const ChannelState& channel) {
           return channel.sender.get_account().get_deferred_bytes() > 0 &&
                  get_stall_time(session, channel.index) >= flow::kStuckTimeout;
         });
}

void FlowController::free_confirmed_messages() {
  if (!must_return_inbox()) return;
  for (ChannelState& channel : context_.session->channels) channel.receiver.free_confirmed_messages();
}

FlowController::Revocation FlowController::get_revocation() const {
  if (must_return_inbox() && context_.session->channels.has_channel(has_revocable_paused_messages))
    return Revocation::paused_messages;
  const Duration unanswered_time = get_condition().unanswered_time;
  if (!context_.settings.inbox_budget->is_short() || unanswered_time < flow::kProbeTimeout)
    return Revocation::none;
  const bool holds_credit = get_condition().is_connected && unanswered_time >= flow::kStallTimeout &&
                            context_.session->channels.has_channel([](const ChannelState& channel) {
                              return channel.receiver.has_revocable_memory();
                            });
  return holds_credit ? Revocation::credit : Revocation::partial_messages;
}

void FlowController::discard_revoked_messages(Revocation revocation) {
  for (ChannelState& channel : context_.session->channels) {
    if (revocation == Revocation::paused_messages && has_revocable_paused_messages(channel))
      channel.receiver.rewind_to_dispatched();
    // A message that needs longer than a connection lasts arrives only if its part is kept.
    if (!channel.receiver.has_partial_message()) continue;
    if (context_.settings.inbox_budget->is_short(channel.receiver.get_account().get_capacity()) ||
        context_.settings.inbox_budget->has_other_waiter(context_.host))
      channel.receiver.discard_partial_message();
  }
}

void FlowController::return_unused_credit(TimePoint now) {
  if (now < next_credit_return_at_) return;
  next_credit_return_at_ = now + kTicksPerCreditReturn * get_tick_interval(context_.settings);
  for (ChannelState& channel : context_.session->channels)
    channel.sender.return_unused_credit(get_standing_credit(channel.index));
}

}  // namespace seqlink::session
