#include "messenger/channel_stall_detector.h"

#include "common/log.h"
#include "messenger/visit_links.h"

namespace seqlink::detail {

void ChannelStallDetector::check_links(std::string_view local_name,
                                       const std::vector<std::shared_ptr<PeerLink>>& links) {
  const std::map<MessageKey, Duration> previous_durations = std::exchange(durations_, {});
  std::vector<StalledChannel> stalled_channels;
  const auto check_peer = [&](const session::Peer& peer) {
    const auto* handle = static_cast<const SessionHandle*>(peer.get_current_session());
    if (handle == nullptr) return;
    for (Channel channel = 0; channel < kChannelCount; ++channel) {
      const SequenceNumber sequence = session::Peer::get_oldest_held_sequence(*handle, channel);
      if (sequence.value == 0) continue;
      const MessageKey key{handle->id, channel, sequence};
      const auto previous = previous_durations.find(key);
      const Duration duration =
          previous == previous_durations.end() ? Duration{} : previous->second + kCheckInterval;
      durations_.emplace(key, duration);
      if (duration >= kMinStallDuration) stalled_channels.push_back({peer.get_name(), channel, duration});
      if (duration % kWarningInterval != kMinStallDuration) continue;
      SEQLINK_LOG(
          warning,
          "{}: channel {} of the session with {} has been stalled at message {} for {} s: {}; work for "
          "this channel may wait only for higher channels",
          local_name, channel, peer.get_name(), sequence.value, duration / std::chrono::seconds(1),
          handle->describe_stall_cause(channel));
    }
  };
  visit_links(links, [&](const PeerLink& link) { link.inspect_peer(check_peer); });
  const MutexLock lock(mutex_);
  stalled_channels_ = std::move(stalled_channels);
}

std::vector<StalledChannel> ChannelStallDetector::get_stalled_channels() const {
  const MutexLock lock(mutex_);
  return stalled_channels_;
}

}  // namespace seqlink::detail
