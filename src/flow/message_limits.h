// What a message costs, and the largest messages that a memory limit carries.
#pragma once

#include "wire/parameters.h"

namespace seqlink::flow {

// The channels from this one on have smaller shares and a smaller maximum message.
inline constexpr Channel kFirstSmallChannel = 4;

// For each channel, the bytes in use up to which it may allocate. They ascend.
using Watermarks = std::array<std::size_t, kChannelCount>;

[[nodiscard]] inline std::size_t subtract_saturating(std::size_t left, std::size_t right) {
  return left > right ? left - right : 0;
}

[[nodiscard]] inline std::size_t get_message_cost(std::size_t body_size) {
  return body_size + kMessageOverheadBytes;
}
[[nodiscard]] inline std::size_t get_message_cost(const Message& message) {
  return get_message_cost(message.payload.size() + message.metadata.size());
}
[[nodiscard]] inline std::size_t get_max_message_cost(const wire::MessageLimits& limits, Channel channel) {
  return get_message_cost(std::size_t{limits.payload_bytes[channel]} + limits.metadata_bytes);
}
[[nodiscard]] inline std::size_t get_channel_share(std::size_t channel_0_share_bytes, Channel channel) {
  return channel < kFirstSmallChannel ? channel_0_share_bytes : channel_0_share_bytes / 4;
}

// The arguments are those of MessengerConfig. Channels beyond `channel_max_bytes` get a fraction of the
// limit.
[[nodiscard]] wire::MessageLimits derive_message_limits(std::size_t limit_bytes,
                                                        std::size_t max_message_bytes,
                                                        std::span<const std::size_t> channel_max_bytes = {});
// The lowest limit from `limit_bytes` on that holds two maximum-size messages of each channel, and 1/16 more.
[[nodiscard]] std::size_t get_sufficient_limit(std::size_t limit_bytes, std::size_t max_message_bytes,
                                               std::span<const std::size_t> channel_max_bytes);

}  // namespace seqlink::flow
