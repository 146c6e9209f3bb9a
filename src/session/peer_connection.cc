// A Peer's connections: handshakes and resets. See docs/internals/sessions.md#handshake.
#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "seqlink/version.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

// Room for the handshake frames, or for the final acks and Close.
using ControlBuffer = std::array<std::byte, 1024>;
// Room for the handshake frames and the messages that share their record.
using FlightBuffer = std::array<std::byte, 32 << 10>;

template <typename FrameType>
void send_frame(PeerHost& host, ConnectionId connection, FrameType frame) {
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  writer.write_frame(frame);
  host.send_frames(connection, writer.get_written_bytes());
}

std::vector<std::byte> encode_parameters(const PeerSettings& settings, const PeerHost& host,
                                         const Handshake& handshake, TimePoint now) {
  wire::Parameters parameters{std::string(kVersion), settings.connection_timeout, settings.limits};
  if (settings.is_client) {
    if (const auto start = handshake.get_peer_start_time())
      (start->is_upper_bound ? parameters.min_receiver_age : parameters.receiver_age) = now - start->time;
  } else if (const auto start_time = host.get_start_time()) {
    parameters.sender_age = now - *start_time;
  }
  return wire::encode_parameters(parameters);
}

// Returns a start time that orders the process that a client reports before or after this one, or nothing.
std::optional<TimePoint> find_reported_start_time(const wire::Parameters& parameters, const PeerHost& host,
                                                  TimePoint now) {
  if (parameters.receiver_age) return now - *parameters.receiver_age;
  // An incarnation that was known before this process started is no successor's. A later one can be either.
  if (parameters.min_receiver_age && now - *parameters.min_receiver_age < host.get_start_time())
    return now - *parameters.min_receiver_age;
  return std::nullopt;
}

Result<void> check_incarnation(Identity identity, const PeerHost& host) {
  const Incarnation max_incarnation = host.get_max_incarnation();
  if (identity.incarnation.value != 0 && identity.incarnation <= max_incarnation) return {};
  return wire::make_protocol_error("incarnation {} is outside 1 to {}", identity.incarnation.value,
                                   max_incarnation.value);
}

// After a change of incarnation, a Restart or the next handshake gives the peer the exact reason.
std::optional<wire::Close::Cause> get_close_cause(ResetReason reason) {
  if (reason == ResetReason::local_close || reason == ResetReason::shutdown ||
      reason == ResetReason::session_timeout)
    return wire::Close::Cause::closed;
  if (reason == ResetReason::message_too_large) return wire::Close::Cause::message_too_large;
  if (reason == ResetReason::delivery_abandoned) return wire::Close::Cause::delivery_abandoned;
  return std::nullopt;
}

Error make_refusal(std::string cause) { return {ErrorCode::session_reset, std::move(cause)}; }

}  // namespace

Peer::Candidate* Peer::find_candidate(ConnectionId connection) {
  const auto found = std::ranges::find(candidates_, connection, &Candidate::id);
  return found != candidates_.end() ? &*found : nullptr;
}

bool Peer::add_candidate(ConnectionId connection, TimePoint started_at) {
  constexpr std::size_t kMaxCandidateCount = 16;
  if (is_stopped_ || candidates_.size() >= kMaxCandidateCount) {
    host_.close_connection(connection);
    return false;
  }
  candidates_.push_back({.id = connection, .started_at = started_at});
  // This also cancels a finished dial, because a start_dial that raced with its end would begin another one.
  update_dial();
  return true;
}

void Peer::add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                                 TimePoint now) {
  // Otherwise the dial finished before its cancellation took effect: the session has ended or is connected.
  if (!dialer_.is_dialing()) return host_.close_connection(connection);
  if (!add_candidate(connection, started_at)) return;
  const std::string name =
      settings_.is_client ? fmt::format("{}#{:016x}", settings_.local_name, instance_) : settings_.local_name;
  FlightBuffer buffer;
  wire::FrameWriter writer(buffer);
  writer.write_frame(wire::Identify{name, listen_port, peer_record_token_});
  if (active_.id.value != 0 || !std::exchange(may_send_early_data_, false) || has_recent_outage(now)) {
    write_request(writer, candidates_.back(), now);
    return host_.send_frames(connection, writer.get_written_bytes());
  }
  if (handshake_.is_controller()) {
    handshake_.open_connection(nullptr);
    activate_connection(connection, ActiveConnection::State::awaiting_resume);
  } else {
    writer.write_frame(handshake_.make_hello(true, encode_parameters(settings_, host_, handshake_, now)));
    activate_connection(connection, ActiveConnection::State::awaiting_accept);
  }
  if (has_waiting_message()) dialer_.limit_delay({});  // If this flight fails, it still waits.
  active_.is_early = true;
  write_resume(writer, true, now);
  for (ChannelState& channel : current_->channels) {
    counters_.messages_replayed += channel.sender.write_early_messages(
        writer, get_channel_share(peer_standing_credit_bytes_, channel.index), now);
  }
  host_.send_frames(connection, writer.get_written_bytes());
}

