// Dialing, the handshake and resets. The steps are numbered as in docs/internals/sessions.md.
#include <algorithm>

#include "common/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

using std::chrono::milliseconds;

// Room for the handshake frames, or for the final acks and Close.
using ControlBuffer = std::array<std::byte, 256>;

template <typename FrameType>
void send_frame(PeerHost& host, ConnectionId connection, FrameType frame) {
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  writer.write_frame(frame);
  host.send_frames(connection, writer.get_written_bytes());
}

// A known incarnation with another nonce counts as a lower one.
bool is_superseded_by(Identity identity, Identity known) {
  if (identity.incarnation != known.incarnation) return identity.incarnation < known.incarnation;
  return known.nonce != 0 && known.nonce != identity.nonce;
}

}  // namespace

bool Peer::is_in_handshake(ConnectionId connection) const {
  return std::ranges::find(handshakes_, connection, &Handshake::id) != handshakes_.end();
}

bool Peer::begin_handshake(ConnectionId connection, TimePoint started_at, TimePoint now) {
  constexpr std::size_t kMaxHandshakeCount = 16;
  if (is_stopped_ || handshakes_.size() == kMaxHandshakeCount) {
    host_.close_connection(connection);
    return false;
  }
  handshakes_.push_back({connection, started_at, now});
  update_dial();
  return true;
}

wire::Hello Peer::make_hello() const {
  return {identity_.incarnation, identity_.nonce, peer_identity_.incarnation, peer_identity_.nonce,
          has_open_epoch() ? 0 : epoch_};
}

void Peer::add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                                 TimePoint now) {
  if (!is_dialing_) {
    // The dial finished before its cancellation took effect: the session has ended or is connected.
    host_.close_connection(connection);
    return;
  }
  // This cancels the dial, because a start_dial that raced with its end would begin another one.
  if (!begin_handshake(connection, started_at, now)) return;
  const std::string name =
      settings_.is_client ? fmt::format("{}#{:016x}", settings_.local_name, instance_) : settings_.local_name;
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  writer.write_frame(wire::Identify{name, listen_port, peer_record_token_});
  if (!is_controller_) writer.write_frame(make_hello());
  host_.send_frames(connection, writer.get_written_bytes());
}

void Peer::add_accepted_connection(ConnectionId connection, const wire::Identify& identify,
                                   TimePoint started_at, TimePoint now) {
  const bool has_session_ended = epoch_ != 0 && !current_;
  const bool is_other_record = identify.record_token != 0 && identify.record_token != record_token_;
  if (is_peer_client_ && !is_stopped_ && (has_session_ended || is_other_record)) {
    send_frame(host_, connection, wire::RecordGone{identity_.incarnation});
    host_.close_connection(connection);
    return;
  }
  if (begin_handshake(connection, started_at, now) && !is_controller_)
    send_frame(host_, connection, make_hello());
}

Result<void> Peer::handle_handshake_frame(ConnectionId connection, const wire::Frame& frame, TimePoint now) {
  const auto* hello = std::get_if<wire::Hello>(&frame);
  const auto* accept = std::get_if<wire::Accept>(&frame);
  const auto* reject = std::get_if<wire::Reject>(&frame);
  const auto* record_gone = std::get_if<wire::RecordGone>(&frame);
  if (is_controller_ && hello != nullptr && hello->incarnation.value != 0) {
    handle_hello(connection, *hello, now);
  } else if (!is_controller_ && accept != nullptr && accept->incarnation.value != 0 && accept->epoch != 0) {
    handle_accept(connection, *accept, now);
  } else if (!is_controller_ && reject != nullptr &&
             reject->known_peer_incarnation >= identity_.incarnation) {
    host_.handle_superseded(identity_.incarnation, reject->known_peer_incarnation);
    close_connection(connection, "the peer knows a higher incarnation of this process", now);
  } else if (settings_.is_client && record_gone != nullptr) {
    handle_record_gone(connection, *record_gone, now);
  } else {
    return make_error(ErrorCode::protocol_error,
                      fmt::format("invalid frame of type {} in the handshake", frame.index()));
  }
  return {};
}

// Step 2.
void Peer::handle_hello(ConnectionId connection, const wire::Hello& hello, TimePoint now) {
  if (is_superseded_by(identity_, {hello.known_peer_incarnation, hello.known_peer_nonce})) {
    host_.handle_superseded(identity_.incarnation, hello.known_peer_incarnation);
    close_connection(connection, "the peer knows a higher incarnation of this process", now);
    return;
  }
  const Identity offered{hello.incarnation, hello.nonce};
  if (is_superseded_by(offered, peer_identity_)) {
    send_frame(host_, connection, wire::Reject{peer_identity_.incarnation});
    close_connection(connection, "the peer's incarnation is superseded", now);
    return;
  }
  record_peer_identity(offered, ResetReason::peer_restarted, now);
  if (hello.closed_epoch == epoch_ && hello.known_peer_incarnation == identity_.incarnation) {
    reset_open_session(ResetReason::peer_closed, now);
  }
  if (!is_in_handshake(connection)) return;  // A reset ends a client instance and all its connections.
  if (!has_open_epoch()) open_epoch(epoch_ + 1, now);
  ++generation_;
  activate_connection(connection, now);
}

