// Whether a peer and its active connection work: keepalives, probes, silence and stalled data. It only
// observes, and its callers close or dial. See docs/internals/sessions.md#keepalives. Guarded like its Peer.
//
// A side sends a frame in each keepalive interval while the other waits for it or observes it closely, and
// otherwise in each idle interval. Where the two disagree about that, the probe that follows an overdue frame
// is answered, so a healthy connection never times out.
//
// A peer is also probed by Pings while a memory decision depends on it. Any frame answers a probe.
#pragma once

#include "flow/peer_condition.h"
#include "session/path.h"
#include "session/peer_probe.h"

namespace seqlink::session {

inline constexpr Duration kMaxTickInterval = std::chrono::milliseconds(250);

[[nodiscard]] Duration get_tick_interval(const PeerSettings& settings);
// A monitor's clients must notice soon that it is silent, because they can use another one.
[[nodiscard]] bool allows_idle_client(const PeerSettings& settings);

class LivenessTracker {
 public:
  LivenessTracker(PeerContext& context, Path& path)
      : context_(context),
        path_(path),
        condition_{.wakeup_handler = context.host, .is_client = context.is_peer_client} {}

  // Sessions and connections.

  // With `keeps_probe`, a peer that was stuck stays stuck.
  void start_session(bool keeps_probe, TimePoint now);
  void set_peer_parameters(const wire::Parameters& parameters);
  // The peer's Resume has arrived.
  void start_streaming(TimePoint now);
  void end_connection();
  void set_closely_observed(bool is_observed) {
    is_closely_observed_ = is_observed;
    update_observation();
  }

  // Input.

  // Call before the frames of a record on the active connection.
  void record_input(TimePoint now) {
    // A slow link or this process's own backlog has delayed whatever follows that record, acks included.
    if (std::exchange(connection_.has_partial_record, false))
      context_.session->exclude_from_transmit_stall(last_heard_at_, now);
    // It has woken the reader, or the last tick has read the socket and found nothing.
    const TimePoint read_time = get_keepalive_read_time();
    connection_.is_arrival_time_known = now < read_time || last_tick_at_ >= read_time;
    connection_.expected_at = get_silence_start(waiting_since_) + get_keepalive_delay(keepalive_interval_);
    last_heard_at_ = now;
  }
  void record_partial_record() { connection_.has_partial_record = true; }
  // Call after the frames of a record on a streaming connection. Returns true if the peer was unresponsive.
  [[nodiscard]] bool record_probe_answer() {
    const bool was_responsive = condition_.is_responsive();
    clear_probe();
    return !was_responsive;
  }
  void handle_keepalive(const wire::Keepalive& keepalive) {
    peer_dispatch_stall_ = std::chrono::milliseconds(keepalive.dispatch_stall_ms);
  }
  // The peer has sent it up to two ticks before the first read.
  void handle_short_ack() {
    if (connection_.is_arrival_time_known) return;
    last_heard_at_ = std::clamp(connection_.expected_at, last_heard_at_ - tick_interval_, last_heard_at_);
  }
  void handle_observe(const wire::Observe& observe) {
    connection_.is_observed_by_peer = observe.is_observing != 0;
  }
  void handle_ping(const wire::Ping& ping) { connection_.unanswered_ping = ping; }
  [[nodiscard]] Result<void> handle_pong(const wire::Pong& pong);

  // Output. Precondition: the connection is streaming.

  [[nodiscard]] bool has_output() const {
    return connection_.keepalive >= Keepalive::due || connection_.is_observing != needs_observation_ ||
           connection_.is_ping_pending || connection_.unanswered_ping || peer_probe_.has_unwritten_ping();
  }
  // Returns true if a keepalive is due, and the record needs no Ack and no message. One byte then suffices,
  // which wakes no reader: the ShortAck that this writes, or else the Idle of write_frames, which must
  // follow.
  [[nodiscard]] bool try_postpone_acks(wire::FrameWriter& writer) {
    return connection_.keepalive >= Keepalive::due && may_send_short_ack_ &&
           try_write_silent_keepalive(writer);
  }
  void write_frames(wire::FrameWriter& writer, TimePoint now);
  void request_ping() { connection_.is_ping_pending = true; }

