#include "transport/tcp_sampler.h"

// The C library's tcp_info lacks the newer fields.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace seqlink::transport {

TcpSample sample_tcp(int socket) {
  // Before Linux 5.4, the kernel does not fill the peer's window, which then counts as open.
  tcp_info info{.tcpi_snd_wnd = 1};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  // tcpi_bytes_acked includes a dialer's SYN.
  const std::uint64_t flight_bytes =
      std::max(info.tcpi_bytes_sent - info.tcpi_bytes_retrans, info.tcpi_bytes_acked) - info.tcpi_bytes_acked;
  return {.acked_bytes = info.tcpi_bytes_acked,
          .written_bytes = info.tcpi_bytes_acked + flight_bytes + info.tcpi_notsent_bytes,
          .segment_count = info.tcpi_data_segs_out,
          .retransmission_count = info.tcpi_total_retrans,
          .sacked_bytes = flight_bytes * info.tcpi_sacked / std::max(info.tcpi_unacked, 1U),
          .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
          .round_trip_time = std::chrono::microseconds(info.tcpi_rtt),
          .round_trip_deviation = std::chrono::microseconds(info.tcpi_rttvar),
          .is_awaiting_ack = info.tcpi_unacked > 0 && info.tcpi_snd_wnd > 0,
          .is_losing_packets = info.tcpi_ca_state != TCP_CA_Open,
          .timeout_count = info.tcpi_retransmits,
          .last_ack_age = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .last_send_age = std::chrono::milliseconds(info.tcpi_last_data_sent),
          .pacing_bytes_per_second = info.tcpi_pacing_rate,
          .segment_bytes = info.tcpi_snd_mss,
          .received_bytes = info.tcpi_bytes_received};
}

}  // namespace seqlink::transport
