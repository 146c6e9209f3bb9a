#include "session/connection_manager.h"

#include <algorithm>

#include "common/client_id.h"
#include "common/log.h"
#include "common/result.h"
#include "seqlink/version.h"

namespace seqlink::session {
namespace {

using Origin = ActiveConnection::Origin;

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

std::vector<std::byte> encode_parameters(const PeerContext& context, const Handshake& handshake,
                                         ConnectionId connection, TimePoint now) {
  const PeerSettings& settings = context.settings;
  wire::Parameters parameters{std::string(kVersion), settings.connection_timeout, settings.limits};
  if (settings.target_queueing_delay == Duration::zero())
    parameters.frame_types &= ~(std::uint64_t{1} << wire::kFrameType<wire::DispatchRequest>);
  if (!context.host.get_map_epoch())
    parameters.frame_types &= ~(std::uint64_t{1} << wire::kFrameType<wire::EpochData>);
  parameters.allows_idle_client = allows_idle_client(settings);
  parameters.max_ack_delay = context.host.get_max_ack_delay(connection);
  if (settings.is_client) {
    if (const auto start = handshake.get_peer_start_time())
      (start->is_upper_bound ? parameters.min_receiver_age : parameters.receiver_age) = now - start->time;
  } else if (const auto start_time = settings.start_time) {
    parameters.sender_age = now - *start_time;
  }
  return wire::encode_parameters(parameters);
}

// Returns a start time that orders the process that a client reports before or after this one, or nothing.
std::optional<TimePoint> find_reported_start_time(const wire::Parameters& parameters,
                                                  const PeerSettings& settings, TimePoint now) {
  if (parameters.receiver_age) return now - *parameters.receiver_age;
  // An incarnation that was known before this process started is no successor's. A later one can be either.
  if (parameters.min_receiver_age && now - *parameters.min_receiver_age < settings.start_time)
    return now - *parameters.min_receiver_age;
  return std::nullopt;
}

Result<void> check_incarnation(Identity identity, Incarnation max_incarnation) {
  if (identity.incarnation.value != 0 && identity.incarnation <= max_incarnation) return {};
  return wire::make_protocol_error("incarnation {} is outside 1 to {}", identity.incarnation.value,
                                   max_incarnation.value);
}

// After a change of incarnation, a Restart or the next handshake gives the peer the exact reason.
std::optional<wire::Close::Cause> get_close_cause(ResetReason reason, const SessionState& session) {
  // A shutdown discards the messages that it has not dispatched.
  const auto has_held_message = [](const ChannelState& channel) {
    return channel.receiver.get_held_count() > 0;
  };
  if (reason == ResetReason::shutdown && !session.channels.has_channel(has_held_message))
    return wire::Close::Cause::drained;
  if (reason == ResetReason::local_close || reason == ResetReason::shutdown ||
      reason == ResetReason::session_timeout || reason == ResetReason::map_epoch_unsupported ||
      reason == ResetReason::fence_missed)
    return wire::Close::Cause::closed;
  if (reason == ResetReason::message_too_large) return wire::Close::Cause::message_too_large;
  if (reason == ResetReason::delivery_abandoned) return wire::Close::Cause::delivery_abandoned;
  if (reason == ResetReason::peer_fenced) return wire::Close::Cause::fenced;
  if (reason == ResetReason::map_epoch_timeout) return wire::Close::Cause::map_epoch_timeout;
  return std::nullopt;
}

Error make_refusal(std::string cause) { return {ErrorCode::session_reset, std::move(cause)}; }

}  // namespace

ConnectionManager::ConnectionManager(PeerContext& context, Path& path, LivenessTracker& liveness,
                                     FlowController& flow, SessionStream& stream, SessionLifecycle& sessions,
                                     Identity identity, std::uint64_t random_seed)
    : context_(context),
      path_(path),
      liveness_(liveness),
      flow_(flow),
      stream_(stream),
      sessions_(sessions),
      record_token_(random_seed | 1U),
      instance_(random_seed),
      // '#' sorts below every character of a name, so the instance itself never decides the order.
      handshake_(context.settings.local_name + (context.settings.is_client ? "#" : "") < context.peer_name,
                 identity) {}

ConnectionManager::Candidate* ConnectionManager::find_candidate(ConnectionId connection) {
  const auto found = std::ranges::find(candidates_, connection, &Candidate::id);
  return found != candidates_.end() ? &*found : nullptr;
}

bool ConnectionManager::add_candidate(ConnectionId connection, TimePoint started_at) {
  constexpr std::size_t kMaxCandidateCount = 16;
  if (is_stopped_ || candidates_.size() >= kMaxCandidateCount) {
    context_.host.close_connection(connection);
    return false;
  }
  candidates_.push_back({.id = connection, .started_at = started_at});
  // This also cancels a finished dial, because a start_dial that raced with its end would begin another one.
  update_dial();
  return true;
}

void ConnectionManager::add_dialed_connection(ConnectionId connection, std::uint16_t listen_port,
                                              TimePoint started_at, TimePoint now) {
  // An ACK that has arrived before the answer to the connect cancels the dial: the path was only delayed.
  if (path_.is_stalled()) {
    path_.take_sample(now);
    if (get_replacement_cause() == ReplacementCause::none) update_dial();
  }
  // Otherwise the dial finished before its cancellation took effect: the session has ended or is connected.
  if (!dialer_.is_dialing()) return context_.host.close_connection(connection);
  if (!add_candidate(connection, started_at)) return;
  const std::string name =
      context_.settings.is_client
          ? make_client_peer_name(context_.settings.local_name, context_.settings.client_number, instance_)
          : context_.settings.local_name;
  FlightBuffer buffer;
  wire::FrameWriter writer(buffer);
  writer.write_frame(wire::Identify{name, listen_port, peer_record_token_});
  if (has_active_connection() || !std::exchange(may_send_early_data_, false) ||
      liveness_.has_recent_outage(now)) {
    write_request(writer, candidates_.back(), now);
    return context_.host.send_frames(connection, writer.get_written_bytes());
  }
  if (handshake_.is_controller()) {
    handshake_.open_connection(nullptr);
    activate_connection(connection, ActiveConnection::State::awaiting_resume, Origin::own_first_flight);
  } else {
    writer.write_frame(handshake_.make_hello(true, encode_parameters(context_, handshake_, connection, now)));
    activate_connection(connection, ActiveConnection::State::awaiting_accept, Origin::own_first_flight);
  }
  if (has_waiting_message()) dialer_.limit_delay({});  // If this flight fails, it still waits.
  write_resume(writer, true, now);
  stream_.write_early_messages(writer, now);
  context_.host.send_frames(connection, writer.get_written_bytes());
}

void ConnectionManager::add_accepted_connection(ConnectionId connection, const wire::Identify& identify,
                                                TimePoint started_at) {
  const bool has_session_ended = sessions_.get_last_reset_reason().has_value();
  const bool is_other_record = identify.record_token != 0 && identify.record_token != record_token_;
  if (context_.is_peer_client && !is_stopped_ && (has_session_ended || is_other_record)) {
    send_frame(context_.host, connection, wire::RecordGone{handshake_.get_identity().incarnation});
    return context_.host.close_connection(connection);
  }
  std::ignore = add_candidate(connection, started_at);
}

void ConnectionManager::write_request(wire::FrameWriter& writer, Candidate& candidate, TimePoint now) {
  if (std::exchange(candidate.state, Candidate::State::requested) == Candidate::State::spare)
    candidate.started_at = now;
  candidate.is_reopenable = false;
  if (handshake_.is_controller()) {
    writer.write_frame(wire::HelloRequest{});
  } else {
    writer.write_frame(
        handshake_.make_hello(false, encode_parameters(context_, handshake_, candidate.id, now)));
  }
}

void ConnectionManager::send_request(Candidate& candidate, TimePoint now) {
  ControlBuffer buffer;
  wire::FrameWriter writer(buffer);
  write_request(writer, candidate, now);
  context_.host.send_frames(candidate.id, writer.get_written_bytes());
}

// The controller's Resume always follows an Accept.
void ConnectionManager::write_resume(wire::FrameWriter& writer, bool is_early, TimePoint now) {
  if (handshake_.is_controller())
    writer.write_frame(handshake_.make_accept(encode_parameters(context_, handshake_, active_.id, now)));
  writer.write_frame(stream_.make_resume(is_early, record_token_, now));
}

void ConnectionManager::send_pending_resume(TimePoint now) {
  if (active_.is_resume_pending()) {
    active_.state =
        is_streaming() ? ActiveConnection::State::streaming : ActiveConnection::State::awaiting_resume;
    FlightBuffer buffer;
    wire::FrameWriter writer(buffer);
    write_resume(writer, false, now);
    // After an outage the path may be congested, or may drop large packets.
    if (is_streaming() && stream_.has_output() && !liveness_.has_recent_outage(now) &&
        context_.session->get_transmit_stall(now) < liveness_.get_keepalive_interval())
      stream_.write_frames(writer, now);
    context_.host.send_frames(active_.id, writer.get_written_bytes());
    if (is_streaming()) path_.record_write({}, now);
  }
  // Closed only after the follower's Resume, so that the follower reports no outage.
  if (replaced_connection_.value != 0 && is_streaming()) {
    context_.host.set_abortive_close(replaced_connection_);
    context_.host.close_connection(std::exchange(replaced_connection_, {}));
  }
}

void ConnectionManager::finish_handshake_record(TimePoint now) {
  send_pending_resume(now);
  update_dial();
}

Result<void> ConnectionManager::handle_handshake_frame(ConnectionId connection, const wire::Frame& frame,
                                                       wire::Bytes encoded_frame, TimePoint now) {
  if (std::holds_alternative<wire::Restart>(frame)) {
    handle_restart(connection, now);
    return {};
  }
  const bool is_controller = handshake_.is_controller();
  const auto* hello = is_controller ? std::get_if<wire::Hello>(&frame) : nullptr;
  const auto* accept = is_controller ? nullptr : std::get_if<wire::Accept>(&frame);
  if (connection == active_.id) {
    if (is_streaming() || active_.is_resume_pending())
      return wire::make_protocol_error("frame of type {} after the handshake", frame.index());
    if (hello != nullptr && active_.origin == Origin::reopened_spare)
      return {};  // It has crossed the Accept that answers it.
    if (accept != nullptr && handshake_.continues_session(*accept)) {
      handshake_.open_connection(accept);
      active_.state = ActiveConnection::State::awaiting_resume;
      context_.host.set_active_connection(connection);
      return {};
    }
    // The peer does not have the session that the first flight assumed, so a full handshake follows.
    candidates_.push_back({connection, Candidate::State::requested, active_.started_at});
    deactivate_connection();
    context_.session->set_connection_state(ConnectionState::disconnected, now);
  }

  Candidate& candidate = *find_candidate(connection);
  const bool is_hello_request = !is_controller && std::holds_alternative<wire::HelloRequest>(frame);
  const auto* reject = std::get_if<wire::Reject>(&frame);
  const auto* record_gone = std::get_if<wire::RecordGone>(&frame);
  const Incarnation own_incarnation = handshake_.get_identity().incarnation;
  if (candidate.state == Candidate::State::spare && (is_stopped_ || !context_.host.may_connect())) {
    candidate.deferred_frame.assign(encoded_frame.begin(), encoded_frame.end());
  } else if (hello != nullptr || accept != nullptr) {
    return handle_offer(candidate, hello, accept, now);
  } else if (is_hello_request) {
    if (!candidate.has_sent_request()) send_request(candidate, now);
    candidate.state = Candidate::State::answered;
  } else if (reject != nullptr && reject->known_peer_incarnation >= own_incarnation) {
    context_.host.handle_superseded(own_incarnation, reject->known_peer_incarnation, std::nullopt);
    close_connection(connection, make_refusal("the peer knows a higher incarnation of this process"), now);
  } else if (context_.settings.is_client && record_gone != nullptr) {
    handle_record_gone(connection, *record_gone, now);
  } else {
    return wire::make_protocol_error("invalid frame of type {} in the handshake", frame.index());
  }
  return {};
}

// One of `hello` and `accept` is null.
Result<void> ConnectionManager::handle_offer(Candidate& candidate, const wire::Hello* hello,
                                             const wire::Accept* accept, TimePoint now) {
  using Action = Handshake::Action;
  SEQLINK_RETURN_IF_ERROR(check_incarnation(hello != nullptr ? hello->sender : accept->sender,
                                            context_.settings.get_max_incarnation()));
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
      send_frame(context_.host, connection,
                 handshake_.make_accept(encode_parameters(context_, handshake_, connection, now)));
    } else {
      send_frame(context_.host, connection, wire::Reject{handshake_.get_peer_incarnation()});
    }
    close_connection(connection, make_refusal("the peer's incarnation is superseded"), now);
  } else if (action == Action::report_superseded) {
    const Incarnation reported = (hello != nullptr ? hello->receiver : accept->receiver).incarnation;
    // An Accept without an age is no report.
    if (hello != nullptr || parameters->receiver_age || parameters->min_receiver_age) {
      context_.host.handle_superseded(handshake_.get_identity().incarnation, reported,
                                      find_reported_start_time(*parameters, context_.settings, now));
    }
    close_connection(connection, make_refusal("the peer knows a higher incarnation of this process"), now);
  } else if (action == Action::close) {
    close_connection(connection, make_refusal("a newer connection or session has replaced this one"), now);
  } else {
    if (reset_reason) reset_session(*reset_reason, Disposal::close, now);
    if (find_candidate(connection) == nullptr)
      return {};  // A reset ends a client instance and its connections.
    if (context_.settings.is_client && (parameters->sender_age || !handshake_.get_peer_start_time())) {
      handshake_.set_peer_start_time({.time = now - parameters->sender_age.value_or(Duration::zero()),
                                      .is_upper_bound = !parameters->sender_age});
    }
    peer_parameters_ = std::move(*parameters);
    open_connection(connection, accept,
                    action == Action::resume ? Origin::peer_first_flight : Origin::handshake, now);
    liveness_.record_input(now);
  }
  return {};
}

