// The application's side of a Peer: sessions, sends and the ordered events.
#include <algorithm>

#include "common/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr auto can_dispatch = [](const ChannelState& channel) { return channel.receiver.can_dispatch(); };

std::size_t count_unconfirmed_messages(const SessionState& session) {
  std::size_t count = 0;
  for (const ChannelState& channel : session.channels) count += channel.sender.get_queued_count();
  return count;
}

void add_delivery_status(const ChannelState& channel, TimePoint now, SessionStatus& status) {
  if (channel.is_paused_for_deferral) return;
  const ReceiveChannel& receiver = channel.receiver;
  status.delivery_stall = std::max(status.delivery_stall, channel.get_delivery_stall(now));
  if (receiver.is_blocked_by_pause())
    status.blocked_channels |= static_cast<std::uint8_t>(1U << channel.index);
  const std::uint64_t work_number = receiver.get_work_number();
  if (work_number == 0) return;
  const auto keep_oldest = [&](std::uint64_t& oldest) {
    if (oldest == 0 || work_number < oldest) oldest = work_number;
  };
  keep_oldest(status.oldest_work_number);
  if (receiver.is_overtaken_by_worker()) keep_oldest(status.overtaken_work_number);
}

}  // namespace

Peer::Peer(const PeerSettings& settings, PeerHost& host, std::string peer_name, Identity identity,
           std::uint64_t random_seed)
    : settings_(settings),
      host_(host),
      liveness_(host, get_certificate_name(peer_name) != peer_name),
      random_(static_cast<std::minstd_rand::result_type>(random_seed)),
      peer_name_(std::move(peer_name)),
      is_peer_client_(get_certificate_name(peer_name_) != peer_name_),
      record_token_(random_seed | 1U),
      instance_(random_seed),
      // '#' sorts below every character of a name, so the instance itself never decides the order.
      handshake_((settings.is_client ? settings.local_name + '#' : settings.local_name) < peer_name_,
                 identity) {}

Peer::~Peer() {
  if (!current_) return;
  settings_.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
  settings_.send_budget->remove_session();
  settings_.inbox_budget->remove_session();
}

std::shared_ptr<SessionState> Peer::open_session(TimePoint now) {
  for (std::size_t index = 0; index < ended_.size(); ++index) {
    if (ended_[index]->is_observed) return ended_[index];
  }
  if (!current_) {
    if (is_stopped_ || is_peer_client_) return nullptr;
    create_current_session(now);
    update_dial();
  }
  current_->is_observed = true;
  return current_;
}

void Peer::create_current_session(TimePoint now) {
  current_ = host_.create_session();
  use_channel(*current_, 0);
  current_->connection.changed_at = last_heard_at_ = waiting_since_ = last_tick_at_ = now;
  silence_ = peer_dispatch_stall_ = {};
  send_limits_ = settings_.limits;

  liveness_.set_silent(false);
  // A stuck peer stays stuck if the application closes its session, as it may after a withdrawal.
  if (last_reset_reason_ != ResetReason::local_close) liveness_.clear_probe();
  disconnected_at_ = session_created_at_ = now;
  settings_.send_budget->add_session();
  settings_.inbox_budget->add_session();
}

void Peer::request_confirmation(SessionState& session) {
  for (ChannelState& channel : session.channels) channel.sender.request_confirmation();
}

void Peer::set_paused(SessionState& session, Channel channel, bool is_paused, bool is_for_deferral_only) {
  ChannelState& state = use_channel(session, channel);
  state.is_paused_for_deferral = is_paused && is_for_deferral_only;
  ReceiveChannel& receiver = state.receiver;
  receiver.set_paused(is_paused);
  if (!session.reset_reason) update_receiver(receiver);
}

void Peer::close_session(SessionState& session, ResetReason reason, TimePoint now) {
  if (!session.reset_reason) {
    reset_session(reason, Disposal::keep_as_spare, now);
    update_dial();
  }
  for (ChannelState& channel : session.channels) channel.receiver.discard_undispatched();
}

