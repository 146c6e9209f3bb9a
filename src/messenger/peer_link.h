// A session::Peer with its sockets and its mutex. Every function is thread-safe.
//
// The mutex is held across non-blocking socket calls, so any thread can write its own message, and never
// while application code runs. Callers keep a shared_ptr to the link for the length of a call.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "messenger/event_loop.h"
#include "messenger/session_handle.h"
#include "session/peer.h"
#include "transport/connector.h"

namespace seqlink::detail {

class PeerLink;
class Runtime;

struct LinkConnection {
  std::shared_ptr<PeerLink> link;
  session::ConnectionId id;
  bool is_closed = false;
  bool is_polling_write = false;
  std::unique_ptr<transport::Connection> connection;
};

class PeerLink final : public std::enable_shared_from_this<PeerLink>, private session::PeerHost {
 public:
  PeerLink(std::shared_ptr<Runtime> runtime, EventLoop& loop, std::string peer_name,
           session::Identity identity);

  // Runs function(session::Peer&) under the mutex, then writes frames, queues events and wakes waiters.
  template <typename Function>
  void update_peer(Function&& function) {
    const std::lock_guard lock(mutex_);
    function(peer_);
    finish_update();
  }

  // Runs function(const session::Peer&) under the mutex.
  template <typename Function>
  auto inspect_peer(Function&& function) const {
    const std::lock_guard lock(mutex_);
    return function(peer_);
  }

  // For Session. Without a deadline, send_message does not wait.
  [[nodiscard]] SendResult send_message(SessionHandle& session, const Message& message,
                                        std::optional<TimePoint> deadline);
  [[nodiscard]] tl::expected<void, ErrorCode> flush_session(SessionHandle& session, TimePoint deadline);
  void close_session(SessionHandle& session);
  // Aborts the active connection, if `session` is null or has not ended.
  void abort_connection(const SessionHandle* session);
  // Returns the status of `session`, or of the current session if it is null.
  [[nodiscard]] std::optional<SessionStatus> get_status(const SessionHandle* session,
                                                        bool include_round_trip_time = true) const;

  // For Runtime.
  void add_dialed_connection(transport::EstablishedConnection established, std::uint16_t listen_port);
  void add_accepted_connection(transport::EstablishedConnection established, const wire::Identify& identify,
                               wire::Bytes frames);
  void set_address(const Address& address);
  void set_may_connect(bool may_connect);
  void change_identity(std::optional<session::Identity> identity, ResetReason reason);
  // Makes sends and waits fail with shutting_down.
  void begin_shutdown();
  void add_metrics(MessengerMetrics& metrics) const;
  [[nodiscard]] const std::string& get_name() const { return peer_.get_name(); }
  [[nodiscard]] Runtime& get_runtime() const { return *runtime_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

  // For EventLoop.
  // Returns true if a bulk transfer is in progress.
  [[nodiscard]] bool handle_socket_event(LinkConnection& connection, std::uint32_t events, TimePoint now);
  void handle_tick(TimePoint now, Duration dispatch_stall);
  void handle_local_pause(Duration duration, TimePoint now);
  // Returns nothing when the link's turn is over, and queues the link again if events remain.
  [[nodiscard]] std::optional<session::Event> take_event(bool is_turn_over);
  void transmit_deferred();

 private:
  std::shared_ptr<session::SessionState> create_session() override;
  void start_dial(Duration delay, bool is_urgent) override;
  void cancel_dial() override;
  void send_frames(session::ConnectionId id, wire::Bytes frames) override;
  void close_connection(session::ConnectionId id) override;
  void handle_connection_activated() override;
  void schedule_replay_turn() override;
  void handle_superseded(Incarnation own, Incarnation reported) override;

  // These need the mutex.
  void finish_update();
  void queue_events();
  void receive_frames(LinkConnection& connection, TimePoint now);
  void transmit_frames();

  void set_polling_write(LinkConnection& connection, bool is_polling);
  void update_address(const Address& address);
  [[nodiscard]] LinkConnection* register_connection(std::unique_ptr<transport::Connection> connection);
  [[nodiscard]] LinkConnection* find_connection(session::ConnectionId id) const;

  const std::shared_ptr<Runtime> runtime_;
  EventLoop& loop_;

  mutable std::mutex mutex_;  // Guards the members below, and each open LinkConnection.
  LinkConnection* active_ = nullptr;
  bool is_dispatch_queued_ = false;  // In the loop's ready list, or in its turn.
  bool is_transmit_deferred_ = false;
  bool is_shutting_down_ = false;
  int waiter_count_ = 0;
  std::uint64_t socket_write_count_ = 0;
  session::Peer peer_;

  std::vector<std::unique_ptr<LinkConnection>> connections_;
  session::ConnectionId last_connection_id_;
  std::optional<Address> address_;
  bool is_address_configured_ = false;
  bool may_connect_ = false;
  std::uint64_t stalled_handshake_count_ = 0;
  std::condition_variable waiter_condition_;
};

}  // namespace seqlink::detail