Result<void> ConnectionManager::handle_resume(const wire::Resume& resume, TimePoint now) {
  using State = ActiveConnection::State;
  if (resume.is_early != 0 && active_.origin != Origin::peer_first_flight) return {};
  if (active_.state == State::awaiting_accept) return wire::make_protocol_error("RESUME before ACCEPT");
  if (context_.session->max_sent_map_epoch.value != 0 && !is_map_epoch_supported()) {
    last_connection_error_ = {ErrorCode::protocol_error, "min_map_epoch needs a peer that follows the map"};
    reset_session(ResetReason::map_epoch_unsupported, Disposal::close, now);
    return {};
  }
  const Result<Duration> failure_time = stream_.rewind_channels(resume, now);
  SEQLINK_RETURN_IF_ERROR(failure_time);
  if (*failure_time >= context_.settings.session_timeout) {
    last_connection_error_ = {ErrorCode::timed_out,
                              "handshakes succeed, but the peer has received no data for session_timeout"};
    reset_session(ResetReason::session_timeout, Disposal::close, now);
    return {};
  }
  active_.state = active_.is_resume_pending() ? State::answering_resume : State::streaming;
  if (context_.settings.is_client) peer_record_token_ = resume.record_token;
  may_send_early_data_ = true;
  dialer_.clear_delay_limit();
  // A dial of the controller that has not been answered yet could only displace this connection.
  if (handshake_.is_controller() && !needs_replacement_) close_candidates({Candidate::State::requested});

  if (std::exchange(last_established_connection_, active_.id) != active_.id) ++context_.counters.handshakes;
  context_.counters.max_handshake_duration = std::max(
      context_.counters.max_handshake_duration, context_.host.get_running_time(now) - active_.started_at);
  context_.host.handle_session_resumed();
  stream_.start_streaming(resume, now);
  return {};
}

