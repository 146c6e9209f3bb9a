// One daemon process: the production agent, on a model of its two messengers. The model has busy and idle
// sessions, keepalives, connection timeouts, jittered dials by address, and the handshake's comparison of
// incarnations.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/agent.h"
#include "simulation/cluster/monitor_group.h"

namespace seqlink::cluster::simulation {

class DaemonProcess;

inline constexpr Duration kMaxDialBackoff = 1s;
inline constexpr int kTimePerAgentRunTime = 2000;

// With a backlog or a hung worker, a daemon receives its peers' messages and confirms none.
enum class WorkerState { idle, backlog, hung };

// What outlives the processes of one name.
struct DaemonSlot {
  std::size_t index = 0;
  std::string name;
  std::string host;
  Machine machine = 0;
  std::vector<std::size_t> peer_indexes;    // The daemons that its application opens sessions to.
  std::set<std::size_t> idle_peer_indexes;  // It always has large messages for each other peer.
  bool has_client_address = false;
  Incarnation stored_incarnation;
  Duration wall_clock_offset{};
  DaemonLabels labels;
  // Its application closes a session whose message has waited this long, and opens the next one after a
  // delay.
  Duration close_timeout = Duration::max();
  Duration reopen_delay{};
  Duration status_delay{};               // Of its messages to the monitors.
  bool is_wrong_address_in_use = false;  // Another name answers there, and dials do not time out.
  bool has_port_proxy = false;           // It accepts and closes each dial while no process listens.
  Duration round_trip_time{};            // Of its sessions, as their kernels measure it. It delays no packet.
  bool is_port_proxy_waiting = false;    // The proxy keeps those connections open instead.
  bool is_certificate_refused = false;   // By the monitors and by the probes of its keys.
  bool ignores_crash_queries = false;    // As if each were lost.
  // Both concern the probes that the leader requests.
  bool omits_probe_answers = false;  // As release 0.5.0 does.
  bool probes_pass_cuts = false;     // As if a cut dropped only the sessions' large packets.
  Duration probe_timeout = 100ms;
  std::uint64_t load_factor = 1;  // Multiplies the messages and responses that it receives.
  // Each of its sessions has this many unwritten messages, and one more for each step until that time.
  std::uint64_t constant_backlog_count = 0;
  TimePoint backlog_end_time;
  Duration slow_response_time = 20ms;  // It is 1 ms otherwise.
  bool has_admission = false;  // It refuses the messages that a path with too little bandwidth cannot carry.
  bool has_unbounded_queue = false;  // While it is slow, its callers know only the age of their calls.
  bool is_slowness_on_path = false;  // Then its own requests take that long too.
  // Each counts overlapping faults.
  int slowness_count = 0;       // Its answers take slow_response_time.
  int wrong_address_count = 0;  // Dials of its advertised address time out.
  int mute_listener_count = 0;  // Its listeners accept, and never answer.
  int update_loss_count = 0;    // Its path from the monitors passes handshakes and no map update.
  int full_disk_count = 0;
  std::vector<std::unique_ptr<DaemonProcess>> processes;  // The dead ones too, oldest first.
};

class DaemonProcess final : public AgentHost {
 public:
  DaemonProcess(Environment& environment, MonitorGroup& monitors, std::deque<DaemonSlot>& slots,
                std::size_t index);

