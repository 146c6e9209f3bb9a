#include "monitor/storage/flat_layout.h"

#include <fmt/core.h>

#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/checksummed_proto.h"
#include "monitor/storage/list_directory.h"
#include "monitor/storage/rocksdb_disk.h"
#include "monitor/storage/rocksdb_file_checks.h"
#include "monitor/storage/volume_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kFirstVersionWithDirectoryId = 5;
constexpr std::uint32_t kFirstVersionWithVolumes = 6;
constexpr const char* kMigrationDirectory = "migration";
constexpr const char* kMigratedPositionFile = "MIGRATED_POSITION";

std::string encode_version_superblock() {
  proto::Superblock superblock;
  superblock.set_version(kFirstVersionWithVolumes);
  return encode_checksummed_proto(superblock);
}

// Returns nothing if the file is missing, or is that of exclude_earlier_releases.
Result<std::optional<std::string>> read_flat_superblock(const fs::path& data_directory) {
  auto contents = make_rocksdb_disk(data_directory)->read_superblock();
  if (contents && *contents == encode_version_superblock()) contents->reset();
  return contents;
}

// The term and the last index of the most recent readable log. The encoding preserves their order. A copy may
// have replaced the superblock, so each database is tried.
Result<std::string> read_flat_position(const fs::path& directory) {
  const std::unique_ptr<Disk> disk = make_rocksdb_disk(directory);
  const auto ids = disk->list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  std::string position;
  for (const DatabaseId id : *ids) {
    const Result<consensus::LogMetadata> metadata =
        disk->open_log(id, OpenMode::read_only).and_then([](const auto& log) {
          return log->read_metadata();
        });
    if (!metadata && metadata.error().code == ErrorCode::io_error)
      return tl::make_unexpected(metadata.error());
    if (!metadata || metadata->last_index == consensus::LogIndex{}) continue;
    std::string candidate = encode_integer(metadata->term.value);
    append_integer(candidate, metadata->last_index.value);
    position = std::max(position, candidate);
  }
  return position;
}

tl::unexpected<Error> make_mix_error(const std::string& advice) {
  return make_error(ErrorCode::already_exists, "one data directory was copied over another; " + advice);
}

// A restored disk that was copied over an old one shares the directory with data that must not be deleted.
// Once the disk has run, a database with a higher number can also be what a crash left of a sync.
Result<void> check_no_other_database(Disk& disk, const proto::Superblock& superblock) {
  const auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  for (const DatabaseId id : *ids) {
    if (id.value == superblock.log_database() || id.value == superblock.store_database()) continue;
    if (id.value > superblock.log_database() && !superblock.is_unused()) continue;
    return make_mix_error(fmt::format("move away every db-* directory except db-{} and db-{}",
                                      superblock.log_database(), superblock.store_database()));
  }
  return {};
}

Result<void> check_log_matches_superblock(Disk& disk, const proto::Superblock& superblock) {
  const auto log = disk.open_log({superblock.log_database()}, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(log);
  const Result<consensus::LogMetadata> metadata = (*log)->read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const bool has_later_writes = superblock.is_unused() && metadata->write_id != 0;
  if (superblock.version() < kFirstVersionWithDirectoryId &&
      (has_later_writes || (*log)->has_directory_id() || (*log)->has_unrelated_writes()))
    return make_mix_error("move this one away");
  if (has_later_writes) return make_mix_error("start release 0.4.0 once to repair this one, or move it away");
  return {};
}

// The release that wrote a refused disk can still open it. Damage is repaired after the migration.
Result<void> check_flat_disk_is_usable(const fs::path& data_directory, const std::optional<DiskOwner>& owner,
                                       OpenMode mode) {
  const std::unique_ptr<Disk> disk = make_rocksdb_disk(data_directory);
  Result<void> result = Volume::read_owned_superblock(*disk, owner)
                            .and_then([&](const proto::Superblock& superblock) -> Result<void> {
                              if (mode != OpenMode::read_only && superblock.is_first_volume())
                                SEQLINK_RETURN_IF_ERROR(check_no_other_database(*disk, superblock));
                              // Neither a log of release 0.1.0 nor an unused one of 0.2.0 has write IDs that
                              // would show a mix.
                              if (superblock.version() < kFirstVersionWithDirectoryId &&
                                  has_files_of_several_databases(
                                      data_directory / fmt::format("db-{}", superblock.store_database())))
                                return make_mix_error("move this one away");
                              return check_log_matches_superblock(*disk, superblock);
                            });
  const bool is_damaged = !result && (result.error().code == ErrorCode::corrupt_data ||
                                      result.error().code == ErrorCode::not_found);
  return is_damaged ? Result<void>{} : result;
}

// Until the last step, the flat disk is complete, and an earlier release may use it again.
Result<void> start_migration(const fs::path& data_directory, const std::optional<DiskOwner>& owner) {
  SEQLINK_RETURN_IF_ERROR(check_flat_disk_is_usable(data_directory, owner, OpenMode::read_write));
  const fs::path destination = data_directory / kMigrationDirectory;
  const Result<std::string> position = read_flat_position(data_directory);
  SEQLINK_RETURN_IF_ERROR(position);
  SEQLINK_RETURN_IF_ERROR(create_directories_durably(destination));
  SEQLINK_RETURN_IF_ERROR(write_file_atomically(destination / kMigratedPositionFile, *position));
  const auto superblock = read_flat_superblock(data_directory);
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (*superblock) SEQLINK_RETURN_IF_ERROR(make_rocksdb_disk(destination)->write_superblock(**superblock));
  return make_rocksdb_disk(data_directory)->write_superblock(encode_version_superblock());
}

Result<bool> has_migration_started(const fs::path& data_directory) {
  const auto moved_ids = make_rocksdb_disk(data_directory / kMigrationDirectory)->list_databases();
  if (!moved_ids && moved_ids.error().code == ErrorCode::not_found) return false;
  SEQLINK_RETURN_IF_ERROR(moved_ids);
  return make_rocksdb_disk(data_directory)->read_superblock().map([&](const auto& contents) {
    return !moved_ids->empty() || contents == encode_version_superblock();
  });
}

}  // namespace

