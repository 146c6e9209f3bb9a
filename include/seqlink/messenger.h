// Sessions that outlive TCP connections and deliver each message exactly once and in order, or report a
// reset.
//
// Every function is safe from any thread. Handlers run on dispatch threads with no library lock held, and
// handlers for one peer never overlap. Connections, acks and other threads' sends continue while a handler
// blocks, unless it runs in an ApplicationLoop. A handler must not throw.
//
// The channel rule: work for a message on channel c may wait only for channels above c. A program that
// follows it cannot deadlock. send_or_defer, call and reply do the waiting.
//
// No function throws std::bad_alloc. While the process is out of memory, Messenger::create, open_session and
// the functions that send can fail with resource_exhausted, and then have no effect. Other work uses a
// reserve, and then waits for memory.
//
// After fork, the child holds no socket or lock of the parent's messengers. There, their functions fail with
// used_after_fork or have no effect, and their destructors do nothing. The child may create its own.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/config.h"
#include "seqlink/message.h"
#include "seqlink/slow_call.h"
#include "seqlink/status.h"
#include "seqlink/tenant.h"

namespace seqlink {

namespace detail {
class CallGroup;
class MapAccess;
class PauseHold;
class PeerDirectory;
class PendingDelivery;
class PendingFlush;
class ProbeAccess;
class Shard;
class Runtime;
class SessionHandle;
enum class CallFailure : std::uint8_t { unanswered, never_sent, rejected };
}  // namespace detail

class ApplicationLoop;
class CallResult;
class Delivery;
class Messenger;

using SendResult = Expected<SequenceNumber, ErrorCode>;

using CallCallback = std::function<void(CallResult&)>;

// How long a thread waits for memory in send_or_defer, call_or_defer and reply.
inline constexpr Duration kDefaultMaxWait = std::chrono::seconds(30);
inline constexpr std::size_t kMaxRejectionReasonBytes = 200;

// Whether a call has started, and a copyable handle to it. Destroying it does not cancel the call. It may
// outlive its Messenger.
class CallHandle : public Expected<void, ErrorCode> {
 public:
  CallHandle() = default;
  CallHandle(tl::unexpected<ErrorCode> error) : Expected(error) {}
  CallHandle(std::weak_ptr<detail::SessionHandle> session, std::uint64_t id)
      : session_(std::move(session)), id_(id) {}

  // Ends the call with `cancelled`. The callback runs soon, as a handler. A deferred request is withdrawn. An
  // accepted one is still delivered, and its reply is dropped. Returns false if the call had ended or never
  // started. Does not wait.
  bool cancel() const;

 private:
  std::weak_ptr<detail::SessionHandle> session_;
  std::uint64_t id_ = 0;
};

// Keeps one channel of a session paused until its last copy is destroyed or overwritten. Store it with the
// work that the channel waits for. It may outlive its session and its Messenger.
class [[nodiscard]] DeliveryPause {
 public:
  DeliveryPause() = default;

  explicit operator bool() const { return hold_ != nullptr; }

 private:
  friend class Session;
  explicit DeliveryPause(std::shared_ptr<detail::PauseHold> hold) : hold_(std::move(hold)) {}

  std::shared_ptr<detail::PauseHold> hold_;
};

// A copyable handle to one session. After that session's reset, send fails with session_reset for good.
// Destroying a handle does not close the session. A handle may outlive its Messenger. On a
// default-constructed handle, only operator bool and operator== may be called.
class Session {
 public:
  Session() = default;
  explicit Session(std::shared_ptr<detail::SessionHandle> handle) : handle_(std::move(handle)) {}

  // Queues `message` and returns its sequence number on message.channel. Never blocks or calls a handler.
  // On a dispatch thread, the socket write follows after the handler has returned. See also SendBatch.
  // Errors: would_block, or unavailable if the peer is stuck and memory is short (on_writable follows both);
  // session_reset, message_too_large, shutting_down, invalid_argument (message.channel >= kChannelCount),
  // fenced (in place of session_reset, if that was the reason), protocol_error (see Message::min_map_epoch).
  [[nodiscard]] SendResult send(const Message& message) const;

