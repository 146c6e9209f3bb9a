// Sessions that outlive TCP connections and deliver each message exactly once and in order, or report a
// reset.
//
// Every function is safe from any thread. Handlers run on dispatch threads with no library lock held, and
// handlers for one peer never overlap. Connections, acks and other threads' sends continue while a handler
// blocks. A handler must not throw.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/config.h"
#include "seqlink/message.h"
#include "seqlink/status.h"

namespace seqlink {

namespace detail {
class Runtime;
class SessionHandle;
}  // namespace detail

// Dependent messages may use queue space that new work may not, so that a cycle of processes that must
// each send in order to finish a handler keeps moving. A cycle that needs more than send_queue_limit_bytes
// ends in ResetReason::deadlock; docs/concepts/guarantees.md has the bounds. Put replies that are much larger
// than their requests on a channel of their own.
enum class SendPriority {
  automatic,  // dependent in on_message, and in on_writable after a refused dependent send; else new_work.
  new_work,
  dependent,  // Needed to finish a delivered message: a reply or a forward.
};

using SendResult = tl::expected<SequenceNumber, ErrorCode>;

// A copyable handle to one session. After that session's reset, send fails with session_reset for good.
// Destroying a handle does not close the session. A handle may outlive its Messenger. On a
// default-constructed handle, only operator bool and operator== may be called.
class Session {
 public:
  Session() = default;
  explicit Session(std::shared_ptr<detail::SessionHandle> handle) : handle_(std::move(handle)) {}

  // Queues `message` and returns its sequence number on message.channel. Never blocks or calls a handler.
  // On a dispatch thread, the socket write follows when the handler returns.
  // Errors: would_block (on_writable follows), session_reset, message_too_large, shutting_down,
  // invalid_argument (message.channel >= kChannelCount).
  [[nodiscard]] SendResult send(const Message& message,
                                SendPriority priority = SendPriority::automatic) const;

  // Like send, but waits for queue space. Adds the errors timed_out and called_in_handler.
  [[nodiscard]] SendResult send_wait(const Message& message, Duration timeout,
                                     SendPriority priority = SendPriority::automatic) const;

  // Waits until every message accepted before the call is confirmed.
  // Errors: timed_out, session_reset, shutting_down, called_in_handler.
  [[nodiscard]] tl::expected<void, ErrorCode> flush(Duration timeout) const;

  // Asks the peer to confirm the accepted messages as soon as it delivers them, without waiting. Otherwise
  // a confirmation rides on the peer's next message or keepalive.
  void request_confirmation() const;

  // Stops and restarts on_message for one channel, or for all. The peer sees backpressure.
  void pause_delivery(std::optional<Channel> channel = std::nullopt) const;
  void resume_delivery(std::optional<Channel> channel = std::nullopt) const;

  // Ends the session without waiting. on_reset follows on both sides. Call flush first to lose nothing.
  void close() const;

  // Aborts the session's TCP connection. The session reconnects and replays.
  void abort_connection() const;

  [[nodiscard]] const std::string& get_peer_name() const;
  // Unique within the process, from 1, and equal for all handles of one session.
  [[nodiscard]] std::uint64_t get_id() const;
  [[nodiscard]] bool is_reset() const;
  // Every message up to this one was delivered. Precondition: channel < kChannelCount.
  [[nodiscard]] SequenceNumber get_confirmed_sequence(Channel channel = 0) const;
  [[nodiscard]] SessionStatus get_status() const;

  explicit operator bool() const { return handle_ != nullptr; }
  friend bool operator==(const Session&, const Session&) = default;

 private:
  std::shared_ptr<detail::SessionHandle> handle_;
};

// Withholds the ack and the credit of one message, and of later ones on its channel, until it is released
// or destroyed, from any thread. It does not delay a reset.
class DeliveryToken {
 public:
  DeliveryToken() = default;
  DeliveryToken(std::shared_ptr<detail::SessionHandle> handle, Channel channel, SequenceNumber sequence)
      : handle_(std::move(handle)), channel_(channel), sequence_(sequence) {}
  DeliveryToken(DeliveryToken&&) noexcept = default;
  DeliveryToken& operator=(DeliveryToken&& other) noexcept;
  ~DeliveryToken() { release(); }

  void release();
  explicit operator bool() const { return handle_ != nullptr; }

