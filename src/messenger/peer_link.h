// A session::Peer with its sockets and its mutex. Every function is thread-safe.
//
// The link belongs to one Shard. Other shards under load reach it through its SubmissionQueue, and anything
// else takes the mutex and uses the Peer. No mutex is held while application code runs. Callers keep a
// shared_ptr to the link for the length of a call.
//
// write_records releases mutex_ while it encrypts and sends, so that other threads can receive and queue
// messages meanwhile. For that time it holds send_mutex_ and sets is_sending_. Other threads then leave their
// output to it, or wait on send_mutex_ if they must use the socket.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "messenger/peer_mutex.h"
#include "messenger/send_burst_detector.h"
#include "messenger/session_handle.h"
#include "messenger/shard.h"
#include "session/peer.h"
#include "transport/connector.h"

namespace seqlink::detail {

class PeerLink;
class Runtime;

struct LinkConnection {
  std::shared_ptr<PeerLink> link;
  session::ConnectionId id;
  bool is_closed = false;
  bool is_accepted = false;
  bool closes_gracefully = false;
  bool is_polling_write = false;
  bool is_receiving_bulk = false;  // The last read exceeded one full record. Owned by the polling thread.
  std::unique_ptr<Address> dialer_address;  // Of an accepted connection, until it becomes active.
  transport::Connection connection;
};

class PeerLink final : public std::enable_shared_from_this<PeerLink>,
                       public Transmitter,
                       private session::PeerHost {
 public:
  PeerLink(std::shared_ptr<Runtime> runtime, Shard& shard, std::string peer_name, session::Identity identity);

  // Runs function(session::Peer&) under the mutex, then writes frames, queues events and wakes waiters.
  template <typename Function>
  void update_peer(Function&& function) {
    const PeerLock lock(mutex_);
    function(peer_);
    finish_update();
  }

  // Runs function(const session::Peer&) under the mutex.
  template <typename Function>
  auto inspect_peer(Function&& function) const {
    const PeerLock lock(mutex_);
    return function(peer_);
  }

  // Runs function() under the mutex. It must not use the Peer or a SessionState.
  template <typename Function>
  auto run_locked(Function&& function) const {
    const SubmissionLock lock(mutex_);
    return function();
  }

  // Runs submit(SubmissionQueue&) and returns true, if the calling thread may submit `message` for `session`.
  // A null `message` stands for a release.
  template <typename Submit>
  [[nodiscard]] bool try_submit(SessionHandle& session, const Message* message, Submit&& submit) {
    Shard* caller = Shard::get_current();
    if (caller == nullptr || !caller->may_submit_to(shard_)) return false;
    const SubmissionLock lock(mutex_);
    SubmissionQueue& queue = mutex_.get_submissions();
    if (message != nullptr ? !queue.can_submit(session, *message) : !queue.is_open_for(session)) {
      if (message != nullptr && caller != &shard_) open_submissions(session, message->channel);
      return false;
    }
    submit(queue);
    if (!std::exchange(is_transmit_queued_, true)) shard_.queue_transmit(shared_from_this());
    return true;
  }

  // For Session. Without a deadline, send_message does not wait.
  [[nodiscard]] SendResult send_message(SessionHandle& session, const Message& message,
                                        std::optional<TimePoint> deadline,
                                        session::Retry retry = session::Retry::when_writable);
  // Runs `attempt` like update_peer, and again after each writable event for as long as it gets would_block.
  [[nodiscard]] Expected<void, ErrorCode> retry_until_writable(
      SessionHandle& session, TimePoint deadline,
      const std::function<Expected<void, ErrorCode>(session::Peer&)>& attempt);
  // `target` is one of session.flush_targets. If it is null, the result is the reason why the session has
  // ended.
  [[nodiscard]] tl::expected<void, ErrorCode> flush_session(SessionHandle& session,
                                                            const session::FlushTarget* target,
                                                            TimePoint deadline);
  void close_session(SessionHandle& session);
  // Aborts the active connection, if `session` is null or has not ended.
  void abort_connection(const SessionHandle* session);
  // Returns the status of `session`, or of the current session if it is null.
  [[nodiscard]] std::optional<SessionStatus> get_status(const SessionHandle* session,
                                                        bool include_round_trip_time = true) const;
  // For SessionSampler: get_status for the current session.
  [[nodiscard]] std::optional<SessionStatus> sample_status(bool include_round_trip_time);
  // SessionStatus::silence, if the session has been idle since the last sample_status. It takes no lock.
  [[nodiscard]] std::optional<Duration> get_idle_silence() const {
    const TimePoint input_time = idle_input_time_.load(std::memory_order_relaxed);
    if (input_time == kNotIdle) return std::nullopt;
    return std::max(Duration::zero(), shard_.get_last_tick_time() - input_time);
  }
  // Whether sample_status has run since take_response_sample. Otherwise the session has been idle.
  [[nodiscard]] bool may_have_response_sample() const {
    return is_status_sampled_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] session::ResponseSample take_response_sample() {
    const PeerLock lock(mutex_);
    is_status_sampled_.store(false, std::memory_order_relaxed);
    return peer_.take_response_sample();
  }
  [[nodiscard]] std::vector<std::string> get_peer_key_fingerprints(const SessionHandle& session) const {
    const PeerLock lock(mutex_);
    return session.key_fingerprints;
  }

  // See Session::is_fenced.
  [[nodiscard]] bool is_fenced(SessionHandle& session);

  // See Messenger::set_peer_available. The caller serializes the changes.
  [[nodiscard]] bool is_available() const { return is_available_; }
  void set_available(bool is_available) {
    const PeerLock lock(mutex_);
    is_available_ = is_available;
    if (auto* session = peer_.get_current_session())
      static_cast<SessionHandle*>(session)->late_channels.record_verdict_change();
  }

  // For SendBatch.
  void transmit_batch();

  // For Runtime.
  void add_dialed_connection(transport::EstablishedConnection established);
  void add_accepted_connection(transport::EstablishedConnection established, const wire::Identify& identify,
                               wire::Bytes frames);
  void set_address(const Address& address);
  void handle_rebind();
  void set_may_connect(bool may_connect);
  void change_identity(std::optional<session::Identity> identity, ResetReason reason);
  void fence_client(ResetReason reason);
  // Call after the runtime's revoked keys have grown.
  void apply_revocations();
  // Makes sends and waits fail with shutting_down.
  void begin_shutdown();
  void add_metrics(MessengerMetrics& metrics) const;
  [[nodiscard]] const std::string& get_name() const ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return peer_.get_name();  // Immutable.
  }
  [[nodiscard]] Runtime& get_runtime() const { return *runtime_; }
  [[nodiscard]] Shard& get_shard() const { return shard_; }

