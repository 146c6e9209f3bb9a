// A Peer's use of the memory limits: admission of sends, and credit. See docs/internals/sessions.md#memory.
#include <algorithm>
#include <bit>

#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr int kTicksPerCreditReturn = 8;
constexpr Duration kRecentMessageInterval = std::chrono::seconds(2);
// A peer that runs and takes its messages may only be slow to answer them, as with a group commit.
constexpr Duration kUnconfirmedCallTimeout = std::chrono::seconds(10);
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

// Whether the peer is stuck, and its deferred replies hold requests for whose memory another sender waits.
bool is_blocking_inbox(const SessionState& session, const MemoryBudget& inbox_budget) {
  std::size_t blocked_count = inbox_budget.get_pressure()->blocked_count;
  if (blocked_count == 0) return false;
  bool is_stuck = false;
  bool holds_memory = false;
  for (const ChannelState& channel : session.channels) {
    const MemoryAccount& queue = channel.sender.get_account();
    const MemoryAccount& inbox = channel.receiver.get_account();
    is_stuck |= queue.get_deferred_bytes() > 0 && queue.get_stall_time() >= kStuckTimeout;
    holds_memory |= inbox.get_used_bytes() > inbox.get_standing_bytes();
    blocked_count -= inbox.is_blocked() ? 1 : 0;
  }
  return is_stuck && holds_memory && blocked_count > 0;
}

}  // namespace

SendResult Peer::accept_message(SessionState& session, const Message& message) {
  SendChannel& sender = use_channel(session, message.channel).sender;
  const bool had_refusal = sender.has_refusal();
  if (!sender.try_accept_message(message, liveness_)) {
    ++counters_.would_block_count;
    probe_for_waiter(sender);
    if (active_.id.value == 0) update_dial();
    return tl::unexpected(get_refusal_code(session, message.channel));
  }
  if (had_refusal && !sender.has_refusal()) session.has_writable_event = true;
  if (is_reply_tag(message.call_tag)) record_answer(session, message.call_tag);
  if (sender.get_account().is_borrowing()) recent_message_time_ = kRecentMessageInterval;
  if (active_.replay_limiter) active_.replay_limiter->record_new_message(get_message_cost(message));
  ++counters_.messages_accepted;
  counters_.payload_bytes_accepted += message.payload.size();
  if (active_.id.value == 0) update_dial();
  return sender.get_last_accepted();
}

ErrorCode Peer::get_refusal_code(const SessionState& session, Channel channel) const {
  if (get_stall_time(session, channel) < kStuckTimeout) return ErrorCode::would_block;
  // One stream to one stuck peer takes nothing from others, and a client that does is evicted.
  const MemoryAccount& account = session.channels.find_channel(channel)->sender.get_account();
  const std::size_t own_bytes = account.get_capacity() + (is_peer_client_ ? account.get_deferred_bytes() : 0);
  const bool is_short = settings_.send_budget->is_short(own_bytes) || settings_.inbox_budget->is_short();
  return is_short ? ErrorCode::unavailable : ErrorCode::would_block;
}

Duration Peer::get_stall_time(const SessionState& session, Channel channel) const {
  const ChannelState* state = session.channels.find_channel(channel);
  if (state == nullptr) return Duration::zero();
  return std::max(state->sender.get_quota().get_stall_time(), liveness_.get_unanswered_time());
}

void Peer::exempt_request(SessionState& session, Channel channel, SequenceNumber sequence,
                          Duration stall_time) {
  if (stall_time < kProbeTimeout || session.reset_reason) return;
  ReceiveChannel& receiver = use_channel(session, channel).receiver;
  const std::size_t cost = receiver.exempt_request(sequence);
  // Under overload, a shorter stall is no reason to admit more.
  if (stall_time >= kStallTimeout) receiver.get_account().add_stalled_bytes(cost);
  update_receiver(receiver);
}

