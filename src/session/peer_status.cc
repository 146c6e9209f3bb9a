// What a Peer reports: its status, its metrics, and how long its oldest messages have waited.
#include <algorithm>

#include "common/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr Duration kMinStallDuration = std::chrono::seconds(5);
constexpr Duration kMinOverdueAge = std::chrono::seconds(3);  // Above that of a delayed ack.
constexpr Duration kWarningInterval = std::chrono::seconds(60);

void add_delivery_status(const ChannelState& channel, TimePoint now, SessionStatus& status) {
  if (channel.is_paused_for_deferral) return;
  const ReceiveChannel& receiver = channel.receiver;
  status.delivery_stall = std::max(status.delivery_stall, channel.get_delivery_stall(now));
  if (receiver.is_blocked_by_pause())
    status.blocked_channels |= static_cast<std::uint8_t>(1U << channel.index);
  const std::uint64_t work_number = receiver.get_work_number();
  if (work_number == 0) return;
  const auto keep_oldest = [&](std::uint64_t& oldest) {
    if (oldest == 0 || work_number < oldest) oldest = work_number;
  };
  keep_oldest(status.oldest_work_number);
  if (receiver.is_overtaken_by_worker()) keep_oldest(status.overtaken_work_number);
}

}  // namespace

SessionStatus Peer::get_status(const SessionState& session, TimePoint now) const {
  const std::optional<Error>& error = connections_.get_last_error();
  SessionStatus status{
      .peer_name = context_.peer_name,
      .peer_incarnation = session.peer_incarnation,
      .peer_software_version =
          session.connection.connection_count > 0 ? connections_.get_peer_software_version() : "",
      .connection = session.connection,
      .transmit_stall = session.has_data_in_flight() ? session.get_transmit_stall(now) : Duration::zero(),
      .last_reset_reason = sessions_.get_last_reset_reason(),
      .last_connection_error = error ? error->message : ""};
  if (error) status.last_connection_error_code = error->code;
  liveness_.add_status(now, status);
  status.messages_accepted = context_.counters.messages_accepted;
  status.payload_bytes_accepted = context_.counters.payload_bytes_accepted;
  status.messages_confirmed = context_.counters.messages_accepted - context_.counters.messages_returned -
                              (context_.session ? context_.session->get_unconfirmed_count() : 0);
  status.messages_delivered = context_.counters.messages_delivered;
  status.handshakes = context_.counters.handshakes;
  const bool is_client_suspended = !session.reset_reason && flow_.is_client_suspended();
  status.deferred_messages = session.get_deferred_count();
  status.queued_messages = session.get_unconfirmed_count();
  for (const ChannelState& channel : session.channels) {
    status.is_confirmation_requested |= channel.sender.is_waiting_for_ack();
    status.is_paused |= channel.receiver.is_paused();
    status.unwritten_messages += channel.sender.get_unwritten_count();
    status.queued_bytes += channel.sender.get_account().get_used_bytes();
    status.deferred_bytes += channel.sender.get_account().get_deferred_bytes();
    status.inbox_bytes += channel.receiver.get_account().get_used_bytes();
    status.unconfirmed_age = std::max(status.unconfirmed_age, channel.get_unconfirmed_age(now));
    status.confirmation_stall = std::max(status.confirmation_stall, channel.get_confirmation_stall(now));
    // A suspended client's requests wait for that client, and not for this process.
    if (!is_client_suspended || channel.receiver.get_held_count() > 0 || channel.receiver.is_paused())
      add_delivery_status(channel, now, status);
    if (!session.reset_reason && connections_.is_streaming())
      status.send_credit_bytes += channel.sender.get_credit_bytes();
  }
  return status;
}

std::optional<std::uint64_t> Peer::get_idle_client_delivery_count() const {
  const auto has_work = [](const ChannelState& channel) { return channel.receiver.get_work_number() != 0; };
  if (!context_.is_peer_client || !context_.session || context_.session->channels.has_channel(has_work))
    return std::nullopt;
  return context_.counters.messages_delivered;
}

std::optional<TimePoint> Peer::get_idle_input_time() const {
  const auto has_work = [](const ChannelState& channel) {
    return channel.sender.get_queued_count() > 0 || channel.receiver.get_oldest_held().value != 0 ||
           channel.receiver.has_partial_message() || channel.receiver.is_paused();
  };
  if (!connections_.is_streaming() || liveness_.is_closely_observed() || liveness_.is_input_overdue() ||
      context_.session->has_connection_event || context_.session->deferrals ||
      context_.session->channels.has_channel(has_work))
    return std::nullopt;
  return liveness_.get_last_input_time();
}

