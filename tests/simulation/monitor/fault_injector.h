// Draws the faults of a random run, within the fault budget.
#pragma once

#include "simulation/monitor/cluster.h"

namespace seqlink::monitor_simulation {

class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Workload& workload);

  // Lets one group of monitors communicate, until a timeout or until a chosen kind of message arrives. The
  // next phase's fault often hits that message's sender.
  void run_phase();
  // A monitor replies to a leader, a candidate or a recovering monitor, which is then cut off while the reply
  // becomes false. The restart rules exist for these sequences, and independent phases almost never form one.
  void run_lost_reply_sequence();
  // Returns whether the availability rule promises progress. Some monitors stay down if it allows that.
  bool end_faults();

 private:
  [[nodiscard]] bool is_voter(MonitorId id) const;
  [[nodiscard]] bool is_progress_expected(MonitorSet down) const;
  // The machines in use whose monitors vote in the last committed list.
  [[nodiscard]] MonitorSet get_voting_machines() const;
  [[nodiscard]] bool is_within_budget(MonitorId id, Damage damage) const;
  // Undoes the operator's errors, and starts the monitors that are down or fenced.
  void repair_machines();
  void restart_fenced_monitors();
  [[nodiscard]] MonitorId find_next_voter(MonitorId id) const;
  // Uses the monitor's own disk if `damage` would exceed the fault budget.
  void restart_within_budget(MonitorId id, Damage damage);
  void restart_within_budget(MonitorId id);
  MonitorSet extend_group(MonitorSet group, std::size_t size);
  void report_disconnects(MonitorSet group);

  // Parts of a phase.
  PacketKind draw_kind();
  MonitorId choose_focus();
  void inject_fault(MonitorId id);
  MonitorSet partition_around(MonitorId focus);
  void run_until_trigger();

  // Parts of a sequence. The collector is the monitor that gathers the replies.
  bool stabilize_cluster();
  std::optional<Packet> wait_for_packet(consensus::MessageType type, MonitorId sender);
  void recover_without(MonitorId id, MonitorId collector);
  void reconnect_collector(MonitorId collector, MonitorId replier);
  void lose_acknowledgement(MonitorId leader, MonitorId replier);
  void lose_vote(MonitorId leader, MonitorId replier);
  void collect_stale_probe_replies(MonitorId leader);

  // The operator's actions (operator_faults.cc).
  void inject_operator_action();
  void change_membership();
  void revert_former_only_voter();
  void start_duplicate(MonitorId source, MonitorId target);
  void resolve_duplicate(MonitorId second);
  void replace_running_monitor();
  void propose_competing_lists(MonitorId leader);

  // Forced recoveries (recovery_faults.cc).
  // Returns false, and does nothing, if the command would lose a committed entry.
  bool force_recovery();
  // Destroys or cuts off a majority that alone holds the last writes, forces a recovery, and brings the
  // cut-off monitors back. Returns whether progress is then expected.
  bool give_up_history();
  bool cut_power_repeatedly();
  bool reinstate_only_member();
  void require_stable_versions_if_upgraded();
  void submit_operations(int count, Duration interval);
  // The command reaches each machine at a different time.
  void force_recovery_of(MonitorSet reachable);
  [[nodiscard]] bool have_recovered(MonitorSet machines) const;
  void run_until_random_step();
  // Restarts one of the `fenced` machines, or runs a second command.
  void interrupt_recovery(MonitorSet fenced);
  // For 20 s, the operator wipes each monitor that stops, and repeats the command if too many disks do not
  // count.
  void supervise_recovery();
  void repeat_recovery_if_stuck();
  void repair_conflicts();

  // A second `init` (second_init_faults.cc). Precondition: the cluster is stable.
  bool initialize_again();
  // Returns whether every member has applied it in time.
  bool commit_next_entry();
  void check_old_monitor(MonitorId id, consensus::Position old_position, bool has_kept_running);
  void require_progress_beside(MonitorSet old);

  Cluster& cluster_;
  Scheduler& random_;
  Workload& workload_;
  MonitorId machine_count_ = cluster_.get_machine_count();
  MonitorId name_count_ = cluster_.get_name_count();
  bool has_fixed_members_ = cluster_.settings.min_voter_count == 0;
  // The budget must hold for the smallest list of the run.
  MonitorId tolerated_count_ =
      ((has_fixed_members_ ? name_count_ : cluster_.settings.min_voter_count) - 1) / 2;
  MonitorId damaged_limit_ = tolerated_count_;
  MonitorId stale_limit_ = std::min(tolerated_count_, cluster_.settings.consensus.max_stale_disks);
  // Each run draws its own rates, per mille of phases, so that seeds stress different interleavings.
  int fault_rate_ = random_.draw_choice({50, 150, 300});
  int trigger_rate_ = random_.draw_choice({200, 500, 800});
  int hold_rate_ = random_.draw_choice({0, 150, 350});
  int drop_rate_ = random_.draw_choice({30, 150, 600});
  int heal_rate_ = random_.draw_choice({30, 150, 400});
  int disconnect_rate_ = random_.draw_choice({100, 500, 900});
  int reboot_rate_ = random_.draw_choice({0, 300, 800});
  int edit_rate_ = random_.draw_choice({0, 100, 400});
  int membership_rate_ = has_fixed_members_ ? 0 : random_.draw_choice({300, 600, 1000});
  int duplicate_rate_ = random_.draw_choice({50, 150, 300});
  int operation_count_ = random_.draw_choice({2, 6, 20});
  std::optional<Packet> trigger_;  // The packet that ended the last phase.
  MonitorSet full_disks_;
  TimePoint last_command_time_;
  bool loses_majority_ = false;  // At the end, too many disks are wiped for a recovery without the operator.
  bool gives_up_history_ = false;
  bool initializes_again_ = false;
  bool has_ended_ = false;
};

}  // namespace seqlink::monitor_simulation
