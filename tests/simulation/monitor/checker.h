// The safety properties of the replicated log, checked after each step of each monitor.
//
// The leader of a term extends one known position, so the terms form a tree, and a monitor's last position
// determines its whole log. The stores' digests then verify the contents.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>

#include "simulation/monitor/process.h"

namespace seqlink::monitor_simulation {

enum class Damage { none, empty, stale };

struct Coverage {
  std::uint64_t blocklisted_write_count = 0;
  std::uint64_t commit_count = 0;
  std::uint64_t election_count = 0;
  std::uint64_t damaged_recovery_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t ended_lease_count = 0;
  std::uint64_t described_epoch_count = 0;  // The epochs of sampled stores that were compared with events.
  std::uint64_t charged_store_count = 0;    // The sampled stores with a key of a tenant.
  std::uint64_t streamed_change_count = 0;
  std::uint64_t failed_write_count = 0;
  std::uint64_t failed_fdatasync_count = 0;
  std::uint64_t membership_change_count = 0;
  std::uint64_t fenced_count = 0;
  std::uint64_t fork_count = 0;
  std::uint64_t undecided_fork_count = 0;  // These kept the versions of entries not known to be committed.
  std::uint64_t conflict_count = 0;
  std::uint64_t second_init_count = 0;
  std::uint64_t interrupted_recovery_count = 0;
  std::uint64_t refused_recovery_count = 0;
  std::uint64_t repeated_recovery_count = 0;
  std::uint64_t reverted_only_voter_count = 0;
  std::uint64_t reinstate_count = 0;

  Coverage& operator+=(const Coverage& other) {
    blocklisted_write_count += other.blocklisted_write_count;
    commit_count += other.commit_count;
    election_count += other.election_count;
    damaged_recovery_count += other.damaged_recovery_count;
    sync_count += other.sync_count;
    read_count += other.read_count;
    ended_lease_count += other.ended_lease_count;
    described_epoch_count += other.described_epoch_count;
    charged_store_count += other.charged_store_count;
    streamed_change_count += other.streamed_change_count;
    failed_write_count += other.failed_write_count;
    failed_fdatasync_count += other.failed_fdatasync_count;
    membership_change_count += other.membership_change_count;
    fenced_count += other.fenced_count;
    fork_count += other.fork_count;
    undecided_fork_count += other.undecided_fork_count;
    conflict_count += other.conflict_count;
    second_init_count += other.second_init_count;
    interrupted_recovery_count += other.interrupted_recovery_count;
    refused_recovery_count += other.refused_recovery_count;
    repeated_recovery_count += other.repeated_recovery_count;
    reverted_only_voter_count += other.reverted_only_voter_count;
    reinstate_count += other.reinstate_count;
    return *this;
  }
};

// A member list, by monitor ID.
struct MemberSets {
  consensus::LogIndex index;
  MonitorSet all;
  MonitorSet voters;
  consensus::Forks forks;
};

class Checker {
 public:
  // Machine `id` runs monitor id % name_count. The first monitor_count monitors form the cluster.
  Checker(Scheduler& scheduler, MonitorId monitor_count, MonitorId name_count)
      : scheduler_(scheduler), name_count_(name_count) {
    members_.all = members_.voters = commit_voters_ = joined_ = (1U << monitor_count) - 1;
  }

  // `damage` is none for a restart on the same disk, which keeps any earlier damage.
  void observe_start(MonitorId id, Damage damage);
  void observe_step(MonitorId id, const consensus::ReplicaStatus& status, StoreSummary store,
                    const MemberSets& members, consensus::Generation generation = {});
  // The disk keeps its data, but counts as empty in the fault budget.
  void observe_abstention(MonitorId id) {
    monitors_[id].damage = Damage::empty;
    monitors_[id].proven_generation.reset();
  }
  void observe_applied_command(consensus::Position position);
  void observe_reboot(MonitorId id) { monitors_[id].proven_generation.reset(); }
  void observe_retirement(MonitorId id) { monitors_[id].is_in_use = false; }

  // A new log replaces that of every disk.
  void forget_history();

  // The operator accepts that later histories lack committed entries. Until one commits, the properties that
  // protect them are suspended.
  void allow_loss() { is_loss_allowed_ = may_recoveries_lose_ = true; }
  // Monitor `id` has accepted a recovery command with this term.
  void observe_fence(MonitorId id, consensus::Term term, const consensus::ReplicaStatus& status);

  // Every member has run this release since a commit that all of them hold. No later fork may renumber.
  void require_stable_versions() { are_versions_stable_ = true; }

