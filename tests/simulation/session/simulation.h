// One run: a workload under faults, then a phase without faults in which the cluster has to converge.
// Any function throws a Violation when a promise is broken. The seed and the options determine the run.
#pragma once

#include "simulation/session/process.h"

namespace seqlink::session::simulation {

class Simulation {
 public:
  // Starts one process for each node. Daemons have the first node indexes, and clients follow.
  Simulation(std::uint64_t seed, Options options, bool is_tracing = false);

  // Runs the workload, with faults drawn from the options.
  void run_for(Duration duration) { world_.scheduler.run_for(duration); }
  // Stops the stuck daemons, and checks that the others keep delivering messages of every size.
  void check_isolation(bool may_fill_send_limit = false);
  // Stops the faults and the workload, and checks liveness.
  Statistics finish_run();

  // For scripted scenarios.
  [[nodiscard]] Process& get_process(std::size_t node_index) { return *nodes_[node_index]; }
  [[nodiscard]] const Statistics& get_statistics() const { return world_.checker.statistics; }
  // Starts another process of that node, and leaves the previous one as it is.
  void start_process(std::size_t node_index);
  void set_isolated(std::size_t node_index, bool is_isolated);
  void cut_all_connections();
  // These stop one process, or the last `count` daemons, until the faults end.
  void stop_process(std::size_t node_index, StopKind kind);
  void stop_daemons(std::size_t count, StopKind kind);
  void set_dial_fault(DialFault fault) { world_.dial_fault = fault; }

 private:
  void inject_fault();
  void inject_process_fault(Fault fault, Process& process);
  void publish_incarnation(const Process& subject, bool is_retired);
  [[nodiscard]] std::vector<Process*> list_live_processes();
  [[nodiscard]] std::vector<Link*> list_links_with_sessions();

  void stop_faults();
  // Whether the link's peer can still connect. A client instance that has ended cannot.
  [[nodiscard]] bool has_live_peer(const Link& link);
  [[nodiscard]] bool is_connected(const Link& link);
  [[nodiscard]] bool is_filled_by_stuck_daemons(const Process& sender) const;
  void wait_for_deliveries(std::size_t daemon_count, Duration max_gap, bool may_fill_send_limit);
  // Whether only an idle keepalive can show the link that its connection is dead.
  [[nodiscard]] bool is_idle(const Link& link);
  void wait_for_connections(bool includes_idle_sessions = true);
  void wait_for_drained_queues();
  void check_idle_state();

  World world_;
  std::vector<Process*> nodes_;  // The latest process of each node.
};

// Runs the options that `seed` draws.
Statistics run_seed(std::uint64_t seed, bool is_tracing = false, std::size_t payload_alignment_bytes = 1);

}  // namespace seqlink::session::simulation
