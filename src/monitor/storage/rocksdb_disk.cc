#include "monitor/storage/rocksdb_disk.h"

#include <fmt/core.h>
#include <rocksdb/cache.h>

#include <charconv>
#include <map>
#include <mutex>

#include "common/file.h"
#include "common/result.h"
#include "monitor/storage/list_directory.h"
#include "monitor/storage/rocksdb_database.h"
#include "monitor/storage/segment_log.h"
#include "monitor/storage/uncached_file.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kBlockCacheBytes = std::size_t{64} << 20;

Result<std::optional<std::string>> read_optional_file(const std::filesystem::path& path) {
  Result<SalvagedFile> file = salvage_file(path);
  if (!file && file.error().code == ErrorCode::not_found) return std::nullopt;
  SEQLINK_RETURN_IF_ERROR(file);
  return std::move(file->contents);
}

class RocksDisk final : public Disk {
 public:
  RocksDisk(std::filesystem::path directory, std::shared_ptr<void> lease)
      : directory_(std::move(directory)), lease_(std::move(lease)) {}

  Result<std::optional<std::string>> read_superblock() override {
    return read_optional_file(directory_ / "superblock");
  }

  Result<std::optional<std::string>> read_superblock_copy() override {
    return read_optional_file(directory_ / kSuperblockCopyName);
  }

  Result<std::optional<std::string>> read_uncached_superblock(const ReadPacer& pacer) override {
    return verify_with_retry([&] {
      return UncachedFile::open(directory_ / "superblock", pacer).and_then([](UncachedFile file) {
        return file.read_range(0, file.get_file_bytes());
      });
    });
  }

  Result<void> write_superblock(std::string_view contents) override {
    // The entries of the database directories must be durable before the superblock names them.
    SEQLINK_RETURN_IF_ERROR(sync_directory(directory_));
    return write_file_atomically(directory_ / "superblock", contents);
  }

  Result<void> write_superblock_copy(std::string_view contents) override {
    return write_file_atomically(directory_ / kSuperblockCopyName, contents);
  }

  Result<std::uint64_t> get_available_bytes() override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(directory_, error);
    if (error) return make_system_error("statvfs " + directory_.string(), error.value());
    return space.available;
  }

  Result<std::vector<DatabaseId>> list_databases() override {
    std::vector<DatabaseId> ids;
    std::error_code error;
    for (const auto& entry : list_directory(directory_, error)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with(kDatabasePrefix)) continue;
      DatabaseId id;
      std::from_chars(name.data() + kDatabasePrefix.size(), name.data() + name.size(), id.value);
      if (get_path(id) == entry.path()) ids.push_back(id);
    }
    if (error) return make_system_error("list " + directory_.string(), error.value());
    return ids;
  }

  Result<std::unique_ptr<LogStorage>> open_log(DatabaseId id, OpenMode mode) override {
    return open_segment_log(get_path(id), mode);
  }

  Result<std::shared_ptr<Database>> open_database(DatabaseId id, OpenMode mode) override {
    auto database = RocksDatabase::open(get_path(id), mode, block_cache_);
    // RocksDB ignores some failed system calls and reports their consequence. Damage is what repeats.
    if (!database && database.error().code == ErrorCode::corrupt_data)
      database = RocksDatabase::open(get_path(id), mode, block_cache_);
    SEQLINK_RETURN_IF_ERROR(database);
    const std::lock_guard lock(mutex_);
    open_databases_[id] = *database;
    return *database;
  }

  Result<void> remove_database(DatabaseId id) override {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<RocksDatabase> database = open_databases_[id].lock();
    if (!database) open_databases_.erase(id);
    lock.unlock();
    std::error_code error;
    if (database) {
      database->mark_for_removal();
    } else {
      std::filesystem::remove_all(get_path(id), error);
    }
    // The destructor of a database that is closing may be deleting the same files.
    if (!error || error == std::errc::no_such_file_or_directory) return {};
    return make_system_error("remove " + get_path(id).string(), error.value());
  }

 private:
  std::filesystem::path get_path(DatabaseId id) const {
    return directory_ / fmt::format("{}{}", kDatabasePrefix, id.value);
  }

  std::filesystem::path directory_;
  std::shared_ptr<void> lease_;
  std::shared_ptr<rocksdb::Cache> block_cache_ = rocksdb::NewLRUCache(kBlockCacheBytes);
  std::mutex mutex_;
  std::map<DatabaseId, std::weak_ptr<RocksDatabase>> open_databases_;  // Guarded by mutex_.
};

}  // namespace

std::unique_ptr<Disk> make_rocksdb_disk(const std::filesystem::path& directory, std::shared_ptr<void> lease) {
  return std::make_unique<RocksDisk>(directory, std::move(lease));
}

Result<std::unique_ptr<Disk>> open_rocksdb_disk(const std::filesystem::path& directory, OpenMode mode) {
  if (mode == OpenMode::create) SEQLINK_RETURN_IF_ERROR(create_directories_durably(directory));
  return make_rocksdb_disk(directory);
}

}  // namespace seqlink::monitor