void ConnectionManager::handle_frame_error(ConnectionId connection, const Error& error, TimePoint now) {
  if (error.code == ErrorCode::resource_exhausted) {
    // The peer replays the message on the next connection.
    SEQLINK_LOG(warning,
                "{}: no memory for a message from {}; lower inbox_limit_bytes or raise the memory limit",
                context_.settings.local_name, context_.peer_name);
  } else {
    ++context_.counters.protocol_errors;
    SEQLINK_LOG(warning, "{}: protocol error from {}: {}", context_.settings.local_name, context_.peer_name,
                error.message);
  }
  close_connection(connection, error, now);
}

// The frame's identity is ignored: only a handshake shows that the next incarnation is committed.
void ConnectionManager::handle_restart(ConnectionId connection, TimePoint now) {
  if (Candidate* candidate = find_candidate(connection)) {
    // The new incarnation may be unable to connect yet, and only a request can be deferred.
    candidate->is_reopenable = false;
  } else if (handshake_.record_peer_identity({handshake_.get_peer_incarnation().get_next(), 0})) {
    reset_session(ResetReason::peer_restarted, Disposal::keep_as_spare, now);
  }
}

void ConnectionManager::handle_record_gone(ConnectionId connection, const wire::RecordGone& frame,
                                           TimePoint now) {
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

void ConnectionManager::observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now) {
  const Incarnation lowest_valid = is_retired ? incarnation.get_next() : incarnation;
  if (lowest_valid <= handshake_.get_peer_incarnation()) return;
  // These lead to a process that may be gone, and would delay a dial for handshake_timeout.
  close_candidates({Candidate::State::spare, Candidate::State::requested});
  // The failed dials were those of the earlier process.
  dialer_.reset_backoff();
  dialer_.clear_delay_limit();
  // A session that has not opened was meant for the incarnation that was known. If none was, as before the
  // first map, it waits for the peer's next boot.
  const bool ends_unopened_session =
      is_retired && context_.session && handshake_.get_peer_incarnation().value != 0;
  if (handshake_.record_peer_identity({lowest_valid, 0}) || ends_unopened_session) {
    reset_session(is_retired ? ResetReason::peer_retired : ResetReason::peer_restarted, Disposal::close, now);
  }
  if (context_.settings.is_client) handshake_.set_peer_start_time({.time = now, .is_upper_bound = true});
  update_dial();
}

