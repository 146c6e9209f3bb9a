#include "transport/connection.h"

#include <sys/socket.h>

#include "transport/socket.h"

namespace seqlink::transport {

Connection::Connection(FileDescriptor socket, const ConnectionKeys& keys)
    : socket_(std::move(socket)),
      sender_(keys.security, keys.send_secret),
      receiver_(keys.security, keys.receive_secret) {}

void Connection::close_socket() {
  // With unread bytes, close would send a reset and discard the unsent ones.
  std::array<std::byte, 64> idle_record{};
  if (is_idle_record_ignored_) ::recv(socket_.get(), idle_record.data(), idle_record.size(), 0);
  socket_.close();
}

void Connection::update_readable_threshold(std::size_t max_frame_size) {
  const std::size_t threshold = receiver_.get_overhead_bytes() + wire::kIdleFrameBytes + 1;
  // The last bytes of a record must wake the reader, however few they are.
  const bool should_ignore =
      partial_record_.empty() || receiver_.get_record_size(partial_record_, max_frame_size).value_or(0) >=
                                     partial_record_.size() + threshold;
  if (std::exchange(is_idle_record_ignored_, should_ignore) != should_ignore)
    set_readable_threshold(socket_.get(), should_ignore ? threshold : 1);
}

wire::MutableBytes Connection::get_send_buffer() {
  thread_local const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kMaxRecordBytes);
  return {buffer.get(), kMaxRecordBytes};
}

std::size_t Connection::send_bytes(wire::Bytes bytes) {
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return static_cast<std::size_t>(size);
  // Makes the socket readable, so that receive_records ends the connection.
  if (errno != EAGAIN) ::shutdown(socket_.get(), SHUT_RDWR);
  return 0;
}

void Connection::send_unsent_bytes() {
  const auto sent_size = static_cast<std::ptrdiff_t>(send_bytes(unsent_));
  unsent_ = std::vector<std::byte>(unsent_.begin() + sent_size, unsent_.end());
}

Result<wire::MutableBytes> Connection::receive_bytes() {
  // One read is bounded, so that a bulk stream cannot keep the thread from other connections.
  constexpr std::size_t kBufferSize = 2 * kMaxRecordBytes;
  thread_local const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kBufferSize);
  std::byte* end = std::copy(partial_record_.begin(), partial_record_.end(), buffer.get());
  const ssize_t size = ::recv(socket_.get(), end, kBufferSize - partial_record_.size(), 0);
  if (size == 0) return make_error(ErrorCode::io_error, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN) return make_system_error("receive");
  return wire::MutableBytes(buffer.get(), end + std::max(size, ssize_t{0}));
}

}  // namespace seqlink::transport
