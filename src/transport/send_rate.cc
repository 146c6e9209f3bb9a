#include "transport/send_rate.h"

// The C library's tcp_info lacks the pacing rate.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace seqlink::transport {

bool SendRate::is_collapsed() const {
  // Thousands of connections on a full link also send less than a segment in each round trip, but behind a
  // queue.
  constexpr Duration kMaxRoundTripTime = std::chrono::milliseconds(100);
  constexpr std::uint64_t kLossShareDivisor = 8;
  constexpr double kMinRoundTripsPerSegment = 4;
  const double round_trip_bytes =
      static_cast<double>(pacing_bytes_per_second) * std::chrono::duration<double>(round_trip_time).count();
  return !is_losing_packets && retransmitted_segment_count * kLossShareDivisor > sent_segment_count &&
         round_trip_time < kMaxRoundTripTime &&
         round_trip_bytes * kMinRoundTripsPerSegment < static_cast<double>(segment_bytes);
}

SendRate get_send_rate(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  // tcpi_bytes_acked includes a dialer's SYN.
  const std::uint64_t flight_bytes =
      std::max(info.tcpi_bytes_sent - info.tcpi_bytes_retrans, info.tcpi_bytes_acked) - info.tcpi_bytes_acked;
  return {.pacing_bytes_per_second = info.tcpi_pacing_rate,
          .round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
          .segment_bytes = info.tcpi_snd_mss,
          .sent_segment_count = info.tcpi_data_segs_out,
          .retransmitted_segment_count = info.tcpi_total_retrans,
          .is_losing_packets = info.tcpi_ca_state != TCP_CA_Open,
          .timeout_count = info.tcpi_retransmits,
          .acked_bytes = info.tcpi_bytes_acked,
          .received_bytes = info.tcpi_bytes_received,
          .sacked_bytes = flight_bytes * info.tcpi_sacked / std::max(info.tcpi_unacked, 1U),
          .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
          .last_ack_age = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .round_trip_deviation = std::chrono::microseconds(info.tcpi_rttvar)};
}

}  // namespace seqlink::transport
