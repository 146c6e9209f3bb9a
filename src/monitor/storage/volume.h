// The layout of a monitor's Disk: a superblock that names the live log, the live store, any checkpoint and
// the archives.
//
// Invariant: the superblock names only complete, durable databases. Replacing it is the atomic switch of a
// sync or a repair, so a crash leaves the old databases or the new ones. Safe from any thread; the functions
// block.
#pragma once

#include <mutex>

#include "monitor/monitor.pb.h"
#include "monitor/repair/live_databases.h"
#include "monitor/storage/log_storage.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

struct DiskOwner {
  std::string cluster_id;
  std::string monitor_name;
};

// Errors: invalid_argument if `expected` is set and differs.
[[nodiscard]] Result<void> check_owner(const DiskOwner& actual, const std::optional<DiskOwner>& expected);

struct NumberedDatabase {
  DatabaseId id;
  std::shared_ptr<Database> database;
};

// What a verification has found in each component.
struct VolumeDamage {
  std::optional<Error> superblock;
  std::optional<Error> log;
  std::optional<Error> store;
  std::optional<Error> checkpoint;
};

class Volume {
 public:
  // Opens no database. Errors: as for `open`.
  [[nodiscard]] static Result<proto::Superblock> read_owned_superblock(Disk& disk,
                                                                       const std::optional<DiskOwner>& owner);
  // Repairs the damage that it meets. Errors: not_found (no superblock and no data), corrupt_data (nothing is
  // readable, or the store failed during the repair), invalid_argument (another format version, or an owner
  // other than `owner`), already_exists (the disk was copied over an earlier monitor's files).
  [[nodiscard]] static Result<std::unique_ptr<Volume>> open(Disk& disk, const std::optional<DiskOwner>& owner,
                                                            OpenMode mode, RepairOptions options = {});
  // Errors: not_found.
  [[nodiscard]] static Result<proto::Archive> read_archive(Disk& disk, DatabaseId name);
  // Opens an archive read-only, as far as its log continues its store. Errors: not_found.
  [[nodiscard]] static Result<std::unique_ptr<Volume>> open_archive(Disk& disk, DatabaseId name);
  // For a closed disk, which may be full. Errors: not_found.
  [[nodiscard]] static Result<void> delete_archive(Disk& disk, DatabaseId name);

  // Fills a new store, and returns the metadata of the new log.
  using Initializer = std::function<Result<consensus::LogMetadata>(const std::shared_ptr<Database>& store)>;
  // Starts a new log and store, empty and not initialized by default. Existing databases are archived.
  [[nodiscard]] static Result<std::unique_ptr<Volume>> create(Disk& disk, const DiskOwner& owner,
                                                              const Initializer& initialize = {},
                                                              bool is_upgraded = false);

  // Like create, and records `reason` in the archive.
  [[nodiscard]] static Result<std::unique_ptr<Volume>> archive_and_create(Disk& disk, const DiskOwner& owner,
                                                                          const std::string& reason);
  // If the latest archive holds more of the same history than the live databases, makes it live again, and
  // archives what it replaces. The disk then abstains.
  [[nodiscard]] static Result<void> restore_latest_archive(Disk& disk);

  // A disk of an earlier release can lack a write ID. Each copy of it gets the same one, so that the write
  // marker shows whether another copy has run.
  [[nodiscard]] Result<consensus::LogMetadata> read_log_metadata() const;
  // Reads the superblock, the log, the store and the checkpoint from the device.
  [[nodiscard]] Result<VolumeDamage> verify_files(const ReadPacer& pacer) const;

  // The damage that `open` met, or "".
  [[nodiscard]] const std::string& get_initial_damage() const { return initial_damage_; }
  [[nodiscard]] LogStorage& get_log() { return *log_; }
  [[nodiscard]] std::shared_ptr<Database> get_store() const;
  [[nodiscard]] proto::Superblock get_superblock() const;
  [[nodiscard]] std::vector<DatabaseId> list_archive_names() const;
  // The default value if the log has never committed an entry.
  [[nodiscard]] consensus::RecordedLists get_recorded_lists() const;

  [[nodiscard]] Result<NumberedDatabase> create_staging_store();
  [[nodiscard]] Result<void> remove_staging_store(DatabaseId id) { return disk_.remove_database(id); }
  // Makes `staging`, which must be durable, the live store. The old one joins `archive`, or is deleted once
  // it is closed.
  [[nodiscard]] Result<void> switch_store(const NumberedDatabase& staging,
                                          const std::optional<proto::Archive>& archive = std::nullopt);
  [[nodiscard]] Result<std::uint64_t> get_available_bytes() const { return disk_.get_available_bytes(); }
  // Opens it read-only. Errors: corrupt_data, also if there is none.
  [[nodiscard]] Result<std::shared_ptr<Database>> open_checkpoint() const;
  [[nodiscard]] static Result<std::shared_ptr<Database>> open_checkpoint(Disk& disk,
                                                                         const proto::Checkpoint& checkpoint);
  // `checkpoint` must name a durable staging store. The old one is deleted unless `needs_archive`.
  [[nodiscard]] Result<void> switch_checkpoint(const std::optional<proto::Checkpoint>& checkpoint,
                                               bool needs_archive);
  // See is_archive_superseded. Returns their names.
  [[nodiscard]] Result<std::vector<DatabaseId>> delete_superseded_archives(const StoreState& state);

  [[nodiscard]] Result<void> rewrite_superblock();
  // Records why the disk lacks writes, for the status. An empty `reason` clears it.
  [[nodiscard]] Result<void> store_loss(const std::string& reason);
  // An empty `reason` clears the mark.
  [[nodiscard]] Result<void> mark_diverged(const std::string& reason);
  [[nodiscard]] Result<void> store_rollback_report_time(std::int64_t time_us);
  [[nodiscard]] Result<void> store_recorded_lists(const consensus::RecordedLists& lists,
                                                  const consensus::Membership& initial_list);

 private:
  Volume(Disk& disk, proto::Superblock superblock, LiveDatabases databases, DatabaseId next_database_id);
  [[nodiscard]] static Result<std::unique_ptr<Volume>> open_databases(Disk& disk,
                                                                      proto::Superblock superblock,
                                                                      OpenMode mode,
                                                                      const RepairOptions& options = {});
  [[nodiscard]] static Result<std::unique_ptr<Volume>> create_databases(Disk& disk,
                                                                        proto::Superblock superblock,
                                                                        const Initializer& initialize,
                                                                        DatabaseId log_id);
  [[nodiscard]] static Result<void> resolve_unnamed_databases(Disk& disk, proto::Superblock& superblock,
                                                              bool is_superblock_lost);
  [[nodiscard]] static Result<void> free_space_for_start(Disk& disk, proto::Superblock& superblock,
                                                         const RepairOptions& options);
  [[nodiscard]] Result<void> verify_checkpoint(const ReadPacer& pacer) const;
  [[nodiscard]] Result<void> update_superblock(const std::function<void(proto::Superblock&)>& update);

  Disk& disk_;
  std::unique_ptr<LogStorage> log_;
  std::string initial_damage_;
  std::mutex write_mutex_;    // Serializes superblock writes. Taken before mutex_.
  mutable std::mutex mutex_;  // Guards the members below, and is never held during I/O.
  proto::Superblock superblock_;
  std::shared_ptr<Database> store_;
  DatabaseId next_database_id_;
};

}  // namespace seqlink::monitor