// The controller passes no `accept`.
void ConnectionManager::open_connection(ConnectionId connection, const wire::Accept* accept, Origin origin,
                                        TimePoint now) {
  if (!context_.session) sessions_.create_session(now);
  // Dispatch threads read this without a lock once the session is open.
  if (!handshake_.is_epoch_open()) context_.session->peer_incarnation = handshake_.get_peer_incarnation();
  handshake_.open_connection(accept);
  liveness_.set_peer_parameters(peer_parameters_);
  stream_.set_peer_frame_types(peer_parameters_.frame_types);
  flow_.set_peer_limits(peer_parameters_.limits);
  flow_.get_admission().set_peer_frame_types(peer_parameters_.frame_types);
  activate_connection(connection, ActiveConnection::State::opening, origin);
  close_candidates({Candidate::State::spare});
}

void ConnectionManager::activate_connection(ConnectionId connection, ActiveConnection::State state,
                                            Origin origin) {
  const Candidate candidate = *find_candidate(connection);
  std::erase_if(candidates_, [&](const Candidate& other) { return other.id == connection; });
  if (const ConnectionId previous = active_.id; previous.value != 0) {
    if (path_.is_stalled()) context_.host.handle_bad_path();
    deactivate_connection();
    replaced_connection_ = previous;
  }
  active_ = {.id = connection, .state = state, .origin = origin, .started_at = candidate.started_at};
  if (connection != last_established_connection_) needs_replacement_ = false;
  if (state != ActiveConnection::State::awaiting_accept) context_.host.set_active_connection(connection);
}

