// The simulated machines of one run. Each has a monitor process, background lanes and a disk. Random and
// scripted runs inject faults through this class, which passes every step to the checker.
//
// The first machines run the initial monitors, and the next ones the spares; the index of each is its
// monitor's ID. The last ones are second machines of the first monitors, and start out of use.
#pragma once

#include <deque>
#include <vector>

#include "monitor/space_guard.h"
#include "simulation/monitor/checker.h"

namespace seqlink::monitor_simulation {

struct ClusterSettings {
  MonitorId monitor_count = 5;
  MonitorId spare_count = 0;  // They start on empty disks, outside the member list.
  MonitorId second_machine_count = 0;
  MonitorId min_voter_count = 0;    // Random runs change the member list if this is set.
  bool is_list_initialized = true;  // Otherwise the configured lists form the cluster.
  consensus::Config consensus;      // The processes set `id` and `configured_membership`.
  monitor::SpaceConfig space;
  Duration tick_interval = std::chrono::milliseconds(10);
  Duration max_disk_latency = std::chrono::milliseconds(2);
  int disk_stall_per_mille = 0;  // A stalled task takes up to 50 times longer.
  std::size_t sync_chunk_bytes = 256;
  std::uint64_t sync_window_chunks = 4;
  std::size_t max_inline_entry_bytes = std::size_t{16} << 10;
  int sync_latency_divisor = 1;  // Shortens the disk tasks of a transfer.
  // A monitor that starts while it is set does not pad, and so writes a log of release 0.3.0.
  bool is_earlier_release = false;
  bool has_one_source = true;      // Otherwise every disk is initialized, as by release 0.4.0.
  bool has_log_id = true;          // Otherwise the disks start with the first entry of release 0.2.0.
  bool extends_log_limit = false;  // See SyncConfig.
  // Set in the runs that damage disks. A monitor may then stop at a failed checksum.
  std::optional<Duration> disk_verification_interval;
  consensus::WallTime wall_start_time = consensus::kEarliestWallTime;
};

class Cluster {
 public:
  static constexpr std::size_t kLaneCount = 9;

  // Starts every monitor.
  Cluster(std::uint64_t seed, const ClusterSettings& initial_settings, Workload& workload);
  ~Cluster();

  ClusterSettings settings;
  Scheduler scheduler;
  Network network;
  Checker checker;
  // Called after each packet that a running monitor has handled, if set.
  std::function<void(const Packet&)> observe_delivery;

  [[nodiscard]] MonitorId get_name_count() const { return settings.monitor_count + settings.spare_count; }
  [[nodiscard]] MonitorId get_machine_count() const {
    return get_name_count() + settings.second_machine_count;
  }
  [[nodiscard]] MonitorId get_monitor_id(MonitorId machine) const { return machine % get_name_count(); }
  [[nodiscard]] static consensus::Member make_member(MonitorId id, bool is_voter = true);
  [[nodiscard]] static consensus::Membership make_membership(MonitorSet ids);
  [[nodiscard]] consensus::WallTime get_wall_time() const {
    return settings.wall_start_time +
           std::chrono::floor<std::chrono::microseconds>(scheduler.get_time().time_since_epoch());
  }
  [[nodiscard]] consensus::Config get_consensus_config() const;
  [[nodiscard]] bool is_in_use(MonitorId id) const { return machines_[id].is_in_use; }
  [[nodiscard]] bool has_started(MonitorId id) const { return machines_[id].run_number > 0; }
  [[nodiscard]] bool is_foreign(MonitorId id) const { return machines_[id].is_foreign; }
  // Such a machine is also foreign.
  [[nodiscard]] bool has_old_disk(MonitorId id) const { return machines_[id].has_old_disk; }
  [[nodiscard]] bool is_leading(MonitorId id) const;
  [[nodiscard]] Process& get_process(MonitorId id) { return *machines_[id].process; }
  [[nodiscard]] bool is_running(MonitorId id) const { return machines_[id].is_running; }
  // Precondition: is_running(id).
  [[nodiscard]] consensus::ReplicaStatus get_status(MonitorId id) const;
  // The running leader of the highest term.
  [[nodiscard]] std::optional<MonitorId> find_leader() const;
  // Whether every running member is a voter that has applied `index`.
  [[nodiscard]] bool has_converged(consensus::LogIndex index) const;

  // What `seqlink monitor recover` would send now to the monitors `reachable_ids`.
  [[nodiscard]] RecoveryRequest plan_recovery(const std::vector<MonitorId>& reachable_ids);
  // Does nothing if machine `id` has restarted since the plan.
  void deliver_recovery(MonitorId id, const RecoveryRequest& request);
  // Plans a recovery, and delivers it at once.
  void force_recovery(const std::vector<MonitorId>& reachable_ids);

