#include "session/liveness_tracker.h"

#include <algorithm>

namespace seqlink::session {
namespace {

constexpr int kMinTicksPerConnectionTimeout = 12;
constexpr int kKeepalivesPerConnectionTimeout = 3;
// An idle connection that dies silently is dialed again after 7.5 s, so P3's 10 s hold for it too.
constexpr int kKeepaliveIntervalsPerIdleInterval = 3;
// With a shorter session_timeout, an idle interval would be a large part of the time until a reset.
constexpr int kMinIdleIntervalsPerSessionTimeout = 16;

// The silence that a side tolerates. The other side sends keepalives at its ticks, which follow its own
// timeout.
Duration get_effective_timeout(Duration own_timeout, Duration other_timeout) {
  return std::max(own_timeout, std::min(other_timeout, kMinTicksPerConnectionTimeout * kMaxTickInterval));
}

}  // namespace

Duration get_tick_interval(const PeerSettings& settings) {
  return std::min({kMaxTickInterval, settings.connection_timeout / kMinTicksPerConnectionTimeout,
                   settings.handshake_timeout / 4, settings.session_timeout / 4});
}

bool allows_idle_client(const PeerSettings& settings) {
  return settings.is_client || get_peer_role(settings.local_name) != PeerRole::monitor;
}

void LivenessTracker::start_session(bool keeps_probe, TimePoint now) {
  last_heard_at_ = waiting_since_ = last_tick_at_ = now;
  silence_ = peer_dispatch_stall_ = {};
  is_silent_ = false;
  if (keeps_probe) return;
  clear_probe();
  // The backlog of an outage has ended with its session. Otherwise the first messages to a restarted peer
  // would be limited like a replay.
  long_outage_at_ = TimePoint::min();
}

void LivenessTracker::set_peer_parameters(const wire::Parameters& parameters) {
  const Duration timeout = parameters.connection_timeout;
  may_send_short_ack_ = wire::has_frame_type<wire::ShortAck>(parameters.frame_types);
  connection_timeout_ = get_effective_timeout(context_.settings.connection_timeout, timeout);
  const Duration peer_timeout = get_effective_timeout(timeout, context_.settings.connection_timeout);
  keepalive_interval_ = std::min(connection_timeout_, peer_timeout) / kKeepalivesPerConnectionTimeout;
  const bool has_client = context_.settings.is_client || context_.is_peer_client;
  const bool may_idle =
      !has_client || (parameters.allows_idle_client && allows_idle_client(context_.settings));
  path_.set_parameters(connection_timeout_, parameters.max_ack_delay,
                       /*checks_all_writes=*/may_idle && context_.settings.is_client);
  idle_interval_ = keepalive_interval_ * (may_idle ? kKeepaliveIntervalsPerIdleInterval : 1);
  spread_interval_ = keepalive_interval_ +
                     (idle_interval_ - keepalive_interval_) / 256 * static_cast<int>(context_.random() % 256);
  update_observation();
}

void LivenessTracker::start_streaming(TimePoint now) {
  condition_.is_connected = true;
  connection_.last_written_at = now;
  connection_.inherited_stall = context_.session->get_transmit_stall(now);
  // The messages of a first flight did not pass write_frames, which would have started the wait.
  if (is_waiting_for_peer()) waiting_since_ = std::min(waiting_since_, now);
  silence_ = {};
  is_silent_ = false;
  clear_probe();
}

void LivenessTracker::end_connection() {
  connection_ = {};
  condition_.is_connected = false;
  peer_probe_.end_connection();
}

Result<void> LivenessTracker::handle_pong(const wire::Pong& pong) {
  if (pong.identifier > wire::to_clock_ns(last_ping_at_))
    return wire::make_protocol_error("PONG {} answers no PING", pong.identifier);
  // No later Pong would update what the answer to a PeerProbe says about the peer's channels.
  if (connection_.awaited_pong == 0) return {};
  if (pong.identifier >= connection_.awaited_pong) connection_.awaited_pong = 0;
  condition_.ready_channels = pong.ready_channels;
  condition_.has_recent_pong = true;
  clear_probe();  // The Peer acts on a Pong at once, before record_probe_answer counts its record.
  return {};
}

void LivenessTracker::write_frames(wire::FrameWriter& writer, TimePoint now) {
  connection_.last_written_at = now;
  connection_.is_spreading = connection_.keepalive == Keepalive::due_in_burst;
  if (waiting_since_ > now && is_waiting_for_peer()) waiting_since_ = now;
  if (std::exchange(connection_.is_observing, needs_observation_) != needs_observation_)
    writer.write_frame(wire::Observe{static_cast<std::uint8_t>(needs_observation_)});
  if (connection_.keepalive != Keepalive::none) write_keepalive(writer);
  if (connection_.is_ping_pending || peer_probe_.has_unwritten_ping()) {
    last_ping_at_ = std::max(now, last_ping_at_ + Duration(1));
    const wire::Ping ping{wire::to_clock_ns(last_ping_at_)};
    writer.write_frame(ping);
    if (std::exchange(connection_.is_ping_pending, false)) connection_.awaited_pong = ping.identifier;
    peer_probe_.record_ping_write();
    path_.expect_answer();
  }
  if (connection_.unanswered_ping) {
    writer.write_frame(wire::Pong{std::exchange(connection_.unanswered_ping, std::nullopt)->identifier,
                                  get_ready_channels(), wire::to_clock_ns(now)});
  }
}

void LivenessTracker::write_keepalive(wire::FrameWriter& writer) {
  // No tick may precede the next message. If that reports the changes, an Idle can follow it.
  connection_.keepalive = connection_.keepalive >= Keepalive::due ? Keepalive::piggybacked : Keepalive::none;
  const wire::Keepalive keepalive = make_keepalive();
  if (std::exchange(connection_.sent_keepalive, keepalive) != keepalive) {
    writer.write_frame(keepalive);
  } else if (writer.get_written_bytes().empty()) {
    writer.write_frame(wire::Idle{});
  }
}

wire::Keepalive LivenessTracker::make_keepalive() const {
  return {static_cast<std::uint32_t>(dispatch_stall_ / std::chrono::milliseconds(1)),
          context_.settings.inbox_budget->get_standing_credit(), context_.session->received_fragment_count};
}

bool LivenessTracker::try_write_silent_keepalive(wire::FrameWriter& writer) {
  if (!connection_.sent_keepalive) return false;
  const ChannelState* unacked_channel = nullptr;
  for (const ChannelState& channel : std::as_const(context_.session->channels)) {
    if (!channel.receiver.can_postpone_ack() || channel.sender.has_unwritten_message() ||
        channel.sender.has_request() || channel.sender.has_credit_return())
      return false;
    if (channel.receiver.has_waiting_sender() && std::exchange(unacked_channel, &channel) != nullptr)
      return false;
  }
  if (unacked_channel == nullptr) return make_keepalive() == connection_.sent_keepalive;
  // A ShortAck implies the fragment count, because it confirms all that has arrived.
  wire::Keepalive implied_keepalive = *connection_.sent_keepalive;
  implied_keepalive.fragment_count = context_.session->received_fragment_count;
  if (!has_final_ack() || make_keepalive() != implied_keepalive) return false;
  connection_.sent_keepalive = implied_keepalive;
  context_.use_channel(*context_.session, unacked_channel->index).receiver.write_short_ack(writer);
  return true;
}

std::uint8_t LivenessTracker::get_ready_channels() const {
  std::uint8_t ready_channels = 0;
  for (Channel index = 0; index < kChannelCount && dispatch_stall_ < flow::kStallTimeout; ++index) {
    if (!context_.session->is_paused(index)) ready_channels |= 1U << index;
  }
  return ready_channels;
}

void LivenessTracker::start_probing() {
  if (is_streaming() && !condition_.has_recent_pong && !std::exchange(has_first_ping_, true))
    connection_.is_ping_pending = true;
}

void LivenessTracker::continue_probing(Duration interval, TimePoint now) {
  if (now - probed_at_ < interval) return;
  probed_at_ = now;
  has_probe_ = true;
  if (is_streaming()) connection_.is_ping_pending = true;
}

void LivenessTracker::stop_probing() {
  condition_.ready_channels = flow::PeerCondition::kAllChannels;  // No Pong would report a change.
  condition_.has_recent_pong = has_first_ping_ = false;
}

void LivenessTracker::advance_probe(Duration elapsed) {
  if (has_probe_) condition_.unanswered_time += elapsed;
  has_probe_ |= !is_streaming();
}

TimePoint LivenessTracker::get_next_deadline() const {
  if (!is_streaming() || is_silent_ || dispatch_stall_ > Duration::zero()) return kNextTick;
  return std::min({get_keepalive_send_time(), get_keepalive_read_time(), path_.get_next_deadline()});
}

Duration LivenessTracker::handle_tick(TimePoint now) {
  const Duration elapsed = std::max(Duration::zero(), now - std::exchange(last_tick_at_, now));
  update_silence(now);
  update_send_progress(now);
  count_congestion_refusals(now);
  if (is_silent_) record_outage(now);
  return elapsed;
}

Result<void> LivenessTracker::check_connection(TimePoint now) {
  if (get_connection_stall() >= connection_timeout_)
    return make_error(ErrorCode::timed_out, "connection_timeout expired");
  if (update_data_stall(now) >= connection_timeout_ && !is_silent_) {
    // The peer is in a record that does not end: its size is corrupted, or a proxy hides a slow link.
    record_outage(now);
    return make_error(ErrorCode::timed_out, "the peer received no data for connection_timeout");
  }
  return {};
}

void LivenessTracker::handle_local_pause(Duration duration, TimePoint now) {
  if (duration >= connection_timeout_ / 2) record_outage(now);
  const bool has_probe = probe_started_at_ > last_heard_at_;
  if (has_probe) exclude_pause(probe_started_at_, duration, now);
  if (waiting_since_ != TimePoint::max()) exclude_pause(waiting_since_, duration, now);
  exclude_pause(last_heard_at_, duration, now);
  exclude_pause(last_tick_at_, duration, now);
  path_.handle_local_pause(duration, now);
}

void LivenessTracker::add_status(TimePoint now, SessionStatus& status) const {
  status.is_closely_observed = is_closely_observed_;
  status.congestion_refusal_count = congestion_refusal_count_;
  status.silence = std::max(Duration::zero(), now - last_heard_at_);
  if (probe_started_at_ > last_heard_at_)
    status.unanswered_probe_age = std::max(Duration::zero(), now - probe_started_at_);
  status.peer_dispatch_stall = peer_dispatch_stall_;
}

void LivenessTracker::update_observation() {
  needs_observation_ = idle_interval_ > keepalive_interval_ &&
                       (is_closely_observed_ || context_.settings.session_timeout <
                                                    kMinIdleIntervalsPerSessionTimeout * idle_interval_);
}

bool LivenessTracker::is_waiting_for_peer() const {
  return !is_streaming() || needs_observation_ || connection_.has_partial_record ||
         context_.session->channels.has_channel([](const ChannelState& channel) {
           return channel.sender.get_confirmed() < channel.sender.get_last_accepted() ||
                  channel.sender.has_refusal() || channel.receiver.needs_tick();
         });
}

inline bool LivenessTracker::is_peer_waiting() const {
  if (connection_.is_observed_by_peer || connection_.has_partial_record ||
      idle_interval_ == keepalive_interval_)
    return true;
  if (connection_.sent_keepalive && connection_.sent_keepalive->dispatch_stall_ms != 0) return true;
  return context_.session->channels.has_channel([](const ChannelState& channel) {
    return channel.receiver.has_waiting_sender() || channel.sender.has_credit_return();
  });
}

bool LivenessTracker::has_final_ack() const {
  if (last_heard_at_ - connection_.last_written_at > tick_interval_ / 2) return false;
  return context_.session->channels.has_channel([](const ChannelState& channel) {
    return channel.receiver.has_waiting_sender() && channel.receiver.get_oldest_held().value == 0 &&
           !channel.receiver.has_partial_message() && !channel.receiver.has_credit_request();
  });
}

TimePoint LivenessTracker::get_keepalive_send_time() const {
  // One tick early, so that it has arrived before the peer's tick looks for it and samples TCP's counters.
  if (has_final_ack())
    return connection_.last_written_at + get_keepalive_delay(keepalive_interval_) - tick_interval_;
  const Duration idle_interval = connection_.is_spreading ? spread_interval_ : idle_interval_;
  return connection_.last_written_at +
         get_keepalive_delay(is_peer_waiting() ? keepalive_interval_ : idle_interval);
}

// Only a tick ends waiting_since_, so the wait may have been answered since.
bool LivenessTracker::is_keepalive_expected(TimePoint now) const {
  return now >= get_keepalive_read_time(is_waiting_for_peer() ? waiting_since_ : TimePoint::max());
}

void LivenessTracker::update_silence(TimePoint now) {
  waiting_since_ = is_waiting_for_peer() ? std::min(waiting_since_, now) : TimePoint::max();
  silence_ = std::max(Duration::zero(), now - get_silence_start(waiting_since_));
  is_silent_ = silence_ >= connection_timeout_ / 2;
  if (silence_ < keepalive_interval_ || probe_started_at_ > last_heard_at_) return;
  probe_started_at_ = now;
  if (!is_streaming()) return;
  connection_.is_ping_pending = true;
  peer_probe_.start_ping(now);
}

// While TCP delivers a backlog, the peer cannot have answered what is at its end, so the connection is kept.
// That is no sign of life: the kernel of a paused peer acknowledges too, but within one tick.
void LivenessTracker::update_send_progress(TimePoint now) {
  const bool has_data = context_.session->has_data_in_flight();
  const Duration stall = has_data ? context_.session->get_transmit_stall(now) : Duration::zero();
  // An idle peer's keepalive takes nearly a whole interval, and a sample costs two system calls.
  const bool needs_early_sample = has_data || !path_.has_round_trip_time();
  if (!is_streaming() || std::max(silence_, stall) < keepalive_interval_ / (needs_early_sample ? 2 : 1)) {
    path_.clear_progress();
  } else if (const std::optional<TimePoint> previous_time = path_.sample_progress(now)) {
    context_.session->exclude_from_transmit_stall(*previous_time, now);
  }
}

// Admission keeps the queue so short that all of it can be in the socket.
void LivenessTracker::count_congestion_refusals(TimePoint now) {
  const std::uint64_t total_count = context_.counters.overload_refusal_count;
  const std::uint64_t new_count = total_count - std::exchange(overload_refusal_count_, total_count);
  if (new_count == 0 || !is_streaming()) return;
  std::size_t queued_bytes = 0;
  bool has_credited_message = false;
  for (const ChannelState& channel : context_.session->channels) {
    queued_bytes += channel.sender.get_account().get_used_bytes();
    has_credited_message |= channel.sender.has_credited_message();
  }
  const TcpSample sample = path_.take_sample(now);
  if (sample.has_backlog() &&
      (has_credited_message || 2 * (sample.written_bytes - sample.acked_bytes) >= queued_bytes))
    congestion_refusal_count_ += new_count;
}

Duration LivenessTracker::update_data_stall(TimePoint now) {
  const Duration stall = context_.session->get_transmit_stall(now);
  const bool is_waiting = is_streaming() && context_.session->has_data_in_flight();
  connection_.inherited_stall = is_waiting ? std::min(connection_.inherited_stall, stall) : stall;
  return stall - connection_.inherited_stall;
}

void LivenessTracker::update_keepalive(TimePoint now) {
  if (now < get_keepalive_send_time()) {
    connection_.keepalive = std::max(connection_.keepalive, Keepalive::piggybacked);
  } else if (is_peer_waiting()) {
    connection_.keepalive = Keepalive::due;
  } else {
    connection_.keepalive = record_idle_keepalive(now) ? Keepalive::due_in_burst : Keepalive::due;
    // The peer would not read an Idle on time: this one is early, or a slow link has delayed the last record.
    if (connection_.is_spreading || path_.get_progress_time() > connection_.last_written_at)
      connection_.sent_keepalive.reset();
  }
}

// Spreading costs the peer a wakeup, and cannot help while this loop's ticks are late.
bool LivenessTracker::record_idle_keepalive(TimePoint now) const {
  return now - get_keepalive_send_time() < 2 * tick_interval_ &&
         context_.settings.keepalive_bursts->record_keepalive(context_.settings.dial_spread->peer_count,
                                                              tick_interval_, idle_interval_, now);
}

}  // namespace seqlink::session
