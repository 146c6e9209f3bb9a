#include "wire/parameters.h"

#include <algorithm>
#include <optional>

#include "common/result.h"
#include "seqlink/version.h"

namespace seqlink::wire {
namespace {

constexpr std::uint16_t kSoftwareVersion = 0;
constexpr std::uint16_t kConnectionTimeout = 1;
constexpr std::uint16_t kLimits = 2;
constexpr std::uint16_t kFrameTypes = 3;
constexpr std::uint16_t kSenderAge = 4;
constexpr std::uint16_t kReceiverAge = 5;
constexpr std::uint16_t kMinReceiverAge = 6;
constexpr std::uint16_t kAllowsIdleClient = 7;
constexpr std::uint16_t kMaxAckDelay = 8;
constexpr std::uint16_t kKnownTypeCount = 9;
// The difference from a TimePoint must not overflow.
constexpr Duration kMaxAge = std::chrono::years(100);

struct ParameterHeader {
  std::uint16_t type = 0;
  std::uint16_t size = 0;
};

template <typename Value>
Bytes get_bytes(const Value& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename Value>
Result<void> read_value(std::string_view name, Bytes bytes, Value& value) {
  if (bytes.size() != sizeof(value)) {
    return make_protocol_error("parameter {} has {} bytes, expected {}", name, bytes.size(), sizeof(value));
  }
  std::memcpy(&value, bytes.data(), sizeof(value));
  return {};
}

Result<void> read_age(std::string_view name, Bytes bytes, std::optional<Duration>& age) {
  if (bytes.empty()) return {};
  SEQLINK_RETURN_IF_ERROR(read_value(name, bytes, age.emplace()));
  age = std::clamp(*age, Duration::zero(), kMaxAge);
  return {};
}

bool is_unsupported_release(std::string_view version) {
  return version == "0.5.0" || version.starts_with("0.4.") || version.starts_with("0.3.") ||
         version.starts_with("0.2.");
}

}  // namespace

MessageLimits get_common_limits(MessageLimits left, const MessageLimits& right) {
  std::ranges::transform(left.payload_bytes, right.payload_bytes, left.payload_bytes.begin(),
                         std::ranges::min);
  left.metadata_bytes = std::min(left.metadata_bytes, right.metadata_bytes);
  return left;
}

std::vector<std::byte> encode_parameters(const Parameters& parameters) {
  std::array<std::byte, 256> buffer;
  FrameWriter writer(buffer);
  const auto write_parameter = [&](std::uint16_t type, Bytes value) {
    writer.write_bytes(get_bytes(ParameterHeader{type, static_cast<std::uint16_t>(value.size())}));
    writer.write_bytes(value);
  };
  static_assert(std::is_same_v<Duration, std::chrono::nanoseconds>);
  write_parameter(kSoftwareVersion, std::as_bytes(std::span(parameters.software_version)));
  write_parameter(kConnectionTimeout, get_bytes(parameters.connection_timeout));
  write_parameter(kLimits, get_bytes(parameters.limits));
  write_parameter(kFrameTypes, get_bytes(parameters.frame_types));
  if (parameters.sender_age) write_parameter(kSenderAge, get_bytes(*parameters.sender_age));
  if (parameters.receiver_age) write_parameter(kReceiverAge, get_bytes(*parameters.receiver_age));
  if (parameters.min_receiver_age) write_parameter(kMinReceiverAge, get_bytes(*parameters.min_receiver_age));
  if (parameters.allows_idle_client) write_parameter(kAllowsIdleClient, get_bytes(std::uint8_t{1}));
  if (parameters.max_ack_delay != kDefaultMaxAckDelay)
    write_parameter(kMaxAckDelay, get_bytes(parameters.max_ack_delay));
  return {writer.get_written_bytes().begin(), writer.get_written_bytes().end()};
}

Result<Parameters> decode_parameters(Bytes input) {
  std::array<Bytes, kKnownTypeCount> values;
  while (!input.empty()) {
    ParameterHeader header;
    SEQLINK_RETURN_IF_ERROR(
        read_value("header", input.first(std::min(input.size(), sizeof(header))), header));
    input = input.subspan(sizeof(header));
    if (header.size > input.size()) return make_protocol_error("truncated parameter of type {}", header.type);
    if (header.type < kKnownTypeCount) values[header.type] = input.first(header.size);
    input = input.subspan(header.size);
  }
  const Bytes version = values[kSoftwareVersion];
  Parameters parameters{
      std::string(std::string_view(reinterpret_cast<const char*>(version.data()), version.size()))};
  // The version appears in status output.
  if (!validate_name(parameters.software_version)) {
    return make_protocol_error("parameter software_version is not 1 to 64 characters of a name");
  }
  if (is_unsupported_release(parameters.software_version)) {
    return make_protocol_error(
        "the peer runs release {}, which release {} does not support; upgrade every process to release 0.5.1 "
        "first",
        parameters.software_version, kVersion);
  }
  SEQLINK_RETURN_IF_ERROR(
      read_value("connection_timeout", values[kConnectionTimeout], parameters.connection_timeout));
  SEQLINK_RETURN_IF_ERROR(read_value("limits", values[kLimits], parameters.limits));
  SEQLINK_RETURN_IF_ERROR(read_value("frame_types", values[kFrameTypes], parameters.frame_types));
  SEQLINK_RETURN_IF_ERROR(read_age("sender_age", values[kSenderAge], parameters.sender_age));
  SEQLINK_RETURN_IF_ERROR(read_age("receiver_age", values[kReceiverAge], parameters.receiver_age));
  SEQLINK_RETURN_IF_ERROR(read_age("min_receiver_age", values[kMinReceiverAge], parameters.min_receiver_age));
  parameters.allows_idle_client = !values[kAllowsIdleClient].empty();
  if (!values[kMaxAckDelay].empty())
    SEQLINK_RETURN_IF_ERROR(read_value("max_ack_delay", values[kMaxAckDelay], parameters.max_ack_delay));
  parameters.max_ack_delay =
      std::clamp(parameters.max_ack_delay, kMinRetransmissionTimeout, kDefaultMaxAckDelay);
  if (parameters.connection_timeout <= Duration::zero()) {
    return make_protocol_error("parameter connection_timeout {} ns is not positive",
                               parameters.connection_timeout.count());
  }
  if ((parameters.frame_types & kRequiredFrameTypes) != kRequiredFrameTypes) {
    return make_protocol_error("parameter frame_types {:#x} lacks some of {:#x}", parameters.frame_types,
                               kRequiredFrameTypes);
  }
  return parameters;
}

}  // namespace seqlink::wire
