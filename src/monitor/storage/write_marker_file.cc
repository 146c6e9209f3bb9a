#include "monitor/storage/write_marker_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <map>
#include <random>

#include "common/result.h"
#include "monitor/storage/digest.h"

namespace seqlink::monitor {
namespace {

// The number is the format's version.
constexpr std::string_view kFilePrefix = "seqlink-write-marker-1-";
constexpr off_t kPathOffset = sizeof(std::uint64_t);

// Past the longest trailer: the writer ID of a store, and its applied index.
constexpr off_t kAppliedIndexOffset = off_t{2} * PATH_MAX;
using AppliedIndexRecord = std::array<std::uint64_t, 2>;
constexpr off_t kOwnerIdOffset = kAppliedIndexOffset + sizeof(AppliedIndexRecord);
constexpr off_t kReservedWriteIdOffset = kOwnerIdOffset + sizeof(std::uint64_t);

// Returns 0 beyond the end of the file.
std::uint64_t read_integer(const FileDescriptor& file, off_t offset) {
  std::uint64_t value = 0;
  return ::pread(file.get(), &value, sizeof(value), offset) == sizeof(value) ? value : 0;
}

std::string get_canonical_path(const std::filesystem::path& directory) {
  std::error_code error;
  return weakly_canonical(absolute(directory, error), error);
}

Result<FileDescriptor> open_private_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) return make_system_error("open " + path.string());
  const bool is_own = status.st_uid == ::geteuid() || status.st_uid == ::getuid();
  if (!is_own || status.st_nlink != 1 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("{} is not private to user {}", path.string(), ::geteuid()));
  }
  // Root works as the owner of the data directory, but an earlier process of root may not have.
  if (status.st_uid != ::geteuid() && ::fchown(file.get(), ::geteuid(), ::getegid()) != 0)
    return make_system_error("chown " + path.string());
  return file;
}

Result<FileDescriptor> open_locked_file(const std::filesystem::path& path, int flags) {
  Result<FileDescriptor> file = open_private_file(path, flags);
  if (file && ::flock(file->get(), LOCK_EX | LOCK_NB) != 0) return make_system_error("lock " + path.string());
  return file;
}