bool Peer::try_charge_deferred(SessionState& session, const Message& message, bool may_exceed_limit) {
  MemoryAccount& account = use_channel(session, message.channel).sender.get_account();
  // The gate of the next lower channel is open if a maximum-size message of this one fits.
  const bool may_wait = !may_exceed_limit;
  const bool is_gate_closed = may_wait && !is_gate_open(message.channel - 1);
  // The second wait ends with a writable event at the next acceptance or tick.
  if (is_gate_closed || (may_wait && account.is_backlog_full(get_message_cost(message)))) {
    if (is_gate_closed && refused_deferral_channel_ == 0 && is_peer_client_)
      host_.schedule_wakeup();  // It may be stuck already.
    refused_deferral_channel_ = std::max(refused_deferral_channel_, message.channel);
    return false;
  }
  account.add_deferred_bytes(get_message_cost(message), is_reply_tag(message.call_tag));
  return true;
}

void Peer::release_deferred(SessionState& session, const Message& message) {
  use_channel(session, message.channel).sender.get_account().remove_deferred_bytes(get_message_cost(message));
}

void Peer::update_sender(SendChannel& sender, TimePoint now) {
  if (const auto latency = sender.take_latency_sample(now))
    add_sample(counters_.confirmation_latency, *latency);
  if (!sender.has_refusal()) return;
  if (sender.try_end_refusal(liveness_, now)) current_->has_writable_event = true;
  probe_for_waiter(sender);
}

void Peer::probe_for_waiter(const SendChannel& sender) {
  if (sender.get_account().is_waiting() && is_streaming() && liveness_.try_start_probe())
    active_.is_ping_pending = true;
}

void Peer::record_answer(SessionState& session, CallTag tag) {
  liveness_.record_answer(is_rejection_tag(tag) ? Answer::rejection : Answer::reply);
  if (!is_rejection_tag(tag)) return;
  for (ChannelState& channel : session.channels) channel.receiver.get_account().record_rejection();
}

void Peer::update_receiver(ReceiveChannel& receiver) {
  if (receiver.has_credit_request()) receiver.serve_credit_request(liveness_);
}

void Peer::update_channels(TimePoint now) {
  for (ChannelState& channel : current_->channels) {
    update_sender(channel.sender, now);
    update_receiver(channel.receiver);
  }
  if (refused_deferral_channel_ != 0 && is_gate_open(refused_deferral_channel_ - 1)) {
    refused_deferral_channel_ = 0;
    settings_.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
    current_->has_writable_event = true;
  }
}

void Peer::handle_stream_activity(TimePoint now) {
  sample_delays(now);
  if (liveness_.record_frame()) update_channels(now);
}

void Peer::sample_delays(TimePoint now) {
  for (ChannelState& channel : current_->channels) {
    channel.sender.get_account().sample_delay(now);
    if (liveness_.get_last_answer() != Answer::rejection) channel.receiver.get_account().sample_delay(now);
  }
}

void Peer::handle_credit_request(const wire::CreditRequest& request, TimePoint now) {
  if (request.needed_bytes > get_max_message_cost(settings_.limits, request.channel)) {
    reset_session(ResetReason::message_too_large, Disposal::keep_as_spare, now);
    return;
  }
  if (const Answer answer = liveness_.get_last_answer();
      answer == Answer::none || answer == Answer::none_in_new_session)
    liveness_.record_answer(now - session_created_at_ < kStuckTimeout ? Answer::none_in_new_session
                                                                      : Answer::none);
  use_channel(*current_, request.channel).receiver.handle_credit_request(request, liveness_);
}

std::uint8_t Peer::get_ready_channels() const {
  std::uint8_t ready_channels = 0;
  for (Channel index = 0; index < kChannelCount && dispatch_stall_ < kStallTimeout; ++index) {
    if (!current_->is_paused(index)) ready_channels |= 1U << index;
  }
  return ready_channels;
}

