#include "monitor/storage/digest.h"

#include <fmt/core.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace seqlink::monitor {
namespace {

XXH128_hash_t hash_record(std::string_view key, std::string_view value) {
  return XXH3_128bits_withSeed(value.data(), value.size(), compute_checksum(key));
}

}  // namespace

void Digest::add_record(std::string_view key, std::string_view value) {
  const XXH128_hash_t hash = hash_record(key, value);
  *this += Digest{hash.high64, hash.low64, 1, key.size() + value.size()};
}

Digest& Digest::operator-=(const Digest& other) {
  high -= other.high;
  low -= other.low;
  key_count -= other.key_count;
  byte_count -= other.byte_count;
  return *this;
}

Digest& Digest::operator+=(const Digest& other) {
  high += other.high;
  low += other.low;
  key_count += other.key_count;
  byte_count += other.byte_count;
  return *this;
}

std::string to_string(const Digest& digest) { return fmt::format("{:016x}{:016x}", digest.high, digest.low); }

std::uint64_t compute_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace seqlink::monitor