  [[nodiscard]] std::uint64_t get_committed_history_id() const { return get_history_id(committed_.term); }
  [[nodiscard]] bool is_committed(consensus::Position position) const {
    return contains_position(committed_, position);
  }
  [[nodiscard]] bool is_loss_allowed() const { return is_loss_allowed_; }
  [[nodiscard]] bool has_given_up_entries() const { return !given_up_.empty(); }
  [[nodiscard]] const consensus::Forks& get_committed_forks() const { return forks_; }
  [[nodiscard]] Damage get_damage(MonitorId id) const { return monitors_[id].damage; }
  // The damage that monitor `monitor_id` counts against the fault budget. A spare counts once it has
  // recovered.
  [[nodiscard]] Damage get_budget_damage(MonitorId monitor_id) const;
  [[nodiscard]] bool contains_committed_entries(consensus::Position last) const {
    return contains_position(last, committed_);
  }
  // Whether the monitor has recovered on this disk and in this boot, and no process has since claimed a
  // higher generation of it. The availability rule then requires the disk to count as current.
  [[nodiscard]] bool is_proven(MonitorId id) const {
    return monitors_[id].proven_generation >= claims_[id % name_count_];
  }
  [[nodiscard]] const MemberSets& get_members() const { return members_; }  // The last committed list.
  [[nodiscard]] consensus::LogIndex get_commit_index() const { return committed_.index; }

  Coverage coverage;

 private:
  struct MonitorView {
    Damage damage = Damage::none;
    std::optional<consensus::ReplicaStatus> status;  // The latest of the current or the last run.
    consensus::Position committed_at_start;
    std::optional<consensus::Position> applied;
    MemberSets members;
    std::optional<consensus::Generation> proven_generation;
    bool is_in_use = false;
    bool may_abstain = false;                // It has not recovered since a fence or a second `init`.
    bool has_claimed_generation = false;     // On this machine.
    bool may_hold_given_up_entries = false;  // Its disk precedes the fork that gave them up.
  };

  // The source of a history counts as the leader of its fork's term, without voters.
  struct TermRecord {
    MonitorId leader = 0;
    consensus::Position parent;                      // The leader's last position when it was elected.
    consensus::Position committed;                   // The last entry that this leader committed.
    MonitorSet voters;                               // Of its election.
    std::vector<consensus::IndexRange> data_ranges;  // Each is one step's entries, and one of them has data.
  };

  // The position at `index` in the log that ends at `last`. Precondition: index <= last.index.
  [[nodiscard]] consensus::Position find_ancestor(consensus::Position last, consensus::LogIndex index) const;
  [[nodiscard]] bool contains_position(consensus::Position last, consensus::Position position) const;
  void check_election(MonitorId id, consensus::Term term, consensus::Position parent);
  void record_term(MonitorId id, consensus::Term term, consensus::Position parent, MonitorSet voters);
  void check_history(MonitorId id, const consensus::ReplicaStatus& previous,
                     const MemberSets& previous_members);
  void check_source(MonitorId id, consensus::Position parent);
  void check_kept_commands(MonitorId id, consensus::Position previous_last);
  void check_commit(MonitorId id, const consensus::ReplicaStatus& status, MonitorSet previous_voters);
  void record_forks(consensus::Position committed, const consensus::Forks& leader_forks);
  [[nodiscard]] bool is_permitted_given_up_position(MonitorId id, consensus::Position position) const;
  void record_appended_data(const consensus::ReplicaStatus& previous, const consensus::ReplicaStatus& status);
  // Whether the log that ends at `last` may have an entry with data above `index`.
  [[nodiscard]] bool has_data_after(consensus::Position last, consensus::LogIndex index) const;
  void check_conflict(MonitorId id, const consensus::ReplicaStatus& status);
  void check_promotion(MonitorId id, const MemberSets& previous);
  void check_store(MonitorId id, StoreSummary store);
  void check_recovery(MonitorId id, consensus::Generation generation);
  void check_majorities();

  Scheduler& scheduler_;
  MonitorId name_count_;
  MemberSets members_;
  MonitorSet joined_;
  // A step can both commit and change the list, so either of these may have decided the last commit.
  MonitorSet commit_voters_;
  MonitorSet previous_commit_voters_;
  std::array<consensus::Generation, consensus::kMaxMonitors> claims_{};       // The highest that was claimed.
  std::array<consensus::Generation, consensus::kMaxMonitors> generations_{};  // The highest that recovered.
  std::array<MonitorView, consensus::kMaxMonitors> monitors_;
  std::map<consensus::Term, TermRecord> terms_;
  consensus::Position committed_;
  consensus::Forks forks_;  // Those up to committed_.
  bool is_loss_allowed_ = false;
  bool may_recoveries_lose_ = false;
  std::vector<consensus::Position> given_up_;  // The last committed entry of each history that was given up.
  std::map<consensus::Term, std::map<MonitorId, consensus::Position>> fenced_logs_;  // By the command's term.
  std::set<consensus::HistoryId> history_ids_;
  // The histories in which a monitor has stood for a term.
  std::map<std::pair<consensus::Term, MonitorId>, std::set<consensus::HistoryId>> candidacies_;
  std::set<consensus::Position> applied_commands_;
  std::map<consensus::LogIndex, std::uint64_t> digests_;
  bool are_versions_stable_ = false;
  // The term of the first applied command, by history ID and index.
  std::map<std::pair<std::uint64_t, consensus::LogIndex>, consensus::Term> command_terms_;
};

}  // namespace seqlink::monitor_simulation