bool is_on_tmpfs(const FileDescriptor& file) {
  struct statfs status{};
  return ::fstatfs(file.get(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

bool is_deleted(const FileDescriptor& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

template <typename Visitor>
void visit_markers(const std::filesystem::path& marker_directory, const Visitor& visit) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(marker_directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (!path.filename().string().starts_with(kFilePrefix)) continue;
    // Read without the lock, which would make a concurrent start of that monitor fail.
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (file) visit(path, file);
  }
}

void remove_orphaned_markers(const std::filesystem::path& marker_directory) {
  std::multimap<std::filesystem::file_time_type, std::filesystem::path> orphans;
  visit_markers(marker_directory, [&](const std::filesystem::path& path, const FileDescriptor& file) {
    std::array<char, PATH_MAX + 1> directory{};
    if (::pread(file.get(), directory.data(), PATH_MAX, kPathOffset) <= 0) return;
    if (::access(directory.data(), F_OK) == 0 || errno != ENOENT) return;
    std::error_code error;
    orphans.emplace(last_write_time(path, error), path);
  });
  for (; orphans.size() > WriteMarkerFile::kMaxOrphanedMarkerCount; orphans.erase(orphans.begin())) {
    const std::filesystem::path& path = orphans.begin()->second;
    if (const auto lock = open_locked_file(path, 0)) ::unlink(path.c_str());
  }
}

}  // namespace

std::filesystem::path WriteMarkerFile::get_path(const std::filesystem::path& data_directory,
                                                const std::filesystem::path& marker_directory) {
  return marker_directory /
         fmt::format("{}{:016x}", kFilePrefix, compute_checksum(get_canonical_path(data_directory)));
}

Result<WriteMarkerFile> WriteMarkerFile::open(const std::filesystem::path& data_directory,
                                              const std::filesystem::path& marker_directory,
                                              std::string_view boot_id) {
  if (boot_id.empty()) return make_error(ErrorCode::not_found, "the boot ID is unknown; mount /proc");
  WriteMarkerFile marker_file(get_path(data_directory, marker_directory),
                              (get_canonical_path(data_directory) + '\0').append(boot_id));
  SEQLINK_RETURN_IF_ERROR(marker_file.open_file());
  remove_orphaned_markers(marker_directory);
  return marker_file;
}

Result<void> WriteMarkerFile::open_file() {
  Result<FileDescriptor> file = open_locked_file(path_, O_CREAT);
  SEQLINK_RETURN_IF_ERROR(file);
  if (!is_on_tmpfs(*file)) {
    ::unlink(path_.c_str());
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is not on a tmpfs", path_.string()));
  }
  std::string contents(kPathOffset + trailer_.size(), '\0');
  const ssize_t size = ::pread(file->get(), contents.data(), contents.size(), 0);
  const std::string_view stored =
      std::string_view(contents).substr(0, std::max(size, kPathOffset)).substr(kPathOffset);
  // Release 0.2.0 wrote no boot ID. Its markers count, so that an upgrade is no unproven start.
  const bool is_same_boot = stored == trailer_ || stored == trailer_.substr(0, trailer_.find('\0'));
  contents = (is_same_boot ? contents.substr(0, kPathOffset) : std::string(kPathOffset, '\0')) + trailer_;
  // This also allocates the marker's page, so store_marker needs no free space.
  if (::pwrite(file->get(), contents.data(), contents.size(), 0) != std::ssize(contents))
    return make_system_error("write " + path_.string());
  file_ = std::move(*file);
  is_owner_stored_ = false;
  return {};
}

std::uint64_t WriteMarkerFile::load_marker() const { return read_integer(file_, 0); }

std::vector<std::uint64_t> WriteMarkerFile::register_owner(std::uint64_t owner_id) {
  owner_id_ = owner_id;
  std::vector<std::uint64_t> markers;
  visit_markers(path_.parent_path(), [&](const std::filesystem::path& path, const FileDescriptor& file) {
    if (path != path_ && read_integer(file, kOwnerIdOffset) == owner_id)
      markers.push_back(read_integer(file, 0));
  });
  return markers;
}

Result<void> WriteMarkerFile::store_marker(std::uint64_t marker) {
  // A failure only makes the next start unproven, and the next call tries again.
  if (is_deleted(file_)) std::ignore = open_file();
  if (::pwrite(file_.get(), &marker, sizeof(marker), 0) != kPathOffset)
    return make_system_error("store the write marker");
  if (!is_owner_stored_)
    is_owner_stored_ = ::pwrite(file_.get(), &owner_id_, sizeof(owner_id_), kOwnerIdOffset) > 0;
  return {};
}

Result<void> WriteMarkerFile::reserve_write_id(std::uint64_t write_id) const {
  const std::array record{owner_id_, write_id};
  if (::pwrite(file_.get(), record.data(), sizeof(record), kOwnerIdOffset) == sizeof(record)) return {};
  return make_system_error("write " + path_.string());
}

std::vector<std::uint64_t> WriteMarkerFile::list_reserved_write_ids() const {
  std::vector<std::uint64_t> write_ids;
  visit_markers(path_.parent_path(), [&](const std::filesystem::path&, const FileDescriptor& file) {
    if (read_integer(file, kOwnerIdOffset) == owner_id_)
      write_ids.push_back(read_integer(file, kReservedWriteIdOffset));
  });
  return write_ids;
}

void WriteMarkerFile::outdate_original_markers(std::uint64_t write_id,
                                               std::uint64_t previous_write_id) const {
  if (write_id == 0) return;
  visit_markers(path_.parent_path(), [&](const std::filesystem::path& path, const FileDescriptor& file) {
    std::uint64_t marker = read_integer(file, 0);
    if (marker == 0 || (marker != write_id && marker != previous_write_id)) return;
    marker = write_id + 1;
    // The lock fails for this directory's own marker.
    if (const auto locked_file = open_locked_file(path, 0))
      std::ignore = ::pwrite(locked_file->get(), &marker, sizeof(marker), 0);
  });
}

std::optional<std::uint64_t> AppliedIndexMarker::find_index(std::uint64_t writer_id) {
  std::optional<std::uint64_t> index;
  visit_markers(kWriteMarkerDirectory, [&](const std::filesystem::path&, const FileDescriptor& file) {
    AppliedIndexRecord record{};
    if (::pread(file.get(), record.data(), sizeof(record), kAppliedIndexOffset) == sizeof(record) &&
        record[0] == writer_id) {
      index = record[1];
    }
  });
  return index;
}

void AppliedIndexMarker::open_file(const std::filesystem::path& store_directory) {
  auto file = open_private_file(WriteMarkerFile::get_path(store_directory.parent_path()), 0);
  if (!file) return;
  file_ = std::move(*file);
  std::random_device random_device;
  writer_id_ = std::uniform_int_distribution<std::uint64_t>(1)(random_device);
}

void AppliedIndexMarker::store_index(std::uint64_t index) {
  const AppliedIndexRecord record{writer_id_, index};
  if (file_) std::ignore = ::pwrite(file_.get(), record.data(), sizeof(record), kAppliedIndexOffset);
}

}  // namespace seqlink::monitor