  // Probes for flow control.

  // Sends a Ping before the next tick, unless the peer is being probed already.
  void start_probing();
  // Each tick ends with one of these two. A Ping is due `interval` after the last one. Its timeout runs even
  // if a full socket keeps it from being written.
  void continue_probing(Duration interval, TimePoint now);
  void stop_probing();
  // One rejection after a reply shows no retries: the peer may write to a stuck and a healthy replica in
  // turn.
  void record_answer(flow::Answer answer) {
    const bool is_first_rejection =
        answer == flow::Answer::rejection && condition_.last_answer == flow::Answer::reply;
    condition_.last_answer = is_first_rejection ? flow::Answer::none : answer;
  }

  // Probes for failover.

  [[nodiscard]] PeerProbe& get_peer_probe() { return peer_probe_; }
  [[nodiscard]] const PeerProbe& get_peer_probe() const { return peer_probe_; }

  // Timers. The first two need a session.

  [[nodiscard]] TimePoint get_next_deadline() const;
  // Measures silence and TCP's progress. Returns the time since the last tick.
  [[nodiscard]] Duration handle_tick(TimePoint now);
  // Call after handle_tick. Returns why the active connection must be closed, if it must.
  [[nodiscard]] Result<void> check_connection(TimePoint now);
  void advance_probe(Duration elapsed);
  // Precondition: the connection is streaming.
  void update_keepalive(TimePoint now);
  void set_dispatch_stall(Duration stall) { dispatch_stall_ = stall; }
  void handle_local_pause(Duration duration, TimePoint now);
  void record_outage(TimePoint now) { long_outage_at_ = now; }

  // Results.

  [[nodiscard]] const flow::PeerCondition& get_condition() const { return condition_; }
  [[nodiscard]] bool is_closely_observed() const { return is_closely_observed_; }
  // True while no frame has arrived for half of connection_timeout.
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  [[nodiscard]] bool is_input_overdue() const { return probe_started_at_ > last_heard_at_; }
  // For how long the active connection has moved nothing that it should have, as of the last tick.
  [[nodiscard]] Duration get_connection_stall() const {
    return is_streaming() ? std::min(silence_, last_tick_at_ - path_.get_progress_time()) : Duration::zero();
  }
  // The backlog of a short outage cannot delay other packets for longer than the outage lasted.
  [[nodiscard]] bool has_recent_outage(TimePoint now) const {
    return now <= long_outage_at_ + connection_timeout_;
  }
  [[nodiscard]] bool is_keepalive_expected(TimePoint now) const;
  [[nodiscard]] TimePoint get_last_input_time() const { return last_heard_at_; }
  [[nodiscard]] TimePoint get_last_tick_time() const { return last_tick_at_; }
  [[nodiscard]] Duration get_keepalive_interval() const { return keepalive_interval_; }
  void add_status(TimePoint now, SessionStatus& status) const;

 private:
  // A keepalive that is due gets a record of its own.
  enum class Keepalive : std::uint8_t { none, piggybacked, due, due_in_burst };

  // What ends with the active connection.
  struct Connection {
    Keepalive keepalive = Keepalive::none;
    // The last record was an idle keepalive in a burst, so the next one follows after spread_interval_.
    bool is_spreading = false;
    bool is_arrival_time_known = false;  // last_heard_at_ is at most one tick after that record's arrival.
    bool is_observing = false;           // As of the last Observe that this side sent.
    bool is_observed_by_peer = false;    // As of the last one that it received.
    bool is_ping_pending = false;
    bool has_partial_record = false;  // The peer has sent more than this side has read.
    std::optional<wire::Ping> unanswered_ping;
    std::uint64_t awaited_pong = 0;  // The identifier of the last Ping that was pending, until its answer.
    TimePoint last_written_at;
    TimePoint expected_at;  // When the last record would have been read first, had it been a keepalive.
    std::optional<wire::Keepalive> sent_keepalive;
    Duration inherited_stall{};  // The part of the transmit stall that is not this connection's fault.
  };

