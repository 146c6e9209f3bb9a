// The application's side of a Peer: sessions, sends and the ordered events.
#include <algorithm>

#include "common/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

static_assert(kChannelCount == 8);
template <typename PerChannel>
std::array<PerChannel, kChannelCount> make_channels(MemoryBudget& budget) {
  return {{{budget, 0},
           {budget, 1},
           {budget, 2},
           {budget, 3},
           {budget, 4},
           {budget, 5},
           {budget, 6},
           {budget, 7}}};
}

std::optional<Channel> find_dispatchable_channel(const SessionState& session) {
  for (Channel offset = 0; offset < session.channel_count; ++offset) {
    auto channel = static_cast<Channel>(session.next_dispatch_channel + offset);
    if (channel >= session.channel_count) channel -= session.channel_count;
    const Inbox& inbox = session.channels[channel].inbox;
    if (inbox.has_undispatched() && !inbox.is_paused) return channel;
  }
  return std::nullopt;
}

}  // namespace

Peer::Peer(const PeerSettings& settings, PeerHost& host, std::string peer_name, Identity identity,
           std::uint64_t random_seed)
    : settings_(settings),
      host_(host),
      send_accounts_(make_channels<SendAccount>(*settings.send_budget)),
      receive_credits_(make_channels<ReceiveCredit>(*settings.inbox_budget)),
      peer_name_(std::move(peer_name)),
      // '#' sorts below every character of a name, so the instance itself never decides the order.
      is_controller_((settings.is_client ? settings.local_name + '#' : settings.local_name) < peer_name_),
      is_peer_client_(get_certificate_name(peer_name_) != peer_name_),
      record_token_(random_seed | 1U),
      instance_(random_seed),
      identity_(identity),
      random_(static_cast<std::minstd_rand::result_type>(random_seed)) {
  settings_.send_budget->add_peer();
  settings_.inbox_budget->add_peer();
}

Peer::~Peer() {
  settings_.send_budget->remove_peer();
  settings_.inbox_budget->remove_peer();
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
  current_->connection.changed_at = last_heard_at_ = disconnected_at_ = now;
  silence_ = peer_dispatch_stall_ = {};
}

SendResult Peer::send_message(SessionState& session, const Message& message, bool is_dependent) {
  if (session.reset_reason) {
    const bool is_shutdown = session.reset_reason == ResetReason::shutdown;
    return tl::unexpected(is_shutdown ? ErrorCode::shutting_down : ErrorCode::session_reset);
  }
  if (message.channel >= kChannelCount) return tl::unexpected(ErrorCode::invalid_argument);
  const std::size_t payload_size = message.payload.size();
  if (payload_size > settings_.send_budget->get_max_message_bytes() ||
      message.metadata.size() > kMaxMetadataBytes) {
    return tl::unexpected(ErrorCode::message_too_large);
  }
  use_channel(message.channel);
  SendQueue& queue = session.channels[message.channel].send_queue;
  if (!send_accounts_[message.channel].try_admit_message(get_message_cost(payload_size), is_dependent)) {
    ++would_block_count_;
    if (is_dependent) settings_.deadlock_detector->record_refusal();
    queue.ack_requested = queue.get_last_accepted();
    return tl::unexpected(ErrorCode::would_block);
  }
  queue.messages.push_back(message);
  ++messages_accepted_;
  payload_bytes_accepted_ += payload_size;
  if (active_.id.value == 0) update_dial();
  if (active_.is_write_held) request_replay_turn();
  return queue.get_last_accepted();
}

void Peer::use_channel(Channel channel) {
  current_->channel_count = std::max(current_->channel_count, static_cast<Channel>(channel + 1));
}

void Peer::update_writable(Channel channel) {
  SendAccount& account = send_accounts_[channel];
  if (!account.has_refusal()) return;
  const bool is_dependent = account.has_dependent_refusal();
  if (account.try_reserve_refused()) {
    current_->has_writable_event = true;
    current_->has_dependent_writable_event |= is_dependent;
  }
  if (account.has_refusal()) {
    SendQueue& queue = current_->channels[channel].send_queue;
    queue.ack_requested = queue.get_last_accepted();
  }
}

