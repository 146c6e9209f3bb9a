// Hashes that daemons and monitors must agree on, in every release and on every platform. Stateless.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/fnv.h"

namespace seqlink::map {

// The finalizer of SplitMix64.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

[[nodiscard]] constexpr std::uint64_t hash_name(std::string_view name) { return mix_bits(hash_fnv1a(name)); }

// DaemonStatus.peer_filter is a Bloom filter. Each half of a name's hash selects one bit. With this size, it
// admits 1.4% of other names.
inline constexpr std::size_t kFilterBytesPerName = 2;

// Precondition for both: `filter` is not empty.
inline void add_to_filter(std::string& filter, std::uint64_t name_hash) {
  for (const std::uint64_t half : {name_hash >> 32, name_hash & 0xffffffff}) {
    char& byte = filter[half / 8 % filter.size()];
    byte = static_cast<char>(static_cast<unsigned char>(byte) | 1U << half % 8);
  }
}

[[nodiscard]] inline bool is_in_filter(std::string_view filter, std::uint64_t name_hash) {
  const auto has_bit = [&](std::uint64_t half) {
    return (static_cast<unsigned char>(filter[half / 8 % filter.size()]) & 1U << half % 8) != 0;
  };
  return has_bit(name_hash >> 32) && has_bit(name_hash & 0xffffffff);
}

}  // namespace seqlink::map
