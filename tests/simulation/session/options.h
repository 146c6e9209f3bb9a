// The shape of one run. The defaults describe a fault-free cluster with the product's timeouts.
#pragma once

#include <string>
#include <vector>

#include "seqlink/config.h"
#include "seqlink/tenant.h"
#include "session/dial_scheduler.h"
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
  abandon_delivery,
  bad_path,
  firewall_flush,
};
inline constexpr std::size_t kFaultCount = 15;  // draw_options adds the later ones by the seed's remainder.

// Where handlers that must send in order to finish send. A forward has any size.
enum class Forwarding {
  any_peer,  // On a higher channel.
  // Channels 0 and 1 forward to the next daemon for up to one lap, and the link into the first daemon goes up
  // by one channel. The other channels carry messages to any daemon, which are not forwarded.
  ring,
};

// How the stuck daemons stop.
enum class StopKind { pause, partition, pause_delivery };

// What most clients of a PrimaryScenario do.
enum class PrimaryTrouble {
  none,            // The run has no such scenario.
  stuck_replicas,  // They write to the stuck daemons.
  mixed_writes,    // The same, and so does every second write of the healthy clients.
  unread_replies,  // They pipeline reads at a worker, and stop like the stuck daemons.
  dying_readers,
  dying_writers,
  overload,  // They send more than the primary's worker answers.
};

struct Options {
  std::size_t daemon_count = 2;
  std::size_t client_count = 0;
  std::size_t absent_peer_count = 0;  // Names that never answer. Each daemon fills its queues to them.

  std::size_t stuck_daemon_count = 0;  // The last daemons stop at once after fault_phase.
  StopKind stop_kind = StopKind::pause;
  PrimaryTrouble primary_trouble = PrimaryTrouble::none;
  unsigned peer_percent = 100;  // Each process sends to the next daemon, and to this part of the others.

  Duration first_connection_timeout = MessengerConfig().connection_timeout;  // Of the first daemon.
  Duration session_timeout = MessengerConfig().session_timeout;
  std::size_t limit_bytes = 8 << 20;  // Of the send queues, and of the inboxes.
  std::size_t send_limit_factor = 1;  // Multiplies the send queues' limit_bytes.
  std::size_t max_message_bytes = 1 << 17;
  std::vector<std::size_t> channel_max_message_bytes;  // Each is at most max_message_bytes.
  std::size_t payload_alignment_bytes = 1;
  bool has_smaller_receiver = false;  // The first daemon has half of max_message_bytes.

  unsigned observed_percent = 0;  // Peers that a process observes closely.
  bool has_probes = false;        // See PeerProbe.
  bool has_fencing = false;       // See FencingModel.

  Duration latency = 1ms;
  std::size_t record_bytes = 4096;
  std::size_t socket_buffer_bytes = 1 << 16;
  // The capacity of the first daemon's link. 0 is unlimited.
  std::size_t uplink_bytes_per_second = 0;
  std::size_t downlink_bytes_per_second = 0;
  std::size_t limited_downlink_count = 1;     // Each of the first daemons has such a downlink of its own.
  std::size_t packet_overhead_bytes = 64;     // A large value makes the capacity a packet rate.
  Duration max_link_delay = Duration::max();  // A fuller queue drops a record, and TCP retransmits it.
  std::size_t slow_ack_node_count = 0;        // The first nodes delay each ACK as Linux does by default.
  unsigned delayed_record_percent = 0;        // Records that take up to 8 s.
  unsigned faulty_connection_percent = 0;     // Connections that fail after a few records.

  Duration dial_window_per_peer = DialSpread().window_per_peer;
  unsigned instant_dial_percent = 0;  // Urgent dials that connect inside their call, as within one host.
  unsigned lost_secret_percent = 0;   // Dials whose acceptor cannot read the first flight.
  Duration max_join_delay = 0s;  // After a new incarnation, a process waits this long before it connects.

  Duration send_interval = 200ms;
  std::size_t burst_count = 3;
  std::size_t payload_bytes = 2048;  // Sizes are drawn below this.
  bool has_fixed_size = false;       // Every payload has payload_bytes.
  unsigned metadata_percent = 0;
  Channel channel_count = 1;
  std::array<std::uint32_t, kChannelCount> channel_weights = MessengerConfig().channel_weights;
  unsigned give_up_percent = 0;  // Refused new messages that are not retried.
  unsigned forward_percent = 0;  // New messages whose handlers must send in order to finish.
  Forwarding forwarding = Forwarding::any_peer;
  unsigned await_forward_percent = 0;  // Handlers that also wait until their forward is confirmed.
  std::size_t max_hop_count = 2;
  unsigned token_percent = 0;
  unsigned blocked_handler_percent = 0;

  bool has_calls =
      false;  // CallWorkload replaces the messages above. token_percent of its requests are rejected late.
  unsigned call_failure_percent = 0;  // Calls with a timeout. Some of the same part are cancelled.
  unsigned worker_percent = 0;        // Requests that a FIFO worker answers.
  Duration worker_time = 1ms;         // Its mean time for a request.
  std::uint32_t max_requests_in_progress = MessengerConfig().max_requests_in_progress;
  Duration target_queueing_delay = MessengerConfig().target_queueing_delay;
  std::optional<TenantLimits> tenant_limits{};  // Of every tenant. Each process also changes them at random.

  Duration fault_phase = 0s;
  Duration fault_interval = 1s;
  std::vector<Fault> faults;          // Drawn with equal probability.
  bool has_unreliable_disks = false;  // A process may start with an empty or old disk and a stepped clock.

  [[nodiscard]] std::size_t get_send_limit_bytes() const { return limit_bytes * send_limit_factor; }
  [[nodiscard]] bool is_ring() const { return forwarding == Forwarding::ring; }
};

// From this seed on, the runs with random faults have has_fencing.
inline constexpr std::uint64_t kFirstFencingSeed = 1'000'000'000;

// Each seed enables a random subset of the faults and features, so that none hides the effect of another.
[[nodiscard]] Options draw_options(std::uint64_t seed);
[[nodiscard]] std::string to_string(const Options& options);

}  // namespace seqlink::session::simulation