  // For Shard.
  // Returns true if a bulk transfer is in progress.
  [[nodiscard]] bool handle_socket_event(LinkConnection& connection, std::uint32_t events);
  void handle_tick(TimePoint now, Duration dispatch_stall);
  void handle_local_pause(Duration duration, TimePoint now);
  // Returns nothing at the end of the turn. The caller then queues a backlog turn if `needs_backlog_turn` is
  // set, and the link queues any regular one.
  [[nodiscard]] std::optional<session::Event> take_event(Turn turn, bool is_turn_over,
                                                         bool& needs_backlog_turn);
  // As of the last turn that was queued. The tenant is null unless the peer is a client.
  [[nodiscard]] flow::TenantShare get_tenant_share() const {
    return {tenant_.load(std::memory_order_relaxed), tenant_weight_.load(std::memory_order_relaxed)};
  }
  [[nodiscard]] Outcome transmit_queued(bool is_io_thread) override;
  void handle_wakeup(TimePoint now);

 private:
  static constexpr TimePoint kNotIdle = TimePoint::max();

  // What the transmit queues of other shards hold of this link. Each shard queues the link by itself, because
  // a handler can keep any other one from its flush.
  struct ForeignTransmitter final : Transmitter {
    explicit ForeignTransmitter(PeerLink& owner) : link(owner) {}
    [[nodiscard]] Outcome transmit_queued(bool is_io_thread) override;

    PeerLink& link;
    const Shard* queuing_shard = nullptr;  // The last one, until any of them sends. Guarded by link.mutex_.
  };

