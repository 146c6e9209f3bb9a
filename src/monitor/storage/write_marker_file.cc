#include "monitor/storage/write_marker_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "common/result.h"
#include "monitor/storage/digest.h"

namespace seqlink::monitor {
namespace {

// The number is the format's version.
constexpr std::string_view kFilePrefix = "seqlink-write-marker-1-";
constexpr off_t kPathOffset = sizeof(std::uint64_t);

std::string get_canonical_path(const std::filesystem::path& directory) {
  std::error_code error;
  return weakly_canonical(absolute(directory, error), error);
}

Result<FileDescriptor> open_locked_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) return make_system_error("open " + path.string());
  if (status.st_uid != ::geteuid() || status.st_nlink != 1 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("{} is not private to user {}", path.string(), ::geteuid()));
  }
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return make_system_error("lock " + path.string());
  return file;
}

void remove_orphaned_markers() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kWriteMarkerDirectory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (!path.filename().string().starts_with(kFilePrefix)) continue;
    // Read without the lock, which would make a concurrent start of that monitor fail.
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    std::array<char, PATH_MAX + 1> directory{};
    if (!file || ::pread(file.get(), directory.data(), PATH_MAX, kPathOffset) <= 0) continue;
    if (::access(directory.data(), F_OK) == 0 || errno != ENOENT) continue;
    if (const auto lock = open_locked_file(path, 0)) ::unlink(path.c_str());
  }
}

}  // namespace

std::filesystem::path WriteMarkerFile::get_path(const std::filesystem::path& data_directory) {
  return fmt::format("{}/{}{:016x}", kWriteMarkerDirectory, kFilePrefix,
                     compute_checksum(get_canonical_path(data_directory)));
}

Result<WriteMarkerFile> WriteMarkerFile::open(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = get_path(data_directory);
  Result<FileDescriptor> file = open_locked_file(path, O_CREAT);
  SEQLINK_RETURN_IF_ERROR(file);
  remove_orphaned_markers();
  // This also allocates the marker's page, so store_marker needs no free space.
  const std::string directory = get_canonical_path(data_directory);
  if (::pwrite(file->get(), directory.data(), directory.size(), kPathOffset) != std::ssize(directory)) {
    return make_system_error("write " + path.string());
  }
  return WriteMarkerFile(std::move(*file));
}

std::uint64_t WriteMarkerFile::load_marker() const {
  std::uint64_t marker = 0;
  return ::pread(file_.get(), &marker, sizeof(marker), 0) == kPathOffset ? marker : 0;
}

Result<void> WriteMarkerFile::store_marker(std::uint64_t marker) {
  if (::pwrite(file_.get(), &marker, sizeof(marker), 0) != kPathOffset)
    return make_system_error("store the write marker");
  return {};
}

}  // namespace seqlink::monitor