void Peer::add_accepted_connection(ConnectionId connection, const wire::Identify& identify,
                                   TimePoint started_at) {
  const bool has_session_ended = last_reset_reason_.has_value();
  const bool is_other_record = identify.record_token != 0 && identify.record_token != record_token_;
  if (is_peer_client_ && !is_stopped_ && (has_session_ended || is_other_record)) {
    send_frame(host_, connection, wire::RecordGone{handshake_.get_identity().incarnation});
    return host_.close_connection(connection);
  }
  std::ignore = add_candidate(connection, started_at);
}

void Peer::write_request(wire::FrameWriter& writer, Candidate& candidate, TimePoint now) {
  if (std::exchange(candidate.state, Candidate::State::requested) == Candidate::State::spare)
    candidate.started_at = now;
  candidate.is_reopenable = false;
  if (handshake_.is_controller()) {
    writer.write_frame(wire::HelloRequest{});
  } else {
    writer.write_frame(handshake_.make_hello(false, encode_parameters(settings_, host_, handshake_, now)));
  }
}

void Peer::send_request(Candidate& candidate, TimePoint now) {
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  write_request(writer, candidate, now);
  host_.send_frames(candidate.id, writer.get_written_bytes());
}

// The controller's Resume always follows an Accept.
void Peer::write_resume(wire::FrameWriter& writer, bool is_early, TimePoint now) {
  if (handshake_.is_controller())
    writer.write_frame(handshake_.make_accept(encode_parameters(settings_, host_, handshake_, now)));
  wire::Resume resume{static_cast<std::uint8_t>(is_early), record_token_,
                      settings_.inbox_budget->get_standing_credit(), current_->received_fragment_count,
                      wire::to_clock_ns(now)};
  for (ChannelState& channel : current_->channels)
    resume.channels[channel.index] = channel.receiver.take_position();
  writer.write_frame(resume);
}

void Peer::send_pending_resume(TimePoint now) {
  if (std::exchange(active_.is_resume_pending, false)) {
    FlightBuffer buffer;
    wire::FrameWriter writer(buffer);
    write_resume(writer, false, now);
    // After an outage the path may be congested, or may drop large packets.
    if (has_output() && !has_recent_outage(now) && current_->get_transmit_stall(now) < keepalive_interval_)
      write_frames(writer, now);
    host_.send_frames(active_.id, writer.get_written_bytes());
  }
  // Closed only after the follower's Resume, so that the follower reports no outage.
  if (replaced_connection_.value != 0 && is_streaming())
    host_.close_connection(std::exchange(replaced_connection_, {}));
}

