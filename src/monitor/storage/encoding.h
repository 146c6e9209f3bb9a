// Big-endian integers and length-prefixed records, for disk keys, sync chunks and backup files. Stateless.
#pragma once

#include <endian.h>

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace seqlink::monitor {

static_assert(std::endian::native == std::endian::little);

// Converts between host order and big-endian order.
template <std::unsigned_integral T>
[[nodiscard]] T swap_bytes(T value) {
  return static_cast<T>(htobe64(std::uint64_t{value} << (64 - 8 * sizeof(T))));
}

template <std::unsigned_integral T>
void append_integer(std::string& output, T value) {
  value = swap_bytes(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

[[nodiscard]] inline std::string encode_integer(std::uint64_t value) {
  std::string output;
  append_integer(output, value);
  return output;
}

// Removes the integer from the front of `input`. Returns nothing if `input` is too short.
template <std::unsigned_integral T>
[[nodiscard]] std::optional<T> consume_integer(std::string_view& input) {
  if (input.size() < sizeof(T)) return std::nullopt;
  T value = 0;
  input.copy(reinterpret_cast<char*>(&value), sizeof(T));
  input.remove_prefix(sizeof(T));
  return swap_bytes(value);
}

// Allocates once.
template <typename... Parts>
[[nodiscard]] std::string concatenate(const Parts&... parts) {
  std::string output;
  output.reserve((std::string_view(parts).size() + ...));
  (output.append(parts), ...);
  return output;
}

struct RecordView {
  std::string_view key;
  std::string_view value;
};

inline void append_record(std::string& output, std::string_view key, std::string_view value) {
  append_integer(output, static_cast<std::uint32_t>(key.size()));
  append_integer(output, static_cast<std::uint32_t>(value.size()));
  output.append(key).append(value);
}

[[nodiscard]] inline std::optional<RecordView> consume_record(std::string_view& input) {
  const auto key_bytes = consume_integer<std::uint32_t>(input);
  const auto value_bytes = consume_integer<std::uint32_t>(input);
  if (!key_bytes || !value_bytes || input.size() < std::size_t{*key_bytes} + *value_bytes)
    return std::nullopt;
  const RecordView record{input.substr(0, *key_bytes), input.substr(*key_bytes, *value_bytes)};
  input.remove_prefix(record.key.size() + record.value.size());
  return record;
}

// Parses a protobuf message.
template <typename Proto>
[[nodiscard]] std::optional<Proto> parse_proto(std::string_view encoded) {
  std::optional<Proto> message(std::in_place);
  if (!message->ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) message.reset();
  return message;
}

}  // namespace seqlink::monitor