bool Peer::needs_memory_tick() const {
  return !liveness_.is_responsive() || gate_ticket_ != 0 || recent_message_time_ > Duration::zero() ||
         current_->calls.has_sources() || current_->channels.has_channel([this](const ChannelState& channel) {
           return channel.sender.needs_tick() || channel.receiver.needs_tick() ||
                  (is_peer_client_ && channel.receiver.get_account().get_used_bytes() > 0) ||
                  channel.sender.get_credit_bytes() >
                      get_channel_share(peer_standing_credit_bytes_, channel.index);
         });
}

// Otherwise each idle replica that has stopped accepts one request's write, and holds the inbox for a
// timeout.
bool Peer::should_probe_idle_peers(const PeerSettings& settings) {
  return settings.inbox_budget->is_contended() && !settings.inbox_budget->is_overloaded();
}

void Peer::handle_memory_tick(Duration elapsed, TimePoint now) {
  liveness_.handle_tick(elapsed);
  recent_message_time_ -= std::min(recent_message_time_, elapsed);
  if (!is_peer_client_ && counters_.messages_accepted > 0 && should_probe_idle_peers(settings_))
    recent_message_time_ = kRecentMessageInterval;
  revoke_inbox_memory(now);
  sample_delays(now);
  for (ChannelState& channel : current_->channels) {
    channel.sender.handle_tick(liveness_, elapsed, now);
    channel.receiver.handle_tick(liveness_, elapsed, now);
    // An accepted request cannot be taken back. But the end of its call lets the application release the
    // source.
    const SendQuota& quota = channel.sender.get_quota();
    if (std::max(liveness_.get_unanswered_time(), quota.get_paused_time()) >= kStuckTimeout ||
        quota.get_stall_time() >= kUnconfirmedCallTimeout) {
      for (const CallId id : current_->calls.take_blocking_calls(channel.index)) {
        if (!withdraw_call(*current_, id, ErrorCode::unavailable))
          end_call(*current_, id, ErrorCode::outcome_unknown);
      }
    }
    // A sender that waits learns of `unavailable` by its retry.
    const bool is_unavailable =
        channel.sender.has_refusal() && get_refusal_code(*current_, channel.index) == ErrorCode::unavailable;
    if (!std::exchange(channel.is_unavailable, is_unavailable) && is_unavailable)
      current_->has_writable_event = true;
  }
  update_probe(now);
}

// Peers are probed before anything waits for them, so that those that stop together cost one timeout.
void Peer::update_probe(TimePoint now) {
  const MemoryBudget& budget = *settings_.send_budget;
  // Waiting requests may be for this peer.
  const bool is_likely_target = recent_message_time_ > Duration::zero() &&
                                (settings_.inbox_budget->is_under_pressure() || budget.is_under_pressure());
  bool is_probing = is_likely_target || gate_ticket_ != 0;
  bool is_stalling = false;
  for (const ChannelState& channel : current_->channels) {
    const MemoryAccount& inbox = channel.receiver.get_account();
    const bool awaits_reply = is_peer_client_ && inbox.get_used_bytes() > 0 && budget.is_short();
    is_stalling |= channel.sender.get_account().is_stalling();
    is_probing |= awaits_reply || channel.sender.has_refusal() || channel.sender.get_account().is_needed() ||
                  channel.receiver.has_credit_request() || inbox.is_needed() ||
                  current_->calls.is_source_under_pressure(channel.index);
  }
  if (!is_probing && !is_stalling) return liveness_.stop_probing();
  const bool is_suspected =
      (is_stalling || (is_likely_target && !is_peer_client_)) && liveness_.is_responsive();
  const Duration short_interval = std::min(kProbeTimeout, 2 * get_current_tick_interval(settings_));
  if (liveness_.continue_probing(is_suspected ? short_interval : kProbeTimeout, now))
    active_.is_ping_pending |= is_streaming();
}

