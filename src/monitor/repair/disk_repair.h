// Repairs the disk of a running monitor, which keeps voting and replicating meanwhile. Owned by the node's
// thread.
//
// - A superblock is written again from memory.
// - A store is rebuilt from the log if that is whole or continues a checkpoint, and otherwise copied from a
// peer. Applying pauses, so
//   that the new store is at or above every entry that the old one received. The old one stays live until the
//   new one is durable, so any number of monitors may do this at once. The switch is that of a sync.
// - If no peer can provide a store, an intact one that is behind its log fetches its missing entries.
// - A log is trimmed past its damaged files, once an intact store holds their entries.
// - An archive is deleted once the repaired disk is verified, and has caught up in the same history.
#pragma once

#include <map>
#include <set>

#include "monitor/repair/checkpoint_writer.h"
#include "monitor/repair/disk_verifier.h"
#include "monitor/repair/store_completer.h"
#include "monitor/sync/sync_requester.h"

namespace seqlink::monitor {

class DiskRepairHost {
 public:
  virtual ~DiskRepairHost() = default;

  enum class Successor { intact_voter, any_voter };
  // Does nothing unless this monitor leads, and such a follower is caught up.
  virtual void resign_for_damage(Successor successor) = 0;
  // Both end with a call of DiskRepair::finish_store_replacement.
  virtual void copy_store(const consensus::SyncRequest& request) = 0;
  virtual void complete_sync(std::optional<SyncedStore> synced) = 0;
  // Does nothing while a flush is running.
  virtual void flush_store() = 0;
  virtual void handle_storage_error(const Error& error) = 0;
};

struct StoreProgress {
  const StoreState& state;
  consensus::LogIndex submitted_index;  // The last entry that the node has tried to apply.
  consensus::LogIndex flushed_index;
  bool is_busy = false;  // The replica has requested a sync, or a submitted batch waits for the log.
};

class DiskRepair final : CheckpointHost {
 public:
  DiskRepair(Duration verification_interval, const consensus::Config& config, Volume& volume,
             Environment& environment, DiskRepairHost& host)
      : volume_(volume),
        environment_(environment),
        host_(host),
        verifier_(verification_interval, volume, environment),
        checkpoints_(config, volume, environment, *this),
        completer_(volume, environment, [this](std::optional<SyncedStore> store) {
          store ? host_.complete_sync(std::move(store)) : finish_store_replacement(false);
        }) {}

  void handle_tick(consensus::Replica& replica, const StoreProgress& progress);
  void handle_announcement(consensus::MonitorId sender, const proto::Announcement& announcement);
  void handle_fetched_entries(const consensus::Replica& replica, std::vector<consensus::Entry> entries);
  void handle_failed_read(const Error& error) { verifier_.handle_failed_read(error); }
  void handle_failed_transfer(const Error& error);
  void handle_failed_apply(const Error& error);
  // At the start: the log does not reach back to the store.
  void handle_store_behind_log() { store_condition_ = StoreCondition::behind; }
  // Call at the end of every sync, also of one that the replica requested.
  void finish_store_replacement(bool is_replaced);

  // Call repeatedly before this store becomes the only voter's. Returns whether a verification has ended
  // recently that started during the member list `list_index`, and otherwise starts one if none is running.
  [[nodiscard]] bool verify_for_removal(consensus::LogIndex list_index);

