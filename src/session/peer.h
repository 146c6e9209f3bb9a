// Everything that a process knows about one peer name. A Peer routes frames, calls and ticks to its parts,
// and orders the events for the application. Each part owns its fields, and calls only the parts below it:
//
//   CallTracker         Sends, calls and deferred messages.
//   ConnectionManager   Dials, handshakes and resets.
//   SessionLifecycle    The start and the end of sessions.
//   SessionStream       The frames of the active connection, and the replay.
//   FlowController      The memory limits.
//   LivenessTracker     Keepalives and probes.
//   Path                What TCP shows of the active connection, and its budget for a replay.
//
// Sans-I/O: time and randomness are parameters, and sockets are behind PeerHost. The host serializes all
// calls on one Peer. After any call it writes frames while has_output(), and dispatches while has_event().
#pragma once

#include <string>

#include "session/call_tracker.h"
#include "wire/fragment_placement.h"

namespace seqlink::session {

struct Event {
  enum class Kind { message, reset, writable, connection_change, completions };

  Kind kind = Kind::message;
  std::shared_ptr<SessionState> session;
  SequenceNumber sequence;                   // message
  Message message;                           // message
  CallCallback callback;                     // message: that of the call which it answers
  TenantVerdict tenant_verdict;              // message: the host keeps its charge until the answer
  std::unique_ptr<ResetNotice> notice;       // reset
  std::unique_ptr<Completions> completions;  // completions, and possibly reset
  ConnectionChange connection;               // connection_change
  // message: it is a call whose min_map_epoch has not arrived. The host rejects it, and runs no handler.
  bool lacks_map_epoch = false;
};

class Peer {
 public:
  // `settings` and `host` must outlive the Peer. Dialing starts disabled.
  Peer(const PeerSettings& settings, PeerHost& host, std::string peer_name, Identity identity,
       std::uint64_t random_seed);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;

  // The application.

  // Returns null if the process is stopped, or if the peer is a client instance without a session.
  [[nodiscard]] std::shared_ptr<SessionState> open_session(TimePoint now);
  static void request_confirmation(SessionState& session) {
    for (ChannelState& channel : session.channels) channel.sender.request_confirmation();
  }
  void set_paused(SessionState& session, Channel channel, bool is_paused, bool is_for_deferral_only = false);
  // `reason` is local_close or delivery_abandoned.
  void close_session(SessionState& session, ResetReason reason, TimePoint now) {
    connections_.close_session(session, reason, now);
  }
  [[nodiscard]] bool has_event() const;
  // Precondition: has_event(), and the previous event's handler has returned.
  [[nodiscard]] Event take_event();
  // Completions::ended_holds, ahead of their event, so that a blocked handler does not delay them.
  [[nodiscard]] bool has_ended_holds() const {
    const SessionState* session = context_.session.get();
    return session != nullptr && session->completions && !session->completions->ended_holds.empty();
  }
  // Precondition: has_ended_holds().
  [[nodiscard]] Holds take_ended_holds();
  // Called once for each message event, when the application has finished with it.
  void release_message(SessionState& session, Channel channel, SequenceNumber sequence,
                       ReleasedBy released_by = ReleasedBy::handler);
  // Precondition: handle_local_pause has reported any pause before `now`.
  [[nodiscard]] SessionStatus get_status(const SessionState& session, TimePoint now) const;
  // If the peer is a client whose session has no oldest_work_number, returns its messages_delivered.
  [[nodiscard]] std::optional<std::uint64_t> get_idle_client_delivery_count() const;
  // When the last frame arrived, if the session is connected, healthy, unobserved, and has no message. Its
  // SessionStatus then changes only as SessionSampler expects, for as long as each call leaves it so.
  [[nodiscard]] std::optional<TimePoint> get_idle_input_time() const;
  void add_metrics(MessengerMetrics& metrics) const;
  void add_tenant_status(TenantStatuses& statuses) const { flow_.add_tenant_status(statuses); }
  // Whether it has neither a connection nor a handshake in progress.
  [[nodiscard]] bool is_disconnected() const {
    return !connections_.has_active_connection() && !connections_.has_candidates();
  }
  [[nodiscard]] const std::string& get_name() const { return context_.peer_name; }
  [[nodiscard]] SessionState* get_current_session() const { return context_.session.get(); }
  // Whether this is a client instance of which nothing remains, so that the host drops the record.
  [[nodiscard]] bool is_removable() const;