Result<void> Peer::handle_handshake_frame(ConnectionId connection, const wire::Frame& frame,
                                          wire::Bytes encoded_frame, TimePoint now) {
  if (std::holds_alternative<wire::Restart>(frame)) {
    handle_restart(connection, now);
    return {};
  }
  const bool is_controller = handshake_.is_controller();
  const auto* hello = is_controller ? std::get_if<wire::Hello>(&frame) : nullptr;
  const auto* accept = is_controller ? nullptr : std::get_if<wire::Accept>(&frame);
  if (connection == active_.id) {
    if (is_streaming() || active_.is_resume_pending)
      return wire::make_protocol_error("frame of type {} after the handshake", frame.index());
    if (hello != nullptr && active_.is_reopened) return {};  // It has crossed the Accept that answers it.
    if (accept != nullptr && handshake_.continues_session(*accept)) {
      handshake_.open_connection(accept);
      active_.state = ActiveConnection::State::awaiting_resume;
      host_.handle_connection_activated();
      return {};
    }
    // The peer does not have the session that the first flight assumed, so a full handshake follows.
    candidates_.push_back({connection, Candidate::State::requested, active_.started_at});
    deactivate_connection();
    set_connection_state(ConnectionState::disconnected, now);
  }

  Candidate& candidate = *find_candidate(connection);
  const bool is_hello_request = !is_controller && std::holds_alternative<wire::HelloRequest>(frame);
  const auto* reject = std::get_if<wire::Reject>(&frame);
  const auto* record_gone = std::get_if<wire::RecordGone>(&frame);
  const Incarnation own_incarnation = handshake_.get_identity().incarnation;
  if (candidate.state == Candidate::State::spare && (is_stopped_ || !host_.may_connect())) {
    candidate.deferred_frame.assign(encoded_frame.begin(), encoded_frame.end());
  } else if (hello != nullptr || accept != nullptr) {
    return handle_offer(candidate, hello, accept, now);
  } else if (is_hello_request) {
    if (!candidate.has_sent_request()) send_request(candidate, now);
    candidate.state = Candidate::State::answered;
  } else if (reject != nullptr && reject->known_peer_incarnation >= own_incarnation) {
    host_.handle_superseded(own_incarnation, reject->known_peer_incarnation);
    close_connection(connection, make_refusal("the peer knows a higher incarnation of this process"), now);
  } else if (settings_.is_client && record_gone != nullptr) {
    handle_record_gone(connection, *record_gone, now);
  } else {
    return wire::make_protocol_error("invalid frame of type {} in the handshake", frame.index());
  }
  return {};
}

// One of `hello` and `accept` is null.
Result<void> Peer::handle_offer(Candidate& candidate, const wire::Hello* hello, const wire::Accept* accept,
                                TimePoint now) {
  using Action = Handshake::Action;
  SEQLINK_RETURN_IF_ERROR(check_incarnation(hello != nullptr ? hello->sender : accept->sender, host_));
  auto parameters = wire::decode_parameters(hello != nullptr ? hello->parameters : accept->parameters);
  SEQLINK_RETURN_IF_ERROR(parameters);
  const auto [action, reset_reason] =
      hello != nullptr ? handshake_.handle_hello(*hello, active_.is_adopted)
                       : handshake_.handle_accept(*accept, candidate.state == Candidate::State::accepted);
  const ConnectionId connection = candidate.id;
  if (candidate.state == Candidate::State::spare) candidate.started_at = now;
  if (action == Action::answer_with_hello) {
    send_request(candidate, now);
    candidate.state = Candidate::State::answered;
  } else if (action == Action::reject) {
    // A Reject has no room for the age of the process that this client knows.
    if (hello != nullptr && parameters->sender_age && handshake_.get_peer_start_time()) {
      send_frame(host_, connection,
                 handshake_.make_accept(encode_parameters(settings_, host_, handshake_, now)));
    } else {
      send_frame(host_, connection, wire::Reject{handshake_.get_peer_incarnation()});
    }
    close_connection(connection, make_refusal("the peer's incarnation is superseded"), now);
  } else if (action == Action::report_superseded) {
    const Incarnation reported = (hello != nullptr ? hello->receiver : accept->receiver).incarnation;
    if (const auto start_time = find_reported_start_time(*parameters, host_, now)) {
      host_.handle_superseded_by_process(handshake_.get_identity().incarnation, reported, *start_time);
    } else if (hello != nullptr || parameters->min_receiver_age) {  // An Accept without an age is no report.
      host_.handle_superseded(handshake_.get_identity().incarnation, reported);
    }
    close_connection(connection, make_refusal("the peer knows a higher incarnation of this process"), now);
  } else if (action == Action::close) {
    close_connection(connection, make_refusal("a newer connection or session has replaced this one"), now);
  } else {
    if (reset_reason) reset_session(*reset_reason, Disposal::close, now);
    if (find_candidate(connection) == nullptr)
      return {};  // A reset ends a client instance and its connections.
    if (settings_.is_client && (parameters->sender_age || !handshake_.get_peer_start_time())) {
      handshake_.set_peer_start_time({.time = now - parameters->sender_age.value_or(Duration::zero()),
                                      .is_upper_bound = !parameters->sender_age});
    }
    peer_parameters_ = std::move(*parameters);
    open_connection(connection, accept, now);
    active_.accepts_early_resume = action == Action::resume;
    last_heard_at_ = now;
  }
  return {};
}