  // Whether `channel` refuses new messages because its queues exceed target_queueing_delay. A source that
  // cannot slow down should then drop or redirect new work. Check each target of a fan-out before the first
  // send. Precondition: channel < kChannelCount.
  [[nodiscard]] bool is_overloaded(Channel channel = 0) const;

  // Whether a call of a call group (see call_group.h) on `channel` is late by comparison with this process's
  // other calls. That lasts until a reply is on time, no late call is outstanding, or is_available changes.
  // Prefer another peer meanwhile. Takes no lock. Precondition: channel < kChannelCount.
  [[nodiscard]] bool is_late(Channel channel = 0) const;
  // See Messenger::set_peer_available. Takes no lock.
  [[nodiscard]] bool is_available() const;

  // Like send, but waits for queue space. Adds the errors timed_out and called_in_handler.
  [[nodiscard]] SendResult send_wait(const Message& message, Duration timeout) const;

  // Sends `request`, which the peer answers with reply or reject. If this succeeds, `callback` runs exactly
  // once, as a handler of this session; otherwise it never runs. A reply after `timeout` is dropped.
  // In on_message or a callback for a message on a lower channel, this is that delivery's call_or_defer.
  // Elsewhere it has the errors of send.
  [[nodiscard]] CallHandle call(const Message& request, Duration timeout, CallCallback callback) const;

  // Waits until every message accepted or deferred before the call is confirmed or withdrawn.
  // Errors: timed_out, session_reset, fenced, shutting_down, called_in_handler.
  [[nodiscard]] Expected<void, ErrorCode> flush(Duration timeout) const;

  // Asks the peer to confirm the accepted messages as soon as it delivers them, without waiting. Otherwise
  // a confirmation is piggybacked on the peer's next message or keepalive.
  void request_confirmation() const;

  // Stops on_message for one channel while the result exists. The peer sees backpressure. A pause that holds
  // back a message counts as unfinished work, like an unconfirmed delivery, also after the session has ended.
  // Precondition: channel < kChannelCount.
  DeliveryPause acquire_pause(Channel channel) const;
  // The same for a pause that the session owns. It lasts until resume_delivery, through any handle. After the
  // session has ended, it counts as unfinished work only while a handle exists.
  void pause_delivery(Channel channel) const;
  void resume_delivery(Channel channel) const;

  // Ends the session without waiting. on_reset follows on both sides. Call flush first to lose nothing.
  void close() const;

  // Aborts the session's TCP connection. The session reconnects and replays.
  void abort_connection() const;

  [[nodiscard]] const std::string& get_peer_name() const;
  // Empty unless the peer is a client.
  [[nodiscard]] ClientId get_peer_client_id() const;
  // Whether to drop the peer's work: it was blocklisted, this session's key is revoked, or it is a client and
  // this daemon has shut down. Call it under the lock that orders the writes. Once true, it stays true. It
  // then closes the session if that is still open, so that no dropped message is confirmed.
  [[nodiscard]] bool is_fenced() const;
  // The role that the peer's certificate proves.
  [[nodiscard]] PeerRole get_peer_role() const;
  // The key_fingerprint of each certificate in the chain of this session's latest connection, also after that
  // has closed. Empty before the first connection.
  [[nodiscard]] std::vector<std::string> get_peer_key_fingerprints() const;
  // Precondition: the Messenger exists, as it does in each of its handlers.
  [[nodiscard]] Messenger& get_messenger() const;
  // Unique within the process, from 1, and equal for all handles of one session.
  [[nodiscard]] std::uint64_t get_id() const;
  // Which dispatch thread runs the peer's handlers, below dispatch_threads. See
  // MessengerConfig::choose_shard.
  [[nodiscard]] std::size_t get_shard_index() const;
  [[nodiscard]] bool is_reset() const;
  // Every message up to this one was delivered. Precondition: channel < kChannelCount.
  [[nodiscard]] SequenceNumber get_confirmed_sequence(Channel channel = 0) const;
  [[nodiscard]] SessionStatus get_status() const;

