#include "monitor/storage/write_marker_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <map>

#include "common/result.h"
#include "monitor/storage/digest.h"
#include "monitor/storage/list_directory.h"

namespace seqlink::monitor {
namespace {

// The number is the format's version.
constexpr std::string_view kFilePrefix = "seqlink-write-marker-2-";
constexpr std::string_view kFormat1FilePrefix = "seqlink-write-marker-1-";

using Integers = std::array<std::uint64_t, 3>;

// A file starts with integers. Two strings follow, each up to a zero byte or the end of the file.
struct FileContents {
  Integers integers{};
  std::string first_text;
  std::string second_text;
};

FileContents read_contents(const FileDescriptor& file, std::size_t integer_count = Integers().size()) {
  std::array<char, std::size_t{2} * PATH_MAX> bytes{};
  if (::pread(file.get(), bytes.data(), bytes.size() - 2, 0) <= 0) return {};
  FileContents contents;
  const std::size_t integer_bytes = integer_count * sizeof(std::uint64_t);
  std::memcpy(contents.integers.data(), bytes.data(), integer_bytes);
  contents.first_text = &bytes[integer_bytes];
  contents.second_text = &bytes[integer_bytes + contents.first_text.size() + 1];
  return contents;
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

bool is_on_tmpfs(const FileDescriptor& file) {
  struct statfs status{};
  return ::fstatfs(file.get(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

bool is_deleted(const FileDescriptor& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

// It holds the write ID of a proven disk, the data directory and, since release 0.3.0, the boot ID.
WriteMarker read_format_1_marker(const std::filesystem::path& path, std::string_view boot_id) {
  const Result<FileDescriptor> file = open_private_file(path, 0);
  if (!file) return {};
  const auto [integers, directory, stored_boot_id] = read_contents(*file, 1);
  if (!stored_boot_id.empty() && stored_boot_id != boot_id) return {};
  return {.write_id = integers[0], .is_proof = integers[0] != 0};
}

// Shows an earlier release that a copy from before the upgrade is stale. No write has the ID before a start's
// first one, so it proves no disk current.
void outdate_format_1_marker(const std::filesystem::path& path, std::uint64_t first_write_id) {
  const std::uint64_t unused_id = first_write_id - 1;
  if (const Result<FileDescriptor> file = open_private_file(path, 0))
    std::ignore = ::pwrite(file->get(), &unused_id, sizeof(unused_id), 0);
}

void remove_orphaned_markers(const std::filesystem::path& marker_directory) {
  std::multimap<std::filesystem::file_time_type, std::filesystem::path> orphans;
  std::error_code error;
  for (const auto& entry : list_directory(marker_directory, error)) {
    if (!entry.path().filename().string().starts_with(kFilePrefix)) continue;
    // Read without the lock, which would make a concurrent start of that monitor unproven.
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    const std::string directory = read_contents(file).second_text;
    if (directory.empty() || ::access(directory.c_str(), F_OK) == 0 || errno != ENOENT) continue;
    orphans.emplace(entry.last_write_time(error), entry.path());
  }
  for (; orphans.size() > WriteMarkerFile::kMaxOrphanedMarkerCount; orphans.erase(orphans.begin())) {
    const std::filesystem::path& path = orphans.begin()->second;
    const Result<FileDescriptor> file = open_private_file(path, 0);
    if (file && ::flock(file->get(), LOCK_EX | LOCK_NB) == 0) ::unlink(path.c_str());
  }
}

}  // namespace

std::filesystem::path WriteMarkerFile::get_path(const DiskOwner& owner,
                                                const std::filesystem::path& marker_directory) {
  return marker_directory / fmt::format("{}{:016x}", kFilePrefix,
                                        compute_checksum(owner.cluster_id + '\0' + owner.monitor_name));
}

Result<WriteMarkerFile> WriteMarkerFile::open(const DiskOwner& owner,
                                              const std::filesystem::path& data_directory,
                                              const std::filesystem::path& marker_directory,
                                              std::string_view boot_id) {
  if (boot_id.empty()) return make_error(ErrorCode::not_found, "the boot ID is unknown; mount /proc");
  const std::string directory = get_canonical_path(data_directory);
  WriteMarkerFile marker_file(get_path(owner, marker_directory),
                              fmt::format("{1}{0}{2}{0}{3}{0}{4}{0}", '\0', boot_id, directory,
                                          owner.cluster_id, owner.monitor_name));
  SEQLINK_RETURN_IF_ERROR(marker_file.open_file());
  const bool is_locked = marker_file.try_lock_file();
  const std::filesystem::path format_1_path =
      marker_directory / fmt::format("{}{:016x}", kFormat1FilePrefix, compute_checksum(directory));
  const auto [integers, stored_boot_id, stored_directory] = read_contents(marker_file.file_);
  WriteMarker& marker = marker_file.initial_marker_;
  marker = stored_boot_id == boot_id && integers[0] != 0
               ? WriteMarker{integers[0], integers[1] != 0, {integers[2]}}
               : read_format_1_marker(format_1_path, boot_id);
  marker.is_proof &= is_locked;
  // This also allocates the marker's page, so no later call needs free space.
  SEQLINK_RETURN_IF_ERROR(marker_file.store_marker(marker));
  marker_file.format_1_path_ = format_1_path;
  remove_orphaned_markers(marker_directory);
  return marker_file;
}

Result<void> WriteMarkerFile::open_file() {
  Result<FileDescriptor> file = open_private_file(path_, O_CREAT);
  SEQLINK_RETURN_IF_ERROR(file);
  if (!is_on_tmpfs(*file)) {
    ::unlink(path_.c_str());
    return make_error(ErrorCode::invalid_argument, fmt::format("{} is not on a tmpfs", path_.string()));
  }
  file_ = std::move(*file);
  is_locked_ = false;
  return {};
}

bool WriteMarkerFile::try_lock_file() {
  if (!is_locked_) is_locked_ = ::flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
  return is_locked_;
}

Result<void> WriteMarkerFile::store_marker(const WriteMarker& marker) {
  // A failure only makes the next start unproven, and the next call tries again.
  if (is_deleted(file_)) std::ignore = open_file();
  if (!try_lock_file()) return {};
  if (marker.write_id != initial_marker_.write_id && !format_1_path_.empty())
    outdate_format_1_marker(std::exchange(format_1_path_, {}), marker.write_id);
  Integers integers{marker.write_id, marker.is_proof ? 1U : 0U, marker.last_index.value};
  const std::array<iovec, 2> parts{{{integers.data(), sizeof(integers)}, {trailer_.data(), trailer_.size()}}};
  if (std::cmp_equal(::pwritev(file_.get(), parts.data(), parts.size(), 0),
                     sizeof(integers) + trailer_.size()))
    return {};
  return make_system_error("write " + path_.string());
}

}  // namespace seqlink::monitor
