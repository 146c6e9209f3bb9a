// The shape of one run. The defaults describe a fault-free cluster with the product's timeouts.
#pragma once

#include <string>
#include <vector>

#include "seqlink/config.h"
#include "simulation/session/scheduler.h"

namespace seqlink::session::simulation {

enum class Fault {
  cut,
  blackhole,
  partition,
  pause,
  crash,
  shutdown,
  second_process,
  advance_incarnation,
  retirement,
  map_update,
  rebind,
  abort_connection,
  close_session,
  pause_delivery,
};
inline constexpr std::size_t kFaultCount = 14;

// Where handlers that must send in order to finish send, and how much.
enum class Forwarding {
  same_size,  // To a random peer.
  any_size,   // To a random peer, so that a cycle can need more memory than exists.
  // Channel 0 forwards to the next daemon within the documented bounds, so no deadlock may occur. The other
  // channels carry large messages to any daemon, which are not forwarded.
  mixed_size_ring,
  equal_size_ring,  // Every payload has payload_bytes.
};

struct Options {
  std::size_t daemon_count = 2;
  std::size_t client_count = 0;
  std::size_t absent_peer_count = 0;  // Names that never answer. Each daemon fills its queues to them.

  Duration session_timeout = MessengerConfig().session_timeout;
  std::size_t limit_bytes = 1 << 20;  // Of the send queues, and of the inboxes.
  std::size_t max_message_bytes = 1 << 17;
  bool has_smaller_receiver = false;  // The first daemon has half of max_message_bytes.

  Duration latency = 1ms;
  std::size_t record_bytes = 4096;
  std::size_t socket_buffer_bytes = 1 << 16;
  // The capacity of the first daemon's link, whose queues have no limit. 0 is unlimited.
  std::size_t uplink_bytes_per_second = 0;
  std::size_t downlink_bytes_per_second = 0;
  unsigned delayed_record_percent = 0;     // Records that take up to 8 s.
  unsigned faulty_connection_percent = 0;  // Connections that fail after a few records.

  Duration send_interval = 200ms;
  std::size_t burst_count = 3;
  std::size_t payload_bytes = 2048;  // Sizes are drawn below this.
  Channel channel_count = 1;
  unsigned forward_percent = 0;  // New messages whose handlers must send in order to finish.
  Forwarding forwarding = Forwarding::same_size;
  std::size_t max_hop_count = 2;
  unsigned token_percent = 0;
  unsigned blocked_handler_percent = 0;

  Duration fault_phase = 0s;
  Duration fault_interval = 1s;
  std::vector<Fault> faults;          // Drawn with equal probability.
  bool has_unreliable_disks = false;  // A process may start with an empty or old disk and a stepped clock.

  [[nodiscard]] bool is_ring() const { return forwarding >= Forwarding::mixed_size_ring; }
};

// Each seed enables a random subset of the faults and features, so that none hides the effect of another.
[[nodiscard]] Options draw_options(std::uint64_t seed);
[[nodiscard]] std::string to_string(const Options& options);

}  // namespace seqlink::session::simulation