  explicit operator bool() const { return handle_ != nullptr; }
  friend bool operator==(const Session&, const Session&) = default;

 private:
  friend class DeliveryContext;
  friend class Messenger;
  friend class detail::CallGroup;
  friend class detail::PendingFlush;

  std::shared_ptr<detail::SessionHandle> handle_;
};

// Sends on behalf of one received message. These functions never fail with would_block.
//
// Deferred messages count against send_queue_limit_bytes. When that limit is reached:
// - The handler of a message can still defer on a higher channel, which stops the dispatch of all lower ones.
// - Any other deferral on a dispatch thread, such as in a task, gets resource_exhausted.
// - Any other thread waits, and gets timed_out after `max_wait`. It should hold no lock that a handler needs.
//
// Such a thread also waits while its target has deferred 3/8 of the limit on that channel. If that peer is
// too slow to take those in 8 s, the reply to its call can get unavailable; reject the call then. That starts
// at 1/32 of the limit while about 3/4 of it is in use. Every deferral gets unavailable once stuck peers hold
// 15/16 of the limit.
class DeliveryContext {
 public:
  // Sends `message` now, or keeps it until `target` has space. Meanwhile, the received message stays
  // unconfirmed and its channel is paused. Call it once for each target of a fan-out. Messages for one
  // channel of `target` keep their order. After a success, `message` is delivered, or `target`'s reset notice
  // lists it. Errors: invalid_argument (message.channel is not above the received message's), unavailable
  // (memory is short and `target` is stuck), session_reset, message_too_large, shutting_down.
  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(const Session& target, const Message& message,
                                                        Duration max_wait = kDefaultMaxWait) const;

  // Session::call, with the sending and the errors of send_or_defer, except that `callback` gets unavailable.
  // `timeout` includes the deferral. A call that is still deferred is withdrawn by unavailable, by its
  // timeout, by cancel, and by the reset of the session that carried the received message (cancelled). Once
  // `target` is stuck, it no longer pauses the received message's channel. Memory also counts as short if
  // 1/32 of the limit is deferred on that channel of `target`. An accepted call ends early with
  // outcome_unknown if `target` is paused, unreachable or stalled for 1.5 s, while senders wait for the inbox
  // that holds the received message.
  [[nodiscard]] CallHandle call_or_defer(const Session& target, const Message& request, Duration timeout,
                                         CallCallback callback, Duration max_wait = kDefaultMaxWait) const;

  // send_or_defer to the session that carried the received message, so a reply cannot cross a reset. The
  // reply goes to the peer's callback if is_call(), and otherwise to its on_message. Adds the error
  // already_exists (the call has a reply or a rejection).
  [[nodiscard]] Expected<void, ErrorCode> reply(const Message& message,
                                                Duration max_wait = kDefaultMaxWait) const;

  // Answers a call with `error`, which the caller's callback gets, and confirms it. Never waits. The
  // rejection is a message on the highest channel. Errors: invalid_argument (not a call) and already_exists,
  // which have no effect; session_reset, shutting_down.
  // The caller gets the first kMaxRejectionReasonBytes of `reason`.
  Expected<void, ErrorCode> reject(ErrorCode error, std::string_view reason = {}) const;

  // When the caller's timeout expires, on this process's clock: later by the request's time in transit.
  // TimePoint::max() for a plain message, or a call without a timeout.
  [[nodiscard]] TimePoint get_deadline() const;

  // Whether the peer sent the message with call.
  [[nodiscard]] bool is_call() const;

  // Session::is_fenced of the session that carried the message. For a forward, also whether the client of its
  // Message::origin has been blocklisted since, or this daemon may have missed that. The session with the
  // forwarding daemon then stays open, so tell that daemon: reject the call. Once true, it stays true.
  [[nodiscard]] bool is_fenced() const;

 protected:
  friend class detail::CallGroup;

  DeliveryContext() = default;
  explicit DeliveryContext(std::shared_ptr<detail::PendingDelivery> state) : state_(std::move(state)) {}
  DeliveryContext(const DeliveryContext&) = default;
  DeliveryContext(DeliveryContext&&) noexcept = default;
  DeliveryContext& operator=(const DeliveryContext&) = default;
  DeliveryContext& operator=(DeliveryContext&&) noexcept = default;
  ~DeliveryContext() = default;

