// What a messenger reports: reset notices, connection changes, session status and counters.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/message.h"

namespace seqlink {

enum class ResetReason {
  peer_restarted,         // The peer has a higher incarnation.
  peer_retired,           // The peer's incarnation was retired.
  peer_closed,            // The peer closed the session, or its session_timeout expired.
  local_close,            // Session::close.
  session_timeout,        // No connection for session_timeout, or only ones that pass no message data.
  incarnation_changed,    // This process took a new incarnation.
  superseded,             // A peer knows a higher incarnation of this process's name.
  message_too_large,      // A message exceeds the receiver's maximum.
  shutdown,               // Messenger::shutdown.
  delivery_abandoned,     // The receiver dropped a DeferredConfirmation, or has no on_message.
  evicted,                // A stuck client held memory that others needed, or see PeerGroup::max_peer_count.
  fenced,                 // The peer has this client on its blocklist.
  peer_fenced,            // The peer is a client on the blocklist. Its undispatched messages are discarded.
  map_epoch_timeout,      // The receiver did not get the min_map_epoch of a message in time.
  map_epoch_unsupported,  // A message has a min_map_epoch, and the peer follows no map.
  fence_missed,           // As peer_fenced, but the daemon has missed an entry of an unknown client.
};
[[nodiscard]] std::string_view to_string(ResetReason reason);

enum class DeliveryState { never_sent, maybe_delivered };

struct UnconfirmedMessage {
  SequenceNumber sequence;
  DeliveryState state;
  Message message;
};

struct ResetNotice {
  struct ChannelNotice {
    SequenceNumber last_confirmed;  // Every message up to this one was delivered, or is a rejected call.
    // Every later accepted or deferred message, in send order, except rejections, and the calls and replies
    // that the peer has confirmed.
    std::vector<UnconfirmedMessage> unconfirmed;
  };

  ResetReason reason;
  std::array<ChannelNotice, kChannelCount> channels;
};

enum class ConnectionState {
  disconnected,
  replaying,  // A connection is active, and messages that were queued before it are still being written.
  connected,
};
[[nodiscard]] std::string_view to_string(ConnectionState state);

struct ConnectionChange {
  ConnectionState state = ConnectionState::disconnected;
  TimePoint changed_at;                // When `state` was entered.
  TimePoint established_at;            // When the latest connection completed its handshake.
  std::uint64_t connection_count = 0;  // Connections that this session has had.
  // The session is disconnected, and the latest finished dial of the peer's current address got ECONNREFUSED
  // or met another name. on_connection_change runs when this becomes true.
  bool is_dial_refused = false;
};

struct SessionStatus {
  std::string peer_name;
  std::optional<Address> peer_address;
  Incarnation peer_incarnation;       // 0 until the session has opened.
  std::string peer_software_version;  // Empty until the session has connected.
  ConnectionChange connection;
  bool is_paused = false;
  bool is_closely_observed = false;
  bool is_confirmation_requested = false;  // As by flush, and it has not arrived. Others can take 2 s.
  // Over all sessions with this peer.
  std::uint64_t messages_accepted = 0;
  std::uint64_t payload_bytes_accepted = 0;
  std::uint64_t messages_confirmed = 0;
  std::uint64_t messages_delivered = 0;
  std::uint64_t handshakes = 0;
  // Of this session.
  std::uint64_t queued_messages = 0;  // Accepted and not confirmed, over all channels.
  std::uint64_t queued_bytes = 0;
  std::uint64_t deferred_messages = 0;  // Waiting for space in the queue.
  std::uint64_t deferred_bytes = 0;
  std::uint64_t inbox_bytes = 0;        // Received and not yet released by the application.
  std::uint64_t send_credit_bytes = 0;  // What the peer allows this side to send now.
  Duration round_trip_time{};           // The kernel's estimate for the active connection.
  // What the active connection's kernel has received, plus what the peer's has acknowledged.
  std::uint64_t transferred_bytes = 0;
  std::uint64_t received_bytes = 0;  // The first part of transferred_bytes.
  std::string remote_ip;  // Of the active connection. If the peer dialed, it can differ from peer_address.
  // Time without a frame from the peer, or since the opening of the session if that is later, less any time
  // that this process was paused.
  Duration silence{};
  // How long the peer's next frame has been overdue, across reconnects, less any time that this process was
  // paused. It is 0 for a healthy session, also an idle one.
  Duration unanswered_probe_age{};
  Duration peer_dispatch_stall{};  // How long the peer's running handler had run, at its last report.
  // How long written message bytes have waited while the peer received none of them, across reconnects.
  // It excludes pauses of this process and time spent waiting for credit, for a slow link or for unread
  // input.
  Duration transmit_stall{};
  // These three exclude pauses of this process, and are up to 2 s too low.
  // How long ago the oldest unconfirmed message was accepted.
  Duration unconfirmed_age{};
  // The same, but it restarts when the peer confirms a channel's oldest message, unless the connection is the
  // bottleneck. It stays low while the peer works through a backlog.
  Duration confirmation_stall{};
  // The longest time for which a channel's oldest unconfirmed delivery has been its oldest. It includes the
  // messages behind a pause, and omits a channel that only a deferred message has paused, because that waits
  // for another session.
  Duration delivery_stall{};
  std::optional<ResetReason> last_reset_reason;  // Of the previous session with this peer.
  std::string last_connection_error;             // Why the latest connection or attempt ended.
  // Its code. permission_denied: either side refused the other's certificate. not_found: another name
  // answered.
  std::optional<ErrorCode> last_connection_error_code;
  // Bit c: a pause holds a message of channel c, or held one that the session's end has discarded.
  std::uint8_t blocked_channels = 0;
  // The process numbers its deliveries and pauses in the order in which they begin. This is the lowest number
  // for which delivery_stall runs, or 0. The lowest of all sessions changes as long as work progresses.
  std::uint64_t oldest_work_number = 0;
  // The same among the deliveries after which a worker has confirmed a later one of their channel.
  std::uint64_t overtaken_work_number = 0;
  std::uint64_t unwritten_messages = 0;  // The part of queued_messages that still waits for the connection.
  // The messages that target_queueing_delay has refused while the queue waited for the connection, and not
  // for the peer's application. Over all sessions with this peer.
  std::uint64_t congestion_refusal_count = 0;
};

// A channel whose oldest received message has stayed the same, and unconfirmed, for 5 s or more.
struct StalledChannel {
  std::string peer_name;
  Channel channel = 0;
  Duration duration{};
};

// Two addresses between which TCP got no acknowledgement on a connection, while a new connection worked. So
// one of the network's paths between them has lost packets, or all of them did for a moment.
struct BadPath {
  static constexpr Duration kLifetime = std::chrono::minutes(10);  // After its last replacement.
  static constexpr std::size_t kMaxListedCount = 10;

