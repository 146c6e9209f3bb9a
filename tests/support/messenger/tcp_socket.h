// A TCP socket on the loopback interface, with one owner. A failure of the test's own setup throws
// std::system_error.
#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::test {

// An address that only this process uses, so that other tests' connections take none of its ports.
[[nodiscard]] std::string get_loopback_ip();

class TcpSocket {
 public:
  TcpSocket() = default;
  TcpSocket(TcpSocket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  TcpSocket& operator=(TcpSocket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~TcpSocket();

  // Binds a free port. Connections to it are refused until start_listening.
  [[nodiscard]] static TcpSocket bind_free_port();
  // Returns an empty socket if the connection is refused.
  [[nodiscard]] static TcpSocket connect_to(const Address& address);

  void start_listening(int backlog = 1024) const;
  // Returns an empty socket if no connection is waiting.
  [[nodiscard]] TcpSocket accept_connection() const;

  // Blocks until `bytes` are written. Returns false if the connection has ended.
  bool write_all(std::string_view bytes) const;
  // Discards the pending input without blocking, and returns whether the peer has closed the connection.
  [[nodiscard]] bool is_closed_by_peer() const;

  [[nodiscard]] Address get_local_address() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  explicit TcpSocket(int descriptor);

  int descriptor_ = -1;
};

}  // namespace seqlink::test
