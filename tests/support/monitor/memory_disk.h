// A Disk in memory for tests and simulation. It can lose unsynced writes, fill up, and fail checksums.
// Not thread-safe.
#pragma once

#include <map>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// What survives a power loss. A default-constructed image is an empty disk.
struct MemoryDiskImage {
  struct Contents {
    std::map<std::string, std::string, std::less<>> records;
    std::string metadata;
    bool is_corrupt = false;         // Reading a record fails its checksum.
    bool has_latent_damage = false;  // Only a verification, or a scan from the first record, fails.
  };

  std::optional<std::string> superblock;
  std::map<DatabaseId, Contents> databases;
};

class MemoryDisk final : public Disk {
 public:
  struct DatabaseState;

  explicit MemoryDisk(const MemoryDiskImage& image = {});

  [[nodiscard]] MemoryDiskImage get_durable_image() const;
  // Drops unsynced writes. Precondition: no database is open.
  void crash();
  // While the disk is full, every write fails with io_error.
  void set_full(bool is_full) { *is_full_ = is_full; }
  // Every later read of a record of this database fails its checksum.
  void corrupt_database(DatabaseId id);
  void set_latent_damage(DatabaseId id, bool has_damage);

  Result<std::optional<std::string>> read_superblock() override { return superblock_; }
  Result<void> write_superblock(std::string_view contents) override;
  Result<std::vector<DatabaseId>> list_databases() override;
  Result<std::unique_ptr<LogStorage>> open_log(DatabaseId id, OpenMode mode) override;
  Result<std::shared_ptr<Database>> open_database(DatabaseId id, OpenMode mode) override;
  Result<void> remove_database(DatabaseId id) override;

 private:
  void load_image(const MemoryDiskImage& image);

  std::optional<std::string> superblock_;
  std::map<DatabaseId, std::shared_ptr<DatabaseState>> databases_;
  std::shared_ptr<bool> is_full_ = std::make_shared<bool>(false);
};

}  // namespace seqlink::monitor
