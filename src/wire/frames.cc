#include "wire/frames.h"

#include <utility>

namespace seqlink::wire {
namespace {

template <typename Field>
bool read_field(Bytes& input, Field& field) {
  if (input.size() < sizeof(field)) return false;
  std::memcpy(&field, input.data(), sizeof(field));
  input = input.subspan(sizeof(field));
  return true;
}

bool read_field(Bytes& input, Bytes& bytes) {
  std::uint32_t size = 0;
  if (!read_field(input, size) || size > input.size()) return false;
  bytes = input.first(size);
  input = input.subspan(size);
  return true;
}

bool read_field(Bytes& input, std::string_view& text) {
  Bytes bytes;
  if (!read_field(input, bytes)) return false;
  text = {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  return true;
}

template <std::size_t Type>
Result<Frame> decode_fields(Bytes& input) {
  std::variant_alternative_t<Type, Frame> frame;
  bool is_complete = false;
  frame.visit_fields([&](auto&... fields) { is_complete = (true && ... && read_field(input, fields)); });
  if (!is_complete)
    return make_error(ErrorCode::protocol_error, fmt::format("truncated frame of type {}", Type));
  if constexpr (requires { frame.channel; }) {
    if (frame.channel >= kChannelCount) {
      return make_error(ErrorCode::protocol_error,
                        fmt::format("channel {} exceeds {}", frame.channel, kChannelCount - 1));
    }
  }
  if constexpr (requires { frame.header; }) {
    if (frame.header.size() > MessageHeader::kMaxBytes) {
      return make_error(
          ErrorCode::protocol_error,
          fmt::format("header size {} exceeds {}", frame.header.size(), MessageHeader::kMaxBytes));
    }
  }
  return frame;
}

template <std::size_t... Types>
constexpr auto make_decoders(std::index_sequence<Types...> /*types*/) {
  return std::array{&decode_fields<Types>...};
}

}  // namespace

Result<Frame> decode_frame(Bytes& input) {
  static constexpr auto kDecoders = make_decoders(std::make_index_sequence<std::variant_size_v<Frame>>());
  std::uint8_t type = 0;
  if (!read_field(input, type)) return make_error(ErrorCode::protocol_error, "missing frame type");
  if (type >= ShortAck::kMarker) [[unlikely]] {
    static_assert(kChannelCount * ShortAck::kMaxCount == ShortAck::kMarker);
    const int fields = type - ShortAck::kMarker;
    return ShortAck{static_cast<Channel>(fields / ShortAck::kMaxCount),
                    static_cast<std::uint8_t>(fields % ShortAck::kMaxCount + 1)};
  }
  if (type >= kDecoders.size() || type == kFrameType<ShortAck>) {
    return make_error(ErrorCode::protocol_error, fmt::format("unknown frame type {}", type));
  }
  return kDecoders[type](input);
}

}  // namespace seqlink::wire
