// The typed parameters of Hello and Accept. A decoder skips the types that it does not know, so a later
// release can add parameters, and can send a new frame to the peers that list it in `frame_types`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/tcp_sample.h"
#include "wire/frames.h"

namespace seqlink::wire {

// The largest messages that a process takes.
struct MessageLimits {
  friend bool operator==(const MessageLimits&, const MessageLimits&) = default;

  std::array<std::uint32_t, kChannelCount> payload_bytes{};
  std::uint32_t metadata_bytes = 0;

  [[nodiscard]] bool allows_message(Channel channel, std::size_t payload_size,
                                    std::size_t metadata_size) const {
    return payload_size <= payload_bytes[channel] && metadata_size <= metadata_bytes;
  }
};
static_assert(sizeof(MessageLimits) == 36);

[[nodiscard]] MessageLimits get_common_limits(MessageLimits left, const MessageLimits& right);

// Bit t stands for the frame type t. Every supported release decodes these.
inline constexpr std::uint64_t kRequiredFrameTypes = (std::uint64_t{2} << kFrameType<Observe>)-1;

struct Parameters {
  friend bool operator==(const Parameters&, const Parameters&) = default;

  std::string software_version;
  Duration connection_timeout{};
  MessageLimits limits;
  std::uint64_t frame_types = (std::uint64_t{1} << std::variant_size_v<Frame>)-1;  // That the sender decodes.
  std::optional<Duration> sender_age;  // Since a server's messenger was created.
  // From a client: the same for the process whose identity it names as the receiver, if that has told its
  // age.
  std::optional<Duration> receiver_age;
  std::optional<Duration> min_receiver_age;  // Otherwise, since the client learned that incarnation.
  bool allows_idle_client =
      false;  // If both sides do, a client's session uses the long keepalive interval too.
  Duration max_ack_delay = kDefaultMaxAckDelay;  // Of the sender's kernel, on this connection.
};

[[nodiscard]] std::vector<std::byte> encode_parameters(const Parameters& parameters);
// Fails with protocol_error if a known parameter is missing, has a wrong size or is out of range, or if
// the sender's release is no longer supported.
[[nodiscard]] Result<Parameters> decode_parameters(Bytes input);

}  // namespace seqlink::wire
