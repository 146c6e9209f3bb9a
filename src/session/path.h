// The network path of a Peer's active connection, as TCP shows it: its round trip, whether it delivers, and
// its budget for a replay. Only this class takes TCP samples from the host. It only observes, and the
// ConnectionManager passes its condition to decide_replacement. See docs/internals/sessions.md#paths.
// Guarded like its Peer.
//
// Invariants:
// - One path carries data. A replacement takes over only after a round trip of the handshake has passed on
// it.
// - That switch changes no sequence state: both sides continue from the positions in their Resume frames.
// - A sample is taken only when an answer is late. So an idle or healthy session costs no system call and no
//   wakeup.
#pragma once

#include <memory>

#include "session/ack_watch.h"
#include "session/path_replacement.h"
#include "session/peer_context.h"
#include "session/probe_timers.h"
#include "session/replay_limiter.h"

namespace seqlink::session {

class Path {
 public:
  explicit Path(PeerContext& context) : context_(context) {}
  Path(const Path&) = delete;
  Path& operator=(const Path&) = delete;
  ~Path() { stop_timer(); }

  // Connections.

  // From the handshake. With `checks_all_writes`, keepalives are checked too, but only after seconds.
  void set_parameters(Duration connection_timeout, Duration peer_ack_delay, bool checks_all_writes);
  // The peer's Resume has arrived.
  void start_streaming(TimePoint now);
  void end_connection(TimePoint now);
  void record_dial_timeout() { has_dial_timed_out_ = true; }

  // Traffic. Precondition: the connection is streaming.

  // The record that is being written asks the peer for an answer.
  void expect_answer() { connection_.is_write_awaited = !context_.is_peer_client; }
  // The socket has taken `bytes`. An empty range stands for the handshake's.
  void record_write(ByteRange bytes, TimePoint now);
  // The peer has confirmed a message.
  void record_confirmation() { connection_.watch.record_confirmation(); }
  // Call after the frames of a record.
  void record_input(TimePoint now) {
    if (connection_.is_write_awaited || connection_.watch.get_start_time()) end_answered_watch(now);
  }

  // Samples. Precondition: the connection is streaming.

  TcpSample take_sample(TimePoint now);
  // Takes the samples that are due. Call at each tick and wakeup.
  void check_acks(TimePoint now);
  // For a session whose messages have been unconfirmed for seconds.
  [[nodiscard]] TcpSample check_send_rate(TimePoint now);
  // Call at each tick while the peer's answer is late, and clear_progress at the others. Returns the previous
  // call's time if TCP has delivered a part of a backlog since then.
  [[nodiscard]] std::optional<TimePoint> sample_progress(TimePoint now);
  void clear_progress() { connection_.progress_sample = {}; }
  void handle_local_pause(Duration duration, TimePoint now);

  // The limit on a replay after a long outage.

  void limit_replay_if_needed(std::size_t backlog_bytes, TimePoint now);
  // Null without a limit.
  [[nodiscard]] ReplayLimiter* get_replay_limiter() const { return connection_.replay_limiter.get(); }
  void update_replay_budget(TimePoint now);
  void end_replay_limit() { connection_.replay_limiter.reset(); }

  // Results.

  // Without the fields `silence` and `is_rebound`.
  [[nodiscard]] PathCondition get_condition() const;
  [[nodiscard]] bool is_stalled() const {
    return connection_.watch.get_stall() > Duration::zero() &&
           connection_.watch.get_stall() >= get_ack_timeout(get_condition());
  }
  // Whether an answer is late, and TCP has not delivered everything.
  [[nodiscard]] bool has_send_backlog() const {
    return connection_.progress_sample.has_backlog() || is_stalled();
  }
  // When sample_progress last saw progress.
  [[nodiscard]] TimePoint get_progress_time() const { return connection_.progress_at; }
  [[nodiscard]] bool has_round_trip_time() const { return base_round_trip_time_ != Duration::max(); }
  // For get_connect_interval.
  [[nodiscard]] Duration get_dial_round_trip_time() const;
  // For the ticks.
  [[nodiscard]] TimePoint get_next_deadline() const {
    return has_send_backlog() ? kNextTick : connection_.write_check_at;
  }

 private:
  // What ends with the active connection.
  struct Connection {
    AckWatch watch;
    bool is_write_awaited = false;
    bool is_rate_collapsed = false;
    TimePoint write_check_at = TimePoint::max();
    TimePoint replays_end_at;  // Of all that may share its link, if its own replay was limited.
    TimePoint progress_at;
    TimePoint progress_sampled_at;
    std::unique_ptr<ReplayLimiter> replay_limiter;
    TcpSample progress_sample;
  };

  void end_answered_watch(TimePoint now);
  [[nodiscard]] TimePoint get_sample_time(TimePoint start_time) const;
  void start_timer(TimePoint expiry);
  void stop_timer();

  PeerContext& context_;
  ProbeTimers* timers_ = nullptr;  // Those of timer_, from its start until stop_timer.
  ProbeTimers::Timer timer_;
  TimePoint timer_expiry_;
  Duration connection_timeout_ = context_.settings.connection_timeout;
  Duration peer_ack_delay_ = kDefaultMaxAckDelay;
  // These outlast a connection, because its replacement may never see an empty queue.
  std::optional<Duration> round_trip_time_;  // Of the last sample, without the peer's ACK delay.
  Duration queueing_delay_{};
  Duration base_round_trip_time_ = Duration::max();  // TCP's minimum.
  TimePoint sampled_at_;
  TimePoint replaced_at_;
  int recent_replacement_count_ = 0;  // At that time.
  bool checks_all_writes_ = false;
  bool has_dial_timed_out_ = false;  // Since the last connection.
  Connection connection_;
};

}  // namespace seqlink::session
