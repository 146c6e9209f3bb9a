#include "check/stamp.h"

#include <isa-l/crc.h>

#include <cstring>

namespace seqlink::check {
namespace {

std::uint32_t compute_crc32c(const void* data, std::size_t size, std::uint32_t seed) {
  return crc32_iscsi(static_cast<unsigned char*>(const_cast<void*>(data)), static_cast<int>(size), seed);
}

}  // namespace

std::uint32_t compute_payload_checksum(std::span<const std::byte> payload) {
  const auto seed = ~static_cast<std::uint32_t>(payload.size());
  return payload.empty() ? seed : compute_crc32c(payload.data(), payload.size(), seed);
}

std::uint32_t compute_header_checksum(const Stamp& stamp) {
  return compute_crc32c(&stamp, offsetof(Stamp, header_checksum), ~0U);
}

std::uint32_t extend_chain(std::uint32_t chain, const Stamp& stamp, std::uint32_t payload_checksum) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  std::array<std::uint64_t, 5> words{stamp.counter};
  std::memcpy(&words[1], stamp.application_data.data(), sizeof(ApplicationData));
  std::uint64_t state = std::uint64_t{chain} << 32 | payload_checksum;
  for (const std::uint64_t word : words) state = (state ^ state >> 32 ^ word) * kMultiplier;
  return static_cast<std::uint32_t>(state >> 32);
}

std::optional<Stamp> parse_stamp(std::span<const std::byte> header) {
  if (header.size() != sizeof(Stamp)) return std::nullopt;
  Stamp stamp;
  std::memcpy(&stamp, header.data(), sizeof(Stamp));
  if (stamp.header_checksum != compute_header_checksum(stamp)) return std::nullopt;
  return stamp;
}

}  // namespace seqlink::check