void Peer::request_confirmation(SessionState& session) {
  for (auto& channel : session.channels)
    channel.send_queue.ack_requested = channel.send_queue.get_last_accepted();
}

void Peer::set_paused(SessionState& session, std::optional<Channel> channel, bool is_paused) {
  for (Channel index = 0; index < kChannelCount; ++index) {
    if (channel && channel != index) continue;
    Inbox& inbox = session.channels[index].inbox;
    inbox.is_paused = is_paused;
    inbox.is_paused_after_refusal =
        is_paused && (inbox.is_paused_after_refusal || wait_edge_.has_recent_refusal());
  }
}

void Peer::close_session(SessionState& session, ResetReason reason, TimePoint now) {
  if (!session.reset_reason) {
    reset_session(reason, now);
    update_dial();
  }
  for (Channel channel = 0; channel < kChannelCount; ++channel) discard_undispatched(session, channel);
}

void Peer::end_current_session(ResetReason reason, TimePoint now) {
  set_connection_state(ConnectionState::disconnected, now);
  std::shared_ptr<SessionState> session = std::move(current_);
  session->reset_reason = last_reset_reason_ = reason;
  ++session_resets_;
  wait_edge_.handle_reset();
  std::size_t unconfirmed_count = 0;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    send_accounts_[channel].cancel_refusals();
    unconfirmed_count += session->channels[channel].send_queue.messages.size();
    if (reason == ResetReason::shutdown) discard_undispatched(*session, channel);
  }
  session->has_lost_messages = unconfirmed_count > 0;
  const bool is_requested = reason == ResetReason::local_close || reason == ResetReason::shutdown ||
                            reason == ResetReason::peer_closed;
  const auto describe_reset = [&] {
    return fmt::format("{}: session with {} reset: {}, {} messages unconfirmed", settings_.local_name,
                       peer_name_, to_string(reason), unconfirmed_count);
  };
  if (is_requested && is_peer_client_) {
    SEQLINK_LOG(debug, "{}", describe_reset());
  } else if (is_requested) {
    SEQLINK_LOG(info, "{}", describe_reset());
  } else {
    SEQLINK_LOG(warning, "{}", describe_reset());
  }
  // A session that the application never saw, and that has no message for it, needs no notice.
  if (session->is_observed || find_dispatchable_channel(*session)) ended_.push_back(std::move(session));
}

// The messages were never acked, so the sender's notice lists them.
void Peer::discard_undispatched(SessionState& session, Channel channel) {
  Inbox& inbox = session.channels[channel].inbox;
  while (inbox.has_undispatched()) {
    inbox.dispatched = inbox.dispatched.get_next();
    inbox.entries[inbox.dispatched.value - inbox.delivered.value - 1].message = {};
    release_message(session, channel, inbox.dispatched);
  }
}

void Peer::set_connection_state(ConnectionState state, TimePoint now) {
  ConnectionChange& connection = current_->connection;
  if (state == ConnectionState::disconnected && connection.state == state) return;
  connection.state = state;
  connection.changed_at = now;
  current_->has_connection_event = true;
}

bool Peer::has_event() const {
  if (!ended_.empty()) return true;
  return current_ && (current_->has_connection_event || current_->has_writable_event ||
                      find_dispatchable_channel(*current_));
}

Event Peer::take_event() {
  const bool has_ended = !ended_.empty();
  Event event{.session = has_ended ? ended_[0] : current_};
  SessionState& session = *event.session;
  session.is_observed = true;
  if (!has_ended && std::exchange(session.has_connection_event, false)) {
    event.kind = Event::Kind::connection_change;
    event.connection = session.connection;
  } else if (!has_ended && std::exchange(session.has_writable_event, false)) {
    event.kind = Event::Kind::writable;
    event.is_dependent = std::exchange(session.has_dependent_writable_event, false);
  } else if (const auto channel = find_dispatchable_channel(session)) {
    Inbox& inbox = session.channels[*channel].inbox;
    event.message = std::move(inbox.entries[inbox.dispatched.value - inbox.delivered.value].message);
    event.sequence = inbox.dispatched = inbox.dispatched.get_next();
    session.next_dispatch_channel = *channel + 1 == session.channel_count ? 0 : *channel + 1;
    ++messages_delivered_;
    payload_bytes_delivered_ += event.message.payload.size();
  } else {
    SEQLINK_ASSERT(has_ended, "peer {} has no event", peer_name_);
    event.kind = Event::Kind::reset;
    event.notice = make_reset_notice(session);
    ended_.pop_front();
  }
  return event;
}

