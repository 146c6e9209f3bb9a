#include "flow/message_limits.h"

#include <algorithm>

namespace seqlink::flow {
namespace {

// Fractions of the limit.
constexpr std::size_t kLargePayloadDivisor = 16;
constexpr std::size_t kSmallPayloadDivisor = 256;
constexpr std::size_t kMetadataDivisor = 256;

}  // namespace

wire::MessageLimits derive_message_limits(std::size_t limit_bytes, std::size_t max_message_bytes,
                                          std::span<const std::size_t> channel_max_bytes) {
  wire::MessageLimits limits;
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    const bool is_large = channel < kFirstSmallChannel && channel_max_bytes.empty();
    const std::size_t default_bytes =
        std::min(max_message_bytes, limit_bytes / (is_large ? kLargePayloadDivisor : kSmallPayloadDivisor));
    limits.payload_bytes[channel] = static_cast<std::uint32_t>(
        channel < channel_max_bytes.size() ? channel_max_bytes[channel] : default_bytes);
  }
  limits.metadata_bytes =
      static_cast<std::uint32_t>(std::min(kMaxMetadataBytes, limit_bytes / kMetadataDivisor));
  return limits;
}

std::size_t get_sufficient_limit(std::size_t limit_bytes, std::size_t max_message_bytes,
                                 std::span<const std::size_t> channel_max_bytes) {
  // The maxima that are fractions of the limit grow with it.
  while (true) {
    const wire::MessageLimits limits =
        derive_message_limits(limit_bytes, max_message_bytes, channel_max_bytes);
    std::size_t needed_bytes = 0;
    for (Channel channel = 0; channel < kChannelCount; ++channel)
      needed_bytes += 2 * get_max_message_cost(limits, channel);
    needed_bytes += needed_bytes / 16;
    if (needed_bytes <= limit_bytes) return limit_bytes;
    limit_bytes = needed_bytes;
  }
}

}  // namespace seqlink::flow
