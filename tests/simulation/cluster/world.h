// A whole cluster on virtual time, with its faults and its checker. One seed determines a run.
//
// After each step it checks every new epoch: incarnations only grow, retirement is final and comes only after
// the timeout and outside maintenance, a held daemon is never up, and no daemon is marked down unless a
// recent fault was injected at it or its host. Under any faults, the cluster is never healthy for 15 s while
// a daemon does not run, or messages or new connections stop. While the monitors have no fault, a dead or
// paused daemon is also down within 10 s.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "simulation/cluster/daemon_process.h"

namespace seqlink::cluster::simulation {

struct Topology {
  std::size_t monitor_count = 5;
  std::size_t host_count = 5;
  std::size_t daemons_per_host = 3;
  std::size_t peer_percent = 100;     // The probability of a session between two daemons.
  std::size_t hosts_per_rack = 0;     // With 0, no daemon has a rack label.
  std::size_t traffic_percent = 100;  // The probability that one direction of a session carries messages.
  bool has_client_network = false;
  std::size_t hosts_per_zone = 0;             // With 0, no daemon has a zone label.
  std::vector<std::size_t> zone_host_counts;  // Of unequal zones. It replaces hosts_per_zone.

  [[nodiscard]] std::optional<std::size_t> find_zone(std::size_t host_index) const;
  [[nodiscard]] std::size_t get_machine_count() const { return monitor_count + host_count; }
};

// The causes of the mark-downs that the failure detector decides.
inline constexpr std::array kDetectedCauses{StateCause::peer_reports, StateCause::silence, StateCause::crash,
                                            StateCause::no_progress, StateCause::unreachable_address};

enum class Disk { intact, empty, old };
enum class Scope { peers, monitors, everyone };
enum class Direction { outgoing, incoming, both };

// One row or column of the fault matrix.
struct HostFault {
  std::size_t host_index = 0;
  PathFault kind = PathFault::all_packets;
  Direction direction = Direction::both;
  std::vector<std::size_t> other_hosts;  // Empty: all.
};

class World {
 public:
  World(std::uint64_t seed, const Topology& topology);

  // Each stops early at a violation.
  void run_for(Duration duration);
  // Returns whether `predicate` became true within `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  // Requires, within 10 s, that each live daemon is up with the current map and all of its connections, and
  // that no dead one is up.
  void require_convergence();
  void schedule_action(Duration delay, std::function<void()> action);

  void start_all_daemons();
  // Starts a process, whether or not the previous one is alive.
  void start_daemon(std::size_t index, Disk disk = Disk::intact);
  void kill_daemon(std::size_t index, bool is_power_loss = false);
  void pause_daemon(std::size_t index, Duration duration);
  // With `is_one_way`, only what the machine sends is dropped.
  void cut_host(std::size_t host_index, Scope scope, Duration duration, bool is_one_way = false);
  void cut_hosts_apart(std::size_t first_host, std::size_t second_host, Duration duration);
  // Cuts hosts 0 to host_count - 1 from the other hosts, and not from the monitors.
  void cut_host_group(std::size_t host_count, Duration duration);
  // Cuts each of `first_hosts` from each of `second_hosts`. That justifies any verdict about those hosts'
  // zones, so the caller checks which ones are right.
  void cut_host_groups_apart(const std::vector<std::size_t>& first_hosts,
                             const std::vector<std::size_t>& second_hosts, Duration duration);
  // Monitor n is in zone n % 3. Cuts the monitors of each zone from the machines of the other.
  void cut_zone_monitors_apart(std::size_t first_zone, std::size_t second_zone, Duration duration);
  // The same, and the paths between their hosts.
  void cut_zones_apart(std::size_t first_zone, std::size_t second_zone, Duration duration);
  void add_host_fault(const HostFault& fault, Duration duration);
  // Its connections also close, so that it has to dial. By itself, this justifies no mark-down.
  void reject_host_dials(std::size_t host_index, Duration duration);
  // Like a pause, but the process is runnable.
  void starve_daemon(std::size_t index, Duration duration);
  void slow_down_daemon(std::size_t index, Duration duration);
  void mute_listeners(std::size_t index, Duration duration);
  void make_address_wrong(std::size_t index, Duration duration);
  // Closes its connections with peers and monitors. By itself, this justifies no mark-down.
  void abort_connections(std::size_t index);
  // Permanently, as after a revocation or an expiry. Precondition: the daemon has no peers.
  void refuse_certificate(std::size_t index);
  void fill_disk(std::size_t index, Duration duration);
  void restart_monitor(Machine index, Duration downtime, bool is_wiped = false);
  void pause_monitor(Machine index, Duration duration);
  // Scope::peers cuts it from the daemons, Scope::monitors from the other monitors.
  void cut_monitor(Machine index, Scope scope, Duration duration, bool is_one_way = false);
  void send_admin_request(map::proto::AdminRequest::Operation operation,
                          const std::vector<std::size_t>& indexes);
  // Runs until the leader answers, and requires success.
  void change_settings(const map::proto::AdminRequest& request);

