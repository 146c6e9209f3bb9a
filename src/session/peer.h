// Everything that a process knows about one peer name: the peer record, the handshake, the current session
// with replay and credit, and the ordered events for the application. See docs/internals/sessions.md.
//
// Sans-I/O: time and randomness are parameters, and sockets are behind PeerHost. The host serializes all
// calls on one Peer. After any call it writes frames while has_output(), and dispatches while has_event().
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "seqlink/messenger.h"
#include "session/deadlock_detector.h"
#include "session/flow_control.h"
#include "session/replay_window.h"
#include "session/session_state.h"
#include "wire/frames.h"

namespace seqlink::session {

using ConnectionId = Counter<struct ConnectionIdTag>;  // Chosen by the host; not 0, never reused.

// An incarnation and the random number of the process that took it. A nonce of 0 is unknown.
struct Identity {
  Incarnation incarnation;
  std::uint64_t nonce = 0;
};

// A Peer calls these from inside its own functions, so none may call back into it.
class PeerHost {
 public:
  virtual ~PeerHost() = default;

  [[nodiscard]] virtual std::shared_ptr<SessionState> create_session() = 0;
  // Leads to add_dialed_connection or handle_dial_failure. Reschedules a dial that has not begun, and has no
  // effect on one that has. Urgent dials go first.
  virtual void start_dial(Duration delay, bool is_urgent) = 0;
  virtual void cancel_dial() = 0;
  // Sends one record, after everything written to that connection so far.
  virtual void send_frames(ConnectionId connection, wire::Bytes frames) = 0;
  // The host may still pass frames of that connection; they are ignored.
  virtual void close_connection(ConnectionId connection) = 0;
  virtual void handle_connection_activated() = 0;
  // The host calls start_replay_turn soon. Unlike the others, any Peer of the process may call this one.
  virtual void schedule_replay_turn() = 0;
  // The peer knows `reported`, which supersedes `own`. The host calls change_identity on every Peer later.
  virtual void handle_superseded(Incarnation own, Incarnation reported) = 0;
};

// What all peers of a process share.
struct PeerSettings {
  std::string local_name;
  bool is_client = false;
  Duration handshake_timeout;
  Duration connection_timeout;
  Duration session_timeout;
  MemoryBudget* send_budget = nullptr;
  MemoryBudget* inbox_budget = nullptr;
  std::shared_ptr<DeadlockDetector> deadlock_detector = std::make_shared<DeadlockDetector>();
  std::shared_ptr<ReplayWindow> replay_window = std::make_shared<ReplayWindow>();
  std::size_t payload_alignment_bytes = 1;
};

struct Event {
  enum class Kind { message, reset, writable, connection_change };

  Kind kind = Kind::message;
  std::shared_ptr<SessionState> session;
  SequenceNumber sequence;              // message
  Message message;                      // message
  std::unique_ptr<ResetNotice> notice;  // reset
  bool is_dependent = false;            // writable: the refused message was dependent.
  ConnectionChange connection;          // connection_change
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
  [[nodiscard]] SendResult send_message(SessionState& session, const Message& message, bool is_dependent);
  void request_confirmation(SessionState& session);
  void set_paused(SessionState& session, std::optional<Channel> channel, bool is_paused);
  void close_session(SessionState& session, ResetReason reason, TimePoint now);
  void close_session(SessionState& session, TimePoint now) {
    close_session(session, ResetReason::local_close, now);
  }
  // The oldest received message that is not released, or 0.
  [[nodiscard]] SequenceNumber get_oldest_held_sequence(const SessionState& session, Channel channel) const {
    const Inbox& inbox = session.channels[channel].inbox;
    return inbox.entries.empty() ? SequenceNumber{} : inbox.delivered.get_next();
  }
  [[nodiscard]] bool has_event() const;
  // Precondition: has_event(), and the previous event's handler has returned.
  [[nodiscard]] Event take_event();
  // Called once for each message event, when its delivery token is released.
  void release_message(SessionState& session, Channel channel, SequenceNumber sequence);
  [[nodiscard]] SessionStatus get_status(const SessionState& session) const;
  void add_metrics(MessengerMetrics& metrics) const;
  [[nodiscard]] const std::string& get_name() const { return peer_name_; }
  [[nodiscard]] SessionState* get_current_session() const { return current_.get(); }
  // Whether this is a client instance of which nothing remains, so that the host drops the record.
  [[nodiscard]] bool is_removable() const;

