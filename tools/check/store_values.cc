#include "check/store_values.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "check/records.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace seqlink::check {

std::string format_store_key(std::uint64_t key) {
  return key < RequestRecord::kFirstPreloadKey
             ? fmt::format("load/{}", key)
             : fmt::format("preload/{}", key - RequestRecord::kFirstPreloadKey);
}

std::optional<std::uint64_t> parse_store_key(std::string_view text) {
  const std::string_view digits = text.substr(text.find('/') + 1);
  std::uint64_t key = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), key);
  if (text.starts_with("preload/")) key += RequestRecord::kFirstPreloadKey;
  return format_store_key(key) == text ? std::optional(key) : std::nullopt;
}

std::string make_store_value(std::uint64_t value_id, std::size_t value_bytes) {
  std::string value(value_bytes, '\0');
  for (std::uint64_t offset = 0; offset < value_bytes; offset += sizeof(value_id)) {
    const std::uint64_t word =
        offset == 0 ? value_id : XXH3_64bits_withSeed(&offset, sizeof(offset), value_id);
    std::memcpy(value.data() + offset, &word, std::min(sizeof(word), value_bytes - offset));
  }
  return value;
}

std::optional<std::uint64_t> parse_store_value(std::string_view value) {
  std::uint64_t value_id = 0;
  value.copy(reinterpret_cast<char*>(&value_id), sizeof(value_id));
  return make_store_value(value_id, value.size()) == value ? std::optional(value_id) : std::nullopt;
}

}  // namespace seqlink::check
