// The two parts of a simulation that depend on what is simulated: a monitor process and its workload.
#pragma once

#include <memory>

#include "consensus/replica.h"
#include "simulation/monitor/network.h"

namespace seqlink::monitor_simulation {

class Cluster;

struct StoreSummary {
  consensus::Position applied;
  std::uint64_t digest = 0;
  consensus::LogId log_id;
};

// One run of `seqlink monitor recover`, after it has queried the monitors.
struct RecoveryRequest {
  std::vector<MonitorId> monitors;
  consensus::Term highest_term;
  consensus::WallTime time;
  consensus::HistoryId id;
  TimePoint deadline;
  std::map<MonitorId, std::uint32_t> run_numbers;  // Of the machines that answered.

  [[nodiscard]] consensus::RecoveryCommand make_command() const {
    return {{monitors.begin(), monitors.end()}, get_next_history_term(highest_term, time), id};
  }
};

// One monitor's disk and, while it runs, its process. The disk starts empty.
class Process {
 public:
  virtual ~Process() = default;

  virtual void start_process(const consensus::Membership& configured) = 0;
  // Drops unsynced writes.
  virtual void kill_process() = 0;
  // Whether the process has stopped itself, as it must after a failed write.
  [[nodiscard]] virtual bool has_failed() const = 0;
  // Whether it runs, and serves no one because of a conflicting history.
  [[nodiscard]] virtual bool has_conflict() const {
    return !has_failed() && get_replica().get_status().excluding_fork;
  }

  // Whether it has yet to stop and to say that its peers have another log. The core leaves that to its host.
  [[nodiscard]] virtual bool ignores_other_log() const { return false; }

  // Images are numbered from 0. The functions that replace the disk need a killed process.
  virtual void save_disk_image() = 0;
  virtual void restore_disk_image(std::size_t number) = 0;
  virtual void erase_disk() = 0;
  // `membership` may be empty, as on a disk of release 0.1.0.
  virtual void initialize_disk(const consensus::Membership& membership) = 0;
  // `edit` gets a write with the disk's metadata.
  virtual void edit_log(const std::function<void(consensus::LogWrite&)>& edit) = 0;
  // As `seqlink-monitor reinstate` does.
  virtual void accept_lost_writes() = 0;
  virtual void copy_disk_from(Process& source) = 0;
  virtual void set_disk_full(bool is_full) = 0;
  // Only the next fdatasync of this run fails. If `is_data_kept`, its data reaches the disk nevertheless.
  virtual void fail_next_sync(bool is_data_kept) = 0;
  // Whether an fdatasync of this run has failed, or a read has met injected damage.
  [[nodiscard]] virtual bool has_sync_failed() const = 0;

  virtual void handle_packet(const Packet& packet) = 0;
  virtual void handle_tick() = 0;
  virtual void handle_disconnect(MonitorId peer) = 0;
  // The operator adds or removes monitor `id`. A refusal has no effect.
  virtual void change_membership(MonitorId id, bool is_added) = 0;
  virtual void force_recovery(const RecoveryRequest& command) = 0;
  // Ends a batch of inputs.
  virtual void flush_output() = 0;

  // Precondition for both: the process runs and has not failed.
  [[nodiscard]] virtual const consensus::Replica& get_replica() const = 0;
  [[nodiscard]] virtual StoreSummary get_store_summary() const = 0;

  std::uint64_t write_marker = 0;  // Outlives the process. A reboot clears it.
};

class Workload {
 public:
  virtual ~Workload() = default;

  [[nodiscard]] virtual std::unique_ptr<Process> create_process(Cluster& cluster, MonitorId id) = 0;
  // Submits one read or write.
  virtual void submit_operation(Cluster& cluster) = 0;
  // Waits for the outcome of every operation and checks the history. Precondition: no fault is active.
  virtual void verify_history(Cluster& cluster) = 0;
  // New clients replace those of the cluster that was initialized again.
  virtual void forget_history() {}
};

// The consensus core with a minimal host, whose store is a hash of the applied entries.
[[nodiscard]] std::unique_ptr<Workload> create_core_workload();

}  // namespace seqlink::monitor_simulation
