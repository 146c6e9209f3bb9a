// The encoding of a small file: the checksum of the rest, and then a protobuf message. Stateless.
#pragma once

#include "monitor/storage/digest.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {

template <typename Proto>
[[nodiscard]] std::string encode_checksummed_proto(const Proto& message) {
  const std::string body = message.SerializeAsString();
  return encode_integer(compute_checksum(body)) + body;
}

// Returns nothing if `contents` is damaged.
template <typename Proto>
[[nodiscard]] std::optional<Proto> decode_checksummed_proto(std::string_view contents) {
  const auto checksum = consume_integer<std::uint64_t>(contents);
  return checksum == compute_checksum(contents) ? parse_proto<Proto>(contents) : std::nullopt;
}

}  // namespace seqlink::monitor