std::unique_ptr<ResetNotice> Peer::make_reset_notice(SessionState& session) {
  auto notice = std::make_unique<ResetNotice>(ResetNotice{.reason = *session.reset_reason});
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    discard_undispatched(session, channel);  // What remains is paused.
    SendQueue& queue = session.channels[channel].send_queue;
    auto& [last_confirmed, unconfirmed] = notice->channels[channel];
    last_confirmed = queue.confirmed;
    unconfirmed.reserve(queue.messages.size());
    std::size_t cost = 0;
    for (SequenceNumber sequence = last_confirmed.get_next(); !queue.messages.empty();
         sequence = sequence.get_next()) {
      const auto state =
          sequence <= queue.started ? DeliveryState::maybe_delivered : DeliveryState::never_sent;
      unconfirmed.push_back({sequence, state, queue.messages.pop_front()});
      cost += get_message_cost(unconfirmed.back().message.payload.size());
    }
    send_accounts_[channel].release_messages(unconfirmed.size(), cost);
    if (current_) update_writable(channel);
  }
  return notice;
}

void Peer::release_message(SessionState& session, Channel channel, SequenceNumber sequence) {
  Inbox& inbox = session.channels[channel].inbox;
  SEQLINK_ASSERT(sequence > inbox.delivered, "sequence {} delivered {}", sequence.value,
                 inbox.delivered.value);
  SEQLINK_ASSERT(sequence <= inbox.dispatched, "sequence {} dispatched {}", sequence.value,
                 inbox.dispatched.value);
  inbox.entries[sequence.value - inbox.delivered.value - 1].is_released = true;
  while (!inbox.entries.empty() && inbox.entries[0].is_released) {
    receive_credits_[channel].release_message(inbox.entries.pop_front().cost);
    inbox.delivered = inbox.delivered.get_next();
  }
  if (active_.id.value == 0) {
    receive_credits_[channel].revoke_credit();
  } else {
    use_channel(channel);  // The credit of an ended session's message goes to the current one.
  }
}

bool Peer::is_removable() const {
  return is_peer_client_ && !current_ && ended_.empty() && handshakes_.empty();
}

SessionStatus Peer::get_status(const SessionState& session) const {
  SessionStatus status{.peer_name = peer_name_,
                       .peer_incarnation = session.peer_incarnation,
                       .connection = session.connection,
                       .silence = silence_,
                       .peer_dispatch_stall = peer_dispatch_stall_,
                       .last_reset_reason = last_reset_reason_,
                       .last_connection_error = last_connection_error_};
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    status.is_paused |= session.channels[channel].inbox.is_paused;
    status.queued_messages += session.channels[channel].send_queue.messages.size();
    status.queued_bytes += send_accounts_[channel].get_used_bytes();
    status.inbox_bytes += receive_credits_[channel].get_held_bytes();
    status.send_credit_bytes += active_.cursors[channel].credit_bytes;
  }
  return status;
}

void Peer::add_metrics(MessengerMetrics& metrics) const {
  metrics.messages_accepted += messages_accepted_;
  metrics.messages_delivered += messages_delivered_;
  metrics.messages_replayed += messages_replayed_;
  metrics.payload_bytes_accepted += payload_bytes_accepted_;
  metrics.payload_bytes_delivered += payload_bytes_delivered_;
  metrics.would_block_count += would_block_count_;
  metrics.session_resets += session_resets_;
  metrics.handshakes += handshake_count_;
  metrics.failed_handshakes += failed_handshakes_;
  metrics.protocol_errors += protocol_errors_;
  metrics.max_handshake_duration = std::max(metrics.max_handshake_duration, max_handshake_duration_);
  metrics.session_count += current_ ? 1 : 0;
  metrics.connected_session_count += active_.has_resume ? 1 : 0;
}

}  // namespace seqlink::session
