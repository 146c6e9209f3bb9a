#include "messenger/peer_link.h"

#include <algorithm>

#include "common/log.h"
#include "messenger/runtime.h"
#include "seqlink/send_batch.h"
#include "transport/socket.h"
#include "transport/tcp_sampler.h"

namespace seqlink::detail {
PeerLink::PeerLink(std::shared_ptr<Runtime> runtime, Shard& shard, std::string peer_name,
                   session::Identity identity)
    : runtime_(std::move(runtime)),
      shard_(shard),
      peer_(shard.get_peer_settings(), *this, std::move(peer_name), identity, draw_random_number()) {}

Expected<void, ErrorCode> PeerLink::retry_until_writable(
    SessionHandle& session, TimePoint deadline,
    const std::function<Expected<void, ErrorCode>(session::Peer&)>& attempt) {
  const PeerLock lock(mutex_);
  while (!is_shutting_down_) {
    const Expected<void, ErrorCode> result = attempt(peer_);
    const bool is_refused = !result && result.error() == ErrorCode::would_block;
    is_refused ? finish_refusal() : finish_update();
    if (!is_refused) return result;
    const auto is_writable = [&] { return session.has_writable_event || session.reset_reason; };
    if (!wait_for_change(is_writable, deadline)) return tl::unexpected(ErrorCode::timed_out);
  }
  return tl::unexpected(ErrorCode::shutting_down);
}

tl::expected<void, ErrorCode> PeerLink::flush_session(SessionHandle& session,
                                                      const session::FlushTarget* target,
                                                      TimePoint deadline) {
  const PeerLock lock(mutex_);
  const auto wait_for = [&](const auto& is_done) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (!session.reset_reason) session::Peer::request_confirmation(session);
    peer_.update_dial();
    finish_update();
    const auto is_finished = [&] { return is_done() || session.reset_reason; };
    while (!is_finished() && !is_shutting_down_ && wait_for_change(is_finished, deadline)) {
    }
    return is_done();
  };
  const auto is_accepted = [&] { return !session.has_deferred_message(target->last_ticket); };
  const auto is_confirmed = [&] {
    for (Channel channel = 0; channel < kChannelCount; ++channel) {
      if (session.get_confirmed(channel) < target->sequences[channel]) return false;
    }
    return true;
  };
  if (target != nullptr && (is_accepted() || wait_for(is_accepted)) && wait_for(is_confirmed)) return {};
  if (is_shutting_down_) return tl::unexpected(ErrorCode::shutting_down);
  return tl::unexpected(session.reset_reason ? session.get_reset_error() : ErrorCode::timed_out);
}

void PeerLink::close_session(SessionHandle& session) {
  update_peer([&](session::Peer& peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    flush_frames();  // A handler's earlier sends precede its close.
    peer.close_session(session, ResetReason::local_close, Clock::now());
  });
}

std::optional<SessionStatus> PeerLink::get_status(const SessionHandle* session,
                                                  bool include_round_trip_time) const {
  const PeerLock lock(mutex_);
  return make_status(session != nullptr ? session : peer_.get_current_session(), include_round_trip_time);
}

std::optional<SessionStatus> PeerLink::sample_status(bool include_round_trip_time) {
  const PeerLock lock(mutex_);
  is_status_sampled_.store(true, std::memory_order_relaxed);
  update_idle_input_time();
  // The next sample must not keep the kernel's values.
  if (include_round_trip_time) idle_input_time_.store(kNotIdle, std::memory_order_relaxed);
  return make_status(peer_.get_current_session(), include_round_trip_time);
}

std::optional<SessionStatus> PeerLink::make_status(const session::SessionState* session,
                                                   bool include_round_trip_time) const {
  if (session == nullptr) return std::nullopt;
  SessionStatus status = peer_.get_status(*session, shard_.get_last_tick_time());
  status.peer_address = address_;
  if (active_ != nullptr && include_round_trip_time) {
    const int socket = active_->connection.get_socket();
    const TcpSample sample = transport::sample_tcp(socket);
    status.round_trip_time = sample.round_trip_time;
    status.transferred_bytes = sample.acked_bytes + sample.received_bytes;
    status.received_bytes = sample.received_bytes;
    status.remote_ip = transport::get_remote_address(socket).value_or(Address{}).ip;
  }
  return status;
}

void PeerLink::add_metrics(MessengerMetrics& metrics) const {
  const PeerLock lock(mutex_);
  peer_.add_metrics(metrics);
  metrics.socket_writes += socket_write_count_;
  metrics.handshakes_during_handler_stall += stalled_handshake_count_;
}

void PeerLink::begin_shutdown() {
  update_peer([&](session::Peer&) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    is_shutting_down_ = true;
    mutex_.get_submissions().close_channels();
  });
}

