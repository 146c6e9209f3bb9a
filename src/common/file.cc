#include "common/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <system_error>

#include "common/allocation.h"

namespace seqlink {
namespace {

Result<void> write_and_rename(const FileDescriptor& file, const std::string& temporary_path,
                              const std::filesystem::path& path, std::string_view contents) {
  if (struct stat replaced{}; ::geteuid() == 0 && ::stat(path.c_str(), &replaced) == 0 &&
                              replaced.st_uid != 0 &&
                              ::fchown(file.get(), replaced.st_uid, replaced.st_gid) != 0) {
    return make_system_error("chown " + temporary_path);
  }
  while (!contents.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), contents.data(), contents.size()));
    if (size < 0) return make_system_error("write " + temporary_path);
    contents.remove_prefix(static_cast<std::size_t>(size));
  }
  if (::fsync(file.get()) != 0) return make_system_error("fsync " + temporary_path);
  if (::rename(temporary_path.c_str(), path.c_str()) != 0)
    return make_system_error("replace " + path.string());
  return {};
}

}  // namespace

void FileDescriptor::close() {
  if (descriptor_ < 0) return;
  if (fork_generation_ != 0) return close_registered_descriptor();
  ::close(std::exchange(descriptor_, -1));
}

tl::unexpected<Error> make_system_error(std::string_view operation, int error_number) {
  const std::string cause = retry_allocation([&] { return std::generic_category().message(error_number); });
  return make_error(error_number == ENOENT ? ErrorCode::not_found : ErrorCode::io_error,
                    fmt::format("{}: {}", operation, cause));
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_system_error("open " + path.string());
  std::string contents;
  std::array<char, 16384> buffer;
  while (true) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()));
    if (size < 0) return make_system_error("read " + path.string());
    if (size == 0) return contents;
    contents.append(buffer.data(), static_cast<std::size_t>(size));
  }
}

Result<void> write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                                   mode_t mode) {
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create directory " + directory.string(), error.value());

  // Concurrent writers must not share a file, or one would rename what another is still writing.
  const std::string temporary_path = fmt::format("{}.{}-{:x}.tmp", path.string(), ::gettid(),
                                                 std::chrono::system_clock::now().time_since_epoch().count());
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) return make_system_error("create " + temporary_path);
  Result<void> replaced = write_and_rename(file, temporary_path, path, contents);
  if (replaced) return sync_directory(directory);
  ::unlink(temporary_path.c_str());
  return replaced;
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return make_system_error("fsync " + directory.string());
  return {};
}

}  // namespace seqlink
