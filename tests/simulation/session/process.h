// One process: it hosts the production Peer objects as the messenger does, on the virtual network.
#pragma once

#include <deque>

#include "simulation/session/application.h"
#include "simulation/session/fencing_model.h"
#include "simulation/session/network.h"

namespace seqlink::session::simulation {

class Process;

// A fault of new connections only.
enum class DialFault { none, unanswered, stalled_handshake };

// What all processes share.
struct World {
  World(std::uint64_t seed, Options run_options, bool is_tracing)
      : options(std::move(run_options)), scheduler(seed, is_tracing) {}

  const Options options;
  Scheduler scheduler;
  Network network{scheduler, options};

  std::vector<std::string> daemon_names;
  std::deque<Process> processes;  // Dead ones stay, because scheduled steps refer to them.
  Checker checker{scheduler, options.session_timeout,
                  options.target_queueing_delay};  // Its sessions hold memory of the processes.
  FencingModel fencing{*this};
  bool has_faults = true;
  bool is_workload_running = true;
  DialFault dial_fault = DialFault::none;
};

// A process's Peer for one name, and its host.
class Link final : public PeerHost, public LinkRecord {
 public:
  Link(Process& host_process, const std::string& name);

  // Runs one step of the Peer, then checks it and schedules its output and events.
  template <typename Action>
  void update_peer(Action action) {
    begin_step();
    action(peer);
    finish_step();
  }
  void write_output();
  // Reads the record that has woken no reader, if there is one.
  void read_silent_record();
  void update_dial_enabled();
  // The active connection has not carried the peer's Resume yet. Precondition: the link has a session.
  [[nodiscard]] bool is_resuming() const {
    return activated_at_ > current_session->connection.established_at;
  }
  // Credit above the guaranteed share must be used or returned. Called before and after each tick, so that a
  // return cannot cancel out a grant of the same size.
  void check_unused_credit(Duration elapsed);

  std::shared_ptr<SessionState> create_session() override;
  void start_dial(Duration delay, bool is_urgent) override;
  std::optional<DialedConnection> dial_now() override;
  void cancel_dial() override;
  [[nodiscard]] TimePoint get_time() const override;
  Duration get_max_ack_delay(ConnectionId connection) override;
  TcpSample sample_tcp() override;
  Duration get_round_trip_time() override;
  void send_frames(ConnectionId connection, wire::Bytes frames) override;
  void close_connection(ConnectionId connection) override;
  void set_active_connection(ConnectionId connection) override {
    connection.value != 0 ? handle_connection_activated() : handle_connection_deactivated();
  }
  [[nodiscard]] bool may_connect() const override;
  ProbeTimers* get_probe_timers() override;
  [[nodiscard]] std::optional<MapEpoch> get_map_epoch() const override { return process->map_epoch; }
  [[nodiscard]] MapEpoch get_received_map_epoch() const override { return process->map_epoch; }
  void fetch_map_epoch(MapEpoch known_epoch, MapEpoch awaited_epoch) override;
  void schedule_wakeup() override;
  void handle_bad_path() override { ++bad_path_count; }
  void handle_superseded(Incarnation own, Incarnation reported, std::optional<TimePoint> start_time) override;

  Process& owner;
  Peer peer;
  std::vector<ConnectionId> connections;  // Those that are open on this side.
  // Since when each channel has had a queued or a refused message, or the default value.
  std::array<TimePoint, kChannelCount> waiting_since{};
  // The last step at which each channel was stuck while a sender waited for the inbox.
  std::array<TimePoint, kChannelCount> blocked_inbox_at{};
  // The same for a peer that did not run, or had paused the channel.
  std::array<TimePoint, kChannelCount> stopped_inbox_at{};
  // The last step at which each channel had deferred over 1/32 of the send limit.
  std::array<TimePoint, kChannelCount> large_backlog_at{};
  bool awaits_map_epoch = false;
  std::uint8_t ready_channels = 0xff;  // Of the last Pong.
  TimePoint last_prompt_record_at;     // The same as the next, without Idle frames.
  TimePoint last_record_at;            // On the active connection.
  // A record of one byte stays in its socket until a timer or the next record makes the host read that.
  std::optional<std::pair<ConnectionId, std::byte>> silent_record;
  std::size_t wakeup_count = 0;  // The other records.
  std::size_t sample_count = 0;
  std::size_t bad_path_count = 0;

 private:
  // What can justify the eviction of this link's client.
  struct EvictionState {
    bool is_send_memory_short = false;
    bool has_send_waiter = false;  // Of another session, or a worker.
    bool is_blocking_inbox = false;
    bool is_disconnected = false;
  };

