// A PeerLink's connections: its address, dials, and the sockets that it adds and closes.
#include <algorithm>

#include "common/log.h"
#include "messenger/peer_link.h"
#include "messenger/runtime.h"
#include "transport/socket.h"
#include "transport/tcp_sampler.h"

namespace seqlink::detail {
namespace {

// handle_local_pause does not reach an attempt while the connector has it.
TimePoint get_attempt_start(const transport::EstablishedConnection& established, const Shard& shard) {
  return std::max(established.started_at, shard.get_last_pause_end());
}

}  // namespace

// Another thread can run after a pause before the loop has polled.
TimePoint PeerLink::get_running_time(TimePoint now) const {
  constexpr Duration kMaxTickAge = std::chrono::seconds(1);
  return std::min(now, shard_.get_last_tick_time() + kMaxTickAge);
}

void PeerLink::abort_connection(const SessionHandle* session) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    // Unlike active_, this includes a first flight, on which the peer may already be connected.
    const session::ConnectionId id = peer.get_active_connection();
    if (id.value == 0 || (session != nullptr && session->reset_reason)) return;
    set_abortive_close(id);
    peer.handle_connection_error(id, {ErrorCode::cancelled, "aborted by the application"}, Clock::now());
  });
}

LinkConnection* PeerLink::register_connection(std::unique_ptr<transport::Connection> connection) {
  last_connection_id_ = last_connection_id_.get_next();
  LinkConnections entry(1);  // Allocated before the poller has a pointer to the connection.
  entry.front() = std::make_unique<LinkConnection>(LinkConnection{
      .link = shared_from_this(), .id = last_connection_id_, .connection = std::move(*connection)});
  LinkConnection* added = entry.front().get();
  if (!may_connect_ || is_shutting_down_ || has_revoked_key(added->connection)) return nullptr;
  if (auto result = shard_.get_poller().add_descriptor(added->connection.get_socket(), EPOLLIN, added);
      !result) {
    SEQLINK_LOG(warning, "connection with {}: {}", get_name(), result.error().message);
    return nullptr;
  }
  connections_.splice(connections_.end(), entry);
  return added;
}

void PeerLink::add_dialed_connection(transport::EstablishedConnection established) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (const LinkConnection* added = register_connection(std::move(established.connection))) {
      peer.add_dialed_connection(added->id, runtime_->get_listen_port(),
                                 get_attempt_start(established, shard_), Clock::now());
    } else {
      peer.handle_dial_failure({ErrorCode::unavailable, "this process cannot take the connection"});
    }
  });
}

void PeerLink::add_accepted_connection(transport::EstablishedConnection established,
                                       const wire::Identify& identify, wire::Bytes frames) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const auto source = transport::get_remote_address(established.connection->get_socket());
    LinkConnection* added = register_connection(std::move(established.connection));
    if (added == nullptr) return;
    added->is_accepted = true;
    if (identify.listen_port != 0 && source)
      added->dialer_address = std::make_unique<Address>(source->ip, identify.listen_port);
    const session::ConnectionId id = added->id;
    const TimePoint now = Clock::now();
    peer.add_accepted_connection(id, identify, get_attempt_start(established, shard_));
    peer.handle_frames(id, frames, now);
    exchange_listen_ports(*added);
  });
}

// After a record on `connection`.
void PeerLink::exchange_listen_ports(const LinkConnection& connection) {
  if (&connection != active_) return;
  // Only a dial that this side makes after its rebind announces the new port.
  if (rebound_after_ && connection.id > *rebound_after_ && !connection.is_accepted) {
    if (peer_.is_established(connection.id)) rebound_after_.reset();
  } else if (rebound_after_ && std::exchange(replaced_connection_, connection.id) != connection.id) {
    peer_.replace_connection();
  }
  // Only the handshake shows that the dialer is not a superseded process of that name.
  if (active_ == nullptr || !active_->dialer_address) return;
  const std::unique_ptr<Address> address = std::move(active_->dialer_address);
  if (!is_address_configured_) update_address(*address);
}

void PeerLink::set_address(const Address& address) {
  update_peer([&](session::Peer&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    is_address_configured_ = true;
    update_address(address);
  });
}

void PeerLink::update_address(const Address& address) {
  if (std::exchange(address_, address) != address) peer_.set_dial_enabled(may_connect_, Clock::now());
}

void PeerLink::handle_rebind() {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    rebound_after_ = last_connection_id_;
    // A connection in its handshake can be activated again, which ends the wish to dial.
    const session::SessionState* session = peer.get_current_session();
    const bool is_connected =
        session != nullptr && session->connection.state != ConnectionState::disconnected;
    replaced_connection_ = is_connected ? peer.get_active_connection() : session::ConnectionId{};
    peer.replace_connection();
  });
}

