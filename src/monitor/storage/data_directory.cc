#include "monitor/storage/data_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <ranges>

#include "common/assert.h"
#include "common/file.h"
#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/checksummed_proto.h"
#include "monitor/storage/flat_layout.h"
#include "monitor/storage/rocksdb_disk.h"
#include "monitor/storage/seed.pb.h"
#include "monitor/storage/volume_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFile = "disk.lock";
constexpr const char* kSeedFile = "seed";
constexpr std::uint32_t kSeedVersion = 1;
// No monitor runs on it, so it never holds the only copy of a write.
constexpr const char* kUnfinishedDirectory = "unfinished";

Result<FileDescriptor> lock_path(const fs::path& path, int flags) {
  const std::string data_directory = path.parent_path();
  FileDescriptor lock(::open(path.c_str(), flags | O_RDONLY | O_CLOEXEC, 0600));
  if (!lock) return make_system_error("open data directory " + data_directory);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return make_system_error("lock " + path.string());
  return make_error(
      ErrorCode::unavailable,
      fmt::format("data directory {} is in use by another process; stop the monitor first", data_directory));
}

Result<FileDescriptor> lock_data_directory(const fs::path& data_directory, OpenMode mode) {
  if (mode == OpenMode::create) {
    SEQLINK_RETURN_IF_ERROR(create_directories_durably(data_directory));
    std::error_code error;
    fs::permissions(data_directory, fs::perms::owner_all, error);
    // EPERM: the directory belongs to another user, who has chosen its mode.
    if (error && error != std::errc::operation_not_permitted)
      return make_system_error("create " + data_directory.string(), error.value());
  }
  return lock_path(data_directory / kLockFile, O_CREAT);
}

Result<void> remove_path(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? make_system_error("remove " + path.string(), error.value()) : Result<void>{};
}

// Returns the directory in which `write_disk` has written.
Result<fs::path> write_unfinished_disk(const fs::path& data_directory, const DiskWriter& write_disk) {
  fs::path directory = data_directory / kUnfinishedDirectory;
  SEQLINK_RETURN_IF_ERROR(remove_path(directory));
  const Result<void> result = open_rocksdb_disk(directory, OpenMode::create).and_then([&](const auto& disk) {
    return write_disk(*disk);
  });
  if (!result) std::ignore = remove_path(directory);
  return result.map([&] { return directory; });
}

Result<fs::path> publish_volume(const fs::path& unfinished_directory) {
  const fs::path data_directory = unfinished_directory.parent_path();
  SEQLINK_RETURN_IF_ERROR(exclude_earlier_releases(data_directory));
  fs::path volume = draw_volume_path(data_directory);
  return rename_durably(unfinished_directory, volume).map([&] { return volume; });
}

Result<proto::Seed> extract_seed(Disk& disk) {
  const auto volume = Volume::open(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(volume);
  return (*volume)->read_log_metadata().map([&](const consensus::LogMetadata& metadata) {
    SEQLINK_ASSERT(metadata.last_index == consensus::LogIndex{}, "last_index {}", metadata.last_index.value);
    proto::Seed seed;
    seed.set_version(kSeedVersion);
    seed.set_cluster_id((*volume)->get_superblock().cluster_id());
    seed.set_monitor_name((*volume)->get_superblock().monitor_name());
    seed.set_log_metadata(encode_log_metadata(metadata));
    return seed;
  });
}

// Returns an unfinished directory with the seed's disk. Errors: not_found if there is no seed.
Result<fs::path> expand_seed(const fs::path& data_directory, const std::optional<DiskOwner>& owner) {
  const fs::path path = data_directory / kSeedFile;
  const Result<std::string> contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found)
    return make_error(ErrorCode::not_found, "the disk is empty: it has no volume");
  SEQLINK_RETURN_IF_ERROR(contents);
  const auto seed = decode_checksummed_proto<proto::Seed>(*contents);
  if (!seed) return make_error(ErrorCode::corrupt_data, path.string() + " fails its checksum; copy it again");
  if (seed->version() != kSeedVersion) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{} has format version {}, and this program reads version {}",
                                  path.string(), seed->version(), kSeedVersion));
  }
  const DiskOwner seed_owner{seed->cluster_id(), seed->monitor_name()};
  SEQLINK_RETURN_IF_ERROR(check_owner(seed_owner, owner));
  Result<consensus::LogMetadata> metadata = decode_log_metadata(seed->log_metadata());
  return write_unfinished_disk(data_directory, [&](Disk& disk) {
    // Every volume of one seed starts from its write ID, so the write marker shows whether another has run.
    return Volume::create(disk, seed_owner, [&](const auto&) { return metadata; }).map([](const auto&) {});
  });
}

// Precondition: `volumes` is not empty, and is ordered as by list_volumes.
Result<fs::path> select_live_volume(const std::vector<fs::path>& volumes,
                                    const std::optional<DiskOwner>& owner) {
  const fs::path& live_volume = volumes.front();
  for (const fs::path& volume : volumes | std::views::drop(1)) {
    const Result<bool> is_superseded = is_later_state(live_volume, volume);
    SEQLINK_RETURN_IF_ERROR(is_superseded);
    if (!*is_superseded) {
      return make_error(
          ErrorCode::already_exists,
          fmt::format("one data directory was copied over another: {} holds {} and {}, and each may "
                      "have writes that the other lacks; move one away",
                      volume.parent_path().string(), live_volume.filename().string(),
                      volume.filename().string()));
    }
    SEQLINK_LOG(warning, "ignoring {}, which is a copy of an earlier state of this disk", volume.string());
  }
  SEQLINK_RETURN_IF_ERROR(check_flat_disk_is_superseded(live_volume));
  // The seed of `owner` must outlast another monitor's volume. Volume::open reports an unreadable superblock.
  const auto superblock = Volume::read_owned_superblock(*make_rocksdb_disk(live_volume), owner);
  if (!superblock && superblock.error().code == ErrorCode::invalid_argument)
    return tl::make_unexpected(superblock.error());
  return live_volume;
}