void PeerLink::receive_frames(LinkConnection& connection) {
  // Read after the socket. A call's deadline counts from it, and the process can pause before the read.
  std::optional<TimePoint> received_at;
  const auto get_receive_time = [&] {
    return received_at ? *received_at : received_at.emplace(Clock::now());
  };
  const std::size_t partial_bytes = connection.connection.get_partial_record_size();
  std::size_t received_bytes = 0;
  thread_local transport::ReadSizePolicy read_size_policy;
  const auto predict_placement = [&] {
    mutex_.assume_locked();
    return peer_.predict_placement(connection.id);
  };
  const bool continues_message = !predict_placement().unfilled_bytes.empty();
  const Result<void> result = connection.connection.receive_records(
      wire::kMaxRecordFrameBytes,
      continues_message ? read_size_policy.choose_bulk_read_size() : transport::ReadSize::two_records,
      predict_placement, [&](const transport::OpenedRecord& record) {
        mutex_.assume_locked();
        received_bytes += record.frames.size() + record.placed_fragment.size();
        peer_.handle_frames(connection.id, record.frames, get_receive_time(), record.placed_fragment);
        exchange_listen_ports(connection);
        return !connection.is_closed;
      });
  if (!continues_message && !is_dispatch_queued_ && needs_regular_turn())
    read_size_policy.record_small_message();
  connection.is_receiving_bulk = received_bytes > wire::kMaxRecordFrameBytes;
  if (result) {
    // After a corrupted record size, the peer's keepalives also extend that record, and must not hide it.
    constexpr std::size_t kMinProgressBytes = 1024;
    const std::size_t size = connection.connection.get_partial_record_size();
    if (received_at ? size > 0 : size / kMinProgressBytes > partial_bytes / kMinProgressBytes)
      peer_.handle_partial_record(connection.id, get_receive_time());
    return;
  }
  if (result.error().code == ErrorCode::protocol_error)
    runtime_->report_protocol_error(get_name(), result.error());
  peer_.handle_connection_error(connection.id, result.error(), get_receive_time());
}

std::optional<session::Event> PeerLink::take_event(Turn turn, bool is_turn_over, bool& needs_backlog_turn) {
  const PeerLock lock(mutex_);
  if (is_turn_over || !(turn == Turn::regular ? needs_regular_turn() : has_event())) {
    if (turn == Turn::regular) {
      is_dispatch_queued_ = false;
    } else {
      backlog_channels_ = 0;
    }
    if (const std::uint8_t channels = is_turn_over ? get_dispatchable_channels() : 0; channels != 0) {
      needs_backlog_turn = std::exchange(backlog_channels_, channels) == 0;
      update_tenant_share();
    }
    queue_transmit(shard_);  // A DispatchReport is due even if no handler has confirmed or sent anything.
    queue_events();
    return std::nullopt;
  }
  session::Event event = peer_.take_event();
  // A refusal wakes no waiter, so one may not have seen this event yet.
  if (event.kind == session::Event::Kind::writable) waiter_condition_.notify_all();
  return event;
}

std::uint8_t PeerLink::get_dispatchable_channels() const {
  const session::SessionState* session = peer_.get_current_session();
  unsigned channels = 0;
  if (session == nullptr) return 0;
  for (const session::ChannelState& channel : session->channels)
    channels |= session::can_dispatch(channel) ? 1U << channel.index : 0U;
  return static_cast<std::uint8_t>(channels);
}

// The events of a session that has ended still count for its tenant.
void PeerLink::update_tenant_share() {
  const session::SessionState* session = peer_.get_current_session();
  const flow::Tenant* tenant = session != nullptr ? session->channels.get_tenant() : nullptr;
  if (tenant == nullptr) return;
  tenant_.store(tenant, std::memory_order_relaxed);
  tenant_weight_.store(tenant->weight.load(std::memory_order_relaxed), std::memory_order_relaxed);
}

void PeerLink::set_deadline(TimePoint deadline) {
  if (std::exchange(deadline_, deadline) == deadline) return;
  shard_.get_link_table().set_deadline(this, table_index_hint_, deadline);
  if (shard_.is_skipping_ticks()) shard_.wake_for_deadline(deadline);
}

void PeerLink::queue_events(bool wakes_waiters) {
  if (idle_input_time_.load(std::memory_order_relaxed) != kNotIdle) update_idle_input_time();
  // A queued transmit ends with another call.
  if (deadline_ != TimePoint::min() && !is_transmit_queued_)
    set_deadline(
        std::min(shard_.is_skipping_ticks() ? TimePoint::max() : deadline_, peer_.get_next_deadline()));
  if (const auto time = peer_.take_wakeup_time()) shard_.schedule_wakeup(shared_from_this(), *time);
  if (peer_.has_ended_holds()) [[unlikely]]
    shard_.queue_ended_holds(peer_.take_ended_holds());
  if (!is_dispatch_queued_ && needs_regular_turn()) {
    update_tenant_share();
    shard_.queue_dispatch(shared_from_this());
    is_dispatch_queued_ = true;
  }
  if (!wakes_waiters || wakeup_conditions_.empty()) return;
  if (is_shutting_down_ ||
      std::ranges::any_of(wakeup_conditions_, [](const auto* condition) { return (*condition)(); }))
    waiter_condition_.notify_all();
}

bool PeerLink::wait_for_change(const std::function<bool()>& condition, TimePoint deadline) {
  // The change may depend on the output of this thread's batch.
  if (SendBatch* batch = SendBatch::get_current(); batch != nullptr && !batch->links_.empty()) {
    mutex_.unlock();
    batch->write_output();
    mutex_.lock();
    return true;
  }
  wakeup_conditions_.push_back(&condition);
  const std::cv_status status = mutex_.wait_until(waiter_condition_, deadline);
  std::erase(wakeup_conditions_, &condition);
  return status != std::cv_status::timeout;
}

std::shared_ptr<session::SessionState> PeerLink::create_session() {
  static std::atomic<std::uint64_t> last_session_id = 0;
  auto session = std::make_shared<SessionHandle>();
  session->link = shared_from_this();
  session->id = ++last_session_id;
  session->channels.set_shard_index(shard_.get_index());
  return session;
}

// The caller holds the mutex of any link, so the polling thread takes this link's later.
void PeerLink::schedule_wakeup() { shard_.queue_wakeup(shared_from_this()); }

}  // namespace seqlink::detail
