// Production map services on a model of consensus: one committed log, leaders that learn late that they are
// deposed, proposals that are lost or commit under a later leader, and followers that apply with a lag.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "map/daemon_map.h"
#include "map/map_service.h"
#include "simulation/cluster/environment.h"

namespace seqlink::cluster::simulation {

using Store = std::map<std::string, std::string>;

// A lossless session between a daemon and a monitor. The daemon's side moves the messages.
struct MonitorSession {
  std::string client_name;
  std::deque<Message> to_monitor;
  std::deque<Message> to_daemon;
  // Of the updates that the monitor has sent between a refusal and its report. Only those may have a gap.
  std::set<std::uint64_t> epochs_after_refusals;
  Machine machine = 0;        // The daemon's.
  bool is_connected = false;  // On the daemon's side.
  bool is_open_at_monitor = false;
  bool is_reset = false;
  TimePoint last_contact_time;
  TimePoint next_dial_time;
};

class MonitorGroup;

struct SimulatedMonitor final : map::MapHost {
  SimulatedMonitor(MonitorGroup& owner, Machine index);
  bool send_map_message(const std::string& peer_name, const Message& message) override;
  bool send_map_update(const std::string& peer_name, const Message& update, MapEpoch known_epoch) override;
  void propose_map_command(std::string command) override;
  [[nodiscard]] std::int64_t get_wall_time_us() const override;
  [[nodiscard]] bool are_epoch_reservations_enabled() const override { return true; }
  void run_detector_task(std::function<void()> work, std::function<void()> done) override;
  void check_daemon_port(const Address& address, const std::function<void(Result<void>)>& done) override;
  // Reports a connection that the daemon's side has closed, or that has timed out.
  void check_connection(MonitorSession& session);
  [[nodiscard]] bool is_running() const { return service != nullptr && pause_count == 0; }

  MonitorGroup& group;
  Machine machine;
  std::string name;
  std::unique_ptr<map::MapService> service;  // Null while the monitor is dead.
  int pause_count = 0;
  // A monitor with an odd index runs them in its next step, and the others at once, unless they must wait.
  std::vector<std::function<void()>> detector_tasks;
  TimePoint detector_resume_time;
  Store store;
  std::size_t applied_count = 0;
  TimePoint apply_resume_time;  // Until then it applies nothing, and still answers.
  TimePoint leader_contact_time;
  bool is_dropping_proposals = false;
  std::map<std::string, std::shared_ptr<MonitorSession>> sessions;
  std::map<Machine, std::deque<Message>> messages_by_sender;
  std::vector<std::pair<std::string, MapEpoch>> refused_updates;
};

class MonitorGroup {
 public:
  MonitorGroup(Environment& environment, std::size_t monitor_count);

  void run_step();

  void kill_monitor(Machine index);
  // With `is_wiped`, it first copies the store of the most advanced monitor, as a sync does.
  void start_monitor(Machine index, bool is_wiped);
  // Fraction of the sends to daemons that meet backpressure.
  void set_refusal_percent(std::size_t percent) { refusal_percent_ = percent; }

  [[nodiscard]] std::size_t get_count() const { return monitors_.size(); }
  [[nodiscard]] SimulatedMonitor& get_monitor(Machine index) { return *monitors_[index]; }
  [[nodiscard]] std::optional<Machine> get_leader() const { return leader_; }
  [[nodiscard]] bool can_commit() const { return leader_ && has_quorum(*leader_); }
  // Element i is the committed map at epoch i.
  [[nodiscard]] const std::deque<map::DaemonMap>& get_history() const { return history_; }
  // An entry can commit long after its leader's decision.
  [[nodiscard]] TimePoint get_proposal_time(MapEpoch epoch) const { return proposal_times_[epoch.value]; }
  [[nodiscard]] std::size_t get_monitor_message_count() const { return monitor_message_count_; }
  // The urgent reports and queries of probes, which the previous count omits.
  [[nodiscard]] std::size_t get_probe_message_count() const { return probe_message_count_; }

  std::function<bool(Machine monitor, const Address& address)> is_port_refusing;

 private:
  friend struct SimulatedMonitor;

  struct Proposal {
    TimePoint proposal_time;
    TimePoint commit_time;
    std::string command;
  };

  [[nodiscard]] bool has_quorum(Machine index) const;
  void elect_leader();
  void commit_proposals();
  void follow_leader(SimulatedMonitor& monitor);
  void apply_next_command(SimulatedMonitor& monitor);

  Environment& environment_;
  std::vector<std::unique_ptr<SimulatedMonitor>> monitors_;
  std::optional<Machine> leader_;
  std::uint64_t term_ = 0;
  TimePoint election_time_;
  std::deque<Proposal> proposals_;
  std::vector<std::string> log_;
  std::vector<std::size_t> store_hashes_;  // Element i is the hash of a store after log_[i].
  std::deque<map::DaemonMap> history_{1};
  std::vector<TimePoint> proposal_times_{kStartTime};
  std::size_t refusal_percent_ = 0;
  std::size_t monitor_message_count_ = 0;
  std::size_t probe_message_count_ = 0;
};

}  // namespace seqlink::cluster::simulation
