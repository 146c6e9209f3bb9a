// Injects a workload's faults into this machine's processes, and records them in the history.
//
// Every machine of a run follows every fault, so that its control block describes the remote daemons too.
// The main thread owns the injector, which must outlive the events that it schedules.
#pragma once

#include <vector>

#include "bench/run/event_loop.h"
#include "bench/run/local_cluster.h"
#include "bench/run/packet_relay.h"
#include "bench/workload/fault_plan.h"
#include "bench/workload/topology.h"
#include "check/manifest.h"
#include "seqlink/monitor_client.h"

namespace seqlink::bench {

class FaultInjector {
 public:
  // `monitor_client` is null if this machine neither runs a monitor nor the client. `relay` is null unless
  // the workload needs one.
  FaultInjector(const RunConfig& config, LocalCluster& cluster, EventLoop& loop,
                MonitorClient* monitor_client, PacketRelay* relay);

  // Schedules the faults. Those that are already due are only replayed into the control block, as a machine
  // that rejoins needs.
  void schedule_faults(TimePoint start_time);

  // Whether a fault waits for the monitors, or for the exit of its targets.
  [[nodiscard]] bool is_busy() const { return pending_request_count_ > 0; }
  [[nodiscard]] Duration get_max_mark_down_commit_time() const { return max_mark_down_commit_time_; }

 private:
  struct Targets {
    std::vector<std::uint32_t> daemons;
    std::vector<std::uint32_t> monitors;
  };

  struct ActiveFault {
    FaultOccurrence occurrence;
    Targets targets;
    TimePoint start_time;
    TimePoint end_time;
    bool is_replayed = false;
  };

  void schedule_fault(std::size_t position);
  Result<void> take_rollback_snapshots();
  void find_monitors_in_role(const FaultOccurrence& occurrence, TimePoint deadline);
  Result<void> begin_fault(const FaultOccurrence& occurrence,
                           std::span<const std::uint32_t> monitors_in_role);
  Result<void> apply_fault(const ActiveFault& fault, ClusterProcess& target);
  Result<void> apply_network_fault(const ActiveFault& fault);
  void schedule_power_off(const ActiveFault& fault, TimePoint end_time);
  Result<void> end_fault(const ActiveFault& fault);
  void request_mark_down(const ActiveFault& fault);
  void notify_daemons(const ActiveFault& fault);
  void record_fault(const ActiveFault& fault, const Targets& hit_targets);
  void append_record(const ActiveFault& fault, const Targets& hit_targets, TimePoint end_time) const;

  [[nodiscard]] std::vector<ClusterProcess*> list_processes(const Targets& targets) const;
  // Of a partition between two targets: the processes of the first one, or of the second.
  [[nodiscard]] Targets list_side(const ActiveFault& fault, bool is_first) const;
  [[nodiscard]] Targets list_local_targets(const ActiveFault& fault) const;

  const RunConfig& config_;
  LocalCluster& cluster_;
  EventLoop& loop_;
  MonitorClient* monitor_client_;
  PacketRelay* relay_;
  Topology topology_;
  std::vector<FaultOccurrence> occurrences_;
  FaultTargetSelector selector_;
  TimePoint start_time_;
  TimePoint end_time_;
  TimePoint replay_end_time_;
  std::size_t pending_request_count_ = 0;
  Duration max_mark_down_commit_time_{};
};

}  // namespace seqlink::bench
