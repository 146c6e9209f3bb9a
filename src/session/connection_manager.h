// A Peer's connections: dials, handshakes, the choice of the active one, and resets. See
// docs/internals/sessions.md#handshake. The functions that Peer forwards are documented there. Guarded like
// its Peer.
//
// Invariant: a connection is active only while there is a current session.
#pragma once

#include <vector>

#include "session/handshake.h"
#include "session/session_lifecycle.h"
#include "session/session_stream.h"

namespace seqlink::session {

// The connection that carries the current session. Its transitions:
//
//   none -> opening            The peer's Hello or Accept has arrived, or the controller reopens a spare.
//   none -> awaiting_accept    The follower has sent a first flight.
//   none -> awaiting_resume    The controller has sent a first flight.
//   awaiting_accept -> awaiting_resume
//   opening -> awaiting_resume -> streaming     This side's Resume comes first.
//   opening -> answering_resume -> streaming    The peer's Resume comes first.
struct ActiveConnection {
  enum class State : std::uint8_t {
    none,
    awaiting_accept,
    opening,
    awaiting_resume,
    answering_resume,
    streaming
  };
  enum class Origin : std::uint8_t {
    handshake,
    own_first_flight,   // This side has dialed it, and activated it without a request.
    peer_first_flight,  // The peer has, so its early Resume and data are valid.
    reopened_spare,     // The controller has activated a spare without a Hello.
  };

  // The peer's Resume has arrived.
  [[nodiscard]] bool is_streaming() const { return state >= State::answering_resume; }
  // This side's Resume follows the record that is being read, so that it covers that record's early data.
  [[nodiscard]] bool is_resume_pending() const {
    return state == State::opening || state == State::answering_resume;
  }

  ConnectionId id;  // 0 exactly in the state `none`.
  State state = State::none;
  Origin origin = Origin::handshake;
  bool is_adopted = false;  // The peer is known to treat it as active.
  TimePoint started_at;
};

class ConnectionManager {
 public:
  // What a reset does with the active connection.
  enum class Disposal { close, keep_as_spare };

  ConnectionManager(PeerContext& context, Path& path, LivenessTracker& liveness, FlowController& flow,
                    SessionStream& stream, SessionLifecycle& sessions, Identity identity,
                    std::uint64_t random_seed);

  // Handshakes and resets (connection_manager.cc).

