#include "monitor_link.h"

#include <poll.h>

#include "transport/socket.h"

namespace seqlink::benchmark {

MonitorLink::MonitorLink(const ClientContext& context, const std::string& monitor_name, Address address)
    : context_(context),
      address_(std::move(address)),
      peer_(context.settings, *this, monitor_name, context.identity, context.identity.nonce) {
  peer_.set_dial_enabled(true, Clock::now());
}

std::shared_ptr<session::SessionState> MonitorLink::create_session() {
  return std::make_shared<session::SessionState>();
}

void MonitorLink::start_dial(Duration delay, bool /*is_urgent*/) {
  if (!dial_socket_ && !setup_) dial_deadline_ = Clock::now() + delay;
}

void MonitorLink::cancel_dial() {
  setup_.reset();
  dial_socket_.close();
  dial_deadline_ = TimePoint::max();
}

void MonitorLink::send_frames(session::ConnectionId /*id*/, wire::Bytes frames) {
  connection_->send_record([&](wire::FrameWriter& writer) { writer.write_bytes(frames); });
}

void MonitorLink::poll_socket(TimePoint now) {
  if (const Result<void> result = continue_dial(now); !result) {
    cancel_dial();
    peer_.handle_dial_failure(result.error());
  }
  if (!connection_ || is_closed_) return;
  const Result<void> result =
      connection_->receive_records(wire::kMaxRecordFrameBytes, [&](wire::Bytes frames) {
        peer_.handle_frames(connection_id_, frames, now);
        return !is_closed_;
      });
  if (!result) peer_.handle_connection_error(connection_id_, result.error(), now);
}

Result<void> MonitorLink::continue_dial(TimePoint now) {
  if (now >= dial_deadline_) {
    if (dial_socket_ || setup_) return make_error(ErrorCode::timed_out, "handshake_timeout expired");
    auto socket = transport::start_connect("0.0.0.0", address_);
    SEQLINK_RETURN_IF_ERROR(socket);
    dial_socket_ = std::move(*socket);
    dial_deadline_ = now + context_.settings.handshake_timeout;
    return context_.poller->add_descriptor(dial_socket_.get(), EPOLLOUT, context_.poller_context);
  }
  if (!dial_socket_ && !setup_) return {};
  using State = transport::ConnectionSetup::State;
  Result<State> state;
  if (!setup_) {
    if (pollfd request{dial_socket_.get(), POLLOUT, 0}; ::poll(&request, 1, 0) == 0) return {};
    SEQLINK_RETURN_IF_ERROR(transport::get_connect_result(dial_socket_.get()));
    context_.poller->modify_descriptor(dial_socket_.get(), EPOLLIN, context_.poller_context);
    state =
        setup_.emplace(context_.authenticator, std::move(dial_socket_), peer_.get_name(), now).begin_dial();
  } else {
    state = setup_->receive_input();
  }
  if (state == State::needs_tls_step) state = setup_->run_tls_step();
  SEQLINK_RETURN_IF_ERROR(state);
  if (*state == State::postponed) {
    dial_deadline_ = now + setup_->get_retry_delay();
    setup_.reset();
  }
  if (*state != State::established) return {};
  connection_ = setup_->take_connection().connection;
  cancel_dial();
  is_closed_ = false;
  connection_id_ = connection_id_.get_next();
  peer_.add_dialed_connection(connection_id_, 0, now, now);
  return {};
}

void MonitorLink::transmit_frames(TimePoint now) {
  if (std::exchange(is_closed_, false)) connection_.reset();
  if (!connection_) return;
  if (connection_->has_unsent_bytes()) connection_->send_unsent_bytes();
  peer_.handle_wakeup(now);
  while (peer_.has_output())
    connection_->send_record([&](wire::FrameWriter& writer) { peer_.write_frames(writer, now); });
}

}  // namespace seqlink::benchmark
