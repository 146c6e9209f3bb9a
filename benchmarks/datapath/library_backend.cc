// ZeroMQ and gRPC, through the transports of `seqlink bench`. Each of the daemon's loops has a transport of
// its own: a ZeroMQ context with its I/O thread, or a gRPC completion queue.
#include <optional>

#include "backends.h"
#include "bench/transports/factories.h"
#include "common/assert.h"
#include "support/cluster/unwrap_result.h"
#include "write_protocol.h"

namespace seqlink::datapath {
namespace {

class LibraryLoop final : public WriteProtocol, public bench::TransportHandler {
 public:
  LibraryLoop(const TrialContext& context, const bench::TransportConfig& config)
      : WriteProtocol(context, config.peers.size()), unconnected_count_(config.peers.size()) {
    if (config.daemon_index < context.options.thread_count) thread_index_ = config.daemon_index;
    transport_ = context.options.backend == Backend::grpc ? bench::create_grpc_transport(config, *this)
                                                          : bench::create_zeromq_transport(config, *this);
    test::unwrap_result(transport_->start());
  }

 private:
  void handle_connected(std::uint32_t /*peer_index*/) override {
    if (--unconnected_count_ == 0 && thread_index_) start_writes(*thread_index_);
  }
  void handle_message(std::uint32_t peer_index, const Message& message) override {
    Header header;
    SEQLINK_ASSERT(message.header.copy_to(header));
    received_payload_ = &message.payload;
    handle_payload(peer_index, header, message.payload.get_bytes());
  }
  void handle_writable(std::uint32_t /*peer_index*/) override {}

  void send_payload(std::size_t connection_index, const Header& header, const Payload& payload) override {
    const bench::SendStatus status =
        transport_->send(connection_index, {payload, MessageHeader::copy_from(header)});
    SEQLINK_ASSERT(status == bench::SendStatus::accepted,
                   "the connection failed, or --window exceeds its queue");
  }
  void forward_payload(std::size_t connection_index, const Header& header) override {
    send_payload(connection_index, header, *received_payload_);
  }

  std::size_t unconnected_count_;
  std::optional<std::uint32_t> thread_index_;  // Empty for a peer.
  const Payload* received_payload_ = nullptr;
  std::unique_ptr<bench::Transport> transport_;
};

// The lower daemon_index dials, so the daemon's loops precede the peers.
class LibraryDriver final : public BackendDriver {
 public:
  explicit LibraryDriver(const TrialContext& context) : context_(context) {}

  void start_peer(std::uint32_t peer_index) override {
    start_loop(describe_peer(peer_index), {describe_thread(peer_index % context_.options.thread_count)});
  }

  void start_daemon() override {
    for (std::uint32_t thread_index = 0; thread_index < context_.options.thread_count; ++thread_index) {
      std::vector<bench::TransportPeer> peers;
      for (const std::uint32_t peer_index : list_thread_peers(context_.options, thread_index))
        peers.push_back(describe_peer(peer_index));
      start_loop(describe_thread(thread_index), std::move(peers));
    }
  }

 private:
  [[nodiscard]] bench::TransportPeer describe_peer(std::uint32_t peer_index) const {
    return {.daemon_index = context_.options.thread_count + peer_index,
            .address = context_.addresses[peer_index]};
  }
  [[nodiscard]] bench::TransportPeer describe_thread(std::uint32_t thread_index) const {
    return {.daemon_index = thread_index,
            .address = context_.addresses[context_.options.peer_count + thread_index]};
  }

  void start_loop(const bench::TransportPeer& self, std::vector<bench::TransportPeer> peers) {
    const bench::TransportConfig config{.daemon_index = self.daemon_index,
                                        .listen_address = self.address,
                                        .peers = std::move(peers),
                                        .send_queue_limit_bytes = std::size_t{1} << 30};
    loops_.push_back(std::make_unique<LibraryLoop>(context_, config));
  }

  const TrialContext& context_;
  std::vector<std::unique_ptr<LibraryLoop>> loops_;
};

}  // namespace

std::unique_ptr<BackendDriver> create_library_driver(const TrialContext& context) {
  return std::make_unique<LibraryDriver>(context);
}

}  // namespace seqlink::datapath