  void run_step();
  // With `is_power_loss`, its peers' connections stay open until they time out.
  void kill_process(bool is_power_loss);
  void add_pause(int count);
  void add_run_queue_wait(Duration duration) { run_queue_wait_ += duration; }
  // Its agent waits for this many other threads each time that it runs, and still is on time.
  void set_run_queue_length(int length) { run_queue_length_ = length; }
  void set_worker_state(WorkerState state);
  void set_handler_blocked(bool is_blocked);
  // Its event loops wait for a CPU, and its agent does not.
  void set_cpu_shortage(bool has_shortage) { has_cpu_shortage_ = has_shortage; }
  void step_clock_back(Duration amount) { clock_offset_ -= amount; }
  void rebind_listener();
  void abort_connections();
  void abort_monitor_connections();
  void boot_again() { agent_.boot_again(get_local_time()); }

  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_running() const { return is_alive_ && pause_count_ == 0; }
  [[nodiscard]] TimePoint get_last_step_time() const { return last_step_time_; }
  [[nodiscard]] MemberState get_state() const { return agent_.get_state(); }
  [[nodiscard]] bool is_process_of(const map::MapEntry& entry) const;
  // How long it has had a working connection to the process of `entry`.
  [[nodiscard]] Duration get_connected_duration(std::size_t peer_index, const map::MapEntry& entry) const;
  // How long its oldest message for that peer has waited, not counting the time before this process's last
  // pause.
  [[nodiscard]] Duration get_message_wait(std::size_t peer_index) const;
  // Whether a connect succeeds. The listener may still not answer.
  [[nodiscard]] bool can_open_connection(std::size_t peer_index, bool is_client_address) const;
  // The daemons that leave a probe unanswered, for which a message has waited long for a dial, or whose
  // address has just failed the leader's inquiry.
  [[nodiscard]] std::vector<std::size_t> list_unanswering_daemons() const;
  // Whether `address` is on its host, which refuses a connect there.
  [[nodiscard]] bool is_port_refusing(const Address& address) const {
    return address.ip == get_address().ip && has_power(slot_.index) && !slot_.has_port_proxy &&
           !has_listener(slot_.index, address.port);
  }
  [[nodiscard]] bool is_observing(std::size_t peer_index) const { return peers_[peer_index].is_observed; }
  [[nodiscard]] bool has_reached_network(bool is_client_network) const {
    return reached_kinds_.contains(is_client_network ? AddressKind::client : AddressKind::peer);
  }
  [[nodiscard]] bool has_always_missed_client_addresses(const std::string& host) const {
    const auto found = neighbor_client_hosts_.find(host);
    return found != neighbor_client_hosts_.end() && !found->second;
  }
  [[nodiscard]] bool has_reached_client_address(const std::string& host) const {
    const auto found = neighbor_client_hosts_.find(host);
    return found != neighbor_client_hosts_.end() && found->second;
  }
  // Whether a monitor has answered its latest statuses. What it sends over a one-way path is no answer.
  [[nodiscard]] bool has_monitor_contact() const {
    return environment_.get_time() - heartbeat_time_ < 1500ms;
  }
  // Whether its messages reach the leader, with or without an answer. Only their absence can justify a
  // mark-down.
  [[nodiscard]] bool is_heard_by_monitors() const {
    return has_monitor_contact() || environment_.get_time() - one_way_status_time_ < 1500ms;
  }
  [[nodiscard]] bool has_reported_overload() const { return has_reported_overload_; }
  void check_forwards();
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  [[nodiscard]] std::set<std::string> list_unanswered_peers() const override;
  [[nodiscard]] bool is_hung() const override { return is_hung_; }
  // A model of session::ReplyWatchdog. Without `holds_requests`, the calls have ended without a reply.
  void set_hung(bool is_hung, bool holds_requests = true);
  [[nodiscard]] std::uint16_t get_port() const { return port_; }
  [[nodiscard]] std::size_t get_update_count() const { return update_count_; }
  [[nodiscard]] std::size_t get_monitor_session_count() const { return monitor_sessions_.size(); }
  [[nodiscard]] std::vector<Machine> list_monitors() const;
  [[nodiscard]] const std::vector<RetirementNotice>& get_retirements() const { return retirements_; }

 private:
  struct Peer {
    std::uint16_t port = 0;
    Incarnation lowest_accepted;
    bool is_open = false;
    Incarnation incarnation;
    DaemonProcess* remote = nullptr;  // Null without a connection.
    TimePoint disconnect_time;
    std::uint64_t connection_count = 0;
    bool needs_new_connection = false;
    bool is_observed = false;
    bool is_probe_requested = false;
    bool is_unanswered = false;
    session::ResponseSample response_sample;
    std::uint64_t delivered_count = 0;
    std::optional<Duration> ping_time;  // In running time, of the probe that is unanswered.
    // These three are in this process's running time, which excludes its pauses.
    Duration heard_time{};
    Duration probe_time{};     // When the peer's next frame is overdue.
    Duration progress_time{};  // When the peer last reported the arrival of data.
    Duration backlog{};        // Of a path with too little bandwidth.
    std::uint64_t confirmed_count = 0;
    std::uint64_t refusal_count = 0;
    std::uint64_t handshake_count = 0;
    // The progress_time of the first session that was closed since the last confirmation.
    std::optional<Duration> closed_progress_time;
    std::optional<ResetReason> last_reset_reason;
    TimePoint reopen_time = TimePoint::max();
    bool is_dial_refused = false;
    bool has_met_other_name = false;
    TimePoint established_time;
    TimePoint last_failure_time;
    TimePoint next_keepalive_time;
    TimePoint next_dial_time;
  };

  [[nodiscard]] TimePoint get_local_time() const { return environment_.get_time() + clock_offset_; }
  [[nodiscard]] Incarnation take_incarnation(Incarnation floor);
  [[nodiscard]] Address get_address() const;
  [[nodiscard]] AgentConfig make_agent_config();
  void queue_status(const std::string& monitor_name, const Message& message);
  void run_monitor_session(Machine monitor_index, MonitorSession& session);