// The frame's identity is ignored: only a handshake shows that the next incarnation is committed.
void Peer::handle_restart(ConnectionId connection, TimePoint now) {
  if (Candidate* candidate = find_candidate(connection)) {
    // The new incarnation may be unable to connect yet, and only a request can be deferred.
    candidate->is_reopenable = false;
  } else if (handshake_.record_peer_identity({handshake_.get_peer_incarnation().get_next(), 0})) {
    reset_session(ResetReason::peer_restarted, Disposal::keep_as_spare, now);
  }
}

void Peer::handle_record_gone(ConnectionId connection, const wire::RecordGone& frame, TimePoint now) {
  close_connection(connection, make_refusal("the peer has no record of this client instance"), now);
  if (handshake_.is_epoch_open()) {
    // A lower incarnation counts too: that process learns that it is superseded only from a new instance.
    const bool has_restarted = frame.incarnation > handshake_.get_peer_incarnation();
    reset_session(has_restarted ? ResetReason::peer_restarted : ResetReason::peer_closed, Disposal::close,
                  now);
  } else {
    ++instance_;  // An unbound handle has exchanged nothing, so it continues as a new instance.
    close_handshakes();
  }
}

void Peer::observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now) {
  const Incarnation lowest_valid = is_retired ? incarnation.get_next() : incarnation;
  if (lowest_valid <= handshake_.get_peer_incarnation()) return;
  // These lead to a process that may be gone, and would delay a dial for handshake_timeout.
  close_candidates({Candidate::State::spare, Candidate::State::requested});
  // A session that has not opened was meant for the incarnation that was known. If none was, as before the
  // first map, it waits for the peer's next boot.
  const bool ends_unopened_session = is_retired && current_ && handshake_.get_peer_incarnation().value != 0;
  if (handshake_.record_peer_identity({lowest_valid, 0}) || ends_unopened_session) {
    reset_session(is_retired ? ResetReason::peer_retired : ResetReason::peer_restarted, Disposal::close, now);
  }
  if (settings_.is_client) handshake_.set_peer_start_time({.time = now, .is_upper_bound = true});
  update_dial();
}

// The controller passes no `accept`.
void Peer::open_connection(ConnectionId connection, const wire::Accept* accept, TimePoint now) {
  if (!current_) create_current_session(now);
  // Dispatch threads read this without a lock once the session is open.
  if (!handshake_.is_epoch_open()) current_->peer_incarnation = handshake_.get_peer_incarnation();
  handshake_.open_connection(accept);
  apply_peer_parameters();
  activate_connection(connection, ActiveConnection::State::awaiting_resume);
  active_.is_resume_pending = true;
  close_candidates({Candidate::State::spare});
}

void Peer::activate_connection(ConnectionId connection, ActiveConnection::State state) {
  const Candidate candidate = *find_candidate(connection);
  std::erase_if(candidates_, [&](const Candidate& other) { return other.id == connection; });
  if (const ConnectionId previous = active_.id; previous.value != 0) {
    deactivate_connection();
    replaced_connection_ = previous;
  }
  active_ = {.id = connection, .state = state, .started_at = candidate.started_at};
  if (connection != last_established_connection_) needs_replacement_ = false;
  if (state != ActiveConnection::State::awaiting_accept) host_.handle_connection_activated();
}

void Peer::deactivate_connection() {
  for (ChannelState& channel : current_->channels) channel.receiver.revoke_credit();
  active_ = {};
  liveness_.record_disconnection();
  host_.handle_connection_deactivated();
  if (replaced_connection_.value != 0) host_.close_connection(std::exchange(replaced_connection_, {}));
}

