// The keys and values of the key-value clients. A value is a function of its identifier and its size, so
// the history stores only those. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace seqlink::check {

// "load/N", or "preload/N" from RequestRecord::kFirstPreloadKey on.
[[nodiscard]] std::string format_store_key(std::uint64_t key);
[[nodiscard]] std::optional<std::uint64_t> parse_store_key(std::string_view text);

// The identifier, then incompressible bytes. A value of under 8 bytes holds only the identifier's low bytes.
[[nodiscard]] std::string make_store_value(std::uint64_t value_id, std::size_t value_bytes);
// Returns the identifier as far as `value` holds it, or nothing if make_store_value cannot produce `value`.
[[nodiscard]] std::optional<std::uint64_t> parse_store_value(std::string_view value);

}  // namespace seqlink::check