void Peer::end_current_session(ResetReason reason, TimePoint now) {
  set_connection_state(ConnectionState::disconnected, now);
  std::shared_ptr<SessionState> session = std::move(current_);
  session->reset_reason = last_reset_reason_ = reason;
  ++counters_.session_resets;
  settings_.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
  refused_deferral_channel_ = 0;
  settings_.send_budget->remove_session();
  settings_.inbox_budget->remove_session();
  for (ChannelState& channel : session->channels) {
    channel.sender.close_channel();
    channel.receiver.close_channel();
    if (reason == ResetReason::shutdown) channel.receiver.discard_undispatched();
    if (channel.receiver.get_oldest_waiting().value != 0)
      channel.receive_ages.record_last_message(channel.receiver.get_received().get_next(), now);
  }
  const std::size_t unconfirmed_count = count_unconfirmed_messages(*session);
  counters_.messages_returned += unconfirmed_count;
  session->has_lost_messages = unconfirmed_count + session->get_deferred_count() > 0;
  const bool is_requested = reason == ResetReason::local_close || reason == ResetReason::shutdown ||
                            reason == ResetReason::peer_closed;
  const auto describe_reset = [&] {
    return fmt::format("{}: session with {} reset: {}, {} messages unconfirmed", settings_.local_name,
                       peer_name_, to_string(reason), unconfirmed_count);
  };
  if (is_requested && is_peer_client_) {
    SEQLINK_LOG(debug, "{}", describe_reset());
  } else if (is_requested || reason == ResetReason::evicted) {
    SEQLINK_LOG(info, "{}", describe_reset());
  } else {
    SEQLINK_LOG(warning, "{}", describe_reset());
  }
  // A session that the application never saw, and that has no message for it, needs no notice.
  if (session->is_observed || session->channels.has_channel(can_dispatch))
    ended_.push_back(std::move(session));
}

void Peer::set_connection_state(ConnectionState state, TimePoint now) {
  ConnectionChange& connection = current_->connection;
  if (state == ConnectionState::disconnected) {
    if (connection.state == state) return;
    disconnected_at_ = now;
  }
  connection.state = state;
  connection.changed_at = now;
  connection.is_dial_refused = false;
  current_->has_connection_event = true;
}

std::unique_ptr<ResetNotice> Peer::make_reset_notice(SessionState& session) {
  auto notice = std::make_unique<ResetNotice>(ResetNotice{.reason = *session.reset_reason});
  for (ChannelState& channel : session.channels) {
    channel.receiver.discard_undispatched();  // What remains is paused, limited or behind the gate.
    const SequenceNumber last_accepted = channel.sender.get_last_accepted();
    notice->channels[channel.index] = channel.sender.take_unconfirmed();
    return_deferred_messages(session, channel.index, last_accepted,
                             notice->channels[channel.index].unconfirmed);
  }
  end_calls(session, *notice);
  return notice;
}

bool Peer::has_event() const {
  if (!ended_.empty()) return true;
  return current_ &&
         (current_->has_connection_event || current_->has_writable_event || current_->completions ||
          current_->channels.has_channel([this](const ChannelState& channel) {
            return can_dispatch(channel) && !is_client_suspended() && is_gate_open(channel.index);
          }));
}

Event Peer::take_event() {
  const bool has_ended = !ended_.empty();
  Event event{.session = has_ended ? ended_[0] : current_};
  SessionState& session = *event.session;
  const auto select_channel = [&] {
    const DeferralGate& gate = settings_.send_budget->get_deferral_gate();
    ChannelState* selected = session.channels.select_channel(
        Resource::dispatch,
        [&](const ChannelState& channel) { return can_dispatch(channel) && !gate.is_closed(channel.index); });
    // An ended session does not wait for the gate: its sender's notice lists the undispatched messages.
    if (selected != nullptr || has_ended) return selected;
    // Another thread has closed the gate since has_event.
    return session.channels.select_channel(Resource::dispatch, can_dispatch);
  };
  session.is_observed = true;
  if (session.completions) {
    event.kind = Event::Kind::completions;
    event.completions = std::move(session.completions);
  } else if (!has_ended && std::exchange(session.has_connection_event, false)) {
    event.kind = Event::Kind::connection_change;
    event.connection = session.connection;
  } else if (!has_ended && std::exchange(session.has_writable_event, false)) {
    event.kind = Event::Kind::writable;
  } else if (ChannelState* channel = select_channel()) {
    if (gate_ticket_ != 0 && refused_deferral_channel_ == 0)
      settings_.send_budget->get_deferral_gate().cancel_wait(gate_ticket_);
    event.sequence = channel->receiver.take_message(event.message);
    if (is_reply_tag(event.message.call_tag))
      event.callback = take_reply_callback(session, event.message.call_tag);
    session.channels.charge_channel(Resource::dispatch, *channel, 1,
                                    settings_.channel_weights[channel->index]);
    ++counters_.messages_delivered;
    counters_.payload_bytes_delivered += event.message.payload.size();
  } else {
    SEQLINK_ASSERT(has_ended, "peer {} has no event", peer_name_);
    event.kind = Event::Kind::reset;
    event.notice = make_reset_notice(session);
    event.completions = std::move(session.completions);
    ended_.pop_front();
  }
  return event;
}

