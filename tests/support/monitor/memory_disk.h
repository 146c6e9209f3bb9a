// A Disk in memory for tests and simulation. It can lose unsynced writes, fill up, and fail checksums
// and syncs. Not thread-safe.
#pragma once

#include <map>
#include <set>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// What survives a power loss. A default-constructed image is an empty disk.
struct MemoryDiskImage {
  struct Contents {
    std::map<std::string, std::string, std::less<>> records;
    std::string metadata;
    bool is_corrupt = false;         // Reading a record fails its checksum.
    bool has_latent_damage = false;  // Only a verification, or a scan from the first record, fails.
    std::set<std::string, std::less<>> damaged_keys;  // Reading one of these records fails its checksum.
    bool is_log = false;         // Its records are entries, with the encoded index as the key.
    bool is_unopenable = false;  // As after damage in a store's manifest, or in every write of a log.
    bool is_end_lost = false;    // Of a log: the contents precede a write that was durable.
  };

  std::optional<std::string> superblock;
  std::optional<std::string> superblock_copy;
  std::map<DatabaseId, Contents> databases;
};

class MemoryDisk final : public Disk {
 public:
  struct DatabaseState;
  struct Faults {
    bool is_full = false;
    std::optional<std::size_t> remaining_write_count;  // Later writes and deletions fail.
    std::function<bool()> exceeds_capacity;
    bool is_open_denied = false;
    std::optional<bool> is_failed_sync_kept;  // Set if the next sync fails.
    bool has_sync_failed = false;             // Since the last crash.
  };

  explicit MemoryDisk(const MemoryDiskImage& image = {});

  [[nodiscard]] MemoryDiskImage get_durable_image() const;
  // Drops unsynced writes. Precondition: no database is open.
  void crash();
  // While the disk is full, every write fails with io_error.
  void set_full(bool is_full) { faults_->is_full = is_full; }
  // Changes only the result of get_available_bytes.
  void set_available_bytes(std::uint64_t byte_count) { available_bytes_ = byte_count; }
  // From now on, the records of all databases count toward `byte_count`. Beyond it, every write fails.
  // Precondition: this object is not moved afterwards.
  void set_capacity(std::uint64_t byte_count);
  // Until the next crash, only this many writes and deletions succeed, as if the process ended at the next.
  void limit_write_count(std::optional<std::size_t> count) { faults_->remaining_write_count = count; }
  // While this is set, each verification fails with io_error.
  void set_open_denied(bool is_denied) { faults_->is_open_denied = is_denied; }
  // Only the next sync before a crash fails. Its writes stay readable until the crash, as in the page cache.
  // Unless `is_data_kept`, no later sync makes them durable.
  void fail_next_sync(bool is_data_kept) { faults_->is_failed_sync_kept = is_data_kept; }
  [[nodiscard]] bool has_sync_failed() const { return faults_->has_sync_failed; }
  // Every later read of a record of this database fails its checksum.
  void corrupt_database(DatabaseId id);
  void set_latent_damage(DatabaseId id, bool has_damage);
  void damage_record(DatabaseId id, const std::string& key);
  void restore_record(DatabaseId id, const std::string& key);

  Result<std::optional<std::string>> read_superblock() override { return superblock_; }
  Result<void> write_superblock(std::string_view contents) override;
  Result<std::optional<std::string>> read_superblock_copy() override { return superblock_copy_; }
  Result<void> write_superblock_copy(std::string_view contents) override;
  Result<std::uint64_t> get_available_bytes() override;
  Result<std::vector<DatabaseId>> list_databases() override;
  Result<std::unique_ptr<LogStorage>> open_log(DatabaseId id, OpenMode mode) override;
  Result<std::shared_ptr<Database>> open_database(DatabaseId id, OpenMode mode) override;
  Result<void> remove_database(DatabaseId id) override;

 private:
  [[nodiscard]] std::uint64_t count_used_bytes() const;
  void load_image(const MemoryDiskImage& image);
  Result<std::shared_ptr<DatabaseState>> open_state(DatabaseId id, OpenMode mode, bool is_log);

  std::optional<std::string> superblock_;
  std::optional<std::string> superblock_copy_;
  std::map<DatabaseId, std::shared_ptr<DatabaseState>> databases_;
  std::uint64_t available_bytes_ = UINT64_MAX;
  std::optional<std::uint64_t> capacity_;
  std::shared_ptr<Faults> faults_ = std::make_shared<Faults>();
};

}  // namespace seqlink::monitor
