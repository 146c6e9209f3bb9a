// The safety properties of the replicated log, checked after each step of each monitor.
//
// The leader of a term extends one known position, so the terms form a tree, and a monitor's last position
// determines its whole log. The stores' digests then verify the contents.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "simulation/monitor/process.h"

namespace seqlink::monitor_simulation {

enum class Damage { none, empty, stale };

struct Coverage {
  std::uint64_t commit_count = 0;
  std::uint64_t election_count = 0;
  std::uint64_t damaged_recovery_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t failed_write_count = 0;

  Coverage& operator+=(const Coverage& other) {
    commit_count += other.commit_count;
    election_count += other.election_count;
    damaged_recovery_count += other.damaged_recovery_count;
    sync_count += other.sync_count;
    read_count += other.read_count;
    failed_write_count += other.failed_write_count;
    return *this;
  }
};

class Checker {
 public:
  Checker(Scheduler& scheduler, MonitorId monitor_count)
      : scheduler_(scheduler), monitor_count_(monitor_count) {}

  // `damage` is none for a restart on the same disk, which keeps any earlier damage.
  void observe_start(MonitorId id, Damage damage);
  void observe_step(MonitorId id, const consensus::ReplicaStatus& status, StoreSummary store);

  [[nodiscard]] Damage get_damage(MonitorId id) const { return monitors_[id].damage; }
  [[nodiscard]] consensus::LogIndex get_commit_index() const { return committed_.index; }

  Coverage coverage;

 private:
  struct MonitorView {
    Damage damage = Damage::none;
    std::optional<consensus::ReplicaStatus> status;  // The latest of the current or the last run.
    consensus::Position committed_at_start;
    std::optional<consensus::Position> applied;
  };

  struct TermRecord {
    MonitorId leader = 0;
    consensus::Position parent;     // The leader's last position when it was elected.
    consensus::Position committed;  // The last entry that this leader committed.
  };

  // The position at `index` in the log that ends at `last`. Precondition: index <= last.index.
  [[nodiscard]] consensus::Position find_ancestor(consensus::Position last, consensus::LogIndex index) const;
  [[nodiscard]] bool contains_position(consensus::Position last, consensus::Position position) const;
  void check_election(MonitorId id, consensus::Term term, consensus::Position parent);
  void check_commit(MonitorId id, const consensus::ReplicaStatus& status);
  void check_store(MonitorId id, StoreSummary store);
  void check_recovery(MonitorId id);
  void check_majorities();

  Scheduler& scheduler_;
  MonitorId monitor_count_;
  std::array<MonitorView, consensus::kMaxMonitors> monitors_;
  std::map<consensus::Term, TermRecord> terms_;
  consensus::Position committed_;
  std::map<consensus::LogIndex, std::uint64_t> digests_;
};

}  // namespace seqlink::monitor_simulation
