// A link's output, and the socket events and deadlines that drive it.
#include <algorithm>

#include "messenger/peer_link.h"
#include "messenger/runtime.h"
#include "seqlink/send_batch.h"

namespace seqlink::detail {
namespace {

// A loop's own thread serves no other link during a send, so its sends are shorter than an I/O thread's.
constexpr std::size_t kLoopRecordsPerSend = 2;
constexpr std::size_t kMaxRecordsPerSend = transport::Connection::kMaxRecordsPerSend;
static_assert(kLoopRecordsPerSend <= kMaxRecordsPerSend);

}  // namespace

SendResult PeerLink::send_message(SessionHandle& session, const Message& message,
                                  std::optional<TimePoint> deadline, session::Retry retry) {
  runtime_->get_release_owner().mark_message(message);
  SequenceNumber sequence;
  if (try_submit(session, &message,
                 [&](SubmissionQueue& queue) { sequence = queue.submit_message(message); }))
    return sequence;
  const PeerLock lock(mutex_);
  while (!is_shutting_down_) {
    const SendResult result = peer_.send_message(session, message, retry);
    const bool is_refused = !result && result.error() == ErrorCode::would_block;
    is_refused ? finish_refusal() : finish_update();
    if (!is_refused || !deadline) return result;
    const auto is_writable = [&] { return session.has_writable_event || session.reset_reason; };
    if (!wait_for_change(is_writable, *deadline)) return tl::unexpected(ErrorCode::timed_out);
  }
  return tl::unexpected(ErrorCode::shutting_down);
}

void PeerLink::open_submissions(SessionHandle& session, Channel channel) {
  if (channel < kChannelCount && !session.reset_reason && !is_shutting_down_)
    mutex_.get_submissions().open_channel(session, channel);
}

bool PeerLink::handle_socket_event(LinkConnection& connection, std::uint32_t events) {
  const PeerLock lock(mutex_);
  connection.is_receiving_bulk = false;
  if (connection.is_closed) return false;
  if ((events & ~std::uint32_t{EPOLLOUT}) != 0) receive_frames(connection);
  if ((events & EPOLLOUT) != 0 && !connection.is_closed) {
    wait_for_running_send();
    if (connection.connection.has_unsent_bytes()) connection.connection.send_unsent_bytes();
    set_polling_write(connection, connection.connection.has_unsent_bytes());
  }
  queue_transmit(shard_);
  queue_events();
  return (events & EPOLLOUT) != 0 || connection.is_receiving_bulk ||
         connection.connection.get_partial_record_size() > 0;
}

void PeerLink::handle_tick(TimePoint now, Duration dispatch_stall) {
  {
    const PeerLock lock(mutex_);
    mutex_.get_submissions().close_channels();  // So that an idle session reserves no memory.
    if (active_ != nullptr && peer_.is_keepalive_expected(now)) receive_frames(*active_);
    peer_.handle_tick(now, dispatch_stall);
    write_records(Writer::loop);
    set_deadline(peer_.get_next_deadline());
    queue_events();
    if (!peer_.is_removable() || is_dispatch_queued_ || backlog_channels_ != 0) return;
  }
  runtime_->remove_link(shared_from_this());
}

void PeerLink::handle_local_pause(Duration duration, TimePoint now) {
  const PeerLock lock(mutex_);
  peer_.handle_local_pause(duration, now);
}

void PeerLink::handle_wakeup(TimePoint now) {
  const PeerLock lock(mutex_);
  if (active_ != nullptr && peer_.is_probe_timer_expired()) receive_frames(*active_);
  peer_.handle_wakeup(now);
  queue_transmit(shard_);
  queue_events();
}

Transmitter::Outcome PeerLink::transmit_queued(bool is_io_thread) {
  const PeerLock lock(mutex_);
  const Outcome outcome = write_records(is_io_thread ? Writer::io_thread : Writer::loop);
  is_transmit_queued_ = false;  // So that a link that never leaves the queue still updates its deadline.
  queue_events();
  is_transmit_queued_ = outcome.should_requeue;
  return outcome;
}

Transmitter::Outcome PeerLink::ForeignTransmitter::transmit_queued(bool is_io_thread) {
  const PeerLock lock(link.mutex_);
  const Outcome outcome = link.write_records(is_io_thread ? Writer::io_thread : Writer::loop);
  queuing_shard = nullptr;
  link.queue_events();
  return outcome;
}

// The only function that writes a session's frames. The analysis cannot follow a mutex that a callback
// releases.
Transmitter::Outcome PeerLink::write_records(Writer writer) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  const bool keeps_mutex = writer == Writer::closing_caller;
  if (active_ == nullptr || (is_sending_ && !keeps_mutex)) return {};
  Outcome outcome;
  // A send that takes all output leaves the rest of record_count to what other threads add during it. They
  // have found is_sending_ set, and a handler can keep the loop from continuing for them.
  std::size_t record_count = writer == Writer::loop ? kLoopRecordsPerSend : kMaxRecordsPerSend;
  while (record_count > 0 && peer_.has_output() && !active_->connection.has_unsent_bytes()) {
    const bool was_sending = std::exchange(is_sending_, true);
    send_mutex_.lock();
    ++socket_write_count_;
    transport::Connection& connection = active_->connection;
    const session::ConnectionId id = active_->id;
    const std::uint64_t offset = connection.get_written_bytes();
    const auto write_record = [&](wire::FrameWriter& frames) ABSL_NO_THREAD_SAFETY_ANALYSIS {
      peer_.write_frames(frames, Clock::now());
      if (--record_count > 0 && peer_.has_output()) return true;
      if (!keeps_mutex) mutex_.unlock();
      return false;
    };
    outcome.sent_bytes += connection.send_records(write_record);
    const std::uint64_t end_offset = connection.get_written_bytes();
    send_mutex_.unlock();
    if (!keeps_mutex) mutex_.lock();
    is_sending_ = was_sending;
    peer_.record_write(id, {offset, end_offset}, Clock::now());
    if (active_ == nullptr) return outcome;  // Another thread has closed the connection during the send.
    if (writer == Writer::io_thread) break;  // It requeues the link, which collects more output meanwhile.
  }
  const bool has_output = peer_.has_output();
  if (!has_output && outcome.sent_bytes == 0) return outcome;
  const bool is_socket_full = active_->connection.has_unsent_bytes();
  outcome.should_requeue = writer == Writer::io_thread && has_output && !is_socket_full;
  // Otherwise the loop continues after its next poll, so a bulk transfer alternates with other work.
  set_polling_write(*active_, is_socket_full || (has_output && !outcome.should_requeue));
  return outcome;
}