bool Peer::should_evict_client(TimePoint now) const {
  const MemoryBudget& budget = *settings_.send_budget;
  if (is_peer_client_ && is_blocking_inbox(*current_, *settings_.inbox_budget)) return true;
  if (!is_peer_client_ || !budget.is_short()) return false;
  // Others have just waited kStuckTimeout for a stuck client, and must not wait as long for each further one.
  // So the timeout of a client that shows no sign of reading has run since its last confirmation.
  const bool follows_eviction = now - budget.get_eviction_time() < kStuckTimeout;
  bool holds_memory = false;
  bool is_stuck = false;
  bool is_stuck_early = false;
  std::size_t inbox_bytes = 0;
  for (const ChannelState& channel : current_->channels) {
    inbox_bytes += channel.receiver.get_account().get_used_bytes();
    const MemoryAccount& account = channel.sender.get_account();
    if (account.get_used_bytes() + account.get_deferred_bytes() <= account.get_standing_bytes()) continue;
    holds_memory = true;
    const TimePoint confirmed_at =
        std::max(session_created_at_, channel.sender.get_quota().get_release_time(now));
    // That time includes its wait for this process, so a client that has read before may be merely slow.
    const bool is_unproven = channel.sender.get_confirmed().value == 0 ||
                             account.get_deferred_bytes() > budget.get_limit_bytes() / kEarlyBacklogDivisor;
    const bool is_paused = liveness_.is_responsive() && !liveness_.is_ready(channel.index);
    const bool shows_no_reading =
        is_unproven ? account.get_stall_time() >= kEarlyStallTimeout || !liveness_.is_ready(channel.index)
                    : is_paused && account.get_deferred_bytes() > 0;
    is_stuck |= account.get_stall_time() >= kStuckTimeout;
    is_stuck_early |= follows_eviction && shows_no_reading && now - confirmed_at >= kStuckTimeout;
  }
  // A peer that runs and has work for this process reconnects within kProbeTimeout.
  const bool is_gone =
      liveness_.get_unanswered_time() >= (liveness_.is_connected() ? kStallTimeout : kProbeTimeout);
  if (is_stuck && is_gone) return true;
  // A client that answers may read its messages later, so it keeps them until another session waits. A worker
  // that waits to reply to this client does not get to the requests of other sessions.
  const bool blocks_worker =
      refused_deferral_channel_ != 0 && settings_.inbox_budget->get_used_bytes() > inbox_bytes;
  return holds_memory && (is_stuck || is_stuck_early || is_gone) &&
         (blocks_worker || budget.has_other_waiter(host_));
}

// Credit belongs to a connection, so closing that is the only way to take it back. The session continues.
void Peer::revoke_inbox_memory(TimePoint now) {
  const bool is_short = settings_.inbox_budget->is_short();
  const Duration unanswered_time = liveness_.get_unanswered_time();
  if (is_streaming() && is_short && unanswered_time >= kStallTimeout &&
      current_->channels.has_channel(
          [](const ChannelState& channel) { return channel.receiver.has_revocable_memory(); })) {
    handle_connection_error(active_.id, {ErrorCode::timed_out, "a stuck peer holds credit that others need"},
                            now);
  }
  if (active_.id.value != 0 || !is_short || unanswered_time < kProbeTimeout) return;
  // A message that needs longer than a connection lasts arrives only if its part is kept.
  for (ChannelState& channel : current_->channels) {
    if (!channel.receiver.has_partial_message()) continue;
    if (settings_.inbox_budget->is_short(channel.receiver.get_account().get_capacity()) ||
        settings_.inbox_budget->has_other_waiter(host_))
      channel.receiver.discard_partial_message();
  }
}

void Peer::handle_credit_tick(TimePoint now) {
  if (now < active_.next_credit_return_at) return;
  active_.next_credit_return_at = now + kTicksPerCreditReturn * tick_interval_;
  for (ChannelState& channel : current_->channels)
    channel.sender.return_unused_credit(get_channel_share(peer_standing_credit_bytes_, channel.index));
}

}  // namespace seqlink::session