void Peer::close_connection(ConnectionId connection, const Error& error, TimePoint now) {
  std::optional<TimePoint> failed_attempt_start;
  if (const Candidate* candidate = find_candidate(connection)) {
    if (candidate->state != Candidate::State::spare) failed_attempt_start = candidate->started_at;
    std::erase_if(candidates_, [&](const Candidate& other) { return other.id == connection; });
    if (!failed_attempt_start) return host_.close_connection(connection);
  } else if (connection == active_.id) {
    if (is_streaming()) {
      plan_redial(error, now);
    } else {
      failed_attempt_start = active_.started_at;
    }
    deactivate_connection();
    set_connection_state(ConnectionState::disconnected, now);
  } else {
    if (connection == replaced_connection_ && connection.value != 0)
      host_.close_connection(std::exchange(replaced_connection_, {}));
    return;
  }
  if (failed_attempt_start) {
    counters_.max_handshake_duration =
        std::max(counters_.max_handshake_duration, host_.get_running_time(now) - *failed_attempt_start);
    ++counters_.failed_handshakes;
    if (error.code == ErrorCode::unavailable) {
      dialer_.handle_unknown_secret();
    } else {
      dialer_.increase_backoff();
      if (current_) current_->connection.is_dial_refused = false;
    }
  }
  last_connection_error_ = error;
  SEQLINK_LOG(debug, "{}: connection with {} closed: {}", settings_.local_name, peer_name_, error.message);
  host_.close_connection(connection);
}

void Peer::handle_connection_error(ConnectionId connection, const Error& error, TimePoint now) {
  close_connection(connection, error, now);
  update_dial();
}

void Peer::close_handshakes() {
  close_candidates({Candidate::State::accepted, Candidate::State::requested, Candidate::State::answered});
}

void Peer::close_candidates(std::initializer_list<Candidate::State> states) {
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    const bool is_closed = std::ranges::count(states, candidate.state) > 0;
    if (is_closed) host_.close_connection(candidate.id);
    return is_closed;
  });
}

void Peer::reset_session(ResetReason reason, Disposal disposal, TimePoint now) {
  const bool has_client = settings_.is_client || is_peer_client_;
  if (const ConnectionId connection = active_.id; connection.value != 0) {
    ControlBuffer buffer;
    wire::FrameWriter writer(buffer);
    if (active_.is_resume_pending) write_resume(writer, false, now);
    for (ChannelState& channel : current_->channels) channel.receiver.write_ack(writer);
    if (const auto cause = get_close_cause(reason)) {
      writer.write_frame(wire::Close{*cause});
      host_.set_graceful_close(connection);
    }
    if (!writer.get_written_bytes().empty()) host_.send_frames(connection, writer.get_written_bytes());
    // A client's next session has another name, so it needs another connection.
    const bool is_kept =
        disposal == Disposal::keep_as_spare && is_streaming() && !has_client && !liveness_.is_silent();
    deactivate_connection();
    if (is_kept) {
      candidates_.push_back({.id = connection,
                             .state = Candidate::State::spare,
                             .started_at = now,
                             .reopen_at = now + dialer_.draw_idle_delay(get_dial_side()),
                             .is_reopenable = reason != ResetReason::incarnation_changed &&
                                              reason != ResetReason::peer_restarted});
    } else {
      host_.close_connection(connection);
    }
  }
  handshake_.close_epoch();
  if (settings_.is_client) {
    ++instance_;
    peer_record_token_ = 0;
    handshake_.clear_counters();
    // A client may not supersede a monitor, so it would permanently refuse one that has lost its number.
    // Consensus fences a monitor's old process.
    if (get_peer_role(peer_name_) == PeerRole::monitor) handshake_.clear_peer_identity();
  }
  if (has_client) close_handshakes();
  may_send_early_data_ = false;
  dialer_.reset_backoff();
  dialer_.clear_delay_limit();
  fragment_count_at_close_ = 0;
  end_current_session(reason, now);
}

void Peer::change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now) {
  const bool continues = reason == ResetReason::incarnation_changed;
  const bool keeps_session = continues && identity && !handshake_.is_epoch_open();
  if (current_ && !keeps_session)
    reset_session(reason, continues ? Disposal::keep_as_spare : Disposal::close, now);
  close_handshakes();
  if (!continues) close_candidates({Candidate::State::spare});
  is_stopped_ = !identity;
  if (identity) {
    handshake_.set_identity(*identity);
    for (Candidate& spare : candidates_) {
      spare.is_reopenable = false;
      send_frame(host_, spare.id, handshake_.make_restart());
    }
    use_spare_connection(now);
  }
  update_dial();
}

}  // namespace seqlink::session
