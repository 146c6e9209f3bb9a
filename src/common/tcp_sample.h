// The state of a TCP connection's sending half. The transport reads it from the kernel, and the sans-I/O
// layers take it as input.
#pragma once

#include <algorithm>
#include <cstdint>

#include "seqlink/types.h"

namespace seqlink {

// The least that a kernel with 250 timer ticks a second accepts. See journal/paths.md.
inline constexpr Duration kMinRetransmissionTimeout = std::chrono::milliseconds(8);
// With its default settings, Linux delays an ACK on a short path for 40 ms, rounded up to its timer ticks.
inline constexpr Duration kDefaultMaxAckDelay = std::chrono::milliseconds(50);

struct TcpSample {
  // Offsets in the stream that this side writes.
  std::uint64_t acked_bytes = 0;  // By the peer's kernel.
  std::uint64_t written_bytes = 0;
  // Data segments that TCP has sent, and those of them that were retransmissions. Both wrap around.
  std::uint32_t segment_count = 0;
  std::uint32_t retransmission_count = 0;
  std::uint64_t sacked_bytes = 0;  // Received behind a lost segment. An estimate.
  Duration min_round_trip_time{};
  // As in RFC 6298. They include the peer's delayed ACKs.
  Duration round_trip_time{};
  Duration round_trip_deviation{};
  // TCP has sent a segment into the peer's open window, and waits for its ACK.
  bool is_awaiting_ack = false;
  bool is_losing_packets = false;
  std::uint32_t timeout_count = 0;  // Retransmission timeouts since the last progress.
  Duration last_ack_age{};          // Also of an ACK without progress.
  Duration last_send_age{};
  std::uint64_t pacing_bytes_per_second = 0;
  std::uint64_t segment_bytes = 0;
  std::uint64_t received_bytes = 0;  // In the other direction.

  [[nodiscard]] bool has_backlog() const { return acked_bytes < written_bytes; }
  // After a retransmission timeout, the smoothed estimate is stale until the next acknowledgement.
  [[nodiscard]] Duration get_current_round_trip_time() const {
    return timeout_count > 0 ? std::max(round_trip_time, last_ack_age) : round_trip_time;
  }
};

}  // namespace seqlink