  std::shared_ptr<detail::PendingDelivery> state_;
};

// The obligation to confirm one message. Until confirm, the message holds its memory and credit, and no later
// plain message of its channel counts as confirmed. Copies share the obligation. If the last copy is
// destroyed without confirm, the session is reset with delivery_abandoned, and the sender gets its messages
// back. It does not delay a reset, and may outlive its Messenger. On an empty one, only operator bool may be
// called.
class DeferredConfirmation : public DeliveryContext {
 public:
  DeferredConfirmation() = default;

  // Takes effect once no deferred send holds the message. Further calls have no effect.
  void confirm() const;
  explicit operator bool() const { return state_ != nullptr; }

 private:
  friend class Delivery;
  explicit DeferredConfirmation(std::shared_ptr<detail::PendingDelivery> state)
      : DeliveryContext(std::move(state)) {}
};

// A received message. It exists only during its handler, which may move from any member. The message is
// confirmed when the handler returns, unless the handler calls defer_confirmation.
class Delivery : public DeliveryContext {
 public:
  Delivery(std::shared_ptr<detail::PendingDelivery> state, Message&& received_message);
  Delivery(const Delivery&) = delete;
  Delivery& operator=(const Delivery&) = delete;

  [[nodiscard]] DeferredConfirmation defer_confirmation();

  Session session;  // The session that carried the message.
  Incarnation peer_incarnation;
  SequenceNumber sequence;
  Message message;
};

// The reply to a call, or an error. After timed_out, cancelled, outcome_unknown or session_reset, the peer
// may still execute the request, unless is_never_sent(). It exists only during its callback.
class CallResult : public Expected<Delivery, ErrorCode> {
 public:
  using Expected::Expected;
  CallResult(ErrorCode error, detail::CallFailure failure, std::shared_ptr<const void> hold,
             Payload reason = {})
      : Expected(tl::unexpect, error),
        failure_(failure),
        hold_(std::move(hold)),
        reason_(std::move(reason)) {}

  // The peer never gets the request. Unless the session was reset, the call was withdrawn, and the peer will
  // get the later messages of its channel without it. None of those is sent before the callback has returned,
  // so the callback can still close the session, or record that the peer needs a repair.
  [[nodiscard]] bool is_never_sent() const { return failure_ == detail::CallFailure::never_sent; }
  // The error is the one that the peer passed to reject, or resource_exhausted for a limit of TenantLimits.
  [[nodiscard]] bool is_rejected() const { return failure_ == detail::CallFailure::rejected; }
  // The peer's text for a rejection, which names any such limit. It may be empty.
  [[nodiscard]] std::string_view get_rejection_reason() const { return reason_.get_text(); }
  // For a callback that passes a withdrawal to another thread: the later messages, and the timeouts of those
  // that are calls, also wait until every copy of the result is destroyed. Null unless is_never_sent().
  [[nodiscard]] std::shared_ptr<const void> hold_later_messages() const { return hold_; }

 private:
  detail::CallFailure failure_ = detail::CallFailure::unanswered;
  std::shared_ptr<const void> hold_;
  Payload reason_;
};

// Each handler is optional.
struct Handlers {
  // Without it, a message that is not the reply to a call resets its session with delivery_abandoned.
  std::function<void(Delivery&)> on_message;
  // Runs once for each ended session that the application had a handle to, after that session's last
  // on_message and before the first of the next session with that peer.
  std::function<void(const Session&, ResetNotice&)> on_reset;
  // A send that was refused on this session is now likely to be accepted, or to fail with unavailable.
  std::function<void(const Session&)> on_writable;
  // Reports the latest state. Changes that occur before the handler runs are merged.
  std::function<void(const Session&, const ConnectionChange&)> on_connection_change;
  // A peer knows this higher incarnation of our name, after we joined. Every session has been reset, and
  // the messenger neither dials nor answers until advance_incarnation.
  std::function<void(Incarnation)> on_superseded;
  // The process has taken this incarnation, by advance_incarnation or because it was superseded before it
  // joined, or by a predecessor that a client knows. Every session has been reset, except as
  // advance_incarnation says.
  std::function<void(Incarnation)> on_incarnation_change;
  // Runs in Messenger::create, on the calling thread, before any other handler can run. It must not wait for
  // the messenger. If create fails afterward, the messenger is destroyed.
  std::function<void(Messenger&)> on_start;
};

// A copyable handle to a scheduled task. Destroying it does not cancel the task. It may outlive its
// Messenger.
class TaskHandle {
 public:
  // Returns true if the task had not started. It is then destroyed, and never runs. Does not wait.
  bool cancel() const;

