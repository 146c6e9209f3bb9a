// The simulated machines of one run. Each has a monitor process, background lanes and a disk. Random and
// scripted runs inject faults through this class, which passes every step to the checker.
#pragma once

#include <deque>
#include <vector>

#include "simulation/monitor/checker.h"

namespace seqlink::monitor_simulation {

struct ClusterSettings {
  consensus::Config consensus{.monitor_count = 5};  // The cluster sets `id`.
  Duration tick_interval = std::chrono::milliseconds(10);
  Duration max_disk_latency = std::chrono::milliseconds(2);
  int disk_stall_per_mille = 0;  // A stalled task takes up to 50 times longer.
  std::size_t sync_chunk_bytes = 256;
  std::uint64_t sync_window_chunks = 4;
};

class Cluster {
 public:
  static constexpr std::size_t kLaneCount = 8;

  // Starts every monitor.
  Cluster(std::uint64_t seed, const ClusterSettings& initial_settings, Workload& workload);
  ~Cluster();

  ClusterSettings settings;
  Scheduler scheduler;
  Network network;
  Checker checker;
  // Called after each packet that a running monitor has handled, if set.
  std::function<void(const Packet&)> observe_delivery;

  [[nodiscard]] MonitorId get_monitor_count() const { return settings.consensus.monitor_count; }
  [[nodiscard]] Process& get_process(MonitorId id) { return *machines_[id].process; }
  [[nodiscard]] bool is_running(MonitorId id) const { return machines_[id].is_running; }
  // Precondition: is_running(id).
  [[nodiscard]] consensus::ReplicaStatus get_status(MonitorId id) const;
  // The running leader of the highest term.
  [[nodiscard]] std::optional<MonitorId> find_leader() const;
  // Whether every running monitor is a voter that has applied `index`.
  [[nodiscard]] bool has_converged(consensus::LogIndex index) const;

  // For processes and workloads. An input is dropped if the monitor is down, and waits while it is paused.
  void deliver_input(MonitorId id, const std::function<void()>& input);
  void run_in_background(MonitorId id, std::size_t lane, std::function<void()> work,
                         std::function<void()> done);

  // Faults. Peers learn of a kill only through report_disconnect.
  void kill_monitor(MonitorId id);
  // Kills the monitor first. `image` selects the disk for Damage::stale.
  void restart_monitor(MonitorId id, Damage damage = Damage::none, std::size_t image = 0);
  void report_disconnect(MonitorId observer, MonitorId peer);
  void pause_monitor(MonitorId id) { machines_[id].is_paused = true; }
  void resume_monitor(MonitorId id);
  void set_disk_full(MonitorId id, bool is_full);
  // Returns the image's number. Image 0 is the disk from `cluster init`.
  std::size_t save_disk_image(MonitorId id);
  [[nodiscard]] std::size_t get_image_count(MonitorId id) const { return machines_[id].image_count; }

 private:
  struct Lane {
    std::deque<std::function<void()>> work;
    std::deque<std::function<void()>> done;
    TimePoint work_time;  // Of the last task.
    TimePoint done_time;
  };

  struct Machine {
    std::unique_ptr<Process> process;
    bool is_running = false;
    bool is_paused = false;
    bool was_disk_full = false;  // In the current run.
    bool is_disk_full = false;
    std::uint32_t run_number = 0;  // Events of another run do nothing.
    std::size_t image_count = 0;
    std::array<Lane, kLaneCount> lanes;
    std::deque<std::function<void()>> paused_inputs;
  };

  void deliver_packet(const Packet& packet);
  void schedule_tick(MonitorId id);
  void finish_step(MonitorId id);

  std::vector<Machine> machines_;
};

}  // namespace seqlink::monitor_simulation