void PeerLink::set_may_connect(bool may_connect) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (std::exchange(may_connect_, may_connect) != may_connect)
      peer.set_dial_enabled(may_connect && address_, Clock::now());
  });
}

void PeerLink::change_identity(std::optional<session::Identity> identity, ResetReason reason) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (reason == ResetReason::shutdown) flush_frames();
    if (reason == ResetReason::shutdown || !is_shutting_down_)
      peer.change_identity(identity, reason, Clock::now());
  });
}

LinkConnection* PeerLink::find_connection(session::ConnectionId id) const {
  const auto found = std::ranges::find(connections_, id, &LinkConnection::id);
  SEQLINK_ASSERT(found != connections_.end(), "connection {} of {}", id.value, get_name());
  return found->get();
}

void PeerLink::start_dial(Duration delay, bool is_urgent) {
  runtime_->get_connector().start_dial(get_name(), *address_, delay, is_urgent,
                                       peer_.get_dial_round_trip_time());
}

std::optional<session::DialedConnection> PeerLink::dial_now() {
  auto established =
      runtime_->get_connector().dial_now(get_name(), *address_, peer_.get_dial_round_trip_time());
  if (!established) return std::nullopt;
  if (const LinkConnection* added = register_connection(std::move(established->connection)))
    return session::DialedConnection{added->id, runtime_->get_listen_port()};
  start_dial({}, true);  // Its failure starts the backoff.
  return std::nullopt;
}

Duration PeerLink::get_max_ack_delay(session::ConnectionId id) {
  return transport::get_max_ack_delay(find_connection(id)->connection.get_socket());
}

TcpSample PeerLink::sample_tcp() {
  wait_for_running_send();
  return active_->connection.sample_tcp();
}

// The caller may be the running send, so this must not wait for it.
Duration PeerLink::get_round_trip_time() {
  if (active_ == nullptr) return {};
  return transport::sample_tcp(active_->connection.get_socket()).get_current_round_trip_time();
}

void PeerLink::cancel_dial() { runtime_->get_connector().cancel_dial(get_name()); }

void PeerLink::set_abortive_close(session::ConnectionId id) {
  transport::set_abortive_close(find_connection(id)->connection.get_socket());
}

void PeerLink::close_connection(session::ConnectionId id) {
  LinkConnection* connection = find_connection(id);
  wait_for_running_send();
  if (connection == active_) active_ = nullptr;
  connection->is_closed = true;
  shard_.get_poller().remove_descriptor(connection->connection.get_socket());
  if (connection->closes_gracefully) {
    shard_.close_gracefully(std::move(connection->connection));
  } else {
    connection->connection.close_socket();
  }
  const auto position = std::ranges::find(connections_, id, &LinkConnection::id);
  shard_.retire_connection(connections_, position);
}

void PeerLink::set_active_connection(session::ConnectionId id) {
  active_ = id.value != 0 ? find_connection(id) : nullptr;
  if (active_ == nullptr) return;
  active_->closes_gracefully = false;
  if (shard_.is_standby_active()) ++stalled_handshake_count_;
  runtime_->handle_session_opened(get_name());
  if (get_certificate_name(get_name()) == get_name()) store_peer_incarnation();
}

void PeerLink::handle_bad_path() {
  const int socket = active_->connection.get_socket();
  const Result<Address> local = transport::get_local_address(socket);
  const Result<Address> remote = transport::get_remote_address(socket);
  // Otherwise the peer has reset the connection, so its path works again.
  if (local && remote)
    runtime_->get_bad_paths().record_replacement(local->ip, remote->ip, get_name(), Clock::now());
}

void PeerLink::store_peer_incarnation() {
  const Incarnation incarnation = peer_.get_known_incarnation();
  if (std::exchange(last_stored_incarnation_, incarnation) == incarnation) return;
  const auto resume = [weak_link = weak_from_this(), incarnation] {
    if (const auto link = weak_link.lock()) link->resume_dispatch(incarnation);
  };
  is_dispatch_suspended_ =
      runtime_->get_peer_incarnation_file().store_incarnation(get_name(), incarnation, resume);
  if (is_dispatch_suspended_)
    shard_.schedule_task(Clock::now() + PeerIncarnationFile::kMaxDispatchDelay, resume);
}

void PeerLink::resume_dispatch(Incarnation stored_incarnation) {
  const PeerLock lock(mutex_);
  if (stored_incarnation == last_stored_incarnation_ && std::exchange(is_dispatch_suspended_, false))
    finish_update();
}

void PeerLink::handle_superseded(Incarnation own, Incarnation reported, std::optional<TimePoint> start_time) {
  runtime_->get_connector().post_task(
      [runtime = runtime_.get(), name = get_name(), own, reported, start_time] {
        runtime->handle_superseded(name, own, reported, start_time);
      });
}

}  // namespace seqlink::detail