 private:
  std::shared_ptr<detail::SessionHandle> handle_;
  Channel channel_ = 0;
  SequenceNumber sequence_;
};

// The argument of on_message. The handler may move from any member.
struct Delivery {
  Session session;  // The session that carried the message, so a reply cannot cross a reset.
  Incarnation peer_incarnation;
  SequenceNumber sequence;
  Message message;
  DeliveryToken token;  // Released when the handler returns, unless the handler moves it elsewhere.
};

// Each handler is optional. Without on_message, messages are confirmed and discarded.
struct Handlers {
  std::function<void(Delivery&)> on_message;
  // Runs once for each ended session that the application had a handle to, after that session's last
  // on_message and before the first of the next session with that peer.
  std::function<void(const Session&, ResetNotice&)> on_reset;
  // A send that failed with would_block on this session is now likely to be accepted.
  std::function<void(const Session&)> on_writable;
  // Reports the latest state. Changes that occur before the handler runs are merged.
  std::function<void(const Session&, const ConnectionChange&)> on_connection_change;
  // A peer knows this higher incarnation of our name, after we joined. Every session has been reset, and
  // the messenger neither dials nor answers until advance_incarnation.
  std::function<void(Incarnation)> on_superseded;
  // The process has taken this incarnation, by advance_incarnation or because it was superseded before it
  // joined. Every session has been reset.
  std::function<void(Incarnation)> on_incarnation_change;
};

// What an address book or a cluster map knows about a peer.
struct PeerInfo {
  std::optional<Address> address;  // Unchanged if empty.
  Incarnation incarnation;         // Lower ones are refused, and a session with one is reset.
  bool is_retired = false;         // `incarnation` itself is refused too.
};

class Messenger {
 public:
  // Locks config.data_directory, takes an incarnation, listens and starts the threads. Handlers may run
  // before this returns.
  [[nodiscard]] static Result<std::unique_ptr<Messenger>> create(MessengerConfig config, Handlers handlers);

  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  // Calls shutdown. Must not run in one of this messenger's handlers.
  ~Messenger();

  // Returns the session with `peer_name`, and creates and dials it if there is none. Messages queue until
  // the peer's address is known or the peer dials. After a reset, returns the reset handle until its
  // on_reset has begun. Errors: invalid_argument, not_found (a client instance that is gone),
  // shutting_down, unavailable (superseded).
  [[nodiscard]] Result<Session> open_session(std::string_view peer_name);

  void update_peer(std::string_view peer_name, const PeerInfo& info);

  // Listens on `port` (0: a free one) and replaces every connection. Keeps the incarnation and the sessions.
  // Each old connection carries traffic until its replacement is ready, and the old port accepts for 2 s
  // more.
  [[nodiscard]] Result<Address> rebind(std::uint16_t port = 0);

  // Aborts every connection, as Session::abort_connection does.
  void abort_connections();

  // Uses `credentials` for later handshakes. No session is reset.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);

  // See JoinPolicy::manual.
  void mark_joined();

  // Stores and takes an incarnation above both the current one and `floor`, and resets every session. The
  // process then counts as not joined and not superseded.
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor = {});

  // Runs `task` on the first dispatch thread, under the rules for a handler, at or after `time`. Tasks
  // with equal times run in call order. Tasks that have not started at shutdown are discarded.
  void schedule_task(TimePoint time, std::function<void()> task);
  void post_task(std::function<void()> task) { schedule_task(TimePoint{}, std::move(task)); }

  // Closes every session, runs the outstanding on_reset handlers and stops the threads. Waits for running
  // handlers, except when called from one; the destructor then does the waiting.
  void shutdown();

  [[nodiscard]] const std::string& get_name() const;
  [[nodiscard]] Incarnation get_incarnation() const;
  [[nodiscard]] Address get_listen_address() const;
  [[nodiscard]] std::size_t get_max_message_bytes() const;
  // One entry for each session that has not ended. Like get_metrics, it takes time linear in the peer count.
  // The round-trip time costs a system call for each session.
  [[nodiscard]] std::vector<SessionStatus> list_sessions(bool include_round_trip_time = true) const;
  [[nodiscard]] MessengerMetrics get_metrics() const;

 private:
  explicit Messenger(std::shared_ptr<detail::Runtime> runtime);

  std::shared_ptr<detail::Runtime> runtime_;
};

}  // namespace seqlink
