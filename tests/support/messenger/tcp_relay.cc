#include "support/messenger/tcp_relay.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <vector>

namespace seqlink::test {
namespace {

constexpr std::size_t kBufferBytes = 64 << 10;

std::size_t to_index(Direction direction) { return static_cast<std::size_t>(direction); }

}  // namespace

TcpRelay::TcpRelay(Address target)
    : listener_(TcpSocket::bind_free_port()),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      target_(std::move(target)) {
  listener_.start_listening();
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

TcpRelay::~TcpRelay() {
  update_state([&] { thread_.request_stop(); });
  thread_.join();
  close(wake_descriptor_);
}

RelayCounters TcpRelay::get_counters() const {
  const std::lock_guard lock(mutex_);
  RelayCounters counters = counters_;
  counters.open_connections = std::ranges::count(connections_, false, &Connection::is_blackholed);
  return counters;
}

std::string TcpRelay::get_captured_bytes(Direction direction) const {
  const std::lock_guard lock(mutex_);
  return captured_bytes_[to_index(direction)];
}

void TcpRelay::set_target(const Address& target) {
  update_state([&] { target_ = target; });
}

void TcpRelay::queue_connection_fault(const RelayFault& fault) {
  update_state([&] { queued_faults_.push_back(fault); });
}

void TcpRelay::clear_connection_faults() {
  update_state([&] { queued_faults_.clear(); });
}

void TcpRelay::inject_fault(const RelayFault& fault) {
  update_state([&] {
    for (Connection& connection : connections_) {
      connection.fault = fault;
      connection.fault->offset += connection.streams[to_index(fault.direction)].position;
    }
  });
}

void TcpRelay::cut_connections() {
  update_state([&] { connections_.clear(); });
}

void TcpRelay::blackhole_connections() {
  update_state([&] {
    for (Connection& connection : connections_) connection.is_blackholed = true;
  });
}

void TcpRelay::set_stalled(Direction direction, bool is_stalled) {
  update_state([&] { is_stalled_[to_index(direction)] = is_stalled; });
}

void TcpRelay::set_refusing(bool is_refusing) {
  update_state([&] { is_refusing_ = is_refusing; });
}

void TcpRelay::update_state(const std::function<void()>& update) {
  const std::lock_guard lock(mutex_);
  update();
  eventfd_write(wake_descriptor_, 1);
}

void TcpRelay::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    wait_for_events();
    const std::lock_guard lock(mutex_);
    accept_connections();
    connections_.remove_if([&](Connection& connection) {
      return !forward_bytes(connection, 0) || !forward_bytes(connection, 1);
    });
  }
}

void TcpRelay::wait_for_events() {
  if (max_round_bytes_ > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1000 / kRoundsPerSecond));
  std::vector<pollfd> descriptors = {{wake_descriptor_, POLLIN}, {listener_.get_descriptor(), POLLIN}};
  {
    const std::lock_guard lock(mutex_);
    for (const Connection& connection : connections_) {
      for (std::size_t direction = 0; direction < 2; ++direction) {
        const Stream& stream = connection.streams[direction];
        if (is_stalled_[direction] || stream.has_ended) continue;
        descriptors.push_back(stream.pending.empty()
                                  ? pollfd{connection.sources[direction].get_descriptor(), POLLIN}
                                  : pollfd{connection.sources[1 - direction].get_descriptor(), POLLOUT});
      }
    }
  }
  poll(descriptors.data(), descriptors.size(), -1);
  eventfd_t wake_count = 0;
  eventfd_read(wake_descriptor_, &wake_count);
}

void TcpRelay::accept_connections() {
  while (TcpSocket dialer = listener_.accept_connection()) {
    ++counters_.accepted_connections;
    TcpSocket target = is_refusing_ ? TcpSocket() : TcpSocket::connect_to(target_);
    if (!target) continue;
    Connection& connection = connections_.emplace_back(Connection{{std::move(dialer), std::move(target)}});
    if (queued_faults_.empty()) continue;
    connection.fault = queued_faults_.front();
    queued_faults_.pop_front();
  }
}

bool TcpRelay::forward_bytes(Connection& connection, std::size_t direction) {
  Stream& stream = connection.streams[direction];
  if (is_stalled_[direction] || stream.has_ended) return true;
  if (stream.pending.empty()) {
    std::array<char, kBufferBytes> buffer;
    const ssize_t size =
        recv(connection.sources[direction].get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) return true;
    if (size <= 0) {
      stream.has_ended = true;
      return (connection.is_blackholed || holds_closes_) && !connection.streams[1 - direction].has_ended;
    }
    stream.pending.assign(buffer.data(), size);
  }

  std::size_t size = stream.pending.size();
  if (const std::size_t max_size = max_round_bytes_; max_size > 0) size = std::min(size, max_size);
  if (connection.fault && to_index(connection.fault->direction) == direction) {
    if (connection.fault->offset > stream.position) {
      size = std::min(size, connection.fault->offset - stream.position);
    } else {
      const FaultKind kind = std::exchange(connection.fault, std::nullopt)->kind;
      ++counters_.triggered_faults;
      if (kind == FaultKind::cut) return false;
      if (kind == FaultKind::blackhole) connection.is_blackholed = true;
      if (kind == FaultKind::corrupt) stream.pending[0] ^= 0x10;
    }
  }
  if (connection.is_blackholed) {
    stream.pending.clear();
    return true;
  }

  const ssize_t written = send(connection.sources[1 - direction].get_descriptor(), stream.pending.data(),
                               size, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (written < 0) return errno == EAGAIN;
  if (captured_bytes_[direction].size() < kBufferBytes)
    captured_bytes_[direction].append(stream.pending, 0, written);
  stream.pending.erase(0, written);
  stream.position += written;
  counters_.forwarded_bytes += written;
  return true;
}

}  // namespace seqlink::test