  // daemon_sessions.cc
  [[nodiscard]] bool has_traffic(std::size_t peer_index) const { return has_traffic_[peer_index]; }
  [[nodiscard]] Duration get_keepalive_interval(std::size_t peer_index) const;
  [[nodiscard]] Duration get_unconfirmed_age(std::size_t peer_index) const;
  [[nodiscard]] Duration get_worker_wait() const {
    return worker_state_ == WorkerState::idle ? Duration() : environment_.get_time() - worker_busy_time_;
  }
  void receive_frame(std::size_t peer_index);
  void run_peer_probe(std::size_t peer_index, bool can_answer);
  void set_unanswered(Peer& peer, bool is_unanswered);
  void run_connection(std::size_t peer_index);
  void run_peer_session(std::size_t peer_index);
  void run_probes();
  [[nodiscard]] ProbeResult run_probe(const AddressProbe& probe) const;
  [[nodiscard]] bool has_other_name_at_address(std::size_t peer_index) const;
  [[nodiscard]] bool can_reach_address(std::size_t peer_index) const;
  [[nodiscard]] bool can_reach_host(std::size_t peer_index) const;
  [[nodiscard]] bool has_listener(std::size_t peer_index, std::uint16_t port) const;
  [[nodiscard]] bool has_power(std::size_t peer_index) const;
  void dial_peer(std::size_t peer_index);
  void accept_connection(DaemonProcess& remote);
  void reset_session(std::size_t peer_index);
  void open_session(std::size_t peer_index);
  void close_or_reopen_session(std::size_t peer_index);

  void send_to_monitor(const std::string& monitor_name, const Message& message) override;
  void close_monitor_session(const std::string& monitor_name) override;
  Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) override;
  void update_sessions(std::span<const std::string> timed_peers,
                       std::vector<SessionStatus>& sessions) override;
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override;
  [[nodiscard]] Duration get_probe_timeout() const override { return slot_.probe_timeout; }
  [[nodiscard]] std::vector<session::PeerResponseSample> take_response_samples() override;
  void probe_peer(const std::string& name) override;
  void end_hang() override { is_hung_ = false; }
  void set_closely_observed(const std::string& name, bool is_observed) override;
  void update_peer(const std::string& name, const PeerInfo& info) override;
  void mark_joined() override;
  Result<Incarnation> advance_incarnation(Incarnation floor, bool is_for_boot) override;
  [[nodiscard]] std::optional<Duration> read_run_queue_wait() const override { return run_queue_wait_; }
  [[nodiscard]] Duration read_run_time() const override { return running_time_ / kTimePerAgentRunTime; }
  void report_map_changes(const MapChanges& /*changes*/) override {}
  void report_state(MemberState /*state*/) override {}
  void report_join(Incarnation /*incarnation*/) override {}
  void report_mark_down(StateCause /*cause*/) override {}
  void report_retirement(const RetirementNotice& notice) override { retirements_.push_back(notice); }

  Environment& environment_;
  MonitorGroup& monitors_;
  std::deque<DaemonSlot>& slots_;
  DaemonSlot& slot_;
  std::uint64_t boot_nonce_;
  Incarnation incarnation_;
  std::uint16_t port_;
  bool is_alive_ = true;
  bool has_closed_sockets_ = false;
  bool is_joined_ = false;
  bool has_cpu_shortage_ = false;
  std::set<AddressKind> reached_kinds_;                // Without the client addresses of neighbors.
  std::map<std::string, bool> neighbor_client_hosts_;  // Whether each has ever answered.
  bool has_reported_overload_ = false;
  int pause_count_ = 0;
  Duration running_time_{};
  Duration run_queue_wait_{};
  int run_queue_length_ = 0;
  bool is_hung_ = false;
  bool holds_requests_ = false;
  WorkerState worker_state_ = WorkerState::idle;
  TimePoint worker_busy_time_;  // When it left WorkerState::idle.
  std::uint64_t oldest_work_number_ = 1;
  TimePoint last_step_time_;
  TimePoint heartbeat_time_;
  TimePoint
      one_way_status_time_;  // When a status last reached a monitor that could pass it on, but not answer.
  Duration clock_offset_{};
  TimePoint last_pause_end_;
  std::optional<TimePoint> handler_start_time_;
  std::vector<Peer> peers_;
  std::vector<bool> has_traffic_;  // By peer. A search of idle_peer_indexes takes a fifth of a run's time.
  std::multimap<Duration, std::pair<AddressProbe, ProbeResult>> probe_results_;  // By running time.
  std::map<std::size_t, Duration> inquiry_failure_times_;  // By daemon, in running time.
  std::map<Machine, std::shared_ptr<MonitorSession>> monitor_sessions_;
  std::multimap<TimePoint, std::pair<std::string, Message>> delayed_statuses_;
  std::size_t update_count_ = 0;
  std::vector<RetirementNotice> retirements_;
  map::DaemonMap map_;
  FenceHistory fence_history_;
  Agent agent_;
};

// The number after the last '.'.
[[nodiscard]] std::size_t parse_name_index(std::string_view name);

}  // namespace seqlink::cluster::simulation
