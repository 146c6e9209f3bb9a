// What all parts of a Peer share: its settings, its host and its current session. Guarded like that Peer.
#pragma once

#include <random>
#include <string>

#include "common/client_id.h"
#include "flow/request_scheduler.h"
#include "seqlink/messenger.h"
#include "session/dial_scheduler.h"
#include "session/keepalive_burst_detector.h"
#include "session/session_state.h"
#include "session/slow_call_log.h"

namespace seqlink::session {

// What all peers of a process share.
struct PeerSettings {
  std::string local_name;
  bool is_client = false;
  Duration handshake_timeout;
  Duration connection_timeout;
  Duration session_timeout;
  flow::MemoryBudget* send_budget = nullptr;
  flow::MemoryBudget* inbox_budget = nullptr;
  std::array<std::uint32_t, kChannelCount> channel_weights = MessengerConfig().channel_weights;
  std::uint32_t max_requests_in_progress = MessengerConfig().max_requests_in_progress;

  // Of the process. Without it, no client can tell the process from its predecessors by their ages.
  std::optional<TimePoint> start_time;
  // A peer that presents a higher incarnation is refused, and that number is not recorded.
  Incarnation (*get_max_incarnation)() = [] {
    return Incarnation{std::numeric_limits<std::uint64_t>::max() - 1};
  };

  BufferPool receive_buffers{};

  Duration target_queueing_delay = MessengerConfig().target_queueing_delay;
  // Whether the calling thread runs on_message or the callback for a reply.
  bool (*is_in_message_handler)() = [] { return false; };
  std::uint64_t client_number = 0;  // Of a client. See common/client_id.h.
  std::shared_ptr<SlowCallLog> slow_calls =
      std::make_shared<SlowCallLog>(MessengerConfig().slow_call_threshold);
  std::shared_ptr<flow::RequestScheduler> request_scheduler = std::make_shared<flow::RequestScheduler>();
  std::shared_ptr<flow::ReceiveQueueTable> receive_queues = std::make_shared<flow::ReceiveQueueTable>();
  std::shared_ptr<flow::TenantRegistry> tenants = std::make_shared<flow::TenantRegistry>();

  std::shared_ptr<DialSpread> dial_spread = std::make_shared<DialSpread>();
  std::shared_ptr<KeepaliveBurstDetector> keepalive_bursts = std::make_shared<KeepaliveBurstDetector>();

  // The largest messages that the process sends and receives.
  wire::MessageLimits limits = wire::get_common_limits(send_budget->get_limits(), inbox_budget->get_limits());
};

struct PeerCounters {
  std::uint64_t messages_accepted = 0;
  std::uint64_t messages_delivered = 0;
  std::uint64_t messages_returned = 0;  // Accepted, and unconfirmed when their session ended.
  std::uint64_t payload_bytes_accepted = 0;
  std::uint64_t payload_bytes_delivered = 0;
  std::uint64_t messages_replayed = 0;
  std::uint64_t would_block_count = 0;
  std::uint64_t overload_refusal_count = 0;
  std::uint64_t calls_withdrawn = 0;
  std::uint64_t session_resets = 0;
  std::uint64_t handshakes = 0;
  std::uint64_t failed_handshakes = 0;
  std::uint64_t protocol_errors = 0;
  Duration max_handshake_duration{};
  LatencyHistogram confirmation_latency;
};

// As a deadline: every tick is needed.
inline constexpr TimePoint kNextTick = TimePoint::min();

// Moves the start of a timeout, so that a pause of the process that has ended at `now` does not count.
inline void exclude_pause(TimePoint& start_time, Duration pause_duration, TimePoint now) {
  start_time = std::min(now, start_time + pause_duration);
}

struct PeerContext {
  ChannelState& use_channel(SessionState& state, Channel channel) const {
    return state.channels.use_channel(channel, *settings.send_budget, *settings.inbox_budget,
                                      settings.max_requests_in_progress);
  }

  void update_epoch_wait(MapEpochWait& wait) const {
    if (!wait.is_active()) return;
    const MapEpoch epoch = host.get_map_epoch().value_or(MapEpoch{});
    wait.set_epochs(epoch, host.get_received_map_epoch());
    if (wait.is_active()) host.fetch_map_epoch(epoch, wait.get_awaited_epoch());
  }

  const PeerSettings& settings;
  PeerHost& host;
  std::shared_ptr<SessionState> session;  // The open session or the unbound handle. SessionLifecycle sets it.
  const bool is_peer_client;
  PeerCounters counters;
  std::minstd_rand random;
  const std::string peer_name;
  const detail::ClientKey client_key = make_client_key(get_client_id(peer_name));
};

}  // namespace seqlink::session