  void add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                             TimePoint now);
  void add_accepted_connection(ConnectionId connection, const wire::Identify& identify, TimePoint started_at);
  // A record has arrived on the active connection.
  void record_adoption() { active_.is_adopted = true; }
  [[nodiscard]] Result<void> handle_handshake_frame(ConnectionId connection, const wire::Frame& frame,
                                                    wire::Bytes encoded_frame, TimePoint now);
  // Precondition: it has arrived on the active connection, which is not streaming.
  [[nodiscard]] Result<void> handle_resume(const wire::Resume& resume, TimePoint now);
  // Call after a record, unless its connection was and stays streaming.
  void finish_handshake_record(TimePoint now);
  // Closes the connection of a frame that has failed with `error`.
  void handle_frame_error(ConnectionId connection, const Error& error, TimePoint now);
  // Has no effect on an unknown connection. update_dial follows.
  void close_connection(ConnectionId connection, const Error& error, TimePoint now);
  void handle_connection_error(ConnectionId connection, const Error& error, TimePoint now);
  void reset_session(ResetReason reason, Disposal disposal, TimePoint now);
  void close_session(SessionState& session, ResetReason reason, TimePoint now);
  void observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now);
  void change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now);

  // Dials and timeouts (connection_manager_dial.cc).

  void update_dial();
  void handle_dial_failure(const Error& error);
  void set_dial_enabled(bool is_enabled, TimePoint now);
  void replace_connection();
  // Calls update_dial if the decision to replace the active connection has changed.
  void update_replacement() {
    if (get_replacement_cause() != replacement_cause_) update_dial();
  }
  [[nodiscard]] bool is_replacing_stalled_connection() const {
    return replacement_cause_ == ReplacementCause::ack_stall;
  }
  void use_spare_connection(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return !candidates_.empty() || (context_.session && !is_streaming()) ? kNextTick : TimePoint::max();
  }
  // The session has had no connection, and cannot dial: the peer is not in the map yet, or this process is
  // not.
  [[nodiscard]] bool is_awaiting_address() const {
    return !dialer_.is_enabled() && candidates_.empty() && !has_active_connection() &&
           !context_.is_peer_client && context_.session->connection.connection_count == 0;
  }
  void expire_candidates(TimePoint now);
  // Returns why the active connection must be closed, if its handshake has timed out.
  [[nodiscard]] Result<void> check_handshake(TimePoint now) const;
  void handle_local_pause(Duration duration, TimePoint now);

  [[nodiscard]] const ActiveConnection& get_active() const { return active_; }
  [[nodiscard]] bool has_active_connection() const { return active_.id.value != 0; }
  [[nodiscard]] bool is_streaming() const { return active_.is_streaming(); }
  [[nodiscard]] bool is_known(ConnectionId connection) {
    return connection == active_.id || find_candidate(connection) != nullptr;
  }
  [[nodiscard]] bool has_candidates() const { return !candidates_.empty(); }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] Incarnation get_peer_incarnation() const { return handshake_.get_peer_incarnation(); }
  [[nodiscard]] const std::string& get_peer_software_version() const {
    return peer_parameters_.software_version;
  }
  // By the peer of the last handshake.
  [[nodiscard]] bool is_map_epoch_supported() const {
    return (peer_parameters_.frame_types >> wire::kFrameType<wire::EpochData> & 1U) != 0;
  }
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_connection_error_; }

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

  [[nodiscard]] Candidate* find_candidate(ConnectionId connection);
  [[nodiscard]] bool add_candidate(ConnectionId connection, TimePoint started_at);
  void write_request(wire::FrameWriter& writer, Candidate& candidate, TimePoint now);
  void send_request(Candidate& candidate, TimePoint now);
  void write_resume(wire::FrameWriter& writer, bool is_early, TimePoint now);
  void send_pending_resume(TimePoint now);
  [[nodiscard]] Result<void> handle_offer(Candidate& candidate, const wire::Hello* hello,
                                          const wire::Accept* accept, TimePoint now);
  void handle_restart(ConnectionId connection, TimePoint now);
  void handle_record_gone(ConnectionId connection, const wire::RecordGone& frame, TimePoint now);
  void open_connection(ConnectionId connection, const wire::Accept* accept, ActiveConnection::Origin origin,
                       TimePoint now);
  void activate_connection(ConnectionId connection, ActiveConnection::State state,
                           ActiveConnection::Origin origin);
  void deactivate_connection();
  void close_handshakes();
  void close_candidates(std::initializer_list<Candidate::State> states);
  [[nodiscard]] bool has_waiting_message() const;
  [[nodiscard]] ReplacementCause get_replacement_cause() const;
  [[nodiscard]] DialScheduler::Side get_dial_side() const;
  void plan_redial(const Error& error, TimePoint now);
  void handle_deferred_frame(Candidate& spare, TimePoint now);

  ActiveConnection active_;
  std::vector<Candidate> candidates_;
  PeerContext& context_;
  Path& path_;
  LivenessTracker& liveness_;
  FlowController& flow_;
  SessionStream& stream_;
  SessionLifecycle& sessions_;
  const std::uint64_t record_token_;     // Distinguishes this record from an earlier one of the same name.
  std::uint64_t peer_record_token_ = 0;  // Client only.
  std::uint64_t instance_;               // Client only: the suffix of its name.
  Handshake handshake_;
  DialScheduler dialer_{context_.host, context_.random, context_.settings.dial_spread};
  ConnectionId replaced_connection_;  // Closed after the reply on its replacement.
  ConnectionId last_established_connection_;
  std::uint64_t fragment_count_at_close_ = 0;  // Received and arrived, when the last connection ended.
  bool is_stopped_ = false;
  bool needs_replacement_ = false;                               // After a rebind.
  ReplacementCause replacement_cause_ = ReplacementCause::none;  // As of the last update_dial.
  // No attempt has failed since the session's last connection, so the same process is likely to answer. Early
  // data to a restarted one would turn never_sent messages into maybe_delivered ones.
  bool may_send_early_data_ = false;

  wire::Parameters peer_parameters_;  // From the last handshake.
  std::optional<Error> last_connection_error_;
};

}  // namespace seqlink::session