// Step 3.
void Peer::handle_accept(ConnectionId connection, const wire::Accept& accept, TimePoint now) {
  const Identity offered{accept.incarnation, accept.nonce};
  if (is_superseded_by(offered, peer_identity_)) {
    close_connection(connection, "the peer's incarnation is superseded", now);
    return;
  }
  record_peer_identity(offered, ResetReason::peer_restarted, now);
  if (accept.generation <= generation_ || (accept.epoch == epoch_ && !has_open_epoch())) {
    close_connection(connection, "the peer accepted an outdated connection or a closed session", now);
    return;
  }
  if (accept.epoch != epoch_) reset_open_session(ResetReason::peer_closed, now);
  if (!is_in_handshake(connection)) return;  // A reset ends a client instance and all its connections.
  if (!has_open_epoch()) open_epoch(accept.epoch, now);
  generation_ = accept.generation;
  activate_connection(connection, now);
}

void Peer::handle_record_gone(ConnectionId connection, const wire::RecordGone& frame, TimePoint now) {
  // A lower incarnation counts too: that process learns that it is superseded only from a new instance.
  const bool has_restarted = frame.incarnation > peer_identity_.incarnation;
  reset_open_session(has_restarted ? ResetReason::peer_restarted : ResetReason::peer_closed, now);
  // An unbound handle has exchanged nothing, so it continues as a new instance.
  if (is_in_handshake(connection)) {
    ++instance_;
    close_handshakes();
  }
  close_connection(connection, "the peer has no record of this client instance", now);
}

// Precondition: `identity` is not superseded by the record.
void Peer::record_peer_identity(Identity identity, ResetReason reason, TimePoint now) {
  if (identity.incarnation > peer_identity_.incarnation) {
    reset_open_session(reason, now);
    if (!is_controller_) epoch_ = generation_ = 0;
  }
  peer_identity_ = identity;
}

void Peer::observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now) {
  const Incarnation lowest_valid = is_retired ? incarnation.get_next() : incarnation;
  if (lowest_valid <= peer_identity_.incarnation) return;
  record_peer_identity({lowest_valid, 0},
                       is_retired ? ResetReason::peer_retired : ResetReason::peer_restarted, now);
  update_dial();
}

void Peer::open_epoch(std::uint64_t epoch, TimePoint now) {
  if (!current_) create_current_session(now);
  epoch_ = epoch;
  current_->peer_incarnation = peer_identity_.incarnation;
}

// Step 4.
void Peer::activate_connection(ConnectionId connection, TimePoint now) {
  const auto handshake = std::ranges::find(handshakes_, connection, &Handshake::id);
  const auto [id, started_at, added_at] = *handshake;
  handshakes_.erase(handshake);
  const ConnectionId previous = active_.id;
  release_active_connection();
  active_.id = id;
  active_.started_at = started_at;
  active_.resume_awaited_since = is_controller_ ? now : added_at;
  active_.last_frame_at = active_.keepalive_due_at = now;
  active_.has_written_since_tick = true;
  needs_replacement_ = false;
  ++handshake_count_;

  wire::Resume resume{.record_token = record_token_};
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const Inbox& inbox = current_->channels[channel].inbox;
    resume.received[channel] = inbox.get_received();
    resume.delivered[channel] = active_.cursors[channel].acked = inbox.delivered;
    receive_credits_[channel].refresh_capacity();
    resume.credit_bytes[channel] = receive_credits_[channel].take_grant();
  }
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  if (is_controller_)
    writer.write_frame(wire::Accept{identity_.incarnation, identity_.nonce, epoch_, generation_});
  writer.write_frame(resume);
  host_.send_frames(connection, writer.get_written_bytes());
  // Closed after the send, so that the follower usually sees the replacement first and reports no outage.
  if (previous.value != 0) host_.close_connection(previous);
  host_.handle_connection_activated();
}

// Discards what belongs to the active connection: its credit and partly received messages.
void Peer::release_active_connection() {
  if (active_.id.value == 0) return;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    ChannelCursor& cursor = active_.cursors[channel];
    if (cursor.is_receiving) {
      receive_credits_[channel].release_message(get_message_cost(cursor.partial_payload.get_bytes().size()));
    }
    receive_credits_[channel].revoke_credit();
  }
  wait_edge_.handle_report({});
  last_heard_at_ = std::max(last_heard_at_, active_.last_frame_at);
  active_ = {};
}

