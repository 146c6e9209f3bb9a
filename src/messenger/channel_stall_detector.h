// Finds the channels whose oldest received message stays unconfirmed, as it does in a program that breaks the
// channel rule. It only reports: in a warning, and in MessengerMetrics::stalled_channels.
#pragma once

#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "common/mutex.h"
#include "seqlink/status.h"

namespace seqlink::detail {

class PeerLink;

class ChannelStallDetector {
 public:
  static constexpr Duration kCheckInterval = std::chrono::seconds(1);
  static constexpr Duration kMinStallDuration = 5 * kCheckInterval;
  static constexpr Duration kWarningInterval = 60 * kCheckInterval;

  // One thread calls this every kCheckInterval. Durations count calls, so they exclude a pause of this
  // process.
  void check_links(std::string_view local_name, const std::vector<std::shared_ptr<PeerLink>>& links);
  // Thread-safe.
  [[nodiscard]] std::vector<StalledChannel> get_stalled_channels() const;

 private:
  using MessageKey = std::tuple<std::uint64_t, Channel, SequenceNumber>;  // The first is the session's ID.

  std::map<MessageKey, Duration> durations_;  // How long each message has been the oldest of its channel.
  mutable Mutex mutex_;
  std::vector<StalledChannel> stalled_channels_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::detail
