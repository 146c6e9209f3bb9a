// The roofline: epoll and TCP with the same cipher, and without acks, replay, credit or an allocation for
// each message. A loop writes each socket once for each poll.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <ranges>
#include <thread>

#include "backends.h"
#include "common/assert.h"
#include "common/file.h"
#include "stream_codec.h"
#include "write_protocol.h"

namespace seqlink::datapath {
namespace {

constexpr std::size_t kBytesPerSystemCall = std::size_t{512} << 10;
static_assert(kMaxReplicatedBytes <= kBytesPerSystemCall, "a forwarded payload must be encoded at once");

// Calls `attach`, which is bind or connect. The congestion control is set first, because a socket that has
// started with BBR keeps its pacing.
FileDescriptor open_socket(const Address& address, const Options& options, const auto& attach) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  SEQLINK_ASSERT(socket.get() >= 0, "errno {}", errno);
  const int enabled = 1;
  SEQLINK_ASSERT(::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0,
                 "errno {}", errno);
  if (const std::string& name = options.congestion_control; !name.empty()) {
    SEQLINK_ASSERT(::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0,
                   "--congestion-control {} is not in net.ipv4.tcp_allowed_congestion_control", name);
  }
  const sockaddr_in target{AF_INET, htons(address.port), {::inet_addr(address.ip.c_str())}};
  SEQLINK_ASSERT(attach(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof(target)) == 0,
                 "address {} errno {}", to_string(address), errno);
  return socket;
}

class TcpLoop final : public WriteProtocol {
 public:
  TcpLoop(const TrialContext& context, std::vector<FileDescriptor> sockets, bool is_daemon)
      : WriteProtocol(context, sockets.size()),
        daemon_state_(is_daemon ? &context.shared : nullptr),
        max_flush_count_(context.options.max_flush_count) {
    connections_.reserve(sockets.size());
    for (FileDescriptor& socket : sockets) {
      const bool is_encrypted = context.options.is_encrypted;
      connections_.push_back({StreamEncoder(is_encrypted), StreamDecoder(is_encrypted), std::move(socket)});
      watch_socket(EPOLL_CTL_ADD, connections_.size() - 1, EPOLLIN);
    }
  }

  [[noreturn]] void run_loop() {
    std::array<epoll_event, 256> events{};
    while (true) {
      const auto flushed = unflushed_indexes_ | std::views::take(max_flush_count_);
      for (const std::size_t index : flushed) write_socket(index);
      unflushed_indexes_.erase(flushed.begin(), flushed.end());
      const int count =
          ::epoll_wait(epoll_.get(), events.data(), events.size(), unflushed_indexes_.empty() ? -1 : 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if ((event.events & EPOLLOUT) != 0) queue_flush(event.data.u64);
        if ((event.events & EPOLLIN) != 0) read_socket(event.data.u64);
      }
    }
  }

 private:
  struct Connection {
    StreamEncoder encoder;
    StreamDecoder decoder;
    FileDescriptor socket;
    bool is_flush_queued = false;
    bool is_polling_write = false;
    std::vector<std::pair<Header, Bytes>> large_messages;  // Encoded when the socket has room.
    ByteBuffer output;
    std::size_t sent_bytes = 0;  // Of `output`.
    ByteBuffer payload;
  };

  void send_payload(std::size_t connection_index, const Header& header, const Payload& payload) override {
    send_bytes(connection_index, header, payload.get_bytes());
  }
  void forward_payload(std::size_t connection_index, const Header& header) override {
    send_bytes(connection_index, header, received_payload_);
  }

  void send_bytes(std::size_t index, const Header& header, Bytes payload) {
    Connection& connection = connections_[index];
    if (payload.size() <= kBytesPerSystemCall && connection.large_messages.empty()) {
      connection.encoder.encode_part(header, payload, kBytesPerSystemCall,
                                     output_pool_.acquire_buffer(connection.output));
    } else {
      connection.large_messages.emplace_back(header, payload);
    }
    queue_flush(index);
  }

  void queue_flush(std::size_t index) {
    if (!std::exchange(connections_[index].is_flush_queued, true)) unflushed_indexes_.push_back(index);
  }