  std::shared_ptr<session::SessionState> create_session() override;
  void start_dial(Duration delay, bool is_urgent) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::optional<session::DialedConnection> dial_now() override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void cancel_dial() override;
  TimePoint get_time() const override { return Clock::now(); }
  TimePoint get_running_time(TimePoint now) const override;
  Duration get_max_ack_delay(session::ConnectionId id) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  TcpSample sample_tcp() override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Duration get_round_trip_time() override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void send_frames(session::ConnectionId id, wire::Bytes frames) override
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_graceful_close(session::ConnectionId id) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    find_connection(id)->closes_gracefully = true;
  }
  void set_abortive_close(session::ConnectionId id) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void close_connection(session::ConnectionId id) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_active_connection(session::ConnectionId id) override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void handle_bad_path() override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void handle_session_resumed() override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool may_connect() const override ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return may_connect_ && !is_shutting_down_;
  }
  session::ProbeTimers* get_probe_timers() override { return &shard_.get_probe_timers(); }
  std::optional<MapEpoch> get_map_epoch() const override;
  MapEpoch get_received_map_epoch() const override;
  void fetch_map_epoch(MapEpoch known_epoch, MapEpoch awaited_epoch) override
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void schedule_wakeup() override;
  void handle_superseded(Incarnation own, Incarnation reported, std::optional<TimePoint> start_time) override;

  [[nodiscard]] std::optional<SessionStatus> make_status(const session::SessionState* session,
                                                         bool include_round_trip_time) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_idle_input_time() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    idle_input_time_.store(peer_.get_idle_input_time().value_or(kNotIdle), std::memory_order_relaxed);
  }
  void open_submissions(SessionHandle& session, Channel channel) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Can release mutex_ while it writes.
  void finish_update() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Keeps mutex_, so that a following wait cannot miss the writable event.
  void finish_refusal() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Waits until an update leaves `condition` true, or until shutdown. It can end spuriously. Returns false at
  // `deadline`.
  [[nodiscard]] bool wait_for_change(const std::function<bool()>& condition, TimePoint deadline)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] std::uint8_t get_dispatchable_channels() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_tenant_share() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool needs_regular_turn() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return (backlog_channels_ == 0 || (get_dispatchable_channels() & ~backlog_channels_) != 0) && has_event();
  }
  [[nodiscard]] bool has_event() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return peer_.has_event() && (!is_dispatch_suspended_ || is_shutting_down_);
  }
  // Suspends the dispatch until the peer's incarnation is durable, unless it already is.
  void store_peer_incarnation() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void resume_dispatch(Incarnation stored_incarnation);
  void queue_events(bool wakes_waiters = true) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_deadline(TimePoint deadline) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void queue_transmit(Shard& shard) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void receive_frames(LinkConnection& connection) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void flush_frames() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Who writes: that decides how much, and who continues if output remains.
  enum class Writer { loop, io_thread, caller, closing_caller };
  Outcome write_records(Writer writer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void wait_for_running_send() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_polling_write(LinkConnection& connection, bool is_polling) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void exchange_listen_ports(const LinkConnection& connection) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_address(const Address& address) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool has_revoked_key(const transport::Connection& connection) const;
  [[nodiscard]] LinkConnection* register_connection(std::unique_ptr<transport::Connection> connection)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] LinkConnection* find_connection(session::ConnectionId id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::shared_ptr<Runtime> runtime_;
  Shard& shard_;
  std::atomic<TimePoint> idle_input_time_ = kNotIdle;  // Changes only under mutex_. See get_idle_silence.
  // These two change only under mutex_, when a turn is queued. See get_tenant_share.
  std::atomic<const flow::Tenant*> tenant_ = nullptr;
  std::atomic<std::uint32_t> tenant_weight_ = 1;
  std::atomic<bool> is_status_sampled_ = false;
  std::atomic<bool> is_available_ = true;
  std::atomic<bool> is_blocklisted_ = false;  // Permanent: a client has one link for each session.

  // A submission changes only these two, so they have cache lines of their own.
  alignas(64) bool is_transmit_queued_ ABSL_GUARDED_BY(mutex_) = false;  // In the queue of shard_.
  mutable PeerMutex mutex_{&peer_};  // Also guards each open LinkConnection.

  alignas(64) Mutex send_mutex_ ABSL_ACQUIRED_AFTER(mutex_);
  LinkConnection* active_ ABSL_GUARDED_BY(mutex_) = nullptr;
  bool is_dispatch_queued_ ABSL_GUARDED_BY(mutex_) = false;  // A regular turn is queued or running.
  // Bit c: messages of channel c have outlasted a turn. Unless it is 0, a backlog turn is queued or running.
  std::uint8_t backlog_channels_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_dispatch_suspended_ ABSL_GUARDED_BY(mutex_) = false;  // By store_peer_incarnation.
  bool is_sending_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_shutting_down_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<const std::function<bool()>*> wakeup_conditions_
      ABSL_GUARDED_BY(mutex_);  // One for each waiter.
  // In the loop's LinkTable. Only a tick postpones it, so that a message rarely moves it.
  TimePoint deadline_ ABSL_GUARDED_BY(mutex_) = LinkTable::kInitialDeadline;
  std::size_t table_index_hint_ ABSL_GUARDED_BY(mutex_) = 0;
  SendBurstDetector burst_detector_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t batch_id_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the last SendBatch to which the link was added.
  std::uint64_t socket_write_count_ ABSL_GUARDED_BY(mutex_) = 0;
  session::Peer peer_ ABSL_GUARDED_BY(mutex_);

  ForeignTransmitter foreign_transmitter_{*this};
  LinkConnections connections_ ABSL_GUARDED_BY(mutex_);
  session::ConnectionId last_connection_id_ ABSL_GUARDED_BY(mutex_);
  // Those that have had a connection. A worker can hold a request of one that has ended.
  std::vector<std::weak_ptr<SessionHandle>> sessions_ ABSL_GUARDED_BY(mutex_);
  // The last connection before a rebind, until a later dialed one is established.
  std::optional<session::ConnectionId> rebound_after_ ABSL_GUARDED_BY(mutex_);
  session::ConnectionId replaced_connection_
      ABSL_GUARDED_BY(mutex_);  // The last for which a rebind has dialed.
  std::optional<Address> address_ ABSL_GUARDED_BY(mutex_);
  bool is_address_configured_ ABSL_GUARDED_BY(mutex_) = false;
  bool may_connect_ ABSL_GUARDED_BY(mutex_) = false;
  Incarnation last_stored_incarnation_ ABSL_GUARDED_BY(mutex_);  // Its write may be pending.
  std::uint64_t stalled_handshake_count_ ABSL_GUARDED_BY(mutex_) = 0;
  MapEpoch wakeup_epoch_ ABSL_GUARDED_BY(mutex_);  // The MapEpochSource wakes the link when it reaches this.
  std::condition_variable_any waiter_condition_;
};

}  // namespace seqlink::detail