 private:
  friend class detail::Runtime;

  std::weak_ptr<detail::Runtime> runtime_;
  detail::Shard* shard_ = nullptr;
  TimePoint time_;
  std::uint64_t id_ = 0;
};

// What an address book or a cluster map knows about a peer.
struct PeerInfo {
  std::optional<Address> address;  // Unchanged if empty, or if `incarnation` is outdated.
  Incarnation incarnation;         // Lower ones are refused, and a session with one is reset.
  bool is_retired = false;         // `incarnation` itself is refused too.

  friend bool operator==(const PeerInfo&, const PeerInfo&) = default;
};

class Messenger {
 public:
  // Locks config.data_directory, takes an incarnation, listens and starts the threads. Handlers may run
  // before this returns; they reach the messenger through Session::get_messenger or Handlers::on_start.
  [[nodiscard]] static Result<std::unique_ptr<Messenger>> create(MessengerConfig config, Handlers handlers);

  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  // Calls shutdown. In one of this messenger's handlers, it may run only as part of exit().
  ~Messenger();

  // Returns the session with `peer_name`, and creates and dials it if there is none. Messages queue until
  // the peer's address is known or the peer dials. After a reset, returns the reset handle until its
  // on_reset has begun. Errors: invalid_argument, not_found (a client instance that is gone),
  // shutting_down, unavailable (superseded).
  [[nodiscard]] Result<Session> open_session(std::string_view peer_name);

  void update_peer(std::string_view peer_name, const PeerInfo& info);

  // A closely observed peer sends keepalives at a third of connection_timeout even while its session is idle,
  // so that its silent failure shows in SessionStatus::unanswered_probe_age at once. The setting outlasts
  // resets. It has no effect before the first session with `peer_name` is opened.
  void set_closely_observed(std::string_view peer_name, bool is_observed);

  // Call groups give the calls to a peer that is not available a spare at once. Its session is not affected.
  // A ClusterMember or ClusterClient sets this to the map's is_available. The setting outlasts resets. It has
  // no effect before the first session with `peer_name` is opened.
  void set_peer_available(std::string_view peer_name, bool is_available);

  // Listens on `port` (0: a free one) and replaces every connection. Keeps the incarnation and the sessions.
  // Each old connection carries traffic until its replacement is ready, and the old port accepts for 2 s
  // more.
  [[nodiscard]] Result<Address> rebind(std::uint16_t port = 0);
  // The port that peers are told to dial. After a rebind, it accepts until 2 s after another one is set.
  void set_published_port(std::uint16_t port);

  // Also accepts connections at `address`, until shutdown. Port 0 picks a free port. Returns the bound
  // address.
  [[nodiscard]] Result<Address> add_listener(const Address& address);

  // Aborts every connection, as Session::abort_connection does.
  void abort_connections();

  // Uses `credentials` for later handshakes, and closes the connections of peers whose authority they no
  // longer hold. No session is reset.
  [[nodiscard]] Result<void> replace_credentials(const Credentials& credentials);