void Peer::close_connection(ConnectionId connection, std::string_view error, TimePoint now) {
  const auto handshake = std::ranges::find(handshakes_, connection, &Handshake::id);
  if (handshake != handshakes_.end()) {
    max_handshake_duration_ = std::max(max_handshake_duration_, now - handshake->started_at);
    handshakes_.erase(handshake);
    ++failed_handshakes_;
    ++failure_count_;
  } else if (connection == active_.id) {
    // A connection that fails at once counts as a failed attempt, so that a repeating error cannot spin.
    const bool was_stable =
        active_.has_resume && now - current_->connection.established_at > milliseconds(100);
    failure_count_ = was_stable ? 0 : failure_count_ + 1;
    disconnected_at_ = now;
    release_active_connection();
    set_connection_state(ConnectionState::disconnected, now);
  } else {
    return;
  }
  last_connection_error_ = error;
  SEQLINK_LOG(debug, "{}: connection with {} closed: {}", settings_.local_name, peer_name_, error);
  host_.close_connection(connection);
}

void Peer::handle_connection_error(ConnectionId connection, std::string_view error, TimePoint now) {
  close_connection(connection, error, now);
  update_dial();
}

void Peer::close_handshakes() {
  for (const Handshake& handshake : std::exchange(handshakes_, {})) host_.close_connection(handshake.id);
}

void Peer::reset_open_session(ResetReason reason, TimePoint now) {
  if (has_open_epoch()) reset_session(reason, now);
}

void Peer::reset_session(ResetReason reason, TimePoint now) {
  if (const ConnectionId connection = active_.id; connection.value != 0) {
    ControlBuffer buffer;
    wire::FrameWriter writer(buffer);
    write_acks(writer);
    // After a change of incarnation, the next handshake gives the peer the exact reason.
    if (reason == ResetReason::local_close || reason == ResetReason::shutdown) {
      writer.write_frame(wire::Close{});
    } else if (reason == ResetReason::message_too_large) {
      writer.write_frame(wire::Close{wire::Close::kMessageTooLarge});
    } else if (reason == ResetReason::delivery_abandoned) {
      writer.write_frame(wire::Close{wire::Close::kDeliveryAbandoned});
    } else if (reason == ResetReason::deadlock) {
      writer.write_frame(wire::Close{wire::Close::kDeadlock});
    }
    if (!writer.get_written_bytes().empty()) host_.send_frames(connection, writer.get_written_bytes());
    release_active_connection();
    host_.close_connection(connection);
  }
  if (settings_.is_client) {
    ++instance_;
    peer_record_token_ = epoch_ = generation_ = 0;
  }
  if (settings_.is_client || is_peer_client_) close_handshakes();
  needs_replacement_ = false;
  failure_count_ = 0;
  end_current_session(reason, now);
}

void Peer::change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now) {
  if (current_) reset_session(reason, now);
  close_handshakes();
  is_stopped_ = !identity;
  if (identity) identity_ = *identity;
  update_dial();
}

void Peer::handle_dial_failure(std::string_view error, TimePoint /*now*/) {
  is_dialing_ = false;
  ++failed_handshakes_;
  ++failure_count_;
  last_connection_error_ = error;
  update_dial();
}

void Peer::set_dial_enabled(bool is_enabled) {
  if (std::exchange(is_dialing_, false)) host_.cancel_dial();
  is_dial_enabled_ = is_enabled;
  failure_count_ = 0;
  update_dial();
}

void Peer::replace_connection() {
  needs_replacement_ = current_ != nullptr;
  set_dial_enabled(is_dial_enabled_);
}

void Peer::update_dial() {
  const bool is_connected = active_.id.value != 0;
  if (!current_ || !is_dial_enabled_ || !handshakes_.empty() || (is_connected && !needs_replacement_)) {
    if (std::exchange(is_dialing_, false)) host_.cancel_dial();
    return;
  }
  const bool is_urgent = !is_connected && std::ranges::any_of(current_->channels, [](const auto& channel) {
    return channel.send_queue.started < channel.send_queue.get_last_accepted();
  });
  // A first message expedites a dial, but never shortens a backoff.
  if (is_dialing_ && (is_dial_urgent_ || !is_urgent || failure_count_ > 0)) return;

  milliseconds max_delay{0};
  if (failure_count_ > 0) {
    max_delay = std::min(milliseconds(1000), milliseconds(5 << std::min(failure_count_, 8U)));
  } else if (!is_urgent && !is_controller_ && !needs_replacement_ && !settings_.is_client) {
    max_delay = milliseconds(200);  // The controller's dial usually makes this one unnecessary.
  }
  const Duration half_delay = Duration(max_delay) / 2;
  is_dialing_ = true;
  is_dial_urgent_ = is_urgent;
  host_.start_dial(half_delay + half_delay * static_cast<int>(random_() % 1024) / 1024, is_urgent);
}

}  // namespace seqlink::session