  void write_socket(std::size_t index) {
    Connection& connection = connections_[index];
    connection.is_flush_queued = false;
    if (connection.output.get_bytes().empty()) {
      const auto& [header, payload] = connection.large_messages.front();
      if (connection.encoder.encode_part(header, payload, kBytesPerSystemCall,
                                         output_pool_.acquire_buffer(connection.output)))
        connection.large_messages.erase(connection.large_messages.begin());
    }
    const Bytes unsent = connection.output.get_bytes().subspan(connection.sent_bytes);
    const ssize_t size =
        ::send(connection.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    SEQLINK_ASSERT(size >= 0 || errno == EAGAIN, "errno {}", errno);
    if (daemon_state_ != nullptr) daemon_state_->record_socket_writes(1);
    connection.sent_bytes += std::max(size, ssize_t{0});
    const bool is_complete = std::cmp_equal(size, unsent.size());
    if (is_complete) {
      output_pool_.release_buffer(connection.output);
      connection.sent_bytes = 0;
    }
    const bool has_output = !is_complete || !connection.large_messages.empty();
    if (std::exchange(connection.is_polling_write, has_output) != has_output)
      watch_socket(EPOLL_CTL_MOD, index, has_output ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

  void read_socket(std::size_t index) {
    Connection& connection = connections_[index];
    const ssize_t size = ::recv(connection.socket.get(), input_.get(), kBytesPerSystemCall, 0);
    SEQLINK_ASSERT(size > 0, "size {} errno {}", size, errno);
    for (std::span<std::byte> input(input_.get(), size); !input.empty();) {
      if (const Header* header = connection.decoder.decode_in_place(input, received_payload_)) {
        handle_payload(index, *header, received_payload_);
        continue;
      }
      const Header* header =
          connection.decoder.decode_part(input, payload_pool_.acquire_buffer(connection.payload));
      if (header == nullptr) return;
      received_payload_ = connection.payload.get_bytes();
      handle_payload(index, *header, received_payload_);
      payload_pool_.release_buffer(connection.payload);
    }
  }

  void watch_socket(int operation, std::size_t index, std::uint32_t events) {
    epoll_event event{.events = events, .data = {.u64 = index}};
    SEQLINK_ASSERT(::epoll_ctl(epoll_.get(), operation, connections_[index].socket.get(), &event) == 0,
                   "errno {}", errno);
  }

  SharedState* const daemon_state_;  // Null for a peer.
  const std::uint32_t max_flush_count_;
  const FileDescriptor epoll_{::epoll_create1(0)};
  const std::unique_ptr<std::byte[]> input_ =
      std::make_unique_for_overwrite<std::byte[]>(kBytesPerSystemCall);
  std::vector<Connection> connections_;
  std::vector<std::size_t> unflushed_indexes_;
  ByteBufferPool output_pool_;
  ByteBufferPool payload_pool_;
  Bytes received_payload_;
};

class TcpDriver final : public BackendDriver {
 public:
  explicit TcpDriver(const TrialContext& context) : context_(context) {}

  void start_peer(std::uint32_t peer_index) override {
    FileDescriptor listener = open_socket(context_.addresses[peer_index], context_.options, ::bind);
    SEQLINK_ASSERT(::listen(listener.get(), 1) == 0, "errno {}", errno);
    std::thread([this, listener = std::move(listener)] {
      std::vector<FileDescriptor> sockets;
      sockets.emplace_back(::accept(listener.get(), nullptr, nullptr));
      TcpLoop(context_, std::move(sockets), /*is_daemon=*/false).run_loop();
    }).detach();
  }

  void start_daemon() override {
    for (std::uint32_t index = 0; index < context_.options.thread_count; ++index)
      std::thread([this, index] { run_daemon_loop(index); }).detach();
  }

 private:
  void run_daemon_loop(std::uint32_t thread_index) const {
    std::vector<FileDescriptor> sockets;
    for (const std::uint32_t peer_index : list_thread_peers(context_.options, thread_index))
      sockets.push_back(open_socket(context_.addresses[peer_index], context_.options, ::connect));
    TcpLoop loop(context_, std::move(sockets), /*is_daemon=*/true);
    loop.start_writes(thread_index);
    loop.run_loop();
  }

  const TrialContext& context_;
};

}  // namespace

std::unique_ptr<BackendDriver> create_tcp_driver(const TrialContext& context) {
  return std::make_unique<TcpDriver>(context);
}

}  // namespace seqlink::datapath
