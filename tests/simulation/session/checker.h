// The safety checker. It keeps its own record of what every application sent and saw, and throws a Violation
// at the first step that breaks a promise.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "session/peer.h"
#include "simulation/session/scheduler.h"

namespace seqlink::session::simulation {

struct SessionRecord;

struct ProcessRecord {
  std::string name;
  std::string label;  // Distinguishes processes of one name in the trace.
  Identity identity;
  bool is_client = false;
  bool is_alive = true;
  bool is_fenced = false;  // It has been added to the blocklist.
  MapEpoch map_epoch;
  std::size_t max_message_bytes = 0;
  std::size_t queued_bytes = 0;  // Accepted, and neither confirmed nor returned in a notice.
  // For each channel, the last release of a message that had waited, while another one was waiting.
  std::array<std::optional<TimePoint>, kChannelCount> queued_at{};
};

// What one process has seen of one peer name.
struct LinkRecord {
  ProcessRecord* process = nullptr;
  std::string peer_name;
  std::size_t peer_max_message_bytes = 0;
  SessionRecord* current_session = nullptr;
  std::optional<wire::Resume> read_resume;  // In the current step.
  std::map<std::uint32_t, const SessionRecord*>
      handles;  // By id: those that the application has, until the notice.
  TimePoint first_session_at = TimePoint::max();
  Identity delivered_identity;
  Incarnation retired_incarnation;
  TimePoint retirement_learned_at = TimePoint::min();  // Only if it includes the incarnation that was known.
  std::array<std::size_t, kChannelCount> queued_bytes{};
  bool is_fenced = false;   // The process has blocklisted this client.
  bool is_revoked = false;  // No connection has been activated since the revocation.
};

struct SessionRecord : SessionState {
  struct SentMessage {
    std::size_t payload_bytes = 0;
    std::size_t metadata_bytes = 0;
    CallTag call_tag;
    std::uint32_t serial = 0;  // The index in its header. Withdrawals make it differ from its position.
    MapEpoch min_map_epoch;
    std::optional<TimePoint> written_at{};  // Of its first fragment.
    bool is_withdrawn = false;
    bool is_settled = false;   // Confirmed, or returned in the notice.
    bool is_released = false;  // By the receiving application.
    bool is_reported_never_sent = false;
  };
  struct Stream {
    std::vector<SentMessage> messages;
    std::list<SentMessage> deferred;  // A withdrawn call stays until the application has been told.
    std::uint32_t submitted_count = 0;
    std::size_t written_count = 0;  // Messages that have started on any connection.
    std::size_t dispatched_count = 0;
    std::size_t released_count = 0;
    std::size_t queued_bytes = 0;
    std::size_t queued_count = 0;
    std::size_t settled_count = 0;  // Every earlier message is settled.
    TimePoint confirmed_at;         // The last step at which the sender learned of a confirmation.
    bool has_new_write = false;     // In this step.
    TimePoint written_at;           // Of the last fragment.
    bool has_new_limit = false;     // In this step.
    // When the last QueueReport with a limit arrived, if the peer had had a queue shortly before.
    std::optional<TimePoint> limited_at;
    bool is_waiting_for_turn = false;

    [[nodiscard]] std::size_t get_deferred_bytes() const {
      std::size_t bytes = 0;
      for (const SentMessage& sent : deferred)
        bytes += sent.is_withdrawn ? 0 : flow::get_message_cost(sent.payload_bytes + sent.metadata_bytes);
      return bytes;
    }
  };
  // What the peer's Resume frames have reported of one channel, in the handshakes that this side finished.
  struct ResumeHistory {
    std::optional<std::pair<std::uint64_t, std::uint64_t>> max_position;
    std::size_t stagnant_count = 0;           // Consecutive ones that did not exceed max_position.
    std::optional<TimePoint> stagnant_since;  // The second of those.
  };

  std::uint32_t id = 0;
  LinkRecord* link = nullptr;
  Identity own_identity;
  std::array<Stream, kChannelCount> streams;  // Of the messages that this side sends.
  std::array<ResumeHistory, kChannelCount> resumes;
  std::uint64_t activation_connection_count = 0;    // connection.connection_count at the last activation.
  std::uint64_t checked_connection_count = 0;       // The same after the last step.
  SessionRecord* message_counterpart = nullptr;     // The other side, as shown by a delivery.
  SessionRecord* connection_counterpart = nullptr;  // The other side, as shown by the latest handshake.
  TimePoint created_at;
  TimePoint connected_at;                       // The last step with a connection, or created_at.
  TimePoint pong_at;                            // When the last Pong arrived.
  std::optional<ResetReason> requested_reason;  // Of the application's first close.
  bool has_notice = false;