  std::string local_ip;
  std::string remote_ip;
  std::string peer_name;                // Of the last replacement.
  std::uint64_t replacement_count = 0;  // By this process.
  TimePoint replaced_at;
};

struct LatencyHistogram {
  static constexpr Duration kFirstBound = std::chrono::microseconds(250);

  // Bucket i counts the samples of at most kFirstBound * 2^i that no lower bucket counts. The last has no
  // bound.
  std::array<std::uint64_t, 17> counts{};
  Duration sum{};
};

// Counters since Messenger::create, and gauges.
struct MessengerMetrics {
  std::uint64_t messages_accepted = 0;
  std::uint64_t messages_delivered = 0;
  std::uint64_t messages_replayed = 0;
  std::uint64_t payload_bytes_accepted = 0;
  std::uint64_t payload_bytes_delivered = 0;
  std::uint64_t would_block_count = 0;
  std::uint64_t overload_refusal_count = 0;  // Those of would_block_count that target_queueing_delay caused.
  std::uint64_t slow_call_count = 0;  // Incoming and outgoing calls that ended after slow_call_threshold.
  std::uint64_t tenant_refusal_count = 0;  // Sessions and calls that a limit of TenantLimits has refused.
  std::uint64_t calls_withdrawn = 0;       // Calls that ended while they were deferred.
  std::uint64_t call_groups_started = 0;
  std::uint64_t group_calls_started = 0;  // To the targets of those groups, without spares.
  std::uint64_t late_calls = 0;           // Calls of groups that became late, with or without a spare.
  std::uint64_t hedges_started = 0;       // Spares for late calls.
  std::uint64_t failovers_started = 0;    // Spares for failed calls and failed peers.
  std::uint64_t spares_denied = 0;        // The times that the budget had no spare.
  std::uint64_t session_resets = 0;
  std::uint64_t handshakes = 0;  // Connections that became active. Both ends count each one.
  std::uint64_t handshakes_during_handler_stall = 0;  // Those that did so while a handler was blocked.
  std::uint64_t resumed_tls_handshakes = 0;
  std::uint64_t failed_handshakes = 0;
  std::uint64_t protocol_errors = 0;
  std::uint64_t accept_errors = 0;  // For example, at the descriptor limit.
  std::uint64_t socket_writes = 0;
  // The longest attempt, finished or failed. At most 1 s of a pause of this process counts.
  Duration max_handshake_duration{};
  LatencyHistogram confirmation_latency;  // From the first write to the confirmation, for 1 message in 16.

  std::uint64_t session_count = 0;  // Without those of disconnected clients.
  std::uint64_t connected_session_count = 0;
  std::uint64_t send_queue_bytes = 0;
  std::uint64_t deferred_bytes = 0;  // Part of send_queue_bytes.
  // With several dispatch_threads, a peak can be low by 64 KiB for each.
  std::uint64_t peak_send_queue_bytes = 0;
  std::uint64_t inbox_bytes = 0;
  std::uint64_t peak_inbox_bytes = 0;
  std::vector<StalledChannel> stalled_channels;  // Updated every 2 s.
  Duration max_unconfirmed_age{};                // The highest SessionStatus::unconfirmed_age.
  Duration dispatch_stall{};                     // How long the longest running handler has run.
  TimePoint last_pause_end;                      // When this process last resumed after a pause of over 1 s.
  // The end of the last second in which an event loop waited for a CPU for half of the time, and for three
  // times as long as it ran.
  TimePoint last_cpu_shortage_end;
  std::uint64_t path_replacement_count = 0;  // Connections that this process has replaced on a BadPath.
  std::vector<BadPath> bad_paths;            // Those with the most replacements, in descending order.
};

}  // namespace seqlink