void ConnectionManager::deactivate_connection() {
  stream_.end_connection(context_.host.get_time());
  active_ = {};
  context_.host.set_active_connection({});
  if (replaced_connection_.value != 0)
    context_.host.close_connection(std::exchange(replaced_connection_, {}));
}

void ConnectionManager::close_connection(ConnectionId connection, const Error& error, TimePoint now) {
  std::optional<TimePoint> failed_attempt_start;
  if (const Candidate* candidate = find_candidate(connection)) {
    if (candidate->state != Candidate::State::spare) failed_attempt_start = candidate->started_at;
    std::erase_if(candidates_, [&](const Candidate& other) { return other.id == connection; });
    if (!failed_attempt_start) return context_.host.close_connection(connection);
  } else if (connection == active_.id) {
    if (is_streaming()) {
      plan_redial(error, now);
    } else {
      failed_attempt_start = active_.started_at;
    }
    deactivate_connection();
    context_.session->set_connection_state(ConnectionState::disconnected, now);
  } else {
    if (connection == replaced_connection_ && connection.value != 0)
      context_.host.close_connection(std::exchange(replaced_connection_, {}));
    return;
  }
  if (failed_attempt_start) {
    context_.counters.max_handshake_duration =
        std::max(context_.counters.max_handshake_duration,
                 context_.host.get_running_time(now) - *failed_attempt_start);
    ++context_.counters.failed_handshakes;
    if (error.code == ErrorCode::unavailable) {
      dialer_.handle_unknown_secret();
    } else {
      dialer_.increase_backoff();
      if (context_.session) context_.session->connection.is_dial_refused = false;
    }
  }
  last_connection_error_ = error;
  SEQLINK_LOG(debug, "{}: connection with {} closed: {}", context_.settings.local_name, context_.peer_name,
              error.message);
  context_.host.close_connection(connection);
}

