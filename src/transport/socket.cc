#include "transport/socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <ctime>

#include "common/result.h"
#include "common/tcp_sample.h"

namespace seqlink::transport {
namespace {

union SocketAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

Result<SocketAddress> to_socket_address(const Address& address) {
  SocketAddress result{};
  if (::inet_pton(AF_INET, address.ip.c_str(), &result.ipv4.sin_addr) == 1) {
    result.ipv4.sin_family = AF_INET;
    result.ipv4.sin_port = htons(address.port);
  } else if (::inet_pton(AF_INET6, address.ip.c_str(), &result.ipv6.sin6_addr) == 1) {
    result.ipv6.sin6_family = AF_INET6;
    result.ipv6.sin6_port = htons(address.port);
  } else {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("ip \"{}\" is not an IPv4 or IPv6 address", address.ip));
  }
  return result;
}

Result<Address> query_address(int socket, int (*query)(int, sockaddr*, socklen_t*)) {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  if (query(socket, &address.generic, &size) != 0) return make_system_error("get socket address");
  std::array<char, INET6_ADDRSTRLEN> ip{};
  if (address.generic.sa_family == AF_INET) {
    return Address{::inet_ntop(AF_INET, &address.ipv4.sin_addr, ip.data(), ip.size()),
                   ntohs(address.ipv4.sin_port)};
  }
  if (const in6_addr& ipv6 = address.ipv6.sin6_addr; IN6_IS_ADDR_V4MAPPED(&ipv6))
    return Address{::inet_ntop(AF_INET, &ipv6.s6_addr32[3], ip.data(), ip.size()),
                   ntohs(address.ipv6.sin6_port)};
  return Address{::inet_ntop(AF_INET6, &address.ipv6.sin6_addr, ip.data(), ip.size()),
                 ntohs(address.ipv6.sin6_port)};
}

tcp_info get_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool set_option(const FileDescriptor& socket, int level, int option, int value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

// From Linux 6.15, so the C library may lack it. Older kernels refuse it, and follow the route's rto_min.
constexpr int kTcpRtoMinUsOption = 45;

// The default of 200 ms is a thousand round trips of a datacenter. The kernel also keeps its delayed ACKs
// below this value, and accepts none under two timer ticks.
int get_min_retransmission_timeout_us() {
  timespec tick{};
  ::clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
  return static_cast<int>(std::max<Duration>(kMinRetransmissionTimeout, Duration(2 * tick.tv_nsec)) /
                          std::chrono::microseconds(1));
}

// Accepted sockets inherit these options from their listener.
Result<FileDescriptor> open_socket(const SocketAddress& address) {
  // Bounds the unsent bytes that the kernel holds in front of a control frame or another channel's message.
  constexpr int kMaxUnsentBytes = 128 << 10;
  FileDescriptor socket = FileDescriptor::create_close_on_fork(
      [&] { return ::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!socket || !set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes) ||
      !set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1)) {
    return make_system_error("open socket");
  }
  set_option(socket, IPPROTO_TCP, kTcpRtoMinUsOption, get_min_retransmission_timeout_us());
  return socket;
}

// A new connection answers each segment with a bare ACK, which doubles the packets of a handshake. With this,
// ACKs are piggybacked on the next flight. Accepted sockets inherit it from a listener, but listen() resets
// it.
bool disable_quick_acks(const FileDescriptor& socket) {
  return set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

tl::unexpected<Error> make_connect_error(int error_number) {
  tl::unexpected<Error> error = make_system_error("connect", error_number);
  if (error_number == ECONNREFUSED) error.value().code = ErrorCode::connection_refused;
  return error;
}

}  // namespace

bool is_ipv6_supported() {
  return static_cast<bool>(FileDescriptor(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)));
}

