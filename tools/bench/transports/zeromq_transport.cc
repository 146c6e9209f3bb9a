// ZeroMQ for comparison: one ROUTER socket for all peers and one I/O thread, with no security mechanism.
// A peer's routing id is its daemon index. A small message is one part; a large payload is a second part
// that is not copied. Each new connection starts with an empty message (ZMQ_PROBE_ROUTER).
// The 8 KiB batch sizes stay as they are: changing them needs a libzmq built with the draft API.
#include <fmt/core.h>
#include <zmq.h>

#include <charconv>

#include "bench/transports/factories.h"
#include "bench/transports/framing.h"
#include "bench/transports/loop_transport.h"

namespace seqlink::bench {
namespace {

constexpr std::size_t kMaxCopiedBytes = std::size_t{16} << 10;

constexpr int kMaxPartsPerPoll = 512;
// A ROUTER socket has no notification that one peer has room again.
constexpr Duration kWritableRetryDelay = std::chrono::milliseconds(1);

tl::unexpected<Error> make_zeromq_error(std::string_view operation) {
  return make_error(ErrorCode::io_error, fmt::format("{}: {}", operation, zmq_strerror(zmq_errno())));
}

class ZeromqTransport final : public EpollTransport {
 public:
  using EpollTransport::EpollTransport;
  ~ZeromqTransport() override {
    stop();
    zmq_close(socket_);
    zmq_ctx_term(context_);
  }

  Result<void> start() override {
    const TransportConfig& config = get_config();
    const std::string routing_id = std::to_string(config.daemon_index);
    zmq_setsockopt(socket_, ZMQ_ROUTING_ID, routing_id.data(), routing_id.size());
    for (const auto& [option, value] :
         {std::pair(ZMQ_ROUTER_MANDATORY, 1), {ZMQ_PROBE_ROUTER, 1}, {ZMQ_LINGER, 0}, {ZMQ_BACKLOG, 4096}}) {
      if (zmq_setsockopt(socket_, option, &value, sizeof(value)) != 0) {
        return make_zeromq_error(fmt::format("zmq_setsockopt {}", option));
      }
    }
    const std::string listen_endpoint = "tcp://" + to_string(config.listen_address);
    if (zmq_bind(socket_, listen_endpoint.c_str()) != 0)
      return make_zeromq_error("zmq_bind " + listen_endpoint);
    for (std::uint32_t index = 0; index < config.peers.size(); ++index) {
      routing_ids_.push_back(std::to_string(config.peers[index].daemon_index));
      const std::string endpoint = "tcp://" + to_string(config.peers[index].address);
      if (is_dialer(index) && zmq_connect(socket_, endpoint.c_str()) != 0) {
        return make_zeromq_error("zmq_connect " + endpoint);
      }
    }
    int descriptor = -1;
    std::size_t size = sizeof(descriptor);
    zmq_getsockopt(socket_, ZMQ_FD, &descriptor, &size);
    watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN, 0);
    start_loop();
    return {};
  }

  SendStatus send(std::uint32_t peer_index, const Message& message) override {
    const SendStatus status = send_parts(peer_index, message);
    // A send can consume the signal of ZMQ_FD that announced incoming messages.
    if (!is_dispatch_thread()) wake_loop();
    if (status == SendStatus::would_block && !peers_[peer_index].has_retry_task.exchange(true)) {
      schedule_task(Clock::now() + kWritableRetryDelay, [this, peer_index] {
        peers_[peer_index].has_retry_task = false;
        get_handler().handle_writable(peer_index);
      });
    }
    return status;
  }

 private:
  struct Peer {
    FrameDecoder decoder;
    std::atomic<bool> has_retry_task = false;
  };

  SendStatus send_parts(std::uint32_t peer_index, const Message& message) {
    const std::lock_guard lock(socket_mutex_);
    const std::string& routing_id = routing_ids_[peer_index];
    if (zmq_send(socket_, routing_id.data(), routing_id.size(), ZMQ_SNDMORE | ZMQ_DONTWAIT) < 0) {
      return zmq_errno() == EHOSTUNREACH ? SendStatus::session_reset : SendStatus::would_block;
    }
    // Once the first part is accepted, ZeroMQ accepts the others.
    const FramePrefix prefix = make_frame_prefix(message);
    const Payload& payload = message.payload;
    const bool is_copied = payload.size() <= kMaxCopiedBytes;
    zmq_msg_t part;
    zmq_msg_init_size(&part, sizeof(prefix) + (is_copied ? payload.size() : 0));
    auto* const bytes = static_cast<std::byte*>(zmq_msg_data(&part));
    std::memcpy(bytes, &prefix, sizeof(prefix));
    if (is_copied) {
      std::ranges::copy(payload.get_bytes(), bytes + sizeof(prefix));
    } else {
      zmq_msg_send(&part, socket_, ZMQ_SNDMORE);
      zmq_msg_init_data(
          &part, const_cast<std::byte*>(payload.data()), payload.size(),
          [](void*, void* owner) { delete static_cast<Payload*>(owner); }, new Payload(payload));
    }
    zmq_msg_send(&part, socket_, 0);
    return SendStatus::accepted;
  }

  void poll_io(TimePoint deadline) override {
    for (int count = 0; count < kMaxPartsPerPoll; ++count) {
      if (receive_part()) continue;
      // ZMQ_FD is reliable only directly after a receive that found nothing.
      wait_for_events(limit_deadline(deadline));
      return;
    }
  }

  bool receive_part() {
    zmq_msg_t part;
    zmq_msg_init(&part);
    {
      const std::lock_guard lock(socket_mutex_);
      if (zmq_msg_recv(&part, socket_, ZMQ_DONTWAIT) < 0) return zmq_errno() == EINTR;
    }
    const std::string_view bytes(static_cast<const char*>(zmq_msg_data(&part)), zmq_msg_size(&part));
    if (is_expecting_routing_id_) {
      std::uint32_t daemon_index = ~0U;
      std::from_chars(bytes.begin(), bytes.end(), daemon_index);
      sender_index_ = find_peer_index(daemon_index);
    } else if (sender_index_ && bytes.empty()) {
      get_handler().handle_connected(*sender_index_);
    } else if (sender_index_) {
      const auto deliver = [&](const Message& message) {
        get_handler().handle_message(*sender_index_, message);
      };
      FrameDecoder& decoder = peers_[*sender_index_].decoder;
      if (!decoder.consume_bytes(std::as_bytes(std::span(bytes)), deliver)) decoder = {};
    }
    is_expecting_routing_id_ = zmq_msg_more(&part) == 0;
    zmq_msg_close(&part);
    return true;
  }

  void* context_ = zmq_ctx_new();
  std::mutex socket_mutex_;  // Uncontended unless the workload has sender threads.
  void* socket_ = zmq_socket(context_, ZMQ_ROUTER);
  std::vector<std::string> routing_ids_;
  std::vector<Peer> peers_{get_config().peers.size()};
  bool is_expecting_routing_id_ = true;
  std::optional<std::uint32_t> sender_index_;
};

}  // namespace

std::unique_ptr<Transport> create_zeromq_transport(const TransportConfig& config, TransportHandler& handler) {
  return std::make_unique<ZeromqTransport>(config, handler);
}

}  // namespace seqlink::bench
