#include "transport/connection.h"

#include <pthread.h>
#include <sys/socket.h>

#include "common/allocation.h"
#include "common/fork_safe_static.h"
#include "transport/exit_order.h"
#include "transport/socket.h"
#include "transport/tcp_sampler.h"

namespace seqlink::transport {
namespace {

// exit() destroys a thread_local object before the globals, whose destructors may still send. It leaves a
// pthread key's value alone, and the end of a thread destroys that after every thread_local object.
template <std::size_t kSize>
wire::MutableBytes get_thread_buffer() {
  thread_local void* buffer = nullptr;
  if (buffer == nullptr) [[unlikely]] {
    constexpr auto kCreateKey = [] {
      pthread_key_t created = 0;
      const int status =
          ::pthread_key_create(&created, [](void*) { ::operator delete(std::exchange(buffer, nullptr)); });
      SEQLINK_ASSERT(status == 0, "pthread_key_create: error {}", status);
      return created;
    };
    const pthread_key_t key = get_fork_safe_static<kCreateKey>();
    buffer = ::operator new(kSize);
    while (::pthread_setspecific(key, buffer) != 0) handle_allocation_failure();
  }
  return {static_cast<std::byte*>(buffer), kSize};
}

}  // namespace

Connection::Connection(FileDescriptor socket, std::unique_ptr<Authenticator::Registration> registration,
                       const Secret& send_secret, wire::Bytes preamble)
    : socket_(std::move(socket)),
      registration_(std::move(registration)),
      unsent_(preamble.begin(), preamble.end()),
      sender_(registration_->get_security(), send_secret) {}

std::unique_ptr<Connection> Connection::create_dialed(FileDescriptor socket,
                                                      Authenticator::Authentication authentication,
                                                      wire::Bytes request) {
  std::unique_ptr<Connection> connection(
      new Connection(std::move(socket), std::move(authentication.registration),
                     authentication.secrets.dialer_traffic_secret, request));
  connection->reply_secret_ = authentication.secrets.reply_secret;
  if (get_peer_role(connection->registration_->get_peer_name()) == PeerRole::monitor)
    connection->early_close_socket_ = duplicate_for_early_close(connection->get_socket());
  return connection;
}

std::unique_ptr<Connection> Connection::create_accepted(FileDescriptor socket,
                                                        Authenticator::Authentication authentication,
                                                        wire::Bytes input) {
  SEQLINK_ASSERT(input.size() <= kMaxRecordBytes, "input size {}", input.size());
  AcceptorReply reply{.next_dial_index = authentication.registration->get_next_dial_index()};
  const Secret send_secret = seal_reply(reply, authentication.secrets.reply_secret);
  std::unique_ptr<Connection> connection(new Connection(
      std::move(socket), std::move(authentication.registration), send_secret, get_object_bytes(reply)));
  connection->receiver_.emplace(connection->registration_->get_security(),
                                authentication.secrets.dialer_traffic_secret);
  connection->partial_record_.assign(input.begin(), input.end());
  return connection;
}

void Connection::close_socket() {
  // With unread bytes, close would send a reset and discard the unsent ones.
  std::array<std::byte, 64> idle_record{};
  if (readable_threshold_bytes_ > 1) ::recv(socket_.get(), idle_record.data(), idle_record.size(), 0);
  limit_orphan_lifetime(socket_.get());
  registration_.reset();
  early_close_socket_.close();
  socket_.close();
}

void Connection::send_end_of_stream() {
  if (has_unsent_bytes()) send_unsent_bytes();
  if (!has_unsent_bytes()) ::shutdown(socket_.get(), SHUT_WR);
}

bool Connection::discard_input() {
  constexpr int kMaxReadCount = 8;  // A peer that streams cannot keep the thread.
  for (int read_count = 0; read_count < kMaxReadCount; ++read_count) {
    partial_record_.clear();
    const auto input = receive_bytes(ReadSize::two_records);
    if (!input || input->empty()) return !input;
  }
  return false;
}

std::size_t Connection::count_undelivered_bytes() const {
  return unsent_.size() + count_unacked_bytes(socket_.get());
}

void Connection::update_readable_threshold(std::size_t max_frame_size) {
  const std::size_t threshold = receiver_->get_overhead_bytes() + wire::kIdleFrameBytes + 1;
  // The last bytes of a record must wake the reader, however few they are.
  const bool should_ignore =
      partial_record_.empty() || receiver_->get_record_size(partial_record_, max_frame_size).value_or(0) >=
                                     partial_record_.size() + threshold;
  const auto threshold_bytes = static_cast<std::uint8_t>(should_ignore ? threshold : 1);
  if (std::exchange(readable_threshold_bytes_, threshold_bytes) != threshold_bytes)
    set_readable_threshold(socket_.get(), threshold_bytes);
}

TcpSample Connection::sample_tcp() const {
  // It is read first, so that an ACK between the two calls makes last_ack_age lower, and never a stall
  // longer. A reset does not clear this count.
  const std::uint64_t unacked_bytes = count_unacked_bytes(socket_.get());
  TcpSample sample = transport::sample_tcp(socket_.get());
  sample.written_bytes = written_bytes_;
  sample.acked_bytes = written_bytes_ - std::min(written_bytes_, unacked_bytes);
  return sample;
}

wire::MutableBytes Connection::get_send_buffer() {
  return get_thread_buffer<kMaxRecordsPerSend * kMaxRecordBytes>();
}

std::size_t Connection::send_bytes(wire::Bytes bytes) {
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    written_bytes_ += static_cast<std::size_t>(size);
    return static_cast<std::size_t>(size);
  }
  // Makes the socket readable, so that receive_records ends the connection.
  if (errno != EAGAIN) ::shutdown(socket_.get(), SHUT_RDWR);
  return 0;
}