  [[nodiscard]] Environment& get_environment() { return environment_; }
  [[nodiscard]] MonitorGroup& get_monitors() { return monitors_; }
  [[nodiscard]] std::size_t get_daemon_count() const { return slots_.size(); }
  [[nodiscard]] DaemonSlot& get_slot(std::size_t index) { return slots_[index]; }
  // The newest process.
  [[nodiscard]] DaemonProcess& get_process(std::size_t index) { return *slots_[index].processes.back(); }
  [[nodiscard]] const map::DaemonMap& get_map() const { return monitors_.get_history().back(); }
  // Precondition: the daemon has booted.
  [[nodiscard]] const map::MapEntry& get_entry(std::size_t index) const;
  // The number of times that any daemon entered a state for `cause`.
  [[nodiscard]] std::size_t count_changes(StateCause cause) const;
  // The number of times that any daemon was flagged for unanswered probes.
  [[nodiscard]] std::size_t get_flag_count() const { return flag_count_; }
  // As `seqlink status` judges it, except that a minority of the monitors may be faulty.
  [[nodiscard]] bool is_healthy() const;
  [[nodiscard]] const std::vector<std::string>& get_unverified_names() const { return unverified_names_; }
  [[nodiscard]] std::optional<std::string> find_unconverged_daemon() const;

 private:
  struct DaemonRecord {
    TimePoint fault_end_time;  // Of the latest fault that justifies a mark-down.
    // Likewise for one cause, by faults of several other hosts that a fault of its own host would explain.
    std::map<StateCause, TimePoint> ambiguous_fault_end_times;
    // Of the latest fault of its own that hides it from the monitors. That justifies a mark-down only through
    // the next two, each of which is the latest time at which it was hidden, and had also been so for long
    // enough.
    TimePoint hidden_time;
    TimePoint isolated_time;    // Without contact with another host for 500 ms.
    TimePoint unreported_time;  // While no monitor hears it, or answers any daemon in contact with it.
    TimePoint connected_time;   // When it last had contact with another host.
    TimePoint reported_time;    // When a monitor had last heard it, or answered a daemon in contact with it.
    TimePoint unheard_time;     // When the leader last listed it as unheard, which is unhealthy.
    // Until when a status that reports its starvation can reach the leader, and the leader can believe that.
    TimePoint starvation_report_time;
    TimePoint starvation_belief_time;
    TimePoint unreachable_time;   // When it last did not run, or a host could not connect to it.
    TimePoint unanswered_time;    // When a peer last listed it as unanswered.
    TimePoint hang_time;          // When its application last replied to no call.
    TimePoint mute_time;          // When it last could not answer the leader.
    TimePoint zone_cut_end_time;  // Of the latest cut for which its zone may be flagged.
    TimePoint slowness_end_time;
    TimePoint down_time;
    TimePoint up_time;
    std::array<TimePoint, 2> reachable_times;  // Of its address and its client address.
    std::array<TimePoint, 2> answer_times;     // The same from any other host, with or without a session.
    TimePoint last_running_time;               // Of the process in the map.
  };

  void run_step();
  void add_path_fault(PathFault kind, Machine from, Machine to, Duration duration);
  void cut_machines(Machine machine, Machine first, Machine end, Duration duration, bool is_one_way);
  void record_host_fault(std::size_t host_index, Duration duration);
  void record_partial_fault(const HostFault& fault, std::size_t other_host, Duration duration);
  void increment_for(int& fault_count, Duration duration);
  void record_daemon_fault(std::size_t index, Duration duration);
  void record_monitor_fault(Duration duration);
  void check_transition(const map::MapEntry* previous, const map::MapEntry& entry);
  void check_mark_down(const map::MapEntry& entry);
  void record_flag_evidence();
  void check_flags(const map::DaemonMap& previous, const map::DaemonMap& current);
  void check_retirement(const map::MapEntry& previous);
  void record_monitor_health();
  [[nodiscard]] bool may_be_overloaded(std::size_t index, std::size_t running_count) const;
  void extend_starvation_times();
  [[nodiscard]] bool is_answering_every_host(const DaemonSlot& slot) const;
  [[nodiscard]] bool has_neighbor_with_route(const DaemonSlot& slot, bool is_client_address) const;
  void check_detection();
  void record_isolation(const DaemonSlot& slot, const DaemonProcess& process);
  void check_stalled_messages(const DaemonSlot& slot, const DaemonProcess& process);
  void check_verification(const DaemonSlot& slot, const DaemonProcess& process);
  void check_address(const DaemonSlot& slot, bool is_client_address);
  // Returns when the address could last have answered.
  TimePoint update_answer_time(const DaemonSlot& slot, bool is_client_address);
  void check_address_without_sessions(const DaemonSlot& slot, bool is_client_address);
  [[nodiscard]] const DaemonProcess* find_process(const map::MapEntry& entry) const;

  Environment environment_;
  Topology topology_;
  std::deque<DaemonSlot> slots_;
  std::vector<DaemonRecord> records_;
  std::vector<const map::MapEntry*> entries_;  // Of get_map, by index. Null before the daemon's first boot.
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::map<StateCause, std::size_t> change_counts_;
  std::size_t checked_epoch_ = 0;
  std::size_t flag_count_ = 0;
  TimePoint monitor_fault_end_time_;  // Includes cuts between daemons and monitors.
  TimePoint monitor_contact_time_;    // When a monitor last answered any daemon.
  TimePoint no_quorum_time_;          // When the monitors last could not commit, which is unhealthy.
  TimePoint unhealthy_time_;
  std::vector<std::string> unverified_names_;  // As the leader lists them.
  TimePoint unheard_time_;                     // The latest of any DaemonRecord.
  // For each host and cause, and each other host with a fault of that appearance toward it and not toward
  // all.
  std::map<std::pair<std::size_t, StateCause>, std::map<std::size_t, TimePoint>> partial_fault_end_times_;
  MonitorGroup monitors_;
};

}  // namespace seqlink::cluster::simulation
