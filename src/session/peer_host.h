// What the session layer needs from the process that runs it: sockets, dials and wakeups.
#pragma once

#include <limits>
#include <memory>
#include <optional>

#include "wire/frames.h"

namespace seqlink::session {

class SessionState;

using ConnectionId = Counter<struct ConnectionIdTag>;  // Chosen by the host; not 0, never reused.
using wire::Identity;

struct DialedConnection {
  ConnectionId id;
  std::uint16_t listen_port = 0;
};

// Offsets in the TCP stream that this side writes.
struct SendPosition {
  std::uint64_t acked_bytes = 0;  // By the peer's kernel.
  std::uint64_t written_bytes = 0;
  // Data segments that TCP has sent, and those of them that were retransmissions. Both wrap around.
  std::uint32_t segment_count = 0;
  std::uint32_t retransmission_count = 0;
  std::uint64_t sacked_bytes = 0;  // Received behind a lost segment. An estimate.
  Duration min_round_trip_time{};

  [[nodiscard]] bool has_backlog() const { return acked_bytes < written_bytes; }
};

class WakeupHandler {
 public:
  virtual ~WakeupHandler() = default;

  // The host calls Peer::handle_wakeup soon. Any Peer of the process may call this, from any thread and with
  // locks held, so it may take only leaf locks.
  virtual void schedule_wakeup() = 0;
};

// A Peer calls these from inside its own functions, so none may call back into it.
class PeerHost : public WakeupHandler {
 public:
  [[nodiscard]] virtual std::shared_ptr<SessionState> create_session() = 0;
  // Leads to add_dialed_connection or handle_dial_failure. Reschedules a dial that has not begun, and has no
  // effect on one that has. Urgent dials go first.
  virtual void start_dial(Duration delay, bool is_urgent) = 0;
  // Like an urgent start_dial without delay, but returns the connection if it is ready without waiting.
  [[nodiscard]] virtual std::optional<DialedConnection> dial_now() {
    start_dial({}, true);
    return std::nullopt;
  }
  virtual void cancel_dial() = 0;
  // Only for starting a connection, so that a send on a connected session reads no clock.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // `now`, or the approximate start of a pause of the process that handle_local_pause has not reported yet.
  [[nodiscard]] virtual TimePoint get_running_time(TimePoint now) const { return now; }
  // The time since the last write to the active connection, or 0 unless TCP has delivered all of it.
  [[nodiscard]] virtual Duration get_send_idle_time() { return {}; }
  // Of the active connection.
  [[nodiscard]] virtual SendPosition get_send_position() { return {}; }
  // While this is false, no session starts on a spare connection. The host calls set_dial_enabled after a
  // change.
  [[nodiscard]] virtual bool may_connect() const { return true; }
  // Sends one record, after everything written to that connection so far.
  virtual void send_frames(ConnectionId connection, wire::Bytes frames) = 0;
  // The last record tells the peer that the session has ended, and no later connection may repeat that. So
  // close_connection lets it arrive, unless the connection is activated again first.
  virtual void set_graceful_close(ConnectionId /*connection*/) {}
  // The host may still pass frames of that connection; they are ignored.
  virtual void close_connection(ConnectionId connection) = 0;
  virtual void handle_connection_activated() = 0;
  // No connection is active. The host keeps reading the one that was, which can be activated again.
  virtual void handle_connection_deactivated() {}
  // The peer claims to know `reported`, which supersedes `own`. If the host trusts that peer, it calls
  // change_identity on every Peer later.
  virtual void handle_superseded(Incarnation own, Incarnation reported) = 0;
  // The same from a client that also knows when the process of `reported` started.
  virtual void handle_superseded_by_process(Incarnation own, Incarnation reported, TimePoint /*start_time*/) {
    handle_superseded(own, reported);
  }
  // Of this process. Without it, no client can tell this process from its predecessors by their ages.
  [[nodiscard]] virtual std::optional<TimePoint> get_start_time() const { return std::nullopt; }
  // A peer that presents a higher incarnation is refused, and that number is not recorded.
  [[nodiscard]] virtual Incarnation get_max_incarnation() const {
    return {std::numeric_limits<std::uint64_t>::max() - 1};
  }
};

}  // namespace seqlink::session