void Peer::add_metrics(MessengerMetrics& metrics) const {
  metrics.messages_accepted += context_.counters.messages_accepted;
  metrics.messages_delivered += context_.counters.messages_delivered;
  metrics.messages_replayed += context_.counters.messages_replayed;
  metrics.payload_bytes_accepted += context_.counters.payload_bytes_accepted;
  metrics.payload_bytes_delivered += context_.counters.payload_bytes_delivered;
  metrics.would_block_count += context_.counters.would_block_count;
  metrics.overload_refusal_count += context_.counters.overload_refusal_count;
  metrics.calls_withdrawn += context_.counters.calls_withdrawn;
  metrics.session_resets += context_.counters.session_resets;
  metrics.handshakes += context_.counters.handshakes;
  metrics.failed_handshakes += context_.counters.failed_handshakes;
  metrics.protocol_errors += context_.counters.protocol_errors;
  metrics.max_handshake_duration =
      std::max(metrics.max_handshake_duration, context_.counters.max_handshake_duration);
  auto& [counts, sum] = metrics.confirmation_latency;
  std::ranges::transform(counts, context_.counters.confirmation_latency.counts, counts.begin(), std::plus());
  sum += context_.counters.confirmation_latency.sum;
  add_age_metrics(metrics);
  // A client may simply have exited, so its session must not raise the alert for an unreachable peer.
  metrics.session_count +=
      context_.session && (!context_.is_peer_client || connections_.is_streaming()) ? 1 : 0;
  metrics.connected_session_count += connections_.is_streaming() ? 1 : 0;
}

void Peer::record_message_ages(TimePoint now) {
  const bool has_send_backlog = connections_.is_streaming() && get_unconfirmed_age() >= kMinOverdueAge &&
                                path_.check_send_rate(now).has_backlog();
  for (ChannelState& channel : context_.session->channels) {
    const SequenceNumber oldest_waiting = channel.receiver.get_oldest_waiting();
    channel.send_ages.record_range(channel.sender.get_confirmed().get_next(),
                                   channel.sender.get_last_accepted(), now);
    if (channel.get_unconfirmed_age(now) >= kMinOverdueAge) {
      channel.sender.compact_payloads();
      CallTracker::compact_deferred_payloads(*context_.session, channel.index);
    }
    // A backlog that has credit waits for the connection, and not for the peer's application. So does one
    // whose request for credit is behind the socket's backlog, as after a replacement.
    const SequenceNumber confirmed = channel.sender.get_confirmed();
    if (std::exchange(channel.last_tick_confirmed, confirmed) != confirmed &&
        !channel.sender.has_credited_message() && !has_send_backlog)
      channel.confirmation_progress_at = now;
    channel.receive_ages.record_range(oldest_waiting, oldest_waiting, now);
    const Duration age = channel.get_delivery_stall(now);
    if (age >= kMinOverdueAge)
      channel.receiver.compact_payloads(static_cast<bool>(context_.settings.receive_buffers));
    if (age < kMinStallDuration || now < channel.next_warning_at) continue;
    channel.next_warning_at = now + kWarningInterval;
    SEQLINK_LOG(warning,
                "{}: channel {} of the session with {} has been stalled at message {} for {} s: {}; work for "
                "this channel may wait only for higher channels",
                context_.settings.local_name, channel.index, context_.peer_name, oldest_waiting.value,
                age / std::chrono::seconds(1),
                channel.receiver.is_paused() ? "pause_delivery or a deferred message has paused it"
                                             : "the application has not confirmed it");
  }
}

Duration Peer::get_unconfirmed_age() const {
  Duration age{};
  if (!context_.session) return age;
  for (const ChannelState& channel : context_.session->channels)
    age = std::max(age, channel.get_unconfirmed_age(liveness_.get_last_tick_time()));
  return age;
}

void Peer::add_age_metrics(MessengerMetrics& metrics) const {
  if (!context_.session) return;
  metrics.max_unconfirmed_age = std::max(metrics.max_unconfirmed_age, get_unconfirmed_age());
  for (const ChannelState& channel : context_.session->channels) {
    if (const Duration age = channel.get_delivery_stall(liveness_.get_last_tick_time());
        age >= kMinStallDuration)
      metrics.stalled_channels.push_back({context_.peer_name, channel.index, age});
  }
}

}  // namespace seqlink::session