  // Sends, calls and deferred messages.

  // A writable event or a reset follows would_block. The retry can be refused again.
  [[nodiscard]] SendResult send_message(SessionState& session, const Message& message,
                                        Retry retry = Retry::when_writable) {
    return calls_.send_message(session, message, retry);
  }
  // Returns a total cost of messages that send_message and start_call accept on `channel` with
  // Retry::unneeded, if they are the next calls that change this Peer. It is 0 unless the channel is healthy.
  [[nodiscard]] std::size_t reserve_send_capacity(SessionState& session, Channel channel) {
    return session.reset_reason || session.deferrals ? 0 : flow_.reserve_send_capacity(session, channel);
  }
  // Precedes a send with Retry::unneeded, unless a message handler has made it.
  void record_new_message(Channel channel) { flow_.get_admission().record_new_message(channel); }
  // See Session::is_overloaded.
  [[nodiscard]] bool is_overloaded(const SessionState& session, Channel channel) const {
    return !session.reset_reason && flow_.get_admission().is_overloaded(channel);
  }
  // Copies `holds` if it defers the message. would_block says that the limit is reached.
  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(SessionState& session, const Message& message,
                                                        const DeferralHolds& holds, Overdraft overdraft) {
    return calls_.send_or_defer(session, message, holds, overdraft);
  }
  // Tags `request`, and defers it only with `holds`. On success, exactly one event returns `callback`.
  [[nodiscard]] Expected<CallId, ErrorCode> start_call(SessionState& session, Message& request,
                                                       TimePoint deadline, CallCallback& callback,
                                                       const DeferralHolds* holds, Overdraft overdraft,
                                                       Retry retry = Retry::when_writable) {
    return calls_.start_call(session, request, deadline, callback, holds, overdraft, retry);
  }
  [[nodiscard]] std::optional<SlowCall> find_waiting_slow_call(TimePoint now) const {
    return calls_.find_waiting_slow_call(now);
  }
  // Whether a new call should start, although it may have to be deferred. If not, a writable event follows.
  [[nodiscard]] bool try_admit_call(SessionState& session, const Message& request) {
    return calls_.try_admit_call(session, request);
  }
  // Whether try_admit_call is true until the next refusal.
  [[nodiscard]] bool is_admitting_freely(const SessionState& session, Channel channel) const {
    return calls_.is_admitting_freely(session, channel);
  }
  // Adds a call that is withdrawn at once. Returns false, and has no effect, if the session has ended.
  [[nodiscard]] bool add_withdrawn_call(SessionState& session, Channel channel, CallCallback callback,
                                        ErrorCode error) {
    return calls_.add_withdrawn_call(session, channel, std::move(callback), error);
  }
  // Ends the holds of a deferred call. Withdraws it instead if its channel has deferred its share of memory.
  void release_call_holds(SessionState& session, CallId id) { calls_.release_call_holds(session, id); }
  // Fails the call, by a withdrawal if it is deferred. Returns false if it has ended.
  bool end_call(SessionState& session, CallId id, ErrorCode error) {
    return calls_.end_call(session, id, error);
  }
  // Returns false, and has no effect, unless the call is deferred.
  bool withdraw_call(SessionState& session, CallId id, ErrorCode error) {
    return calls_.withdraw_call(session, id, error);
  }
  // The application has been told that the call was never sent.
  void finish_withdrawal(SessionState& session, CallId id, TimePoint now) {
    calls_.finish_withdrawal(session, id, now);
  }
  // The host calls this at session.calls.get_next_deadline().
  void expire_calls(SessionState& session, TimePoint now) { calls_.expire_calls(session, now); }
  // For how long the peer has made no progress on `channel`, or answered no probe.
  [[nodiscard]] Duration get_stall_time(const SessionState& session, Channel channel) const {
    return flow_.get_stall_time(session, channel);
  }
  // A received message has led to a call, whose target has that `stall_time`. If that is long, the message
  // stops counting toward its session's limits, so that later ones can reach healthy peers.
  void exempt_request(SessionState& session, Channel channel, SequenceNumber sequence, Duration stall_time) {
    flow_.exempt_request(session, channel, sequence, stall_time);
  }
  // The application has confirmed a message whose release waits for deferred messages.
  void record_confirmation(SessionState& session, Channel channel, SequenceNumber sequence) {
    context_.use_channel(session, channel).receiver.record_confirmation(sequence);
  }
  // The application has replied to a plain message of `channel`.
  void record_reply(SessionState& session, Channel channel) {
    context_.use_channel(session, channel).receiver.record_reply();
  }