// No other send can start before the caller releases mutex_.
void PeerLink::wait_for_running_send() {
  if (!is_sending_) return;
  const MutexLock send_lock(send_mutex_);
}

void PeerLink::finish_update() {
  Shard* caller = Shard::get_current();
  if (Shard* transmitter = caller != nullptr ? caller->choose_transmitter(shard_) : nullptr) {
    queue_transmit(*transmitter);
  } else if (active_ != nullptr && !active_->is_polling_write && peer_.has_output()) {
    // While the socket is polled for writing, the shard continues the stream.
    if (SendBatch* batch = SendBatch::get_current()) {
      if (std::exchange(batch_id_, batch->id_) != batch->id_) batch->add_link(shared_from_this());
    } else if (burst_detector_.record_send(Clock::now())) {
      queue_transmit(shard_);
    } else {
      queue_events();  // The dispatch thread must not wait for this send.
      write_records(Writer::caller);
    }
  }
  queue_events();
}

void PeerLink::transmit_batch() {
  const PeerLock lock(mutex_);
  write_records(Writer::caller);
  queue_events();
}

// A refusal frees no space. If it woke the other waiters, two of them would wake each other in a busy loop.
void PeerLink::finish_refusal() {
  queue_transmit(shard_);
  queue_events(/*wakes_waiters=*/false);
}

void PeerLink::queue_transmit(Shard& shard) {
  if (&shard == &shard_) {
    if (is_transmit_queued_ || !peer_.has_output()) return;
    is_transmit_queued_ = true;
    shard.queue_transmit(shared_from_this());
  } else if (foreign_transmitter_.queuing_shard != &shard && peer_.has_output()) {
    foreign_transmitter_.queuing_shard = &shard;
    shard.queue_transmit({shared_from_this(), &foreign_transmitter_});
  }
}

// Sends before the session or the connection closes, after which no other thread would.
void PeerLink::flush_frames() {
  wait_for_running_send();
  for (int send_count = 0; send_count < 2; ++send_count) write_records(Writer::closing_caller);
}

void PeerLink::set_polling_write(LinkConnection& connection, bool is_polling) {
  if (std::exchange(connection.is_polling_write, is_polling) == is_polling) return;
  shard_.get_poller().modify_descriptor(connection.connection.get_socket(),
                                        is_polling ? EPOLLIN | EPOLLOUT : EPOLLIN, &connection);
}

void PeerLink::send_frames(session::ConnectionId id, wire::Bytes frames) {
  LinkConnection& connection = *find_connection(id);
  wait_for_running_send();
  ++socket_write_count_;
  connection.connection.send_record([&](wire::FrameWriter& writer) { writer.write_bytes(frames); });
  if (connection.connection.has_unsent_bytes()) set_polling_write(connection, true);
}

}  // namespace seqlink::detail
