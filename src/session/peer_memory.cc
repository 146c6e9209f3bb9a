// A Peer's use of the memory limits: admission of sends, and credit. See docs/internals/sessions.md#memory.
#include <algorithm>
#include <bit>

#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr int kTicksPerCreditReturn = 8;

void add_sample(LatencyHistogram& histogram, Duration latency) {
  const auto bound_count =
      static_cast<std::uint64_t>((latency - Duration(1)) / LatencyHistogram::kFirstBound);
  ++histogram.counts[std::min<std::size_t>(std::bit_width(bound_count), histogram.counts.size() - 1)];
  histogram.sum += latency;
}

}  // namespace

SendResult Peer::send_message(SessionState& session, const Message& message) {
  if (session.reset_reason) {
    const bool is_shutdown = session.reset_reason == ResetReason::shutdown;
    return tl::unexpected(is_shutdown ? ErrorCode::shutting_down : ErrorCode::session_reset);
  }
  if (message.channel >= kChannelCount) return tl::unexpected(ErrorCode::invalid_argument);
  if (!send_limits_.allows_message(message.channel, message.payload.size(), message.metadata.size())) {
    return tl::unexpected(ErrorCode::message_too_large);
  }
  SendChannel& sender = use_channel(session, message.channel).sender;
  const bool had_refusal = sender.has_refusal();
  if (!sender.try_accept_message(message, liveness_)) {
    ++counters_.would_block_count;
    if (!had_refusal && sender.get_account().is_waiting()) request_ping();
    return tl::unexpected(ErrorCode::would_block);
  }
  if (had_refusal && !sender.has_refusal()) session.has_writable_event = true;
  ++counters_.messages_accepted;
  counters_.payload_bytes_accepted += message.payload.size();
  if (active_.id.value == 0) update_dial();
  return sender.get_last_accepted();
}

void Peer::update_sender(SendChannel& sender, TimePoint now) {
  if (const auto latency = sender.take_latency_sample(now))
    add_sample(counters_.confirmation_latency, *latency);
  if (!sender.has_refusal()) return;
  const bool was_waiting = sender.get_account().is_waiting();
  if (sender.try_end_refusal(liveness_, now)) current_->has_writable_event = true;
  if (!was_waiting && sender.get_account().is_waiting()) request_ping();
}

void Peer::update_receiver(ReceiveChannel& receiver) {
  if (!receiver.has_credit_request()) return;
  const bool was_waiting = receiver.get_account().is_waiting();
  receiver.serve_credit_request(liveness_);
  if (!was_waiting && receiver.get_account().is_waiting()) request_ping();
}

void Peer::update_channels(TimePoint now) {
  for (ChannelState& channel : current_->channels) {
    update_sender(channel.sender, now);
    update_receiver(channel.receiver);
  }
}

void Peer::handle_credit_request(const wire::CreditRequest& request, TimePoint now) {
  const wire::MessageLimits& limits = settings_.limits;
  if (request.needed_bytes >
      get_message_cost(std::size_t{limits.payload_bytes[request.channel]} + limits.metadata_bytes)) {
    reset_session(ResetReason::message_too_large, Disposal::keep_as_spare, now);
    return;
  }
  ReceiveChannel& receiver = use_channel(*current_, request.channel).receiver;
  receiver.handle_credit_request(request, liveness_);
  if (receiver.get_account().is_waiting()) request_ping();
}

std::uint8_t Peer::get_ready_channels() const {
  // A handler that has run this long may never return.
  constexpr Duration kBlockedHandlerTime = std::chrono::seconds(1);
  std::uint8_t ready_channels = 0;
  for (Channel index = 0; index < kChannelCount && dispatch_stall_ < kBlockedHandlerTime; ++index) {
    if (!current_->is_paused(index)) ready_channels |= 1U << index;
  }
  return ready_channels;
}

void Peer::handle_memory_tick(Duration elapsed, TimePoint now) {
  for (ChannelState& channel : current_->channels) {
    channel.sender.handle_tick(liveness_, now);
    channel.receiver.handle_tick(liveness_, active_.id.value != 0, elapsed, now);
  }
}

void Peer::handle_credit_tick(TimePoint now) {
  const Duration tick_interval = get_tick_interval(settings_);
  const bool returns_credit = timers_.take_expired(Timer::credit_return, now);
  if (returns_credit) timers_.start_timer(Timer::credit_return, now + kTicksPerCreditReturn * tick_interval);
  for (ChannelState& channel : current_->channels) {
    if (returns_credit)
      channel.sender.return_unused_credit(get_channel_share(peer_standing_credit_bytes_, channel.index));
    active_.is_ping_pending |=
        channel.sender.get_account().needs_ping() || channel.receiver.get_account().needs_ping();
  }
  if (active_.is_ping_pending) start_pong_timer(now);  // A full socket can keep the Ping from being written.
}

}  // namespace seqlink::session