// Returns the directory of the disk. In mode read_only, that may be no volume.
Result<fs::path> prepare_disk_directory(const fs::path& data_directory, OpenMode mode,
                                        const std::optional<DiskOwner>& owner) {
  const auto volumes = list_volumes(data_directory);
  SEQLINK_RETURN_IF_ERROR(volumes);
  if (!volumes->empty()) return select_live_volume(*volumes, owner);
  const Result<bool> is_flat = has_flat_disk(data_directory);
  SEQLINK_RETURN_IF_ERROR(is_flat);
  if (*is_flat && mode != OpenMode::read_only) return migrate_flat_disk(data_directory, owner);
  if (*is_flat) return check_flat_disk_is_readable(data_directory).map([&] { return data_directory; });
  Result<fs::path> directory = expand_seed(data_directory, owner);
  if (!directory && directory.error().code == ErrorCode::not_found && mode == OpenMode::create)
    directory = write_unfinished_disk(data_directory, [](Disk&) { return Result<void>{}; });
  return mode == OpenMode::read_only ? directory : directory.and_then(publish_volume);
}

// The locks on a disk's directory, and the work that ends its use.
class DirectoryLease {
 public:
  explicit DirectoryLease(FileDescriptor data_directory_lock)
      : data_directory_lock_(std::move(data_directory_lock)) {}
  DirectoryLease(const DirectoryLease&) = delete;
  DirectoryLease& operator=(const DirectoryLease&) = delete;

  ~DirectoryLease() {
    const Result<void> result = release_ ? release_() : Result<void>{};
    if (!result) SEQLINK_LOG(warning, "closing the data directory failed: {}", result.error().message);
  }

  // Returns the path that `volume` has while it is written.
  Result<fs::path> acquire_volume(const fs::path& volume) {
    // A copy can replace the lock file of a running monitor, but not its directory.
    Result<FileDescriptor> lock = lock_path(volume, O_DIRECTORY);
    SEQLINK_RETURN_IF_ERROR(lock);
    volume_lock_ = std::move(*lock);
    SEQLINK_RETURN_IF_ERROR(exclude_earlier_releases(volume.parent_path()));
    // An earlier process may have ended before the volume's name was durable.
    SEQLINK_RETURN_IF_ERROR(sync_directory(volume.parent_path()));
    // If the volume is ever deleted, the disk must be empty instead of new.
    SEQLINK_RETURN_IF_ERROR(remove_path(volume.parent_path() / kSeedFile));
    Result<fs::path> path = advance_volume(volume);
    if (path) release_ = [live_path = *path] { return advance_volume(live_path).map([](const auto&) {}); };
    return path;
  }

  void remove_at_release(const fs::path& directory) {
    release_ = [directory] { return remove_path(directory); };
  }

 private:
  FileDescriptor data_directory_lock_;
  FileDescriptor volume_lock_;
  std::function<Result<void>()> release_;
};

Result<FileDescriptor> lock_unused_directory(const fs::path& data_directory) {
  Result<FileDescriptor> lock = lock_data_directory(data_directory, OpenMode::create);
  SEQLINK_RETURN_IF_ERROR(lock);
  const auto volumes = list_volumes(data_directory);
  SEQLINK_RETURN_IF_ERROR(volumes);
  const Result<bool> is_flat = has_flat_disk(data_directory);
  SEQLINK_RETURN_IF_ERROR(is_flat);
  if (std::error_code error; volumes->empty() && !*is_flat && !exists(data_directory / kSeedFile, error))
    return lock;
  return make_error(ErrorCode::already_exists, "the data directory already holds a monitor's disk");
}

}  // namespace

Result<std::unique_ptr<Disk>> open_data_directory(const fs::path& data_directory, OpenMode mode,
                                                  const std::optional<DiskOwner>& owner) {
  Result<FileDescriptor> lock = lock_data_directory(data_directory, mode);
  SEQLINK_RETURN_IF_ERROR(lock);
  auto lease = std::make_shared<DirectoryLease>(std::move(*lock));
  Result<fs::path> directory = prepare_disk_directory(data_directory, mode, owner);
  SEQLINK_RETURN_IF_ERROR(directory);
  if (*directory == data_directory / kUnfinishedDirectory) lease->remove_at_release(*directory);
  if (mode != OpenMode::read_only) directory = lease->acquire_volume(*directory);
  return directory.map([&](const fs::path& path) { return make_rocksdb_disk(path, std::move(lease)); });
}

Result<void> create_volume_directory(const fs::path& data_directory, const DiskWriter& write_disk) {
  const Result<FileDescriptor> lock = lock_unused_directory(data_directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  return write_unfinished_disk(data_directory, write_disk).and_then(publish_volume).map([](const auto&) {});
}

Result<void> create_seed_file(const fs::path& data_directory, const DiskWriter& write_disk) {
  const Result<FileDescriptor> lock = lock_unused_directory(data_directory);
  SEQLINK_RETURN_IF_ERROR(lock);
  const Result<fs::path> directory = write_unfinished_disk(data_directory, write_disk);
  SEQLINK_RETURN_IF_ERROR(directory);
  const Result<proto::Seed> seed = extract_seed(*make_rocksdb_disk(*directory));
  SEQLINK_RETURN_IF_ERROR(remove_path(*directory));
  SEQLINK_RETURN_IF_ERROR(seed);
  return write_file_atomically(data_directory / kSeedFile, encode_checksummed_proto(*seed), 0600);
}

}  // namespace seqlink::monitor