  // Replaces the set of revoked keys (CertificateInfo::key_fingerprint). A peer with one of them in its
  // certificate chain loses its connections at once, and is refused, as when a certificate expires. Its
  // undispatched messages are dropped. It replays them if it continues the session with another key.
  void set_revoked_keys(std::set<std::string> key_fingerprints);
  // The process's certificate, its intermediates, then its authorities.
  [[nodiscard]] std::vector<CertificateInfo> list_certificates() const;
  // That of the newest connection with the peer's name. Takes time linear in the connection count.
  [[nodiscard]] std::optional<CertificateInfo> get_peer_certificate(std::string_view peer_name) const;

  // Replaces the limits of all tenants. A ClusterMember does so whenever the cluster's quotas change.
  // Errors: invalid_argument (a key or a weight), which has no effect.
  [[nodiscard]] Result<void> set_tenant_limits(TenantLimitTable table);
  // The tenants that have a session, sorted by name. Takes time linear in the peer count.
  [[nodiscard]] std::vector<TenantStatus> list_tenants() const;
  // The recent slow calls in both directions, and each session's oldest outgoing call if that is slow and
  // still waits. Sorted by start_time.
  [[nodiscard]] std::vector<SlowCall> list_slow_calls() const;

  // See JoinPolicy::manual.
  void mark_joined();

  // Stores and takes an incarnation above both the current one and `floor`, and resets every session. The
  // process then counts as not joined and not superseded. With `keeps_unopened_sessions`, the sessions that
  // wait for mark_joined stay, with their messages.
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor = {},
                                                        bool keeps_unopened_sessions = false);
  // Resets every session, and neither dials nor answers until advance_incarnation succeeds. New sessions wait
  // for that, and a repeated call has no effect. Needs no disk.
  void end_incarnation();

  // Runs `task` on the first dispatch thread, under the rules for a handler, at or after `time`. Tasks
  // with equal times run in call order. Tasks that have not started at shutdown are discarded.
  TaskHandle schedule_task(TimePoint time, std::function<void()> task);
  TaskHandle post_task(std::function<void()> task) { return schedule_task(TimePoint{}, std::move(task)); }
  // The same on the dispatch thread of `session`, so `task` never overlaps that peer's handlers.
  TaskHandle schedule_task(const Session& session, TimePoint time, std::function<void()> task);
  TaskHandle post_task(const Session& session, std::function<void()> task) {
    return schedule_task(session, TimePoint{}, std::move(task));
  }

  // Closes every session, runs the outstanding on_reset handlers and stops the threads. Waits for running
  // handlers, except when called from one; the destructor then does the waiting. Also waits, for at most
  // handshake_timeout, while the peers receive what is already written, which ends with their notices. A peer
  // that takes none of it for 1 s learns of the end only from a successor, or at its session_timeout.
  // A write to data_directory that hangs for 2 s is left behind, and keeps that directory locked until it
  // ends.
  void shutdown();

  [[nodiscard]] const std::string& get_name() const;
  // Empty unless MessengerConfig::is_client is set.
  [[nodiscard]] ClientId get_client_id() const;
  [[nodiscard]] Incarnation get_incarnation() const;
  [[nodiscard]] Address get_listen_address() const;
  // The largest payload that `channel` carries. Precondition: channel < kChannelCount.
  [[nodiscard]] std::size_t get_max_message_bytes(Channel channel = 0) const;
  // One entry for each session that has not ended. Like get_metrics, it takes time linear in the peer count.
  // round_trip_time and remote_ip cost two system calls for each session, and `false` omits both.
  [[nodiscard]] std::vector<SessionStatus> list_sessions(bool include_round_trip_time = true) const;
  // One entry for each ended session with an unconfirmed delivery, or with a pause that held back a message.
  [[nodiscard]] std::vector<SessionStatus> list_unfinished_sessions() const;
  [[nodiscard]] MessengerMetrics get_metrics() const;
  // Sets only dispatch_stall and last_pause_end, and takes constant time.
  [[nodiscard]] MessengerMetrics get_thread_metrics() const;

 private:
  friend class ApplicationLoop;
  friend class detail::MapAccess;
  friend class detail::PeerDirectory;
  friend class detail::ProbeAccess;
  explicit Messenger(std::shared_ptr<detail::Runtime> runtime);

  std::shared_ptr<detail::Runtime> runtime_;
};

}  // namespace seqlink
