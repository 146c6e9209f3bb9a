// How long a Peer's oldest messages have waited, in both directions.
#include "common/log.h"
#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr Duration kMinStallDuration = std::chrono::seconds(5);
constexpr Duration kMinCompactionAge = std::chrono::seconds(3);  // Above that of a delayed ack.
constexpr Duration kWarningInterval = std::chrono::seconds(60);

}  // namespace

void Peer::record_message_ages(TimePoint now) {
  for (ChannelState& channel : current_->channels) {
    const SequenceNumber oldest_waiting = channel.receiver.get_oldest_waiting();
    channel.send_ages.record_range(channel.sender.get_confirmed().get_next(),
                                   channel.sender.get_last_accepted(), now);
    if (channel.get_unconfirmed_age(now) >= kMinCompactionAge) channel.sender.compact_payloads();
    // A backlog that has credit waits for the connection, and not for the peer's application.
    const SequenceNumber confirmed = channel.sender.get_confirmed();
    if (std::exchange(channel.last_tick_confirmed, confirmed) != confirmed &&
        !channel.sender.has_credited_message())
      channel.confirmation_progress_at = now;
    channel.receive_ages.record_range(oldest_waiting, oldest_waiting, now);
    const Duration age = channel.get_delivery_stall(now);
    if (age < kMinStallDuration || now < channel.next_warning_at) continue;
    channel.next_warning_at = now + kWarningInterval;
    SEQLINK_LOG(warning,
                "{}: channel {} of the session with {} has been stalled at message {} for {} s: {}; work for "
                "this channel may wait only for higher channels",
                settings_.local_name, channel.index, peer_name_, oldest_waiting.value,
                age / std::chrono::seconds(1),
                channel.receiver.is_paused() ? "pause_delivery or a deferred message has paused it"
                                             : "the application has not confirmed it");
  }
}

Duration Peer::get_unconfirmed_age() const {
  Duration age{};
  if (!current_) return age;
  for (const ChannelState& channel : current_->channels)
    age = std::max(age, channel.get_unconfirmed_age(last_tick_at_));
  return age;
}

void Peer::add_age_metrics(MessengerMetrics& metrics) const {
  if (!current_) return;
  metrics.max_unconfirmed_age = std::max(metrics.max_unconfirmed_age, get_unconfirmed_age());
  for (const ChannelState& channel : current_->channels) {
    if (const Duration age = channel.get_delivery_stall(last_tick_at_); age >= kMinStallDuration)
      metrics.stalled_channels.push_back({peer_name_, channel.index, age});
  }
}

}  // namespace seqlink::session
