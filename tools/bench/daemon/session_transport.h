// The part of the transport interface that only the seqlink messenger provides: sessions that can be reset,
// confirmations, connection states and the cluster map.
#pragma once

#include "bench/daemon/transport.h"
#include "check/recorder.h"
#include "seqlink/messenger.h"

namespace seqlink::bench {

struct PeerMapState {
  bool is_up = false;
  bool is_unresponsive = false;  // The verdict on which a source fails over.
};

class SessionHandler : public TransportHandler {
 public:
  // Takes the place of handle_message.
  virtual void handle_delivery(std::uint32_t peer_index, Delivery& delivery) = 0;
  // The peer's session has ended. It has none until SessionTransport::open_session succeeds.
  virtual void handle_reset(std::uint32_t peer_index, const ResetNotice& notice) = 0;
  // SessionTransport::open_session is likely to succeed for a peer that has no session.
  virtual void handle_session_available(std::uint32_t peer_index) = 0;
  // A message of a session that ended before this process opened it. It cannot be answered.
  virtual void handle_unanswerable_message(std::uint32_t peer_index, const Message& message) = 0;
  virtual void handle_connection_change(std::uint32_t peer_index, const ConnectionChange& change) = 0;
  virtual void handle_peer_map_state(std::uint32_t peer_index, PeerMapState state) = 0;
  virtual void handle_own_map_state(bool is_up) = 0;
};

// Calls that take a `peer_index` must not overlap each other or send for that peer. Except for
// open_session, they require that the peer has a session.
class SessionTransport : public Transport {
 public:
  [[nodiscard]] virtual bool open_session(std::uint32_t peer_index) = 0;
  [[nodiscard]] virtual const Session& get_session(std::uint32_t peer_index) const = 0;
  virtual void close_session(std::uint32_t peer_index) = 0;
  virtual void abort_connection(std::uint32_t peer_index) = 0;
  virtual void request_confirmation(std::uint32_t peer_index) = 0;
  [[nodiscard]] virtual check::ChannelCounters get_confirmed_sequences(std::uint32_t peer_index) const = 0;

  // Releases the handlers, which wait from start until the first sessions are open.
  virtual void enable_handlers() = 0;
  virtual void abort_connections() = 0;
  // With monitors: takes a new port, replaces every connection and publishes the address.
  virtual void rebind_member() = 0;
  // Without monitors: takes the peers' addresses from the control block, and rebinds if the own port changed.
  virtual void refresh_addresses() = 0;
  [[nodiscard]] virtual MessengerMetrics get_metrics() const = 0;
};

}  // namespace seqlink::bench