  void handle_connection_activated();
  void handle_connection_deactivated();
  void begin_step();
  // Adds what holds now to eviction_state_.
  void update_eviction_state();
  void check_eviction();
  void finish_step();
  void schedule_timed_wakeup();
  void check_urgency();
  void check_probe();
  void check_replacement(const Socket& closed) const;
  // The last accepted, confirmed and received message of each channel.
  [[nodiscard]] std::vector<SequenceNumber> list_sequence_numbers() const;
  void check_switch(const Socket& socket);
  // Returns the process that the peer's address leads to, or null.
  [[nodiscard]] Process* draw_target();
  [[nodiscard]] bool is_reachable(const Process& target) const;
  [[nodiscard]] bool is_answering(const Process& target) const;
  [[nodiscard]] ConnectionId create_connection(Process& target, std::uint64_t source_port);
  void begin_dial();
  // Sends a SYN from a new source port, and repeats that until one is answered.
  void connect_to_target(Process* target, TimePoint started_at);
  // The SYNs that follow one whose answer waits in a queue.
  void repeat_delayed_connect(const Process& target, TimePoint started_at);
  // `flight_count` packets of the TCP and TLS handshakes remain, in alternating directions.
  void continue_dial(Process* target, TimePoint started_at, int flight_count);
  // The step is dropped if the dial is cancelled or rescheduled first.
  void schedule_dial_step(Duration delay, std::function<void()> action);

  const std::size_t max_share_bytes_;  // What a process with few peers grants permanently.
  EvictionState eviction_state_;       // Of the current step.
  ConnectionId active_connection_;
  std::set<ConnectionId> spare_connections_;  // Deactivated, and without a request of this side.
  std::map<ConnectionId, const SessionRecord*> first_sessions_;
  std::uint64_t dial_generation_ = 0;
  std::uint64_t dial_source_port_ = 0;
  bool is_connecting_ = false;
  Duration sampled_ack_stall_{};  // The true one, at the last sample.
  ConnectionId deactivated_connection_;
  // From when that was deactivated in this step, unless it has been closed since.
  std::optional<std::vector<SequenceNumber>> sequence_numbers_before_switch_;
  TimePoint dial_due_at_ = TimePoint::max();
  TimePoint activated_at_;
  std::uint64_t activation_fragment_count_ = 0;
  const SessionRecord* activated_session_ = nullptr;
  const SessionRecord* session_with_lost_message_ = nullptr;
  ConnectionId healthy_connection_;  // Deactivated in this step, after it has lasted or carried data.
  bool may_back_off_ = false;
  bool has_dial_begun_ = false;
  bool is_dial_repeated_ =
      false;  // A start_dial reaches the connector only after the running dial has ended.
  bool is_write_scheduled_ = false;
  bool is_unanswered_ = false;    // As of the last step.
  std::size_t credit_bytes_ = 0;  // At the last check.
  Duration unused_credit_time_{};
};

class Process final : public SocketOwner, public ProcessRecord {
 public:
  Process(World& shared_world, std::size_t node_index, const std::string& process_name,
          Incarnation incarnation);

  // The step waits while the process is paused, and is dropped if the process is dead.
  void schedule_step(Duration delay, std::function<void()> action);
  Link& get_link(const std::string& peer_name);
  [[nodiscard]] std::vector<Link*> list_links() const;
  void remove_link(const Link& link);
  void record_stall(Link& link);
  [[nodiscard]] bool is_memory_short() const { return send_budget.is_short() || inbox_budget.is_short(); }
  void check_budgets();
  // Brings the next tick forward if the tick interval has become shorter.
  void schedule_tick();
  void schedule_probe_scan();

  void pause_process();
  void resume_process();
  // With `is_silent`, peers do not learn that the connections are gone.
  void crash_process(bool is_silent);
  void shut_down();
  void allow_connections();
  void advance_incarnation(Incarnation floor);
  void handle_superseded(Incarnation own, Incarnation reported);
  void read_record(Socket& socket, wire::Bytes frames);

  [[nodiscard]] std::size_t get_node_index() const override { return node_index_; }
  [[nodiscard]] bool is_paused() const override { return paused_at_.has_value(); }
  void handle_record(Socket& socket, wire::Bytes frames) override;
  void handle_partial_record(Socket& socket) override;
  void handle_remote_close(Socket& socket) override;
  void handle_writable(Socket& socket) override;

  World& world;
  flow::MemoryBudget send_budget;
  flow::MemoryBudget inbox_budget;
  const PeerSettings settings;
  ProbeResults probe_results;
  ProbeTimers probe_timers{probe_results};
  Application application{*this};
  std::map<ConnectionId, Link*> socket_links;
  Incarnation stored_incarnation;
  TimePoint identity_changed_at{};
  TimePoint memory_short_at = TimePoint::min();  // The last step at which either limit was short.
  bool has_joined = false;
  bool is_stopped = false;
  bool may_connect = true;

 private:
  void handle_tick();
  void read_silent_record(const Socket& socket);
  [[nodiscard]] std::size_t get_required_send_limit() const;
  void check_watermarks();
  void change_identity(std::optional<Incarnation> incarnation, ResetReason reason);
  void accept_connection(Socket& socket, wire::Bytes frames);

  const std::size_t node_index_;
  std::deque<Link> link_storage_;
  std::map<std::string, Link*> links_;
  Duration stuck_peer_grace_{};  // For how much longer an excess over the send limit may begin.
  bool has_excess_ = false;
  TimePoint ticked_at_;
  TimePoint next_tick_at_ = TimePoint::max();
  bool is_probe_scan_scheduled_ = false;
  std::optional<TimePoint> paused_at_;
  std::vector<std::function<void()>> deferred_steps_;
};

}  // namespace seqlink::session::simulation
