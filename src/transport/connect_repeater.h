// Repeats an unanswered connect from new source ports. TCP retransmits a SYN only after a second, and with
// the same ports, so switches hash it to the same path. See docs/internals/sessions.md#paths.
//
// The first socket stays open beside the latest one, so a path that is only long or congested connects as
// early as it would without this. It never blocks, and one thread owns it.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "common/connect_schedule.h"
#include "transport/socket.h"

namespace seqlink::transport {

class ConnectRepeater {
 public:
  // `first_socket` has started to connect to `address` at `now`. It must stay open while this is used.
  ConnectRepeater(int first_socket, Address address, Duration round_trip_time, TimePoint now)
      : first_socket_(first_socket),
        address_(std::move(address)),
        round_trip_time_(round_trip_time),
        started_at_(now),
        deadline_(now + get_connect_interval({}, round_trip_time)) {}

  // When repeat_connect is due.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  // That of the latest repeat_connect, if it has one.
  [[nodiscard]] const FileDescriptor& get_latest_socket() const { return latest_socket_; }
  [[nodiscard]] bool has_any_connect_ended() const {
    return has_connect_ended(first_socket_) || (latest_socket_ && has_connect_ended(latest_socket_.get()));
  }

  // Replaces the latest socket. After an error, only the first connect continues until the next call.
  void repeat_connect(TimePoint now) {
    deadline_ = now + get_connect_interval(now - started_at_, round_trip_time_);
    auto socket = get_local_address(first_socket_).and_then([&](const Address& source) {
      return start_connect(source.ip, address_);
    });
    latest_socket_ = socket ? std::move(*socket) : FileDescriptor();
  }

  // Makes the descriptor `first_socket` refer to the connect that has ended, and closes the other.
  // Preconditions: has_any_connect_ended(), and no epoll set has the latest socket.
  void keep_ended_connect() {
    if (latest_socket_ && !has_connect_ended(first_socket_))
      ::dup3(latest_socket_.get(), first_socket_, O_CLOEXEC);
    latest_socket_.close();
  }

  // For an owner that polls on a timer: these three in one call. Returns true once the connect has ended.
  [[nodiscard]] bool poll_connect(TimePoint now) {
    const bool has_ended = has_any_connect_ended();
    if (has_ended) {
      keep_ended_connect();
    } else if (now >= deadline_) {
      repeat_connect(now);
    }
    return has_ended;
  }

 private:
  int first_socket_;
  Address address_;
  Duration round_trip_time_;
  TimePoint started_at_;
  TimePoint deadline_;
  FileDescriptor latest_socket_;
};

}  // namespace seqlink::transport
