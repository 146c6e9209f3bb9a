// The channels of one session that have a late call. See Session::is_late. Thread-safe, because each shard
// times its own calls to the session.
#pragma once

#include <array>
#include <atomic>

#include "seqlink/types.h"

namespace seqlink::session {

class LateChannels {
 public:
  [[nodiscard]] bool is_late(Channel channel) const {
    return (marked_channels_ & get_bit(channel)) != 0 && late_counts_[channel] > 0;
  }

  void add_late_call(Channel channel) {
    ++late_counts_[channel];
    marked_channels_ |= get_bit(channel);
  }
  // Returns true if it was the channel's last one.
  bool remove_late_call(Channel channel) { return --late_counts_[channel] == 0; }

  void record_timely_reply(Channel channel) {
    if ((marked_channels_ & get_bit(channel)) != 0) marked_channels_ &= ~get_bit(channel);
  }
  void record_verdict_change() { marked_channels_ = 0; }

 private:
  [[nodiscard]] static std::uint32_t get_bit(Channel channel) { return 1U << channel; }

  std::atomic<std::uint32_t> marked_channels_ = 0;
  std::array<std::atomic<std::uint32_t>, kChannelCount> late_counts_{};
};

}  // namespace seqlink::session
