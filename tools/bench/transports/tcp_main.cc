// The floor: bare frames on epoll, with no ack, replay, checksum or encryption. Handlers run on the I/O
// thread. Each loop iteration makes one recv for each readable peer and one sendmsg for each peer with
// output. A dialer's first 4 bytes are its daemon index.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <deque>

#include "bench/transports/framing.h"
#include "bench/transports/loop_transport.h"
#include "common/assert.h"

namespace seqlink::bench {
namespace {

constexpr std::size_t kReceiveBufferBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxFramesPerWrite = 256;
constexpr Duration kRedialDelay = std::chrono::milliseconds(100);

// The high half of an epoll tag. The low half is a peer index, or for `accepted` a descriptor.
enum class Source : std::uint32_t { connected, dialing, accepted, listener };

std::uint64_t make_tag(Source source, std::uint32_t index) {
  return std::uint64_t{static_cast<std::uint32_t>(source)} << 32 | index;
}

void enable_option(const FileDescriptor& socket, int level, int option) {
  const int enabled = 1;
  setsockopt(socket.get(), level, option, &enabled, sizeof(enabled));
}

// Calls bind or connect with an IPv4 address.
bool call_with_address(decltype(&connect) function, const FileDescriptor& socket, const Address& address) {
  sockaddr_in socket_address{.sin_family = AF_INET, .sin_port = htons(address.port)};
  errno = EAFNOSUPPORT;
  return inet_pton(AF_INET, address.ip.c_str(), &socket_address.sin_addr) == 1 &&
         function(socket.get(), reinterpret_cast<sockaddr*>(&socket_address), sizeof(socket_address)) == 0;
}

FileDescriptor create_socket() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  SEQLINK_ASSERT(descriptor.get() >= 0, "{}", make_system_error("socket").value().message);
  enable_option(descriptor, IPPROTO_TCP, TCP_NODELAY);  // Accepted sockets inherit it.
  return descriptor;
}

class TcpTransport final : public EpollTransport {
 public:
  using EpollTransport::EpollTransport;
  ~TcpTransport() override { stop(); }

  Result<void> start() override {
    listener_ = create_socket();
    enable_option(listener_, SOL_SOCKET, SO_REUSEADDR);
    if (!call_with_address(bind, listener_, get_config().listen_address) ||
        listen(listener_.get(), SOMAXCONN) != 0) {
      return make_system_error("listen on " + to_string(get_config().listen_address));
    }
    watch_descriptor(EPOLL_CTL_ADD, listener_.get(), EPOLLIN, make_tag(Source::listener, 0));
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
      if (is_dialer(index)) dial_peer(index);
    }
    start_loop();
    return {};
  }

  SendStatus send(std::uint32_t peer_index, const Message& message) override {
    Peer& peer = peers_[peer_index];
    const std::lock_guard lock(peer.mutex);
    if (!peer.is_connected) return SendStatus::session_reset;
    if (peer.queued_bytes >= get_peer_queue_limit_bytes()) {
      peer.has_refused_send = true;
      return SendStatus::would_block;
    }
    peer.queue.push_back({make_frame_prefix(message), message.payload});
    peer.queued_bytes += sizeof(FramePrefix) + message.payload.size();
    if (peer.queue.size() > 1) return SendStatus::accepted;  // A flush or EPOLLOUT is already due.
    if (is_dispatch_thread()) {
      unflushed_peers_.push_back(peer_index);
    } else {
      write_queue(peer_index);
    }
    return SendStatus::accepted;
  }

 private:
  struct Frame {
    FramePrefix prefix;
    Payload payload;
  };

  struct Peer {
    FrameDecoder decoder;
    std::mutex mutex;  // Guards the rest. Only the dispatch thread changes `socket`.
    FileDescriptor socket;
    std::deque<Frame> queue;
    std::size_t queued_bytes = 0;
    std::size_t written_bytes = 0;  // Of the first frame.
    bool is_connected = false;
    bool is_watching_output = false;
    bool has_refused_send = false;
  };

  void poll_io(TimePoint deadline) override {
    for (const std::uint32_t index : unflushed_peers_) flush_peer(index);
    unflushed_peers_.clear();
    for (const epoll_event& event : wait_for_events(limit_deadline(deadline))) {
      const auto index = static_cast<std::uint32_t>(event.data.u64);
      const auto source = static_cast<Source>(event.data.u64 >> 32);
      if (source == Source::connected) {
        if ((event.events & EPOLLOUT) != 0) flush_peer(index);
        if ((event.events & ~EPOLLOUT) != 0) read_peer(index);
      } else if (source == Source::dialing) {
        finish_dial(index);
      } else if (source == Source::accepted) {
        identify_dialer(static_cast<int>(index));
      } else if (source == Source::listener) {
        accept_connection();
      }
    }
  }

  void dial_peer(std::uint32_t index) {
    FileDescriptor& socket = peers_[index].socket = create_socket();
    enable_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
    if (call_with_address(bind, socket, {get_config().listen_address.ip, 0})) {
      call_with_address(connect, socket,
                        get_config().peers[index].address);  // A failure shows in finish_dial.
    }
    watch_descriptor(EPOLL_CTL_ADD, socket.get(), EPOLLOUT, make_tag(Source::dialing, index));
  }

