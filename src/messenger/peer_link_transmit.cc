// A link's output, and the socket events and deadlines that drive it.
#include <algorithm>

#include "messenger/peer_link.h"
#include "messenger/runtime.h"

namespace seqlink::detail {
namespace {

// A loop's own thread serves no other link during a send, so its sends are shorter than an I/O thread's.
constexpr std::size_t kLoopRecordsPerSend = 2;
constexpr std::size_t kMaxRecordsPerSend = transport::Connection::kMaxRecordsPerSend;
static_assert(kLoopRecordsPerSend <= kMaxRecordsPerSend);

// Spans one send, and detects an application thread that does nothing but send small messages. Such a thread
// leaves the writing to the loop, which puts many messages in a record. See journal/burst-coalescing.md.
class BurstScope {
 public:
  explicit BurstScope(std::size_t payload_size)
      : is_application_thread_(EventLoop::get_current() == nullptr) {
    if (!is_application_thread_) return;
    const bool is_small = payload_size <= wire::kMaxRecordFrameBytes / 4;
    const bool continues_burst = is_small && Clock::now() - last_send_end < kMaxGap;
    burst_length = continues_burst ? std::min(burst_length + 1, kMinLength) : 0;
  }
  BurstScope(const BurstScope&) = delete;
  BurstScope& operator=(const BurstScope&) = delete;
  ~BurstScope() {
    if (is_application_thread_) last_send_end = Clock::now();
  }

  [[nodiscard]] static bool is_in_burst() { return burst_length == kMinLength; }

 private:
  static constexpr Duration kMaxGap = std::chrono::microseconds(3);
  static constexpr int kMinLength = 8;
  static inline thread_local TimePoint last_send_end;
  static inline thread_local int burst_length = 0;

  bool is_application_thread_;
};

}  // namespace

SendResult PeerLink::send_message(SessionHandle& session, const Message& message,
                                  std::optional<TimePoint> deadline) {
  const BurstScope burst_scope(message.payload.size());
  const MutexLock lock(mutex_);
  while (!is_shutting_down_) {
    const SendResult result = peer_.send_in_order(session, message);
    if (BurstScope::is_in_burst() && active_ != nullptr && !is_transmit_queued_ && peer_.has_output())
      set_polling_write(*active_, true);
    // A refusal frees no space. If it woke the other waiters, two of them would wake each other in a busy
    // loop.
    const bool is_refused = !result && result.error() == ErrorCode::would_block;
    finish_update(/*wakes_waiters=*/!is_refused);
    if (!is_refused || !deadline) return result;
    const auto is_writable = [&] { return session.has_writable_event || session.reset_reason; };
    if (!wait_for_change(is_writable, *deadline)) return tl::unexpected(ErrorCode::timed_out);
  }
  return tl::unexpected(ErrorCode::shutting_down);
}

bool PeerLink::handle_socket_event(LinkConnection& connection, std::uint32_t events, TimePoint now) {
  const MutexLock lock(mutex_);
  if (connection.is_closed) return false;
  if ((events & ~std::uint32_t{EPOLLOUT}) != 0) receive_frames(connection, now);
  if ((events & EPOLLOUT) != 0 && !connection.is_closed) {
    wait_for_running_send();
    if (connection.connection->has_unsent_bytes()) connection.connection->send_unsent_bytes();
    set_polling_write(connection, connection.connection->has_unsent_bytes());
  }
  queue_transmit(loop_);
  queue_events();
  return (events & EPOLLOUT) != 0 || connection.is_receiving_bulk ||
         connection.connection->has_partial_record();
}

void PeerLink::handle_tick(TimePoint now, Duration dispatch_stall) {
  {
    const MutexLock lock(mutex_);
    if (active_ != nullptr && peer_.is_keepalive_expected(now)) receive_frames(*active_, now);
    peer_.handle_tick(now, dispatch_stall);
    if (peer_.has_output()) transmit_frames();
    set_deadline(peer_.get_next_deadline());
    queue_events();
    if (!peer_.is_removable() || is_dispatch_queued_) return;
  }
  runtime_->remove_link(shared_from_this());
}

void PeerLink::handle_local_pause(Duration duration, TimePoint now) {
  const MutexLock lock(mutex_);
  peer_.handle_local_pause(duration, now);
}

Transmitter::Outcome PeerLink::transmit_queued(bool is_io_thread) {
  const MutexLock lock(mutex_);
  Outcome outcome;
  if (active_ != nullptr && !active_->connection->has_unsent_bytes() && peer_.has_output())
    outcome.sent_bytes =
        send_without_lock(*active_->connection, is_io_thread ? kMaxRecordsPerSend : kLoopRecordsPerSend);
  // Another thread may have replaced the connection or added output during the send.
  if (active_ != nullptr) {
    const bool is_socket_full = active_->connection->has_unsent_bytes();
    const bool has_output = peer_.has_output();
    outcome.should_requeue = is_io_thread && has_output && !is_socket_full;
    // The loop's own thread continues after its next poll, so a bulk transfer alternates with other work.
    set_polling_write(*active_, is_socket_full || (has_output && !is_io_thread));
  }
  is_transmit_queued_ = outcome.should_requeue;
  queue_events();
  return outcome;
}

// The analysis cannot follow a mutex that a callback releases.
std::size_t PeerLink::send_without_lock(transport::Connection& connection,
                                        std::size_t max_record_count) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  is_sending_ = true;
  send_mutex_.lock();
  ++socket_write_count_;
  const std::size_t sent_bytes =
      connection.send_records([&](wire::FrameWriter& writer) ABSL_NO_THREAD_SAFETY_ANALYSIS {
        peer_.write_frames(writer, Clock::now());
        if (--max_record_count > 0 && peer_.has_output()) return true;
        mutex_.unlock();
        return false;
      });
  send_mutex_.unlock();
  mutex_.lock();
  is_sending_ = false;
  return sent_bytes;
}

