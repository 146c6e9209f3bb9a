// What the session layer needs from the process that runs it: sockets, dials and wakeups.
#pragma once

#include <limits>
#include <memory>
#include <optional>

#include "common/tcp_sample.h"
#include "flow/wakeup_handler.h"
#include "wire/frames.h"

namespace seqlink::session {

class ProbeTimers;
class SessionState;

using ConnectionId = Counter<struct ConnectionIdTag>;  // Chosen by the host; not 0, never reused.
using wire::Identity;

struct DialedConnection {
  ConnectionId id;
  std::uint16_t listen_port = 0;
};

// A Peer calls the functions of these two classes from inside its own, so none may call back into it,
// except to read a value.
class Dialer {
 public:
  virtual ~Dialer() = default;

  // Leads to add_dialed_connection or handle_dial_failure. Reschedules a dial that has not begun, and has no
  // effect on one that has. Urgent dials go first. The host repeats an unanswered connect from new source
  // ports, by get_connect_interval and Peer::get_dial_round_trip_time.
  virtual void start_dial(Duration delay, bool is_urgent) = 0;
  // Like an urgent start_dial without delay, but returns the connection if it is ready without waiting.
  [[nodiscard]] virtual std::optional<DialedConnection> dial_now() {
    start_dial({}, true);
    return std::nullopt;
  }
  virtual void cancel_dial() = 0;
};

class PeerHost : public Dialer, public flow::WakeupHandler {
 public:
  [[nodiscard]] virtual std::shared_ptr<SessionState> create_session() = 0;
  // Only for starting a connection, so that a send on a connected session reads no clock.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // `now`, or the approximate start of a pause of the process that handle_local_pause has not reported yet.
  [[nodiscard]] virtual TimePoint get_running_time(TimePoint now) const { return now; }
  // Of the active connection. Its offsets are those of Peer::record_write.
  [[nodiscard]] virtual TcpSample sample_tcp() { return {}; }
  // For how long this side's kernel may delay an ACK of `connection`.
  [[nodiscard]] virtual Duration get_max_ack_delay(ConnectionId /*connection*/) {
    return kDefaultMaxAckDelay;
  }
  // TCP's smoothed estimate for the active connection, or 0. Also called from inside Peer::write_frames.
  [[nodiscard]] virtual Duration get_round_trip_time() { return {}; }
  // While this is false, no session starts on a spare connection. The host calls set_dial_enabled after a
  // change.
  [[nodiscard]] virtual bool may_connect() const { return true; }
  // Those of the thread that polls this peer. With null, the peer is not probed, and only ticks check
  // its path.
  [[nodiscard]] virtual ProbeTimers* get_probe_timers() { return nullptr; }
  // The epoch up to which messages may be dispatched. Empty if the process follows no map.
  [[nodiscard]] virtual std::optional<MapEpoch> get_map_epoch() const { return std::nullopt; }
  // A message that needs at most this epoch waits only for the process's own handlers.
  [[nodiscard]] virtual MapEpoch get_received_map_epoch() const { return {}; }
  // Asks the monitors for `awaited_epoch`. A wakeup follows once get_map_epoch exceeds `known_epoch`.
  virtual void fetch_map_epoch(MapEpoch /*known_epoch*/, MapEpoch /*awaited_epoch*/) {}
  // Sends one record, after everything written to that connection so far.
  virtual void send_frames(ConnectionId connection, wire::Bytes frames) = 0;
  // The last record tells the peer that the session has ended, and no later connection may repeat that. So
  // close_connection lets it arrive, unless the connection is activated again first.
  virtual void set_graceful_close(ConnectionId /*connection*/) {}
  // Its replacement carries the session. So close_connection discards its unsent bytes, which would otherwise
  // compete with their own replay.
  virtual void set_abortive_close(ConnectionId /*connection*/) {}
  // The host may still pass frames of that connection; they are ignored.
  virtual void close_connection(ConnectionId connection) = 0;
  // 0 if none is active. The host keeps reading the one that was, which can be activated again.
  virtual void set_active_connection(ConnectionId connection) = 0;
  // The active connection now carries the current session. Until then, it could lead to another process.
  virtual void handle_session_resumed() {}
  // A replacement is about to take over from the active connection, whose bytes TCP has not acknowledged.
  virtual void handle_bad_path() {}
  // The peer claims to know `reported`, which supersedes `own`. If the host trusts that peer, it calls
  // change_identity on every Peer later. A client may also know when the process of `reported` started.
  virtual void handle_superseded(Incarnation own, Incarnation reported,
                                 std::optional<TimePoint> start_time) = 0;
};

}  // namespace seqlink::session
