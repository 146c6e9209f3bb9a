#include "support/messenger/tcp_socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace seqlink::test {
namespace {

int check_result(int result, const char* operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

sockaddr_in make_loopback_address(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(get_loopback_ip().c_str())}};
}

}  // namespace

std::string get_loopback_ip() {
  // A process ID has at most 22 bits, so the addresses lie in 127.128.0.0/10.
  const auto id = static_cast<unsigned>(getpid());
  return fmt::format("127.{}.{}.{}", 128 + (id >> 16), id >> 8 & 255, id & 255);
}

TcpSocket::TcpSocket(int descriptor) : descriptor_(descriptor) {
  const int enabled = 1;
  check_result(setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled), "setsockopt");
}

TcpSocket::~TcpSocket() {
  if (descriptor_ >= 0) close(descriptor_);
}

TcpSocket TcpSocket::bind_free_port() {
  TcpSocket result(check_result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  const sockaddr_in address = make_loopback_address(0);
  check_result(bind(result.descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  return result;
}

TcpSocket TcpSocket::connect_to(const Address& address) {
  TcpSocket result(check_result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  // The source address is bound too, because a messenger takes it as the address of its peer.
  const int enabled = 1;
  check_result(setsockopt(result.descriptor_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &enabled, sizeof enabled),
               "setsockopt");
  const sockaddr_in source = make_loopback_address(0);
  check_result(bind(result.descriptor_, reinterpret_cast<const sockaddr*>(&source), sizeof source), "bind");
  const sockaddr_in target = make_loopback_address(address.port);
  if (connect(result.descriptor_, reinterpret_cast<const sockaddr*>(&target), sizeof target) != 0) return {};
  return result;
}

void TcpSocket::start_listening(int backlog) const { check_result(listen(descriptor_, backlog), "listen"); }

TcpSocket TcpSocket::accept_connection() const {
  const int descriptor = accept4(descriptor_, nullptr, nullptr, SOCK_CLOEXEC);
  return descriptor < 0 ? TcpSocket() : TcpSocket(descriptor);
}

bool TcpSocket::write_all(std::string_view bytes) const {
  return send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL) == static_cast<ssize_t>(bytes.size());
}

bool TcpSocket::is_closed_by_peer() const {
  std::array<char, 4096> buffer{};
  while (true) {
    const ssize_t size = recv(descriptor_, buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) return size == 0 || errno != EAGAIN;
  }
}

Address TcpSocket::get_local_address() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_result(getsockname(descriptor_, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return {get_loopback_ip(), ntohs(address.sin_port)};
}

}  // namespace seqlink::test