void Connection::send_or_queue_bytes(wire::Bytes bytes) {
  if (unsent_.empty()) bytes = bytes.subspan(send_bytes(bytes));
  unsent_.insert(unsent_.end(), bytes.begin(), bytes.end());
  if (!std::exchange(has_sent_record_, true) && !unsent_.empty()) send_unsent_bytes();
}

void Connection::send_unsent_bytes() {
  const auto sent_size = static_cast<std::ptrdiff_t>(send_bytes(unsent_));
  unsent_ = std::vector<std::byte>(unsent_.begin() + sent_size, unsent_.end());
}

Result<wire::MutableBytes> Connection::receive_bytes(ReadSize read_size) {
  // One read is bounded, so that a bulk stream cannot keep the thread from other connections.
  // A process that is short of memory does without the larger buffer.
  // A read that ends with a record leaves no partial one to copy.
  const wire::MutableBytes buffer =
      read_size == ReadSize::eight_records && restore_memory_reserve()
          ? get_thread_buffer<8 * kMaxRecordBytes>().first(8 * full_record_bytes_)
          : get_thread_buffer<2 * kMaxRecordBytes>().first(2 * full_record_bytes_);
  std::byte* end = std::copy(partial_record_.begin(), partial_record_.end(), buffer.data());
  const ssize_t size = ::recv(socket_.get(), end, buffer.size() - partial_record_.size(), 0);
  if (const Error* cause = registration_->get_end_cause()) return tl::unexpected(*cause);
  if (size == 0) return make_error(ErrorCode::io_error, "the peer closed the connection");
  if (size < 0 && errno != EAGAIN) return make_system_error("receive");
  return wire::MutableBytes(buffer.data(), end + std::max(size, ssize_t{0}));
}

Result<void> Connection::receive_reply(wire::MutableBytes& input) {
  const SecretScope secret_scope;
  const auto reply = parse_reply(input);
  if (reply && !*reply) return {};
  const Result<Secret> secret = reply ? open_reply(**reply, *reply_secret_) : tl::unexpected(reply.error());
  // A close or a timeout, which overload causes, says nothing about the secrets. Only an answer erases them.
  if (!secret) registration_->erase_secrets();
  SEQLINK_RETURN_IF_ERROR(secret);
  registration_->handle_reply(**reply);
  receiver_.emplace(registration_->get_security(), *secret);
  reply_secret_.reset();
  input = input.subspan(sizeof(AcceptorReply));
  return {};
}

}  // namespace seqlink::transport