  // For processes and workloads. An input is dropped if the monitor is down, and waits while it is paused.
  void deliver_input(MonitorId id, const std::function<void()>& input);
  // Sends `packet` to each machine in use whose monitor is packet.recipient.
  void send_to_monitor(Packet packet);
  void run_in_background(MonitorId id, std::size_t lane, std::function<void()> work,
                         std::function<void()> done, int latency_divisor = 1);

  // Faults. Peers learn of a kill only through report_disconnect.
  void kill_monitor(MonitorId id);
  // Kills the monitor first. `image` selects the disk for Damage::stale.
  void restart_monitor(MonitorId id, Damage damage = Damage::none, std::size_t image = 0);
  // Stops every monitor, clears is_earlier_release, and starts those that were running.
  void upgrade_monitors();
  // Reboots the machine, and starts it on `image` after `seqlink-monitor reinstate`.
  void reinstate_image(MonitorId id, std::size_t image);
  // Kills the monitor, and clears its write marker.
  void reboot_machine(MonitorId id);
  // The monitors that the configuration file lists at later starts. None means the correct list.
  void edit_configured_list(MonitorId id, MonitorSet ids) { machines_[id].edited_list = ids; }
  [[nodiscard]] bool has_edited_list(MonitorId id) const { return machines_[id].edited_list.any(); }
  void start_on_copied_disk(MonitorId id, MonitorId source);
  // Starts a separate cluster under the same cluster ID and name, whose list also has `other_ids`. The
  // checker ignores it.
  void start_foreign_monitor(MonitorId id, MonitorSet other_ids = {});
  // Runs `init` on every machine in use except `skipped`, whose monitors keep running on their old disks.
  void initialize_again(MonitorSet skipped);
  // Restores the last image, which must precede initialize_again.
  void restart_on_old_disk(MonitorId id);
  // Kills the monitor, and takes the machine out of use until its next start.
  void retire_machine(MonitorId id);
  void report_disconnect(MonitorId observer, MonitorId peer);
  void pause_monitor(MonitorId id) { machines_[id].is_paused = true; }
  void resume_monitor(MonitorId id);
  void set_lane_delay(MonitorId id, std::size_t lane, Duration delay) {
    machines_[id].lanes.at(lane).delay = delay;
  }
  // Tasks that are submitted from now on start at `end_time` or later.
  void stall_lane(MonitorId id, std::size_t lane, TimePoint end_time) {
    TimePoint& work_time = machines_[id].lanes.at(lane).work_time;
    work_time = std::max(work_time, end_time);
  }
  void set_disk_full(MonitorId id, bool is_full);
  // See Process::fail_next_sync.
  void fail_next_sync(MonitorId id, bool is_data_kept);
  // Returns the image's number. Image 0 is the disk from `cluster init`.
  std::size_t save_disk_image(MonitorId id);
  [[nodiscard]] std::size_t get_image_count(MonitorId id) const { return machines_[id].image_count; }
  // The images that were saved while the monitor led as the only voter.
  [[nodiscard]] const std::vector<std::size_t>& list_only_voter_images(MonitorId id) const {
    return machines_[id].only_voter_images;
  }

 private:
  struct Lane {
    std::deque<std::function<void()>> work;
    std::deque<std::function<void()>> done;
    TimePoint work_time;  // Of the last task.
    TimePoint done_time;
    Duration delay{};  // Added to each task.
  };

  struct Machine {
    std::unique_ptr<Process> process;
    bool is_in_use = false;
    bool is_foreign = false;
    bool has_old_disk = false;
    MonitorSet edited_list;
    bool is_running = false;
    bool is_paused = false;
    bool was_disk_full = false;  // In the current run.
    bool is_disk_full = false;
    std::uint32_t run_number = 0;  // Events of another run do nothing.
    std::size_t image_count = 0;
    std::vector<std::size_t> only_voter_images;
    std::array<Lane, kLaneCount> lanes;
    std::deque<std::function<void()>> paused_inputs;
  };

  // Gives machine `id` the disk that it has in a new cluster of `members`, and returns how the checker counts
  // it.
  Damage initialize_disk(MonitorId id, MonitorSet members, MonitorId source_id);
  void start_monitor(MonitorId id, Damage damage);
  void observe_step(MonitorId id);
  void deliver_packet(const Packet& packet);
  void schedule_tick(MonitorId id);
  void finish_step(MonitorId id);

  std::vector<Machine> machines_;
};

}  // namespace seqlink::monitor_simulation
