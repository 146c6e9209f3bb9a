// This machine's daemons and monitors: their files, their control block and their processes. Destroying it
// kills them. The main thread owns it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "bench/daemon/control_block.h"
#include "bench/run/run_config.h"
#include "bench/run/supervised_process.h"
#include "seqlink/process_config.h"

namespace seqlink::bench {

// A daemon or a monitor.
struct ClusterProcess {
  std::string ip;
  std::unique_ptr<SupervisedProcess> process;  // Null if it runs on another machine.
  std::filesystem::path data_directory;
  DaemonSlot* slot = nullptr;  // Null for a monitor.
  bool is_held_down = false;   // A fault has killed it, and has not ended.
};

class LocalCluster {
 public:
  // Writes the files of the run directory, and starts no daemon or monitor.
  [[nodiscard]] static Result<std::unique_ptr<LocalCluster>> create(const RunConfig& config);
  LocalCluster(const RunConfig& config, ControlBlock control);
  ~LocalCluster();

  // By index, with those of other machines.
  [[nodiscard]] std::span<ClusterProcess> get_daemons() { return daemons_; }
  [[nodiscard]] std::span<ClusterProcess> get_monitors() { return monitors_; }
  [[nodiscard]] std::span<ClusterProcess* const> get_local_daemons() const { return local_daemons_; }
  [[nodiscard]] std::span<ClusterProcess* const> get_local_monitors() const { return local_monitors_; }
  [[nodiscard]] ControlHeader& get_control_header() const { return control_.get_header(); }

  // Stores the phase and wakes the daemons.
  void set_phase(Phase phase);
  // Writes a dump of each monitor's store to the history directory. Precondition: the monitors have ended.
  void dump_monitors();

  // Returns the configuration of an administrator's client.
  [[nodiscard]] Result<ProcessConfig> make_client_config() const;

 private:
  [[nodiscard]] Result<void> add_daemons();
  [[nodiscard]] Result<void> add_monitors();
  [[nodiscard]] Result<void> write_monitor_files(std::uint32_t monitor_index) const;

  const RunConfig& config_;
  ControlBlock control_;
  CertificateAuthority authority_;
  std::vector<ClusterProcess> daemons_;
  std::vector<ClusterProcess> monitors_;
  std::vector<ClusterProcess*> local_daemons_;
  std::vector<ClusterProcess*> local_monitors_;
};

// Does nothing for a process that is on another machine, running or held down.
[[nodiscard]] Result<void> start_process(ClusterProcess& process);

}  // namespace seqlink::bench
