// Recognizes a TCP connection whose congestion control has not recovered from packet loss that has ended.
//
// BBR takes heavy loss for a traffic policer, and then keeps a rate of a few segments a second for a minute
// or more. Such a connection is never silent, so no timeout replaces it. See journal/path-attribution.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "seqlink/types.h"

namespace seqlink::transport {

struct SendRate {
  std::uint64_t pacing_bytes_per_second = 0;
  Duration round_trip_time{};
  std::uint64_t segment_bytes = 0;
  // Since the connection was made.
  std::uint64_t sent_segment_count = 0;
  std::uint64_t retransmitted_segment_count = 0;
  bool is_losing_packets = false;
  std::uint32_t timeout_count = 0;   // Retransmission timeouts since the last progress.
  std::uint64_t acked_bytes = 0;     // Since the connection was made.
  std::uint64_t received_bytes = 0;  // Likewise.
  std::uint64_t sacked_bytes =
      0;  // Received behind a lost segment. Estimated from the mean segment in flight.
  Duration min_round_trip_time{};
  Duration last_ack_age{};
  Duration round_trip_deviation{};

  // After a retransmission timeout, the smoothed estimate is stale until the next acknowledgement.
  [[nodiscard]] Duration get_current_round_trip_time() const {
    return timeout_count > 0 ? std::max(round_trip_time, last_ack_age) : round_trip_time;
  }

  // It sends far less than a segment in each round trip, on a path that has no queue and no loss any more.
  [[nodiscard]] bool is_collapsed() const;
};

// All 0 after an error.
[[nodiscard]] SendRate get_send_rate(int socket);

}  // namespace seqlink::transport
