// The frame format of the comparison transports: a prefix, the message header and the payload, in host
// byte order. It has no sequence number, ack or checksum. A FrameDecoder belongs to one thread.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "seqlink/message.h"

namespace seqlink::bench {

struct FramePrefix {
  std::uint32_t payload_bytes = 0;
  std::uint16_t channel = 0;
  std::uint16_t header_bytes = 0;
  std::array<std::byte, MessageHeader::kMaxBytes> header{};
};

inline FramePrefix make_frame_prefix(const Message& message) {
  const auto header = message.header.get_bytes();
  FramePrefix prefix{static_cast<std::uint32_t>(message.payload.size()), message.channel,
                     static_cast<std::uint16_t>(header.size())};
  std::ranges::copy(header, prefix.header.begin());
  return prefix;
}

// Reassembles messages from a byte stream, with one copy of each payload.
class FrameDecoder {
 public:
  // Calls `deliver` with each completed message. Returns false if a prefix is invalid.
  [[nodiscard]] bool consume_bytes(std::span<const std::byte> bytes, const auto& deliver) {
    while (!bytes.empty()) {
      const std::span<std::byte> destination = get_missing_bytes();
      const std::size_t count = std::min(destination.size(), bytes.size());
      std::memcpy(destination.data(), bytes.data(), count);
      bytes = bytes.subspan(count);
      if (!commit_bytes(count, deliver)) return false;
    }
    return true;
  }

  // The rest of the current prefix or payload. A caller may fill it directly, and then call commit_bytes.
  [[nodiscard]] std::span<std::byte> get_missing_bytes() {
    return (has_prefix_ ? payload_.get_bytes() : std::as_writable_bytes(std::span(&prefix_, 1)))
        .subspan(offset_);
  }

  [[nodiscard]] bool commit_bytes(std::size_t count, const auto& deliver) {
    offset_ += count;
    if (!get_missing_bytes().empty()) return true;
    offset_ = 0;
    if (!has_prefix_) {
      if (prefix_.header_bytes > MessageHeader::kMaxBytes || prefix_.payload_bytes > kMaxPayloadBytes)
        return false;
      payload_ = PayloadBuffer(prefix_.payload_bytes);
      has_prefix_ = prefix_.payload_bytes > 0;
      if (has_prefix_) return true;
    }
    has_prefix_ = false;
    deliver(Message{std::move(payload_).to_payload(),
                    MessageHeader(std::span(prefix_.header).first(prefix_.header_bytes)),
                    static_cast<Channel>(prefix_.channel)});
    return true;
  }

 private:
  static constexpr std::uint32_t kMaxPayloadBytes = 64 << 20;

  FramePrefix prefix_;
  PayloadBuffer payload_;
  bool has_prefix_ = false;
  std::size_t offset_ = 0;
};

}  // namespace seqlink::bench