Result<FileDescriptor> open_listener(const Address& address) {
  const auto socket_address = to_socket_address(address);
  SEQLINK_RETURN_IF_ERROR(socket_address);
  auto socket = open_socket(*socket_address);
  SEQLINK_RETURN_IF_ERROR(socket);
  constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.
  const bool is_ipv6 = socket_address->generic.sa_family == AF_INET6;
  if ((is_ipv6 && !set_option(*socket, IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      ::bind(socket->get(), &socket_address->generic, sizeof(SocketAddress)) != 0 ||
      ::listen(socket->get(), kBacklog) != 0 || !disable_quick_acks(*socket)) {
    return make_system_error("listen on " + to_string(address));
  }
  return socket;
}

Result<FileDescriptor> start_connect(const std::string& source_ip, const Address& address) {
  const auto target = to_socket_address(address);
  SEQLINK_RETURN_IF_ERROR(target);
  const auto source = to_socket_address({source_ip, 0});
  SEQLINK_RETURN_IF_ERROR(source);
  auto socket = open_socket(*target);
  SEQLINK_RETURN_IF_ERROR(socket);
  // Deferring the choice of port to connect lets connections to different targets share source ports.
  if (!is_wildcard_ip(source_ip) && source->generic.sa_family == target->generic.sa_family &&
      (!set_option(*socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1) ||
       ::bind(socket->get(), &source->generic, sizeof(SocketAddress)) != 0)) {
    return make_system_error("bind to " + source_ip);
  }
  if (!disable_quick_acks(*socket)) return make_system_error("set TCP_QUICKACK");
  if (::connect(socket->get(), &target->generic, sizeof(SocketAddress)) != 0 && errno != EINPROGRESS) {
    return make_connect_error(errno);
  }
  return socket;
}

Result<void> get_connect_result(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  if (::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size) != 0) error_number = errno;
  if (error_number != 0) return make_connect_error(error_number);
  return {};
}

bool has_connect_ended(int socket) {
  pollfd request{socket, POLLOUT, 0};
  return ::poll(&request, 1, 0) == 1;
}

Result<Address> get_local_address(int socket) { return query_address(socket, &::getsockname); }
Result<Address> get_remote_address(int socket) { return query_address(socket, &::getpeername); }

Duration get_receive_idle_time(int socket) {
  return std::chrono::milliseconds(get_tcp_info(socket).tcpi_last_data_recv);
}

std::size_t count_unacked_bytes(int socket) {
  int byte_count = 0;
  return ::ioctl(socket, SIOCOUTQ, &byte_count) == 0 ? static_cast<std::size_t>(byte_count) : 0;
}

Duration get_max_ack_delay(int socket) {
  int timeout_us = 0;
  socklen_t size = sizeof(timeout_us);
  // Without the option, the current timeout is an upper bound of the route's minimum.
  if (::getsockopt(socket, IPPROTO_TCP, kTcpRtoMinUsOption, &timeout_us, &size) != 0)
    timeout_us = static_cast<int>(get_tcp_info(socket).tcpi_rto);
  return std::min<Duration>(std::chrono::microseconds(timeout_us), kDefaultMaxAckDelay);
}

bool is_connected(int socket) { return get_tcp_info(socket).tcpi_state == TCP_ESTABLISHED; }

void set_deferred_accept(const FileDescriptor& listener) {
  set_option(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
}

void set_readable_threshold(int socket, std::size_t byte_count) {
  const auto value = static_cast<int>(byte_count);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &value, sizeof(value));
}

void limit_orphan_lifetime(int socket) {
  constexpr int kLifetimeSeconds = 10;
  constexpr unsigned kLifetimeMilliseconds = kLifetimeSeconds * 1000;
  ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kLifetimeMilliseconds, sizeof(kLifetimeMilliseconds));
  ::setsockopt(socket, IPPROTO_TCP, TCP_LINGER2, &kLifetimeSeconds, sizeof(kLifetimeSeconds));
}

void set_abortive_close(int socket) {
  const linger value{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &value, sizeof(value));
}

}  // namespace seqlink::transport