  // Connections and incarnations (peer_handshake.cc).

  // TLS has proved the peer's name. `started_at` is the start of the attempt.
  void add_dialed_connection(ConnectionId connection, std::uint16_t listen_port, TimePoint started_at,
                             TimePoint now);
  void add_accepted_connection(ConnectionId connection, const wire::Identify& identify, TimePoint started_at,
                               TimePoint now);
  void handle_dial_failure(std::string_view error, TimePoint now);
  // The connection failed, or the host aborts it. The Peer calls close_connection if it knows it.
  void handle_connection_error(ConnectionId connection, std::string_view error, TimePoint now);
  // The host calls this with true whenever the peer's address changes.
  void set_dial_enabled(bool is_enabled);
  // After a rebind: dials while the active connection keeps carrying traffic.
  void replace_connection();
  // Records an incarnation that the cluster map reports. A retired incarnation n counts as n + 1.
  void observe_incarnation(Incarnation incarnation, bool is_retired, TimePoint now);
  // Resets the session and closes every connection. Without `identity`, the Peer stays stopped.
  void change_identity(std::optional<Identity> identity, ResetReason reason, TimePoint now);
  [[nodiscard]] Incarnation get_known_incarnation() const { return peer_identity_.incarnation; }
  [[nodiscard]] ConnectionId get_active_connection() const { return active_.id; }

  // Frames (peer_receive.cc and peer_transmit.cc).

  // Takes the frames of one record. An invalid frame closes that connection and keeps the session.
  void handle_frames(ConnectionId connection, wire::Bytes frames, TimePoint now);
  // Whether something cannot wait for the next message or keepalive.
  [[nodiscard]] bool has_output() const;
  // Fills one record for the active connection. Precondition: has_output(), and at least 1 KiB of space.
  void write_frames(wire::FrameWriter& writer, TimePoint now);

  // Paced replay (peer_replay.cc).

  void start_replay_turn(TimePoint now);

  // Timers (peer_timers.cc).

  // The host calls this every get_tick_interval(), after it has read its sockets.
  void handle_tick(TimePoint now, Duration dispatch_stall);
  // Whether the peer's next keepalive may have arrived. If not, a tick needs no read of the active
  // connection.
  [[nodiscard]] bool is_keepalive_expected(TimePoint now) const;
  // The process did not run for `duration`, which therefore does not count as the peer's silence.
  void handle_local_pause(Duration duration, TimePoint now);
  [[nodiscard]] static Duration get_tick_interval(const PeerSettings& settings);

 private:
  struct Handshake {
    ConnectionId id;
    TimePoint started_at;
    TimePoint added_at;  // When a follower sends its Hello.
  };

  // One channel's state on the active connection.
  struct ChannelCursor {
    SequenceNumber written;  // Messages up to this one are written whole, or were received before.
    std::size_t credit_bytes = 0;
    std::size_t written_offset = 0;  // Payload bytes written of message `written + 1`, if is_writing.
    bool is_writing = false;
    bool has_requested_credit = false;
    bool is_receiving = false;
    SequenceNumber sent_ack_request;
    SequenceNumber acked;              // The last `delivered` that was sent to the peer.
    SequenceNumber prompt_ack_end;     // The peer's last AckRequest.
    std::size_t min_credit_bytes = 0;  // Since the last check for unused credit.
    std::size_t credit_return_bytes = 0;
    SequenceNumber replay_end;
    std::size_t received_offset = 0;
    PayloadBuffer partial_payload;
    MessageHeader partial_header;
    Payload partial_metadata;
    detail::CallTag partial_call_tag;
  };

