// Keeps a second copy of each record on the disk of a cluster's only voter. Owned by the node's thread.
//
// A checkpoint is an immutable copy of the store. The log is kept from its position on, so the two can
// rebuild the store, as a whole log can. The old checkpoint stays until the new one is durable and verified.
// A full disk would stop the monitor, so a shortage of free space ends the checkpoint at once.
#pragma once

#include "consensus/replica.h"
#include "monitor/environment.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

class CheckpointHost {
 public:
  virtual ~CheckpointHost() = default;

  virtual void handle_replaced_checkpoint() = 0;
  // The writer no longer keeps the log, and tries again later.
  virtual void handle_failed_checkpoint(const Error& error) = 0;
  virtual void handle_checkpoint_storage_error(const Error& error) = 0;
};

class CheckpointWriter {
 public:
  CheckpointWriter(const consensus::Config& config, Volume& volume, Environment& environment,
                   CheckpointHost& host);

  // Measures the free space, and deletes the checkpoint if that is short, unless `may_be_store_damaged`.
  void handle_tick(const consensus::Replica& replica, const StoreState& store, bool may_be_store_damaged);
  // Writes or deletes the checkpoint if that is due. Precondition: the store is verified and intact, and
  // has applied an entry of the current term.
  void advance_checkpoint(const consensus::Replica& replica, const StoreState& store);
  // The old store's damage may have made the last attempt fail.
  void handle_replaced_store() {
    has_failed_ = false;
    next_attempt_time_ = {};
  }
  void handle_damage() { is_damaged_ = position_.has_value(); }

  // Whether the checkpoint is intact, and the log continues it.
  [[nodiscard]] bool is_usable(const consensus::Replica& replica) const;
  // Whether the checkpoint is usable, and the disk has the space for a new store.
  [[nodiscard]] bool can_rebuild_store(const consensus::Replica& replica, const StoreState& store) const;
  // The log must be kept after it.
  [[nodiscard]] std::optional<consensus::LogIndex> get_needed_index(const consensus::Replica& replica) const;

 private:
  class Attempt;

  [[nodiscard]] bool is_only_voter(const consensus::Replica& replica) const;
  void measure_free_space();
  [[nodiscard]] std::uint64_t compute_interval_bytes(const StoreState& store) const;
  void start_copy();
  void copy_next_chunk(const std::shared_ptr<Attempt>& attempt);
  void fail_attempt(const std::shared_ptr<Attempt>& attempt, const Error& error);
  void record_failure(const Error& error);
  void switch_checkpoint(const std::shared_ptr<Attempt>& attempt);

  const consensus::MonitorId own_id_;
  const std::uint64_t retained_log_bytes_;
  const std::uint64_t max_retained_log_bytes_;
  Volume& volume_;
  Environment& environment_;
  CheckpointHost& host_;

  std::optional<consensus::Position> position_;  // Of the checkpoint that the superblock names.
  std::uint64_t byte_count_ = 0;
  bool is_damaged_ = false;
  bool is_running_ = false;
  bool needs_archive_ = false;  // A new history may have given up writes that only the checkpoint holds.
  bool has_failed_ = false;
  std::optional<std::uint64_t> available_bytes_;
  TimePoint next_measurement_time_;
  bool is_space_short_ = false;
  TimePoint attempt_start_time_;
  TimePoint next_attempt_time_;
};

// Fills the empty `store` from the checkpoint of `volume`. Blocks. Errors: corrupt_data if there is none.
[[nodiscard]] Result<void> load_checkpoint(Volume& volume, Database& store);

}  // namespace seqlink::monitor