  // Connections and incarnations.

  // Only the named peer can read the connection. `started_at` is the start of the attempt.
  void add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                             TimePoint now) {
    connections_.add_dialed_connection(connection, listen_port, started_at, now);
  }
  // The host then passes the rest of the first record to handle_frames.
  void add_accepted_connection(ConnectionId connection, const wire::Identify& identify,
                               TimePoint started_at) {
    connections_.add_accepted_connection(connection, identify, started_at);
  }
  void handle_dial_failure(const Error& error) { connections_.handle_dial_failure(error); }
  // The connection failed, or the host aborts it. The Peer calls close_connection if it knows it. The code
  // `unavailable` says that the peer lacks the resumption secret, so that the next dial follows at once. The
  // host's own abort has the code `cancelled`.
  void handle_connection_error(ConnectionId connection, const Error& error, TimePoint now) {
    connections_.handle_connection_error(connection, error, now);
  }
  // The host also calls this whenever the peer's address changes.
  void set_dial_enabled(bool is_enabled, TimePoint now) { connections_.set_dial_enabled(is_enabled, now); }
  // Starts, expedites or cancels the next connection. The host needs it only after request_confirmation.
  void update_dial() { connections_.update_dial(); }
  // After a rebind: dials while the active connection keeps carrying traffic.
  void replace_connection() { connections_.replace_connection(); }
  // For the connects of a dial.
  [[nodiscard]] Duration get_dial_round_trip_time() const { return path_.get_dial_round_trip_time(); }
  // Whether the peer's Resume has arrived on it, which shows that the peer has activated it too.
  [[nodiscard]] bool is_established(ConnectionId connection) const {
    return connection == get_active_connection() && connections_.is_streaming();
  }
  // Ends the session of a blocklisted client, and stops the Peer. No further message is dispatched.
  void fence_client(ResetReason reason, TimePoint now);
  // Closes the active connection, whose key is revoked, and drops what has not been dispatched. The session
  // stays, so a peer that returns with another key replays those messages.
  void revoke_connection(TimePoint now);
  [[nodiscard]] bool is_map_epoch_supported() const { return connections_.is_map_epoch_supported(); }
  // Records an incarnation that the cluster map reports. A retired incarnation n counts as n + 1.
  void observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now) {
    connections_.observe_incarnation(incarnation, is_retired, now);
  }
  // Resets the session. Without `identity`, the Peer stays stopped. With the reason incarnation_changed, it
  // keeps the connection for the next identity, and with an `identity` also a session that has not opened.
  void change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now) {
    connections_.change_identity(identity, reason, now);
    if (reason == ResetReason::shutdown) discard_ended_sessions_messages();
  }
  [[nodiscard]] ConnectionId get_active_connection() const { return connections_.get_active().id; }
  [[nodiscard]] Incarnation get_known_incarnation() const { return connections_.get_peer_incarnation(); }

  // Frames.

  // Takes the frames of whole records. An invalid frame closes that connection and keeps the session.
  // `placed_fragment` is the result of FragmentPlacement::confirm_or_undo.
  void handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now,
                     wire::Bytes placed_fragment = {});
  // For the next record. It is valid until any other call.
  [[nodiscard]] wire::FragmentPlacement predict_placement(ConnectionId connection) const;
  // Call after a read that ends in an incomplete record, and has made progress.
  void handle_partial_record(ConnectionId connection, TimePoint now);
  // Whether something cannot wait for the next message or keepalive.
  [[nodiscard]] bool has_output() const { return connections_.is_streaming() && stream_.has_output(); }
  // Fills one record for the active connection. Precondition: has_output(), and at least 1 KiB of space.
  void write_frames(wire::FrameWriter& writer, TimePoint now) { stream_.write_frames(writer, now); }
  // The socket of `connection` has taken `bytes`, which hold the records of write_frames.
  // `now` follows that, so that a wait of this thread for a CPU does not count against the path.
  void record_write(ConnectionId connection, ByteRange bytes, TimePoint now) {
    if (is_established(connection)) path_.record_write(bytes, now);
  }

  // Timers.

  void set_closely_observed(bool is_observed) { liveness_.set_closely_observed(is_observed); }
  // Starts a PeerProbe at once, if the session has a connection.
  void start_probe(TimePoint now) {
    if (connections_.is_streaming()) liveness_.get_peer_probe().start_ping(now);
  }
  [[nodiscard]] ResponseSample take_response_sample() {
    return liveness_.get_peer_probe().take_response_sample();
  }
  // If so, the host reads the active connection before handle_wakeup: unread input is no silence.
  [[nodiscard]] bool is_probe_timer_expired() const { return liveness_.get_peer_probe().is_timer_expired(); }
  // The host ticks every get_current_tick_interval(). It calls handle_tick at its first tick at or after this
  // time, after it has read its sockets. Any call on the Peer can change the result.
  [[nodiscard]] TimePoint get_next_deadline() const;
  // An early call is harmless.
  void handle_tick(TimePoint now, Duration dispatch_stall);
  // Takes the memory that has been granted to this Peer, or starts a session on a spare.
  void handle_wakeup(TimePoint now);
  // A time at which handle_wakeup is needed, and which cannot wait for a tick. Each is returned once. The
  // host calls this after any other call.
  [[nodiscard]] std::optional<TimePoint> take_wakeup_time() {
    ReplayLimiter* limiter = path_.get_replay_limiter();
    return limiter != nullptr ? limiter->take_poll_time() : std::nullopt;
  }
  // The part of handle_wakeup that is due at that time.
  void update_replay_budget(TimePoint now) { path_.update_replay_budget(now); }
  // Whether the peer's next keepalive may have arrived. If not, a tick needs no read of the active
  // connection.
  [[nodiscard]] bool is_keepalive_expected(TimePoint now) const {
    return liveness_.is_keepalive_expected(now);
  }
  // The process did not run for `duration`, which therefore does not count as the peer's silence.
  void handle_local_pause(Duration duration, TimePoint now);

 private:
  // `rest` follows the frame in its record.
  [[nodiscard]] Result<void> route_frame(ConnectionId connection, const wire::Frame& frame,
                                         wire::Bytes encoded_frame, wire::Bytes rest, TimePoint now);
  [[nodiscard]] Result<void> handle_frame_before_resume(const wire::Frame& frame, TimePoint now);
  void handle_close(ConnectionId connection, const wire::Close& close, wire::Bytes rest, TimePoint now);
  // `peer_epoch` is that of the daemon's map, if it has sent that.
  void handle_fence(ConnectionId connection, std::optional<MapEpoch> peer_epoch, TimePoint now);
  void handle_memory_tick(Duration elapsed, TimePoint now);
  void update_epoch_waits(TimePoint now);
  void discard_ended_sessions_messages();
  [[nodiscard]] std::unique_ptr<ResetNotice> make_reset_notice(SessionState& session);
  void record_message_ages(TimePoint now);
  // SessionStatus::unconfirmed_age of the current session, as of the last tick.
  [[nodiscard]] Duration get_unconfirmed_age() const;
  void add_age_metrics(MessengerMetrics& metrics) const;

  PeerContext context_;
  Path path_{context_};
  LivenessTracker liveness_{context_, path_};
  FlowController flow_{context_, liveness_};
  SessionStream stream_{context_, path_, liveness_, flow_};
  SessionLifecycle sessions_{context_, liveness_, flow_};
  ConnectionManager connections_;
  CallTracker calls_{context_, flow_, stream_, connections_};
};

}  // namespace seqlink::session