// No other send can start before the caller releases mutex_.
void PeerLink::wait_for_running_send() {
  if (!is_sending_) return;
  const MutexLock send_lock(send_mutex_);
}

void PeerLink::finish_update(bool wakes_waiters) {
  EventLoop* calling_loop = EventLoop::get_current();
  if (calling_loop != nullptr && calling_loop->can_defer_transmit(loop_)) {
    queue_transmit(*calling_loop);
  } else if (active_ != nullptr && !active_->is_polling_write) {
    transmit_frames();  // While the socket is polled for writing, the loop continues the stream.
  }
  queue_events(wakes_waiters);
}

void PeerLink::queue_transmit(EventLoop& calling_loop) {
  if (is_transmit_queued_ || !peer_.has_output()) return;
  is_transmit_queued_ = true;
  calling_loop.queue_transmit(shared_from_this());
}

void PeerLink::transmit_frames() {
  if (active_ != nullptr && !is_sending_) set_polling_write(*active_, !write_records(*active_));
}

// Sends before the session or the connection closes, after which no other thread would.
void PeerLink::flush_frames() {
  wait_for_running_send();
  if (active_ != nullptr) set_polling_write(*active_, !write_records(*active_));
}

// Sends a bounded amount with mutex_ held. Returns false if output remains.
bool PeerLink::write_records(LinkConnection& connection) {
  constexpr std::size_t kMaxBytesPerCall = 8 * wire::kMaxRecordFrameBytes;
  std::size_t sent_bytes = 0;
  while (!connection.connection->has_unsent_bytes()) {
    if (!peer_.has_output()) return true;
    if (sent_bytes >= kMaxBytesPerCall) break;
    ++socket_write_count_;
    sent_bytes += connection.connection->send_records([&](wire::FrameWriter& writer) {
      mutex_.assume_locked();
      peer_.write_frames(writer, Clock::now());
      return peer_.has_output();
    });
  }
  return false;
}

void PeerLink::set_polling_write(LinkConnection& connection, bool is_polling) {
  if (std::exchange(connection.is_polling_write, is_polling) == is_polling) return;
  loop_.get_poller().modify_descriptor(connection.connection->get_socket(),
                                       is_polling ? EPOLLIN | EPOLLOUT : EPOLLIN, &connection);
}

void PeerLink::send_frames(session::ConnectionId id, wire::Bytes frames) {
  LinkConnection& connection = *find_connection(id);
  wait_for_running_send();
  ++socket_write_count_;
  connection.connection->send_record([&](wire::FrameWriter& writer) { writer.write_bytes(frames); });
  if (connection.connection->has_unsent_bytes()) set_polling_write(connection, true);
}

}  // namespace seqlink::detail