  std::size_t max_payload_bytes = 0;
  MapEpoch max_sent_epoch;
};

// The header of every simulated message.
struct MessageTag {
  std::uint32_t session_id = 0;
  std::uint32_t index = 0;
  std::uint32_t remaining_hops = 0;
};

struct Statistics {
  std::uint64_t deliveries = 0;
  std::uint64_t refusals = 0;
  std::uint64_t overload_refusals = 0;
  std::uint64_t tenant_rejections = 0;
  std::uint64_t activations = 0;
  std::uint64_t reused_connections = 0;  // Activations of a connection that an earlier session had.
  std::uint64_t early_messages = 0;      // Written in a first flight.
  std::uint64_t replays = 0;
  std::uint64_t selectively_acked_messages = 0;
  std::uint64_t never_sent_messages = 0;
  std::uint64_t maybe_delivered_messages = 0;
  std::uint64_t replied_calls = 0;
  std::uint64_t rejected_calls = 0;
  std::uint64_t deferred_messages = 0;
  std::uint64_t worker_waits = 0;
  std::uint64_t revoked_messages = 0;  // Dropped from an inbox.
  std::uint64_t epoch_rejections = 0;
  std::map<ErrorCode, std::uint64_t> withdrawals;
  std::map<ResetReason, std::uint64_t> notices;
  std::uint64_t link_ticks = 0;
  std::uint64_t pings = 0;
  std::uint64_t steps = 0;

  void add_statistics(const Statistics& other);
  friend bool operator==(const Statistics&, const Statistics&) = default;
};

class Checker {
 public:
  Checker(Scheduler& scheduler, Duration session_timeout, Duration target_queueing_delay)
      : scheduler_(scheduler),
        session_timeout_(session_timeout),
        target_queueing_delay_(target_queueing_delay) {}

  void record_identity(const ProcessRecord& process);
  // The process may connect with its identity, or the map reports it.
  void record_commit(const ProcessRecord& process);
  // Whether a peer may record `incarnation` as the lowest valid one of `name`.
  void check_committed(const std::string& name, Incarnation incarnation) const;
  void record_retirement(LinkRecord& link, Incarnation incarnation, Incarnation known_incarnation);
  [[nodiscard]] Incarnation get_highest_incarnation(const std::string& name) const;
  void check_superseded(const ProcessRecord& process, Incarnation reported) const;

  [[nodiscard]] std::shared_ptr<SessionRecord> create_session(LinkRecord& link);
  void record_activation(LinkRecord& link, ConnectionId connection, ConnectionId remote_connection);
  // Returns whether a message starts in `frames`.
  static bool record_written_frames(SessionRecord& session, wire::Bytes frames);
  // Called before the step in which the link's Peer handles `frames`.
  static void record_read_frames(LinkRecord& link, wire::Bytes frames);
  // Called after each step of the link's Peer.
  void check_link(LinkRecord& link);

  // The application got `session` from open_session or in an event.
  static void record_handle(SessionRecord& session);
  // Returns the next message of `session` on `channel`.
  [[nodiscard]] static Message make_message(const SessionRecord& session, Channel channel,
                                            std::size_t payload_bytes, std::size_t metadata_bytes,
                                            std::uint32_t remaining_hops);
  void record_send(SessionRecord& session, const Message& message, const SendResult& result,
                   const flow::MemoryBudget& budget);
  // send_or_defer or start_call has succeeded.
  void record_submission(SessionRecord& session, const Message& message);
  void record_call_failure(SessionRecord& session, const FailedCall& failure);
  static void finish_withdrawal(SessionRecord& session, CallId id);
  // The index of the result is the message's position in its stream.
  // A call that `is_above_limit` of its tenant has no payload.
  MessageTag record_delivery(SessionRecord& session, SequenceNumber sequence, const Message& message,
                             bool is_above_limit = false);
  void record_release(const MessageTag& tag, Channel channel);
  void record_notice(SessionRecord& session, const ResetNotice& notice);
  // Checks that every session that the application of `process` saw, and that has ended, had its notice.
  void check_notices(const ProcessRecord& process) const;

  Statistics statistics;

 private:
  struct Activation {
    SessionRecord* session;
    std::uint64_t order;
  };

  // Whether the peer can have been stuck on `channel` for `timeout`.
  [[nodiscard]] bool may_be_stuck(const SessionRecord& session, Channel channel, Duration timeout) const;
  [[nodiscard]] bool has_recent_queue(const SessionRecord& sender, Channel channel) const;
  // Whether the peer has limited the session because of a queue that it really had.
  [[nodiscard]] bool may_be_limited(const SessionRecord& session, Channel channel) const;
  void check_reset_cause(const SessionRecord& session);
  void settle_confirmed_messages(SessionRecord& session);

  Scheduler& scheduler_;
  const Duration session_timeout_;
  const Duration target_queueing_delay_;
  std::vector<std::shared_ptr<SessionRecord>> sessions_;
  std::multimap<std::string, Identity> identities_;
  std::map<std::string, Incarnation> committed_incarnations_;  // The highest ones.
  std::map<std::string, Incarnation> retired_incarnations_;
  std::map<ConnectionId, std::vector<Activation>> activations_;  // Those that the follower has yet to adopt.
  // For each session of a controller, the order of the latest activation that its follower has adopted.
  std::map<std::uint32_t, std::uint64_t> adopted_orders_;
};

}  // namespace seqlink::session::simulation