  struct ReplayPacing {
    enum class State { idle, waiting, writing, probing };

    ReplayPacing(ReplayWindow& window, std::function<void()> on_turn_granted)
        : member(window, std::move(on_turn_granted)) {}

    ReplayWindow::Member member;
    State state = State::idle;
    bool is_backing_off = false;
    Duration backoff{};
    TimePoint idle_since;
    TimePoint slow_since;  // The end of the last turn that took less than the base timeout.
    TimePoint started_at;  // Of the current turn, like the members below.
    Duration timeout{};
    std::size_t granted_bytes = 0;
    std::size_t written_bytes = 0;
  };

  struct ActiveConnection {
    ConnectionId id;
    bool has_resume = false;
    bool has_written_since_tick = false;
    bool is_keepalive_pending = false;  // Rides on the next record.
    bool is_keepalive_urgent = false;
    bool is_probe_pending = false;
    bool is_write_held = false;  // Messages wait for a turn of `pacing`.
    Channel next_channel = 0;
    TimePoint last_frame_at;
    std::unique_ptr<ReplayPacing> pacing;
    std::array<ChannelCursor, kChannelCount> cursors;
    TimePoint started_at;
    TimePoint resume_awaited_since;  // When this side sent the frame that the peer's Resume answers.
    TimePoint keepalive_due_at;
    TimePoint idle_deadline;
    std::size_t peer_standing_credit_bytes = 0;
    std::optional<wire::Keepalive> sent_keepalive;
  };

  // peer_handshake.cc
  [[nodiscard]] bool begin_handshake(ConnectionId connection, TimePoint started_at, TimePoint now);
  [[nodiscard]] wire::Hello make_hello() const;
  [[nodiscard]] Result<void> handle_handshake_frame(ConnectionId connection, const wire::Frame& frame,
                                                    TimePoint now);
  void handle_hello(ConnectionId connection, const wire::Hello& hello, TimePoint now);
  void handle_accept(ConnectionId connection, const wire::Accept& accept, TimePoint now);
  void handle_record_gone(ConnectionId connection, const wire::RecordGone& frame, TimePoint now);
  void record_peer_identity(Identity identity, ResetReason reason, TimePoint now);
  void open_epoch(std::uint64_t epoch, TimePoint now);
  void activate_connection(ConnectionId connection, TimePoint now);
  void close_connection(ConnectionId connection, std::string_view error, TimePoint now);
  void release_active_connection();
  void close_handshakes();
  void reset_open_session(ResetReason reason, TimePoint now);
  void reset_session(ResetReason reason, TimePoint now);
  void update_dial();
  [[nodiscard]] bool is_in_handshake(ConnectionId connection) const;
  [[nodiscard]] bool has_open_epoch() const { return current_ && current_->peer_incarnation.value != 0; }

  // peer_receive.cc
  [[nodiscard]] Result<void> handle_active_frame(const wire::Frame& frame, TimePoint now);
  [[nodiscard]] Result<void> handle_resume(const wire::Resume& resume, TimePoint now);
  [[nodiscard]] Result<void> handle_data(const wire::Data& data);
  [[nodiscard]] Result<void> append_fragment(Channel channel, wire::Bytes fragment);
  [[nodiscard]] Result<void> handle_ack(const wire::Ack& ack);
  void handle_keepalive(const wire::Keepalive& keepalive, TimePoint now);
  void trim_acked_messages(Channel channel, SequenceNumber delivered);

  // peer_transmit.cc
  [[nodiscard]] bool has_credited_message(Channel channel) const;
  [[nodiscard]] bool can_write_message(Channel channel) const;
  [[nodiscard]] bool needs_credit_request(Channel channel) const;
  void write_acks(wire::FrameWriter& writer);
  void write_requests(wire::FrameWriter& writer, Channel channel);
  [[nodiscard]] WaitReport make_wait_report() const;
  void write_keepalive(wire::FrameWriter& writer, std::uint8_t flags);
  void write_probe(wire::FrameWriter& writer);
  [[nodiscard]] bool write_fragment(wire::FrameWriter& writer, Channel channel);
  void update_replay_state(TimePoint now);

