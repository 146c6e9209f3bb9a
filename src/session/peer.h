// Everything that a process knows about one peer name. A Peer routes frames, calls and ticks to its
// Handshake and channels, and orders the events for the application. See docs/internals/sessions.md.
//
// Sans-I/O: time and randomness are parameters, and sockets are behind PeerHost. The host serializes all
// calls on one Peer. After any call it writes frames while has_output(), and dispatches while has_event().
#pragma once

#include <string>
#include <vector>

#include "seqlink/messenger.h"
#include "session/dial_scheduler.h"
#include "session/handshake.h"
#include "session/replay_limiter.h"
#include "session/session_state.h"

namespace seqlink::session {

// What all peers of a process share.
struct PeerSettings {
  std::string local_name;
  bool is_client = false;
  Duration handshake_timeout;
  Duration connection_timeout;
  Duration session_timeout;
  MemoryBudget* send_budget = nullptr;
  MemoryBudget* inbox_budget = nullptr;
  std::array<std::uint32_t, kChannelCount> channel_weights = MessengerConfig().channel_weights;
  std::uint32_t max_requests_in_progress = MessengerConfig().max_requests_in_progress;

  std::shared_ptr<DialSpread> dial_spread = std::make_shared<DialSpread>();

  // The largest messages that the process sends and receives.
  wire::MessageLimits limits = wire::get_common_limits(send_budget->get_limits(), inbox_budget->get_limits());
};

struct Event {
  enum class Kind { message, reset, writable, connection_change, completions };

  Kind kind = Kind::message;
  std::shared_ptr<SessionState> session;
  SequenceNumber sequence;                   // message
  Message message;                           // message
  CallCallback callback;                     // message: that of the call which it answers
  std::unique_ptr<ResetNotice> notice;       // reset
  std::unique_ptr<Completions> completions;  // completions, and possibly reset
  ConnectionChange connection;               // connection_change
};

class Peer {
 public:
  // `settings` and `host` must outlive the Peer. Dialing starts disabled.
  Peer(const PeerSettings& settings, PeerHost& host, std::string peer_name, Identity identity,
       std::uint64_t random_seed);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  ~Peer();

  // The application (peer_application.cc).

  // Returns null if the process is stopped, or if the peer is a client instance without a session.
  [[nodiscard]] std::shared_ptr<SessionState> open_session(TimePoint now);
  [[nodiscard]] bool try_charge_deferred(SessionState& session, const Message& message,
                                         bool may_exceed_limit);
  void release_deferred(SessionState& session, const Message& message);
  [[nodiscard]] ErrorCode get_refusal_code(const SessionState& session, Channel channel) const;
  static void request_confirmation(SessionState& session);
  void set_paused(SessionState& session, Channel channel, bool is_paused, bool is_for_deferral_only = false);
  // `reason` is local_close or delivery_abandoned.
  void close_session(SessionState& session, ResetReason reason, TimePoint now);
  [[nodiscard]] bool has_event() const;
  // Precondition: has_event(), and the previous event's handler has returned.
  [[nodiscard]] Event take_event();
  // Called once for each message event, when the application has finished with it.
  void release_message(SessionState& session, Channel channel, SequenceNumber sequence,
                       ReleasedBy released_by = ReleasedBy::handler);
  // Precondition: handle_local_pause has reported any pause before `now`.
  [[nodiscard]] SessionStatus get_status(const SessionState& session, TimePoint now) const;
  void add_metrics(MessengerMetrics& metrics) const;
  // SessionStatus::unconfirmed_age of the current session, as of the last tick.
  [[nodiscard]] Duration get_unconfirmed_age() const;
  [[nodiscard]] const std::string& get_name() const { return peer_name_; }
  [[nodiscard]] SessionState* get_current_session() const { return current_.get(); }
  // Whether this is a client instance of which nothing remains, so that the host drops the record.
  [[nodiscard]] bool is_removable() const;

  // Sends, calls and deferred messages (peer_calls.cc).

