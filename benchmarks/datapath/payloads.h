// The messages of a trial, and the check of each received one. Every back end uses the same.
#pragma once

#include <span>
#include <vector>

#include "seqlink/message.h"
#include "shared_state.h"

namespace seqlink::datapath {

using Bytes = std::span<const std::byte>;

enum class MessageKind : std::uint16_t {
  start,  // Tells a peer to send `tag` writes.
  client_write,
  replica_write,
  replica_reply,
  client_reply,
  echo_request,
  echo_reply,
};

struct Header {
  MessageKind kind = MessageKind::start;
  std::uint16_t sender_index = 0;  // The application thread that sent the write.
  std::uint32_t checksum = 0;      // The payload's CRC32C.
  std::uint64_t tag = 0;           // A reply repeats that of its request.
};

struct SourcePayload {
  Payload payload;
  std::uint32_t checksum = 0;
};

// Random payloads, which exist until the process ends. Each thread has its own, so that threads
// share no reference count.
[[nodiscard]] const SourcePayload& get_next_write_payload(const Options& options);
// For every message that is not a write.
[[nodiscard]] const SourcePayload& get_reply_payload();

// Aborts the process, and so fails the trial, unless `payload` is the one that `header` describes.
void check_payload(const Options& options, const Header& header, Bytes payload);

// The tag of a client_write: its start time, or 0 if its latency is not sampled.
[[nodiscard]] std::uint64_t make_write_tag(const Options& options);
void record_completed_write(SharedState& shared, std::uint64_t tag);

[[nodiscard]] std::size_t draw_peer_index(std::size_t peer_count);
// With three peers, the first is the only client of a window of 1, so the replicas are the other two.
[[nodiscard]] std::array<std::size_t, 2> draw_replica_indexes(std::size_t peer_count);

}  // namespace seqlink::datapath
