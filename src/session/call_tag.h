// The tag that links a reply to its call. See docs/reference/wire-format.md.
#pragma once

#include "seqlink/error.h"
#include "seqlink/message.h"

namespace seqlink::session {

using detail::CallTag;

// Unique within a session and direction, from 1. 0 means none.
using CallId = Counter<struct CallIdTag>;

inline constexpr std::uint64_t kRejectionTagBit = std::uint64_t{1} << 63U;

[[nodiscard]] constexpr CallTag make_request_tag(CallId id, TimePoint deadline,
                                                 TimePoint start_time = TimePoint::max()) {
  return {id.value << 1U, deadline, start_time};
}
[[nodiscard]] constexpr CallTag make_reply_tag(CallId id) { return {(id.value << 1U) | 1U}; }
[[nodiscard]] constexpr CallId get_call_id(CallTag tag) { return {(tag.value & ~kRejectionTagBit) >> 1U}; }
[[nodiscard]] constexpr bool is_plain_tag(CallTag tag) { return tag.value == 0; }
// A rejection is a reply too.
[[nodiscard]] constexpr bool is_reply_tag(CallTag tag) { return (tag.value & 1U) != 0; }
[[nodiscard]] constexpr bool is_request_tag(CallTag tag) { return !is_plain_tag(tag) && !is_reply_tag(tag); }
[[nodiscard]] constexpr bool is_rejection_tag(CallTag tag) {
  return is_reply_tag(tag) && (tag.value & kRejectionTagBit) != 0;
}

// A rejection has the highest channel, where it waits for no other work.
[[nodiscard]] inline Message make_rejection(CallId id, ErrorCode error, Payload reason = {}) {
  return {.header = MessageHeader::copy_from(static_cast<std::uint8_t>(error)),
          .channel = kChannelCount - 1,
          .metadata = std::move(reason),
          .call_tag = {make_reply_tag(id).value | kRejectionTagBit}};
}
// Returns protocol_error for a code that this release lacks.
[[nodiscard]] inline ErrorCode get_rejection_error(const Message& rejection) {
  std::uint8_t index = 0;
  const bool is_known = rejection.header.copy_to(index) && index <= static_cast<std::uint8_t>(kLastErrorCode);
  return is_known ? static_cast<ErrorCode>(index) : ErrorCode::protocol_error;
}

}  // namespace seqlink::session