  // peer_replay.cc
  void record_outage(Duration duration, TimePoint now);
  void begin_replay(TimePoint now);
  [[nodiscard]] bool has_unwritten_message() const;
  [[nodiscard]] bool has_credited_message() const;
  void request_replay_turn();
  [[nodiscard]] Duration get_base_turn_timeout() const;
  void add_replay_bytes(std::size_t bytes);
  void finish_replay_turn(TimePoint now);
  void handle_replay_tick(TimePoint now);
  void end_pacing();

  // peer_timers.cc
  void handle_connection_tick(TimePoint now);
  void handle_send_tick();
  void handle_inbox_tick();
  // Returns nothing unless the process appears to be deadlocked.
  [[nodiscard]] std::optional<MemoryBudget::Need> get_deadlock_need() const;

  // peer_application.cc
  void create_current_session(TimePoint now);
  void end_current_session(ResetReason reason, TimePoint now);
  void set_connection_state(ConnectionState state, TimePoint now);
  void use_channel(Channel channel);
  void update_writable(Channel channel);
  void discard_undispatched(SessionState& session, Channel channel);
  [[nodiscard]] std::unique_ptr<ResetNotice> make_reset_notice(SessionState& session);

  const PeerSettings& settings_;
  PeerHost& host_;
  std::shared_ptr<SessionState> current_;           // The open session or the unbound handle.
  RingQueue<std::shared_ptr<SessionState>> ended_;  // Their events come before those of current_.
  std::uint64_t messages_accepted_ = 0;
  std::uint64_t messages_delivered_ = 0;
  std::uint64_t payload_bytes_accepted_ = 0;
  std::uint64_t payload_bytes_delivered_ = 0;
  ActiveConnection active_;
  std::array<SendAccount, kChannelCount> send_accounts_;
  std::array<ReceiveCredit, kChannelCount> receive_credits_;

  // The peer record.
  Identity peer_identity_;
  std::uint64_t epoch_ = 0;
  std::uint64_t generation_ = 0;

  const std::string peer_name_;
  const bool is_controller_;
  const bool is_peer_client_;
  const std::uint64_t record_token_;     // Distinguishes this record from an earlier one of the same name.
  std::uint64_t peer_record_token_ = 0;  // Client only.
  std::uint64_t instance_;               // Client only: the suffix of its name.
  Identity identity_;
  bool is_stopped_ = false;
  std::minstd_rand random_;

  std::vector<Handshake> handshakes_;
  bool is_dial_enabled_ = false;
  bool is_dialing_ = false;
  bool is_dial_urgent_ = false;
  bool needs_replacement_ = false;
  unsigned failure_count_ = 0;

  TimePoint last_heard_at_;
  TimePoint disconnected_at_;
  TimePoint long_outage_at_ = TimePoint::min();  // When one was last seen.
  Duration silence_{};                           // As of the last tick.
  DeadlockDetector::Edge wait_edge_{*settings_.deadlock_detector};
  Duration dispatch_stall_{};
  Duration peer_dispatch_stall_{};
  std::uint64_t tick_count_ = 0;

  std::optional<ResetReason> last_reset_reason_;
  std::string last_connection_error_;
  std::uint64_t messages_replayed_ = 0;
  std::uint64_t would_block_count_ = 0;
  std::uint64_t session_resets_ = 0;
  std::uint64_t handshake_count_ = 0;
  std::uint64_t failed_handshakes_ = 0;
  std::uint64_t protocol_errors_ = 0;
  Duration max_handshake_duration_{};
  Duration min_round_trip_time_ = Duration::max();  // In a handshake.
};

}  // namespace seqlink::session