  // The archive for the live store, if a sync must not delete it.
  [[nodiscard]] std::optional<proto::Archive> plan_store_archive(
      const consensus::ReplicaStatus& status) const;
  // Whether the store can apply no further entry.
  [[nodiscard]] bool is_apply_blocked() const { return store_condition_ != StoreCondition::applying; }
  // Whether the node must hold back newly committed entries.
  [[nodiscard]] bool is_apply_paused() const { return is_apply_blocked() || store_step_ != StoreStep::idle; }
  // When the latest attempt to replace the store began.
  [[nodiscard]] TimePoint get_pause_time() const { return pause_time_; }
  [[nodiscard]] bool is_copying_store() const { return store_step_ == StoreStep::copying; }
  [[nodiscard]] bool is_store_behind_log() const { return store_condition_ == StoreCondition::behind; }
  [[nodiscard]] bool is_store_damaged() const { return is_apply_blocked() || verifier_.get_damage().store; }
  [[nodiscard]] bool has_unreadable_record() const { return has_failed_transfer_ && is_store_damaged(); }
  // Whether the store has failed to apply its next entry.
  [[nodiscard]] bool has_blocking_entry() const { return store_condition_ == StoreCondition::blocked; }
  [[nodiscard]] bool has_dropped_blocking_entry() const { return has_dropped_blocking_entry_; }
  // After `reinstate` has dropped such an entry, a copy would bring it back. That helps only if a peer's
  // store has passed `last`, the end of this log.
  [[nodiscard]] bool may_extend_log(consensus::Position last) const;
  [[nodiscard]] bool has_intact_peer() const;
  [[nodiscard]] bool is_peer_damaged(consensus::MonitorId id) const { return damaged_peers_.contains(id); }
  // Also while it is unknown whether a damaged store can be copied.
  [[nodiscard]] bool is_unverified() const {
    return verifier_.is_unverified() || is_scan_due() || scan_step_ == ScanStep::running;
  }
  [[nodiscard]] bool is_log_damaged() const { return verifier_.get_damage().log.has_value(); }
  // Whether the log, alone or with the checkpoint, held every record at the last tick. With a damaged log,
  // it is true until an attempt has failed.
  [[nodiscard]] bool can_rebuild_store() const { return can_rebuild_store_; }
  // Whether only a shortage of free space prevents that.
  [[nodiscard]] bool lacks_rebuild_space() const { return lacks_rebuild_space_; }
  // The log after it may be needed for the last readable copy of a record.
  [[nodiscard]] std::optional<consensus::LogIndex> get_needed_index(const consensus::Replica& replica) const {
    return is_store_damaged() || is_unverified() ? consensus::LogIndex{}
                                                 : checkpoints_.get_needed_index(replica);
  }
  // Since the start, whether or not it was repaired.
  [[nodiscard]] bool has_found_damage() const { return has_found_damage_; }
  // The damage that is not repaired yet, or "".
  [[nodiscard]] std::string describe_damage() const;
  // At the start: reports `reason` until the monitor has recovered, unless an earlier loss is reported.
  // Blocks.
  [[nodiscard]] Result<void> record_loss(const std::string& reason);

 private:
  enum class StoreCondition { applying, blocked, behind };
  enum class StoreStep { idle, choosing_source, copying };
  enum class ScanStep { idle, running, complete };
  enum class LogStep { idle, running_task, trimming };

  struct Offer {
    consensus::Position applied;
    bool is_damaged = false;
    TimePoint expiry_time;
  };

  void repair_superblock();
  [[nodiscard]] bool is_scan_due() const;
  void scan_damaged_store();
  void handle_replaced_checkpoint() override;
  void handle_failed_checkpoint(const Error& error) override;
  void handle_checkpoint_storage_error(const Error& error) override { host_.handle_storage_error(error); }
  void repair_store(const consensus::Replica& replica, const StoreProgress& progress);
  [[nodiscard]] bool should_fetch_entries(const consensus::ReplicaStatus& status) const;
  [[nodiscard]] bool should_replace_store(const consensus::Replica& replica,
                                          consensus::LogIndex minimum_index);
  [[nodiscard]] std::optional<consensus::LogIndex> get_rebuild_limit() const;
  [[nodiscard]] std::optional<consensus::MonitorId> choose_provider(const consensus::ReplicaStatus& status,
                                                                    consensus::LogIndex minimum_index) const;
  void rebuild_store(consensus::LogIndex last_index, bool needs_checkpoint);
  void repair_log(consensus::Replica& replica, const StoreProgress& progress);
  void delete_superseded_archives(const StoreState& state);

  Volume& volume_;
  Environment& environment_;
  DiskRepairHost& host_;
  DiskVerifier verifier_;
  CheckpointWriter checkpoints_;
  StoreCompleter completer_;
  std::map<consensus::MonitorId, Offer> offers_;  // Of the peers that can provide their stores.
  std::set<consensus::MonitorId> damaged_peers_;
  std::string loss_ = volume_.get_superblock().loss();
  bool has_dropped_blocking_entry_ = volume_.get_superblock().has_dropped_blocking_entry();
  bool has_found_damage_ = !loss_.empty() || !volume_.get_initial_damage().empty();

  StoreCondition store_condition_ = StoreCondition::applying;
  StoreStep store_step_ = StoreStep::idle;
  std::string apply_error_;
  bool can_rebuild_store_ = false;
  bool lacks_rebuild_space_ = false;
  bool has_failed_transfer_ = false;
  // When a rebuild met damage of the log after the checkpoint, unless a later verification has found none.
  std::optional<TimePoint> failed_replay_time_;
  bool may_be_only_source_ = false;     // Of a forced recovery, at the last tick.
  bool is_verified_as_source_ = false;  // A verification has been running since this monitor lost its leader.
  consensus::LogIndex log_base_index_;  // At the last tick.
  std::optional<consensus::LogIndex> verified_list_index_;  // See verify_for_removal.
  ScanStep scan_step_ = ScanStep::idle;
  TimePoint pause_time_;
  TimePoint next_attempt_time_;
  std::optional<consensus::MonitorId> last_provider_;
  std::optional<TimePoint> resignation_time_;
  int resignation_count_ = 0;

  LogStep log_step_ = LogStep::idle;
  consensus::LogIndex trim_index_;
  bool is_writing_superblock_ = false;
  TimePoint next_archive_time_;
};

}  // namespace seqlink::monitor