  [[nodiscard]] bool is_streaming() const { return condition_.is_connected; }
  [[nodiscard]] bool is_waiting_for_peer() const;
  [[nodiscard]] bool is_peer_waiting() const;
  [[nodiscard]] TimePoint get_silence_start(TimePoint waiting_since) const {
    // An idle peer owes nothing until one keepalive interval before the end of its idle interval.
    return std::clamp(waiting_since, last_heard_at_, last_heard_at_ + idle_interval_ - keepalive_interval_);
  }
  // The shortest time between a record and the keepalive that follows it, which leaves at the next tick.
  [[nodiscard]] Duration get_keepalive_delay(Duration interval) const {
    return interval - tick_interval_ * 3 / 2;
  }
  // Whether some channel's next ack confirms all that it has received, and that arrived right after this
  // side's last record, like a reply. The peer then expects the next record at the same time as this side
  // sends it.
  [[nodiscard]] bool has_final_ack() const;
  [[nodiscard]] TimePoint get_keepalive_send_time() const;
  // Returns true if that keepalive, which is due, is part of a burst.
  [[nodiscard]] bool record_idle_keepalive(TimePoint now) const;
  [[nodiscard]] TimePoint get_keepalive_read_time() const { return get_keepalive_read_time(waiting_since_); }
  // Without a known arrival, the reads start one tick early, so that they cannot fall further and further
  // behind the peer's keepalives.
  [[nodiscard]] TimePoint get_keepalive_read_time(TimePoint waiting_since) const {
    return get_silence_start(waiting_since) + get_keepalive_delay(keepalive_interval_) -
           (connection_.is_arrival_time_known ? Duration::zero() : tick_interval_);
  }
  [[nodiscard]] std::uint8_t get_ready_channels() const;
  void clear_probe() {
    has_probe_ = false;
    condition_.unanswered_time = {};
  }
  void update_observation();
  void update_silence(TimePoint now);
  void update_send_progress(TimePoint now);
  void count_congestion_refusals(TimePoint now);
  // Returns for how long the peer has received none of the message bytes on the active connection.
  [[nodiscard]] Duration update_data_stall(TimePoint now);
  [[nodiscard]] wire::Keepalive make_keepalive() const;
  [[nodiscard]] bool try_write_silent_keepalive(wire::FrameWriter& writer);
  void write_keepalive(wire::FrameWriter& writer);

  PeerContext& context_;
  Path& path_;
  flow::PeerCondition condition_;
  bool is_closely_observed_ = false;
  bool needs_observation_ = false;  // This side requests keepalives while the session is idle.
  bool is_silent_ = false;
  bool may_send_short_ack_ = false;
  bool has_probe_ = false;                    // condition_.unanswered_time is running.
  bool has_first_ping_ = false;               // Since stop_probing.
  std::uint64_t overload_refusal_count_ = 0;  // As of the last tick.
  std::uint64_t congestion_refusal_count_ = 0;
  PeerProbe peer_probe_{context_};
  TimePoint last_heard_at_;
  TimePoint waiting_since_ = TimePoint::max();  // The maximum unless is_waiting_for_peer().
  Duration dispatch_stall_{};
  const Duration tick_interval_ = get_tick_interval(context_.settings);
  // These three follow from the peer's last handshake.
  Duration connection_timeout_ = context_.settings.connection_timeout;
  Duration keepalive_interval_ = connection_timeout_ / 3;
  Duration idle_interval_ = keepalive_interval_;
  Duration spread_interval_{};  // Random, between those two.
  Connection connection_;
  TimePoint last_tick_at_;
  TimePoint last_ping_at_;  // The identifier of that Ping.
  TimePoint probed_at_;     // By continue_probing.
  TimePoint
      probe_started_at_;  // Of an overdue frame. The probe is unanswered if this is after last_heard_at_.
  TimePoint long_outage_at_ = TimePoint::min();  // When one was last seen.
  Duration silence_{};                           // From get_silence_start to the last tick.
  Duration peer_dispatch_stall_{};
};

}  // namespace seqlink::session