Result<bool> has_flat_disk(const fs::path& data_directory) {
  const auto superblock = read_flat_superblock(data_directory);
  SEQLINK_RETURN_IF_ERROR(superblock);
  const auto ids = make_rocksdb_disk(data_directory)->list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  return *superblock || !ids->empty() ? true : has_migration_started(data_directory);
}

Result<void> check_flat_disk_is_readable(const fs::path& data_directory) {
  const Result<bool> has_started = has_migration_started(data_directory);
  SEQLINK_RETURN_IF_ERROR(has_started);
  if (!*has_started) return check_flat_disk_is_usable(data_directory, std::nullopt, OpenMode::read_only);
  return make_error(
      ErrorCode::unavailable,
      fmt::format("the upgrade of data directory {} was interrupted; start the monitor to finish it",
                  data_directory.string()));
}

Result<fs::path> migrate_flat_disk(const fs::path& data_directory, const std::optional<DiskOwner>& owner) {
  const Result<bool> has_started = has_migration_started(data_directory);
  SEQLINK_RETURN_IF_ERROR(has_started);
  if (!*has_started) SEQLINK_RETURN_IF_ERROR(start_migration(data_directory, owner));
  const fs::path destination = data_directory / kMigrationDirectory;
  std::error_code error;
  for (const auto& entry : list_directory(data_directory, error)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDatabasePrefix) && name != kSuperblockCopyName) continue;
    // If both exist, a copy has arrived since the interruption.
    if (!exists(destination / name, error))
      SEQLINK_RETURN_IF_ERROR(rename_durably(entry.path(), destination / name));
  }
  if (error) return make_system_error("list " + data_directory.string(), error.value());
  fs::path volume = draw_volume_path(data_directory);
  return rename_durably(destination, volume).map([&] { return volume; });
}

Result<void> check_flat_disk_is_superseded(const fs::path& volume) {
  const Result<std::string> position = read_flat_position(volume.parent_path());
  SEQLINK_RETURN_IF_ERROR(position);
  if (*position <= read_file(volume / kMigratedPositionFile).value_or("")) return {};
  return make_error(
      ErrorCode::already_exists,
      fmt::format("one data directory was copied over another: {} holds {} and the db-* directories "
                  "of an earlier release, and each may have writes that the other lacks; move one away",
                  volume.parent_path().string(), volume.filename().string()));
}

Result<void> exclude_earlier_releases(const fs::path& data_directory) {
  const std::unique_ptr<Disk> flat_disk = make_rocksdb_disk(data_directory);
  const auto contents = flat_disk->read_superblock();
  SEQLINK_RETURN_IF_ERROR(contents);
  if (*contents == encode_version_superblock()) return {};
  if (*contents) {
    SEQLINK_LOG(warning, "ignoring a copy from an earlier release; {}/db-* can be deleted",
                data_directory.string());
    SEQLINK_RETURN_IF_ERROR(write_file_atomically(data_directory / "superblock.ignored", **contents));
  }
  return flat_disk->write_superblock(encode_version_superblock());
}

}  // namespace seqlink::monitor
