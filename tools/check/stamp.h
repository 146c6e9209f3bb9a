// The identity and checksums that the load generator puts in every message's header. Pure functions.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "seqlink/message.h"

namespace seqlink::check {

// Bytes for the load generator's own use, covered by the stamp's checksum.
using ApplicationData = std::array<std::byte, 32>;
// In byte 0 of ApplicationData: the message is checked, but left out of the message and byte rates.
inline constexpr std::byte kUncountedFlag{0x80};
// The bytes of ApplicationData that identify the request of a call group. Each reply repeats them.
inline constexpr std::size_t kRequestIdOffset = 8;
inline constexpr std::size_t kRequestIdBytes = 8;

// A stream is one channel of one handle: (sender, process, receiver, handle, channel).
struct Stamp {
  std::uint16_t sender = 0;    // Daemon index.
  std::uint16_t receiver = 0;  // Daemon index.
  std::uint16_t process = 0;   // Counts the sender's process starts, from 1.
  std::uint16_t channel = 0;
  std::uint64_t counter = 0;  // Position in the stream, from 1.
  std::uint32_t handle = 0;   // Counts the process's handles to this receiver, from 1.
  std::uint32_t payload_checksum = 0;
  ApplicationData application_data{};
  std::uint32_t chain = 0;            // The sender's hash chain, this message included.
  std::uint32_t header_checksum = 0;  // Of all preceding members.
};
static_assert(sizeof(Stamp) == MessageHeader::kMaxBytes);

// CRC32C of the length and the bytes. Compute it once for a payload that has several recipients.
[[nodiscard]] std::uint32_t compute_payload_checksum(std::span<const std::byte> payload);

[[nodiscard]] std::uint32_t compute_header_checksum(const Stamp& stamp);

// Folds a message, given by `stamp` and the checksum of its actual payload, into `chain`.
[[nodiscard]] std::uint32_t extend_chain(std::uint32_t chain, const Stamp& stamp,
                                         std::uint32_t payload_checksum);

// Returns nothing if `header` has the wrong size or checksum.
[[nodiscard]] std::optional<Stamp> parse_stamp(std::span<const std::byte> header);

}  // namespace seqlink::check