  // A writable event or a reset follows would_block. The retry can be refused again.
  [[nodiscard]] SendResult send_message(SessionState& session, const Message& message,
                                        Retry retry = Retry::when_writable);
  // Copies `holds` if it defers the message. would_block says that the limit is reached.
  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(SessionState& session, const Message& message,
                                                        const DeferralHolds& holds, Overdraft overdraft);
  // Tags `request`, and defers it only with `holds`. On success, exactly one event returns `callback`.
  [[nodiscard]] Expected<CallId, ErrorCode> start_call(SessionState& session, Message& request,
                                                       TimePoint deadline, CallCallback& callback,
                                                       const DeferralHolds* holds, Overdraft overdraft,
                                                       Retry retry = Retry::when_writable);
  // Fails the call, by a withdrawal if it is deferred. Returns false if it has ended.
  bool end_call(SessionState& session, CallId id, ErrorCode error);
  // Returns false, and has no effect, unless the call is deferred.
  bool withdraw_call(SessionState& session, CallId id, ErrorCode error);
  // The application has been told that the call was never sent.
  void finish_withdrawal(SessionState& session, CallId id, TimePoint now);
  // The host calls this at session.calls.get_next_deadline().
  void expire_calls(SessionState& session, TimePoint now);
  // For how long the peer has made no progress on `channel`, or answered no probe.
  [[nodiscard]] Duration get_stall_time(const SessionState& session, Channel channel) const;
  // A received message has led to a call, whose target has that `stall_time`. If that is long, the message
  // stops counting toward its session's limits, so that later ones can reach healthy peers.
  void exempt_request(SessionState& session, Channel channel, SequenceNumber sequence, Duration stall_time);
  // The application has replied to a plain message of `channel`.
  void record_reply(SessionState& session, Channel channel) {
    use_channel(session, channel).receiver.record_reply();
  }

  // Connections and incarnations (peer_connection.cc, peer_dial.cc).

