// A TCP relay on the loopback interface that cuts, stalls, blackholes or corrupts its connections at a given
// byte. It runs one thread. Every function is safe from any thread.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "support/messenger/tcp_socket.h"

namespace seqlink::test {

enum class Direction { to_target, to_dialer };

enum class FaultKind {
  cut,        // Closes both sockets.
  blackhole,  // Discards all later bytes in both directions, and forwards no close.
  corrupt,    // Inverts one bit of the byte.
};

// Takes effect after `offset` bytes have been forwarded in `direction`.
struct RelayFault {
  FaultKind kind;
  Direction direction;
  std::size_t offset;
};

struct RelayCounters {
  std::size_t accepted_connections = 0;
  std::size_t open_connections = 0;  // Excludes those that are blackholed.
  std::size_t triggered_faults = 0;
  std::size_t forwarded_bytes = 0;
};

class TcpRelay {
 public:
  explicit TcpRelay(Address target);
  ~TcpRelay();

  [[nodiscard]] Address get_address() const { return listener_.get_local_address(); }
  [[nodiscard]] RelayCounters get_counters() const;
  // The first 64 KiB that were forwarded in `direction`, over all connections.
  [[nodiscard]] std::string get_captured_bytes(Direction direction) const;

  void set_target(const Address& target);
  // Each queued fault applies to one later connection, in order.
  void queue_connection_fault(const RelayFault& fault);
  void clear_connection_faults();
  // Applies to each open connection, with `offset` counted from its current position.
  void inject_fault(const RelayFault& fault);
  void cut_connections();
  void blackhole_connections();
  // While set, every connection holds its bytes and its close in `direction`.
  void set_stalled(Direction direction, bool is_stalled);
  // While set, each new connection is closed at once.
  void set_refusing(bool is_refusing);
  // Later closes are not forwarded. Forwarding one discards the bytes that a slow reader has not taken yet.
  void hold_closes() { holds_closes_ = true; }
  // Limits each direction of each connection. 0 is unlimited.
  void set_rate_limit(std::size_t bytes_per_second) {
    max_round_bytes_ = bytes_per_second / kRoundsPerSecond;
  }

 private:
  static constexpr std::size_t kRoundsPerSecond = 100;  // While the rate is limited.

  struct Stream {
    std::string pending;
    std::size_t position = 0;
    bool has_ended = false;
  };
  struct Connection {
    std::array<TcpSocket, 2> sources;  // Indexed by Direction, like `streams`.
    std::array<Stream, 2> streams;
    std::optional<RelayFault> fault;
    bool is_blackholed = false;
  };

  void update_state(const std::function<void()>& update);
  void run_loop(const std::stop_token& stop_token);
  void wait_for_events();
  void accept_connections();
  // Returns false when the connection has to be closed.
  bool forward_bytes(Connection& connection, std::size_t direction);

  const TcpSocket listener_;
  const int wake_descriptor_;
  std::atomic<std::size_t> max_round_bytes_ = 0;
  std::atomic<bool> holds_closes_ = false;
  mutable std::mutex mutex_;  // Guards the members below.
  Address target_;
  std::list<Connection> connections_;
  std::deque<RelayFault> queued_faults_;
  std::array<bool, 2> is_stalled_{};
  std::array<std::string, 2> captured_bytes_;
  bool is_refusing_ = false;
  RelayCounters counters_;
  std::jthread thread_;
};

}  // namespace seqlink::test
