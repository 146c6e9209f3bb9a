// A client's session with one monitor, over real TCP and TLS, without the threads of a Messenger. The thread
// that waits on the poller owns it. After any call, the owner calls transmit_frames and takes the events.
#pragma once

#include "session/peer.h"
#include "transport/connection_setup.h"
#include "transport/poller.h"

namespace seqlink::benchmark {

struct ClientContext {
  session::PeerSettings settings;
  session::Identity identity;
  std::shared_ptr<transport::Authenticator> authenticator;
  const transport::Poller* poller = nullptr;
  void* poller_context = nullptr;
};

class MonitorLink final : private session::PeerHost {
 public:
  MonitorLink(const ClientContext& context, const std::string& monitor_name, Address address);

  [[nodiscard]] session::Peer& get_peer() { return peer_; }
  // Starts or ends a dial that is due, and does whatever the socket allows.
  void poll_socket(TimePoint now);
  void transmit_frames(TimePoint now);
  [[nodiscard]] TimePoint get_dial_deadline() const { return dial_deadline_; }

 private:
  std::shared_ptr<session::SessionState> create_session() override;
  void start_dial(Duration delay, bool is_urgent) override;
  void cancel_dial() override;
  [[nodiscard]] TimePoint get_time() const override { return Clock::now(); }
  void send_frames(session::ConnectionId id, wire::Bytes frames) override;
  void close_connection(session::ConnectionId id) override { is_closed_ |= id == connection_id_; }
  void set_active_connection(session::ConnectionId /*connection*/) override {}
  void schedule_wakeup() override {}  // transmit_frames polls for it.
  void handle_superseded(Incarnation /*own*/, Incarnation /*reported*/,
                         std::optional<TimePoint> /*start_time*/) override {}

  [[nodiscard]] Result<void> continue_dial(TimePoint now);

  const ClientContext& context_;
  const Address address_;
  TimePoint dial_deadline_ = TimePoint::max();  // Its start, and then its timeout.
  FileDescriptor dial_socket_;                  // Until it is connected.
  std::optional<transport::ConnectionSetup> setup_;
  std::unique_ptr<transport::Connection> connection_;
  session::ConnectionId connection_id_;
  bool is_closed_ = false;
  session::Peer peer_;
};

}  // namespace seqlink::benchmark