void Peer::release_message(SessionState& session, Channel channel, SequenceNumber sequence,
                           ReleasedBy released_by) {
  ReceiveChannel& receiver = use_channel(session, channel).receiver;
  receiver.release_message(sequence, released_by);
  if (!session.reset_reason) update_receiver(receiver);
}

bool Peer::is_removable() const {
  return is_peer_client_ && !current_ && ended_.empty() && candidates_.empty();
}

SessionStatus Peer::get_status(const SessionState& session, TimePoint now) const {
  SessionStatus status{
      .peer_name = peer_name_,
      .peer_incarnation = session.peer_incarnation,
      .peer_software_version =
          session.connection.connection_count > 0 ? peer_parameters_.software_version : "",
      .connection = session.connection,
      .is_closely_observed = is_closely_observed_,
      .silence = std::max(Duration::zero(), now - last_heard_at_),
      .unanswered_probe_age = probe_started_at_ > last_heard_at_
                                  ? std::max(Duration::zero(), now - probe_started_at_)
                                  : Duration::zero(),
      .peer_dispatch_stall = peer_dispatch_stall_,
      .transmit_stall = session.has_data_in_flight() ? session.get_transmit_stall(now) : Duration::zero(),
      .last_reset_reason = last_reset_reason_,
      .last_connection_error = last_connection_error_ ? last_connection_error_->message : ""};
  if (last_connection_error_) status.last_connection_error_code = last_connection_error_->code;
  status.messages_accepted = counters_.messages_accepted;
  status.payload_bytes_accepted = counters_.payload_bytes_accepted;
  status.messages_confirmed = counters_.messages_accepted - counters_.messages_returned -
                              (current_ ? count_unconfirmed_messages(*current_) : 0);
  status.messages_delivered = counters_.messages_delivered;
  status.handshakes = counters_.handshakes;
  status.deferred_messages = session.get_deferred_count();
  status.queued_messages = count_unconfirmed_messages(session);
  for (const ChannelState& channel : session.channels) {
    status.is_confirmation_requested |= channel.sender.is_waiting_for_ack();
    status.is_paused |= channel.receiver.is_paused();
    status.queued_bytes += channel.sender.get_account().get_used_bytes();
    status.deferred_bytes += channel.sender.get_account().get_deferred_bytes();
    status.inbox_bytes += channel.receiver.get_account().get_used_bytes();
    status.unconfirmed_age = std::max(status.unconfirmed_age, channel.get_unconfirmed_age(now));
    status.confirmation_stall = std::max(status.confirmation_stall, channel.get_confirmation_stall(now));
    add_delivery_status(channel, now, status);
    if (!session.reset_reason && is_streaming())
      status.send_credit_bytes += channel.sender.get_credit_bytes();
  }
  return status;
}

void Peer::add_metrics(MessengerMetrics& metrics) const {
  metrics.messages_accepted += counters_.messages_accepted;
  metrics.messages_delivered += counters_.messages_delivered;
  metrics.messages_replayed += counters_.messages_replayed;
  metrics.payload_bytes_accepted += counters_.payload_bytes_accepted;
  metrics.payload_bytes_delivered += counters_.payload_bytes_delivered;
  metrics.would_block_count += counters_.would_block_count;
  metrics.calls_withdrawn += counters_.calls_withdrawn;
  metrics.session_resets += counters_.session_resets;
  metrics.handshakes += counters_.handshakes;
  metrics.failed_handshakes += counters_.failed_handshakes;
  metrics.protocol_errors += counters_.protocol_errors;
  metrics.max_handshake_duration = std::max(metrics.max_handshake_duration, counters_.max_handshake_duration);
  auto& [counts, sum] = metrics.confirmation_latency;
  std::ranges::transform(counts, counters_.confirmation_latency.counts, counts.begin(), std::plus());
  sum += counters_.confirmation_latency.sum;
  add_age_metrics(metrics);
  // A client may simply have exited, so its session must not raise the alert for an unreachable peer.
  metrics.session_count += current_ && (!is_peer_client_ || is_streaming()) ? 1 : 0;
  metrics.connected_session_count += is_streaming() ? 1 : 0;
}

}  // namespace seqlink::session
