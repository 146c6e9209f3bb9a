// An order-independent hash of a set of records: the sum of their XXH3-128 hashes, in two 64-bit halves.
// It detects accidental divergence. It is not cryptographic.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seqlink::monitor {

struct Digest {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  std::uint64_t key_count = 0;
  std::uint64_t byte_count = 0;  // Of all keys and values.

  void add_record(std::string_view key, std::string_view value);
  Digest& operator+=(const Digest& other);
  Digest& operator-=(const Digest& other);
  friend bool operator==(const Digest&, const Digest&) = default;
};

// 32 hexadecimal digits, without the counts.
[[nodiscard]] std::string to_string(const Digest& digest);

// XXH3-64.
[[nodiscard]] std::uint64_t compute_checksum(std::string_view bytes);

}  // namespace seqlink::monitor