void ConnectionManager::handle_connection_error(ConnectionId connection, const Error& error, TimePoint now) {
  close_connection(connection, error, now);
  update_dial();
}

void ConnectionManager::close_handshakes() {
  close_candidates({Candidate::State::accepted, Candidate::State::requested, Candidate::State::answered});
}

void ConnectionManager::close_candidates(std::initializer_list<Candidate::State> states) {
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    const bool is_closed = std::ranges::count(states, candidate.state) > 0;
    if (is_closed) context_.host.close_connection(candidate.id);
    return is_closed;
  });
}

void ConnectionManager::reset_session(ResetReason reason, Disposal disposal, TimePoint now) {
  const bool has_client = context_.settings.is_client || context_.is_peer_client;
  if (reason == ResetReason::fenced)
    last_connection_error_ = {ErrorCode::fenced, "the peer has this client on its blocklist"};
  if (const ConnectionId connection = active_.id; connection.value != 0) {
    ControlBuffer buffer;
    wire::FrameWriter writer(buffer);
    if (active_.is_resume_pending()) write_resume(writer, false, now);
    // A peer that has closed the session would wake for the acks, and ignore them.
    if (reason != ResetReason::peer_closed) {
      for (ChannelState& channel : context_.session->channels) channel.receiver.write_ack(writer);
    }
    if (const auto cause = get_close_cause(reason, *context_.session)) {
      writer.write_frame(wire::Close{*cause});
      context_.host.set_graceful_close(connection);
    }
    if (!writer.get_written_bytes().empty())
      context_.host.send_frames(connection, writer.get_written_bytes());
    // A client's next session has another name, so it needs another connection.
    const bool is_kept =
        disposal == Disposal::keep_as_spare && is_streaming() && !has_client && !liveness_.is_silent();
    deactivate_connection();
    if (is_kept) {
      candidates_.push_back({.id = connection,
                             .state = Candidate::State::spare,
                             .started_at = now,
                             .reopen_at = now + dialer_.draw_reopening_delay(get_dial_side()),
                             .is_reopenable = reason != ResetReason::incarnation_changed &&
                                              reason != ResetReason::peer_restarted});
    } else {
      context_.host.close_connection(connection);
    }
  }
  handshake_.close_epoch();
  if (context_.settings.is_client) {
    ++instance_;
    peer_record_token_ = 0;
    handshake_.clear_counters();
    // A client may not supersede a monitor, so it would permanently refuse one that has lost its number.
    // Consensus fences a monitor's old process.
    if (get_peer_role(context_.peer_name) == PeerRole::monitor) handshake_.clear_peer_identity();
  }
  if (has_client) close_handshakes();
  may_send_early_data_ = false;
  dialer_.reset_backoff();
  dialer_.clear_delay_limit();
  fragment_count_at_close_ = 0;
  sessions_.end_session(reason, now);
}

void ConnectionManager::close_session(SessionState& session, ResetReason reason, TimePoint now) {
  if (!session.reset_reason) {
    reset_session(reason, Disposal::keep_as_spare, now);
    update_dial();
  }
  for (ChannelState& channel : session.channels) channel.receiver.discard_undispatched();
}

void ConnectionManager::change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now) {
  const bool continues = reason == ResetReason::incarnation_changed;
  const bool keeps_session = continues && identity && !handshake_.is_epoch_open();
  if (context_.session && !keeps_session)
    reset_session(reason, continues ? Disposal::keep_as_spare : Disposal::close, now);
  close_handshakes();
  if (!continues) close_candidates({Candidate::State::spare});
  is_stopped_ = !identity;
  if (identity) {
    handshake_.set_identity(*identity);
    for (Candidate& spare : candidates_) {
      spare.is_reopenable = false;
      send_frame(context_.host, spare.id, handshake_.make_restart());
    }
    use_spare_connection(now);
  }
  update_dial();
}

}  // namespace seqlink::session