  void finish_dial(std::uint32_t index) {
    const std::uint32_t daemon_index = get_config().daemon_index;
    if (::send(peers_[index].socket.get(), &daemon_index, sizeof(daemon_index), MSG_NOSIGNAL) > 0) {
      activate_peer(index);
      return;
    }
    peers_[index].socket.close();
    schedule_task(Clock::now() + kRedialDelay, [this, index] { dial_peer(index); });
  }

  void accept_connection() {
    const int descriptor = accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor < 0) return;
    accepted_sockets_.emplace(descriptor, descriptor);
    watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN, make_tag(Source::accepted, descriptor));
  }

  void identify_dialer(int descriptor) {
    FileDescriptor socket = std::move(accepted_sockets_.extract(descriptor).mapped());
    std::uint32_t daemon_index = 0;
    if (recv(descriptor, &daemon_index, sizeof(daemon_index), 0) != sizeof(daemon_index)) return;
    const auto index = find_peer_index(daemon_index);
    if (!index || peers_[*index].socket) return;
    peers_[*index].socket = std::move(socket);
    activate_peer(*index);
  }

  void activate_peer(std::uint32_t index) {
    Peer& peer = peers_[index];
    watch_descriptor(EPOLL_CTL_MOD, peer.socket.get(), EPOLLIN, make_tag(Source::connected, index));
    {
      const std::lock_guard lock(peer.mutex);
      peer.is_connected = true;
    }
    get_handler().handle_connected(index);
  }

  void read_peer(std::uint32_t index) {
    Peer& peer = peers_[index];
    const auto deliver = [&](const Message& message) { get_handler().handle_message(index, message); };
    // The rest of a large payload is received in place, which saves its copy.
    const bool is_direct = peer.decoder.get_missing_bytes().size() >= kReceiveBufferBytes / 4;
    const std::span<std::byte> buffer = is_direct ? peer.decoder.get_missing_bytes() : receive_buffer_;
    const ssize_t count = recv(peer.socket.get(), buffer.data(), buffer.size(), 0);
    if (count < 0 && errno == EAGAIN) return;
    if (count > 0 && (is_direct ? peer.decoder.commit_bytes(count, deliver)
                                : peer.decoder.consume_bytes(buffer.first(count), deliver))) {
      return;
    }
    const std::lock_guard lock(peer.mutex);
    peer.is_connected = false;
    peer.socket.close();
  }

  void flush_peer(std::uint32_t index) {
    const std::lock_guard lock(peers_[index].mutex);
    if (peers_[index].is_connected) write_queue(index);
  }

  // Precondition: the peer's mutex is held.
  void write_queue(std::uint32_t index) {
    Peer& peer = peers_[index];
    std::array<iovec, 2 * kMaxFramesPerWrite> vectors;
    msghdr header{.msg_iov = vectors.data()};
    std::size_t skipped_bytes = peer.written_bytes;
    for (const Frame& frame : peer.queue) {
      if (header.msg_iovlen + 2 > vectors.size()) break;
      for (auto bytes : {std::span<const std::byte>(std::as_bytes(std::span(&frame.prefix, 1))),
                         frame.payload.get_bytes()}) {
        const std::size_t offset = std::min(skipped_bytes, bytes.size());
        skipped_bytes -= offset;
        bytes = bytes.subspan(offset);
        if (!bytes.empty())
          vectors[header.msg_iovlen++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
      }
    }
    // read_peer handles a broken connection.
    peer.written_bytes += std::max<ssize_t>(sendmsg(peer.socket.get(), &header, MSG_NOSIGNAL), 0);
    for (; !peer.queue.empty(); peer.queue.pop_front()) {
      const std::size_t frame_bytes = sizeof(FramePrefix) + peer.queue.front().payload.size();
      if (peer.written_bytes < frame_bytes) break;
      peer.written_bytes -= frame_bytes;
      peer.queued_bytes -= frame_bytes;
    }
    if (peer.is_watching_output == peer.queue.empty()) {
      peer.is_watching_output = !peer.queue.empty();
      watch_descriptor(EPOLL_CTL_MOD, peer.socket.get(),
                       peer.is_watching_output ? EPOLLIN | EPOLLOUT : EPOLLIN,
                       make_tag(Source::connected, index));
    }
    if (peer.queued_bytes < get_peer_queue_limit_bytes() && std::exchange(peer.has_refused_send, false)) {
      schedule_task({}, [this, index] { get_handler().handle_writable(index); });
    }
  }

  FileDescriptor listener_;
  std::map<int, FileDescriptor> accepted_sockets_;  // Until the dialer's index arrives.
  std::vector<Peer> peers_{get_config().peers.size()};
  std::vector<std::uint32_t> unflushed_peers_;
  std::vector<std::byte> receive_buffer_{kReceiveBufferBytes};
};

}  // namespace
}  // namespace seqlink::bench

int main(int argc, char** argv) {
  return seqlink::bench::run_load_daemon(argc, argv, [](const auto& config, auto& handler) {
    return std::make_unique<seqlink::bench::TcpTransport>(config, handler);
  });
}
