// `seqlink pipe`: one byte stream over one session.
//
// The stream is a sequence of data messages and one end message, on channel 0. The receiver confirms a
// message only after it has written the payload, so a confirmed byte is a byte in the receiver's output.
#pragma once

#include <cstdint>
#include <string>

#include "seqlink/messenger.h"

namespace seqlink::pipe {

inline constexpr std::size_t kChunkBytes = std::size_t{256} << 10;

enum class ChunkKind : std::uint8_t { data = 1, end = 2 };

// The message header. It has only single bytes, so it has no byte order.
struct ChunkHeader {
  static constexpr std::uint8_t kVersion = 1;

  std::uint8_t version = kVersion;
  ChunkKind kind = ChunkKind::data;
};

// Sends standard input to `peer_name`. Succeeds once the receiver has confirmed all of it. An error message
// states how many bytes were confirmed.
[[nodiscard]] Result<void> send_stream(MessengerConfig config, const std::string& peer_name);

// Writes the first sender's stream to standard output, and refuses other senders. If `sender_name` is not
// empty, only that certificate name is accepted. Succeeds if the stream is complete.
[[nodiscard]] Result<void> receive_stream(MessengerConfig config, const std::string& sender_name);

}  // namespace seqlink::pipe