  // Only the named peer can read the connection. `started_at` is the start of the attempt.
  void add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                             TimePoint now);
  // The host then passes the rest of the first record to handle_frames.
  void add_accepted_connection(ConnectionId connection, const wire::Identify& identify, TimePoint started_at);
  void handle_dial_failure(const Error& error);
  // The connection failed, or the host aborts it. The Peer calls close_connection if it knows it. The code
  // `unavailable` says that the peer lacks the resumption secret, so that the next dial follows at once. The
  // host's own abort has the code `cancelled`.
  void handle_connection_error(ConnectionId connection, const Error& error, TimePoint now);
  // The host also calls this whenever the peer's address changes.
  void set_dial_enabled(bool is_enabled, TimePoint now);
  // Starts, expedites or cancels the next connection. The host needs it only after request_confirmation.
  void update_dial();
  // After a rebind: dials while the active connection keeps carrying traffic.
  void replace_connection();
  // Whether the peer's Resume has arrived on it, which shows that the peer has activated it too.
  [[nodiscard]] bool is_established(ConnectionId connection) const {
    return connection == active_.id && is_streaming();
  }
  // Records an incarnation that the cluster map reports. A retired incarnation n counts as n + 1.
  void observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now);
  // Resets the session. Without `identity`, the Peer stays stopped. With the reason incarnation_changed, it
  // keeps the connection for the next identity, and with an `identity` also a session that has not opened.
  void change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now);
  [[nodiscard]] ConnectionId get_active_connection() const { return active_.id; }
  [[nodiscard]] Incarnation get_known_incarnation() const { return handshake_.get_peer_incarnation(); }

  // Frames (peer_stream.cc, peer_transmit.cc).

  // Takes the frames of whole records. An invalid frame closes that connection and keeps the session.
  void handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now);
  // Call after a read that ends in an incomplete record, and has made progress.
  void handle_partial_record(ConnectionId connection, TimePoint now);
  // Whether something cannot wait for the next message or keepalive.
  [[nodiscard]] bool has_output() const;
  // Fills one record for the active connection. Precondition: has_output(), and at least 1 KiB of space.
  void write_frames(wire::FrameWriter& writer, TimePoint now);

  // Timers (peer_timers.cc, peer_keepalive.cc).

  static constexpr Duration kMaxTickInterval = std::chrono::milliseconds(250);
  static constexpr Duration kShortTickInterval = std::chrono::milliseconds(50);

  void set_closely_observed(bool is_observed) { is_closely_observed_ = is_observed; }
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
    return active_.replay_limiter ? active_.replay_limiter->take_poll_time() : std::nullopt;
  }
  // The part of handle_wakeup that is due at that time.
  void update_replay_budget(TimePoint now);
  // Whether the peer's next keepalive may have arrived. If not, a tick needs no read of the active
  // connection.
  [[nodiscard]] bool is_keepalive_expected(TimePoint now) const { return now >= get_keepalive_read_time(); }
  // The process did not run for `duration`, which therefore does not count as the peer's silence.
  void handle_local_pause(Duration duration, TimePoint now);
  [[nodiscard]] static Duration get_tick_interval(const PeerSettings& settings);
  // Shorter while something waits for memory, so that rounding adds little to that wait. Thread-safe.
  [[nodiscard]] static Duration get_current_tick_interval(const PeerSettings& settings);
  // While this is true, the host ticks every Peer, whatever its deadline. Thread-safe.
  [[nodiscard]] static bool should_probe_idle_peers(const PeerSettings& settings);

 private:
  // A connection that is not the active one. It is closed handshake_timeout after `started_at`.
  struct Candidate {
    enum class State {
      spare,      // It carried a session that has ended, and can carry the next one.
      accepted,   // This side has sent nothing yet.
      requested,  // This side has started a handshake.
      answered,   // The follower has answered the controller with a Hello.
    };

    ConnectionId id;
    State state = State::accepted;
    TimePoint started_at;
    TimePoint reopen_at;                    // Of a spare, unless a message waits.
    bool is_reopenable = false;             // A spare after a Close, on which the controller needs no Hello.
    std::vector<std::byte> deferred_frame;  // The peer's request on a spare, while this side may not connect.

    [[nodiscard]] bool has_sent_request() const { return state >= State::requested; }
  };

  struct ActiveConnection {
    enum class State {
      none,
      awaiting_accept,  // The follower has sent an early Resume.
      awaiting_resume,
      streaming,
    };
    // A keepalive that is due gets a record of its own.
    enum class Keepalive : std::uint8_t { none, piggybacked, due, due_while_idle };

    ConnectionId id;
    State state = State::none;
    // This side's Resume follows the record that is being read, so that it covers that record's early data.
    bool is_resume_pending = false;
    bool accepts_early_resume = false;
    bool is_skipping_early_message = false;
    bool is_early = false;     // This side has dialed it, and activated it without a request.
    bool is_reopened = false;  // The controller has activated a spare without a Hello.
    bool is_adopted = false;   // The peer is known to treat it as active.
    Keepalive keepalive = Keepalive::none;
    bool is_idle = false;              // The last record was a keepalive for which the peer did not wait.
    bool is_observing = false;         // As of the last Observe that this side sent.
    bool is_observed_by_peer = false;  // As of the last one that it received.
    bool is_ping_pending = false;
    std::optional<wire::Ping> unanswered_ping;
    bool has_partial_record = false;                // The peer has sent more than this side has read.
    std::unique_ptr<ReplayLimiter> replay_limiter;  // After a long outage, until the backlog is written.
    TimePoint started_at;
    TimePoint last_written_at;
    TimePoint next_credit_return_at;
    std::optional<wire::Keepalive> sent_keepalive;
    Duration inherited_stall{};  // The part of the transmit stall that is not this connection's fault.
    SendPosition send_position;  // Sampled only while the peer's answer is late.
    TimePoint send_position_at;
    TimePoint send_progress_at;  // When TCP last delivered a part of a backlog.
  };

  struct Counters {
    std::uint64_t messages_accepted = 0;
    std::uint64_t messages_delivered = 0;
    std::uint64_t messages_returned = 0;  // Accepted, and unconfirmed when their session ended.
    std::uint64_t payload_bytes_accepted = 0;
    std::uint64_t payload_bytes_delivered = 0;
    std::uint64_t messages_replayed = 0;
    std::uint64_t would_block_count = 0;
    std::uint64_t calls_withdrawn = 0;
    std::uint64_t session_resets = 0;
    std::uint64_t handshakes = 0;
    std::uint64_t failed_handshakes = 0;
    std::uint64_t protocol_errors = 0;
    Duration max_handshake_duration{};
    LatencyHistogram confirmation_latency;
  };

  // What a reset does with the active connection.
  enum class Disposal { close, keep_as_spare };

  // peer_application.cc
  void create_current_session(TimePoint now);
  void end_current_session(ResetReason reason, TimePoint now);
  [[nodiscard]] std::unique_ptr<ResetNotice> make_reset_notice(SessionState& session);
  void set_connection_state(ConnectionState state, TimePoint now);
  ChannelState& use_channel(SessionState& session, Channel channel) const {
    return session.channels.use_channel(channel, *settings_.send_budget, *settings_.inbox_budget,
                                        settings_.max_requests_in_progress);
  }

  // peer_calls.cc
  [[nodiscard]] bool is_within_send_limits(const Message& message) const {
    return send_limits_.allows_message(message.channel, message.payload.size(), message.metadata.size());
  }
  [[nodiscard]] CallCallback take_reply_callback(SessionState& session, CallTag reply_tag);
  void update_deferrals(TimePoint now);
  // Returns false if the next message exceeds the peer's maximum, and cannot be withdrawn.
  [[nodiscard]] bool try_accept_deferred_messages(SessionState& session, Channel channel);
  [[nodiscard]] SendResult send_behind_deferrals(SessionState& session, const Message& message);
  void update_stuck_calls(SessionState& session, Channel channel);
  void return_deferred_messages(SessionState& session, Channel channel, SequenceNumber last_accepted,
                                std::vector<UnconfirmedMessage>& unconfirmed);
  static void end_calls(SessionState& session, const ResetNotice& notice);

  // peer_connection.cc
  [[nodiscard]] Candidate* find_candidate(ConnectionId connection);
  [[nodiscard]] bool add_candidate(ConnectionId connection, TimePoint started_at);
  void write_request(wire::FrameWriter& writer, Candidate& candidate, TimePoint now);
  void send_request(Candidate& candidate, TimePoint now);
  void write_resume(wire::FrameWriter& writer, bool is_early, TimePoint now);
  void send_pending_resume(TimePoint now);
  [[nodiscard]] Result<void> handle_handshake_frame(ConnectionId connection, const wire::Frame& frame,
                                                    wire::Bytes encoded_frame, TimePoint now);
  [[nodiscard]] Result<void> handle_offer(Candidate& candidate, const wire::Hello* hello,
                                          const wire::Accept* accept, TimePoint now);
  void handle_restart(ConnectionId connection, TimePoint now);
  void handle_record_gone(ConnectionId connection, const wire::RecordGone& frame, TimePoint now);
  void open_connection(ConnectionId connection, const wire::Accept* accept, TimePoint now);
  void activate_connection(ConnectionId connection, ActiveConnection::State state);
  void deactivate_connection();
  void close_connection(ConnectionId connection, const Error& error, TimePoint now);
  void close_handshakes();
  void close_candidates(std::initializer_list<Candidate::State> states);
  void reset_session(ResetReason reason, Disposal disposal, TimePoint now);

  // peer_dial.cc
  [[nodiscard]] bool has_waiting_message() const;
  [[nodiscard]] DialScheduler::Side get_dial_side() const;
  void plan_redial(const Error& error, TimePoint now);
  void use_spare_connection(TimePoint now);

  // peer_stream.cc
  [[nodiscard]] Result<void> handle_session_frame(const wire::Frame& frame, TimePoint now);
  [[nodiscard]] Result<void> handle_control_frame(const wire::Frame& frame, TimePoint now);
  [[nodiscard]] Result<void> handle_resume(const wire::Resume& resume, TimePoint now);
  void record_arrivals(std::uint64_t fragment_count, TimePoint now);
  void write_control_frames(wire::FrameWriter& writer, TimePoint now);
  void write_ping(wire::FrameWriter& writer, TimePoint now);
  // For the messages of the next record. Other frames never wait.
  [[nodiscard]] std::size_t get_write_budget() const {
    return active_.replay_limiter ? active_.replay_limiter->get_record_budget()
                                  : std::numeric_limits<std::size_t>::max();
  }
  [[nodiscard]] bool is_streaming() const { return active_.state == ActiveConnection::State::streaming; }

  // peer_memory.cc
  // Precondition: the session is open, and the message is valid.
  [[nodiscard]] SendResult accept_message(SessionState& session, const Message& message);
  void update_sender(SendChannel& sender, TimePoint now);
  void update_receiver(ReceiveChannel& receiver);
  void probe_for_waiter(const SendChannel& sender);
  void record_answer(SessionState& session, CallTag tag);
  void update_channels(TimePoint now);
  void handle_credit_request(const wire::CreditRequest& request, TimePoint now);
  [[nodiscard]] std::uint8_t get_ready_channels() const;
  // After records have arrived on a streaming connection.
  void handle_stream_activity(TimePoint now);
  void sample_delays(TimePoint now);
  // Whether the deferral gate lets the channel's next message be dispatched. If not, a wakeup follows.
  [[nodiscard]] bool is_gate_open(Channel channel) const {
    DeferralGate& gate = settings_.send_budget->get_deferral_gate();
    return !gate.is_closed(channel) || !gate.wait_if_closed(channel, gate_ticket_, host_);
  }
  // While memory is short, no reply is produced for a client that may be dead. A tick or its answer follows.
  [[nodiscard]] bool is_client_suspended() const {
    return is_peer_client_ && !liveness_.is_responsive() && settings_.send_budget->is_short();
  }
  [[nodiscard]] bool needs_memory_tick() const;
  void handle_memory_tick(Duration elapsed, TimePoint now);
  void update_probe(TimePoint now);
  [[nodiscard]] bool should_evict_client(TimePoint now) const;
  void revoke_inbox_memory(TimePoint now);
  void handle_credit_tick(TimePoint now);

  // peer_keepalive.cc
  void apply_peer_parameters();
  [[nodiscard]] bool needs_observation() const;
  [[nodiscard]] bool is_waiting_for_peer() const;
  [[nodiscard]] bool is_peer_waiting() const;
  [[nodiscard]] TimePoint get_silence_start() const;
  [[nodiscard]] TimePoint get_keepalive_send_time() const;
  [[nodiscard]] TimePoint get_keepalive_read_time() const;
  void update_silence(TimePoint now);
  void update_send_progress(TimePoint now);
  // Returns for how long the peer has received none of the message bytes on the active connection.
  [[nodiscard]] Duration update_data_stall(TimePoint now);
  // For how long the active connection has moved nothing that it should have, as of the last tick.
  [[nodiscard]] Duration get_connection_stall() const {
    return std::min(silence_, last_tick_at_ - active_.send_progress_at);
  }
  void update_keepalive(TimePoint now);
  void write_keepalive_frames(wire::FrameWriter& writer, TimePoint now);

  // peer_ages.cc
  void record_message_ages(TimePoint now);
  void add_age_metrics(MessengerMetrics& metrics) const;

  // peer_timers.cc
  void handle_connection_tick(TimePoint now);
  [[nodiscard]] bool has_recent_outage(TimePoint now) const;

  const PeerSettings& settings_;
  PeerHost& host_;
  std::shared_ptr<SessionState> current_;           // The open session or the unbound handle.
  RingQueue<std::shared_ptr<SessionState>> ended_;  // Their events come before those of current_.
  TimePoint last_heard_at_;
  TimePoint waiting_since_ = TimePoint::max();          // The maximum unless is_waiting_for_peer().
  wire::MessageLimits send_limits_ = settings_.limits;  // Includes the peer's, once they are known.
  ActiveConnection active_;
  Counters counters_;
  PeerLiveness liveness_;
  mutable std::uint64_t gate_ticket_ = 0;  // The position among the waiters of the deferral gate, or 0.
  Duration recent_message_time_{};         // For how much longer a large message counts as recent.
  Channel refused_deferral_channel_ = 0;   // The highest one on which try_charge_deferred has failed, or 0.
  std::minstd_rand random_;

  const std::string peer_name_;
  const bool is_peer_client_;
  const std::uint64_t record_token_;     // Distinguishes this record from an earlier one of the same name.
  std::uint64_t peer_record_token_ = 0;  // Client only.
  std::uint64_t instance_;               // Client only: the suffix of its name.
  Handshake handshake_;
  DialScheduler dialer_{host_, random_, settings_.dial_spread};
  std::vector<Candidate> candidates_;
  ConnectionId replaced_connection_;  // Closed after the reply on its replacement.
  ConnectionId last_established_connection_;
  std::uint64_t fragment_count_at_close_ = 0;  // Received and arrived, when the last connection ended.
  bool is_stopped_ = false;
  bool is_closely_observed_ = false;
  bool needs_replacement_ = false;
  // No attempt has failed since the session's last connection, so the same process is likely to answer. Early
  // data to a restarted one would turn never_sent messages into maybe_delivered ones.
  bool may_send_early_data_ = false;

  // From the peer's last handshake or keepalive.
  wire::Parameters peer_parameters_;
  Duration connection_timeout_ = settings_.connection_timeout;
  Duration keepalive_interval_ = settings_.connection_timeout / 3;
  Duration idle_interval_ = keepalive_interval_;
  // Random, so that sessions that were used together do not send keepalives together.
  Duration first_idle_interval_{};
  std::size_t peer_standing_credit_bytes_ = 0;
  Duration peer_dispatch_stall_{};

  const Duration tick_interval_ = get_tick_interval(settings_);
  TimePoint last_tick_at_;
  TimePoint session_created_at_;
  TimePoint disconnected_at_;                    // The start of session_timeout.
  TimePoint probe_started_at_;                   // The probe is unanswered if this is after last_heard_at_.
  TimePoint long_outage_at_ = TimePoint::min();  // When one was last seen.
  Duration base_round_trip_time_ = Duration::max();  // TCP's minimum, when an answer was last late.
  Duration silence_{};                               // From get_silence_start() to the last tick.
  Duration dispatch_stall_{};
  std::optional<ResetReason> last_reset_reason_;
  std::optional<Error> last_connection_error_;
};

}  // namespace seqlink::session
