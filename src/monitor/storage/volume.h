// The layout of a monitor's Disk: a superblock that names the live log and the live store.
//
// Invariant: the superblock names only complete, durable databases. Replacing it is the atomic switch of a
// sync, so a crash leaves the old store or the new one. Safe from any thread; the functions block.
#pragma once

#include <mutex>

#include "monitor/monitor.pb.h"
#include "monitor/storage/log_storage.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

struct DiskOwner {
  std::string cluster_id;
  std::string monitor_name;
};

struct NumberedDatabase {
  DatabaseId id;
  std::shared_ptr<Database> database;
};

// Like consensus::is_later_write, with four times its range: any number of consecutive starts whose first log
// write fails can use up that range once. See Environment::reserve_write_id.
[[nodiscard]] inline bool is_later_marker(const consensus::LogMetadata& metadata, std::uint64_t marker) {
  const std::uint64_t last_id = get_last_write_id(metadata);
  return marker > last_id && marker - last_id < std::uint64_t{1} << 42;
}

class Volume {
 public:
  // Errors: not_found (no superblock), corrupt_data (also if marked as damaged), invalid_argument (another
  // format version, or an owner other than `owner`), already_exists (the disk was copied over an earlier
  // monitor's files).
  [[nodiscard]] static Result<std::unique_ptr<Volume>> open(Disk& disk, const std::optional<DiskOwner>& owner,
                                                            OpenMode mode);

  // Fills a new store, and returns the metadata of the new log.
  using Initializer = std::function<Result<consensus::LogMetadata>(const std::shared_ptr<Database>& store)>;
  // Starts a new log and store, empty and not initialized by default. Existing databases are set aside.
  [[nodiscard]] static Result<std::unique_ptr<Volume>> create(Disk& disk, const DiskOwner& owner,
                                                              const Initializer& initialize = {},
                                                              bool is_upgraded = false,
                                                              DatabaseId min_log_id = {});

  // Makes the quarantined or damage-marked log and store live again, if they pass `verify`. Errors: not_found
  // (there are none), and those of `verify`.
  using Verifier = std::function<Result<void>(std::unique_ptr<Volume>)>;
  [[nodiscard]] static Result<void> reinstate(Disk& disk, const Verifier& verify);

  // A disk of an earlier release can lack a write ID. Each copy of it gets the same one, so that the write
  // marker shows whether another copy has run.
  [[nodiscard]] Result<consensus::LogMetadata> read_log_metadata() const;
  // No peer can repair the log of a cluster's only voter, so it must not start on one that is known to be
  // stale. Errors: corrupt_data.
  [[nodiscard]] Result<void> verify_log_of_only_voter(consensus::LogIndex store_index,
                                                      std::uint64_t write_marker) const;
  // Reads the superblock, the log and the store from the device. Errors: corrupt_data if one is damaged.
  [[nodiscard]] Result<void> verify_files(const ReadPacer& pacer) const;

  [[nodiscard]] LogStorage& get_log() { return *log_; }
  [[nodiscard]] std::shared_ptr<Database> get_store() const;
  [[nodiscard]] proto::Superblock get_superblock() const;

  [[nodiscard]] Result<NumberedDatabase> create_staging_store();
  [[nodiscard]] Result<void> remove_staging_store(DatabaseId id) { return disk_.remove_database(id); }
  // Makes `staging`, which must be durable, the live store, and deletes the old one once it is closed.
  [[nodiscard]] Result<void> switch_store(const NumberedDatabase& staging);
  [[nodiscard]] Result<void> remove_set_aside_databases();

  // The next start treats the disk as empty.
  [[nodiscard]] Result<void> mark_damaged(const std::string& reason);
  // An empty `reason` clears the mark.
  [[nodiscard]] Result<void> mark_diverged(const std::string& reason);
  [[nodiscard]] Result<void> store_quarantine_markers(const std::vector<std::uint64_t>& write_markers);
  [[nodiscard]] Result<void> store_rollback_report_time(std::int64_t time_us);

 private:
  Volume(Disk& disk, proto::Superblock superblock, std::unique_ptr<LogStorage> log,
         std::shared_ptr<Database> store);
  [[nodiscard]] static Result<std::unique_ptr<Volume>> open_databases(Disk& disk,
                                                                      const proto::Superblock& superblock,
                                                                      OpenMode mode);
  [[nodiscard]] static Result<void> repair_overwritten_files(Disk& disk, proto::Superblock& superblock);
  [[nodiscard]] static Result<void> remove_leftover_stores(Disk& disk, const proto::Superblock& superblock);
  [[nodiscard]] Result<void> update_superblock(const std::function<void(proto::Superblock&)>& update);
  [[nodiscard]] Result<void> remove_databases(const std::function<bool(std::uint64_t id)>& should_remove);

  Disk& disk_;
  std::unique_ptr<LogStorage> log_;
  std::mutex write_mutex_;    // Serializes superblock writes. Taken before mutex_.
  mutable std::mutex mutex_;  // Guards the members below, and is never held during I/O.
  proto::Superblock superblock_;
  std::shared_ptr<Database> store_;
  DatabaseId last_database_id_;
};

}  // namespace seqlink::monitor
