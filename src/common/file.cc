#include "common/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <system_error>

#include "common/allocation.h"
#include "common/result.h"

namespace seqlink {
namespace {

// Gives `file` the owner of `path`, and makes its contents durable.
Result<void> write_replacement(const FileDescriptor& file, const std::filesystem::path& path,
                               const ContentWriter& write_contents) {
  if (struct stat replaced{}; ::geteuid() == 0 && ::stat(path.c_str(), &replaced) == 0 &&
                              replaced.st_uid != 0 &&
                              ::fchown(file.get(), replaced.st_uid, replaced.st_gid) != 0) {
    return make_system_error("chown " + path.string());
  }
  SEQLINK_RETURN_IF_ERROR(write_contents([&](std::string_view bytes) -> Result<void> {
    while (!bytes.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), bytes.data(), bytes.size()));
      if (size < 0) return make_system_error("write " + path.string());
      bytes.remove_prefix(static_cast<std::size_t>(size));
    }
    return {};
  }));
  if (::fsync(file.get()) != 0) return make_system_error("fsync " + path.string());
  return {};
}

// The file has no name until it is complete, so a kill leaves nothing. Only a kill between the link and the
// rename leaves the link, which the next writer renames first, as it does that of a concurrent writer.
// Returns false if the file system has no O_TMPFILE, or /proc is not mounted.
Result<bool> replace_with_unnamed_file(const std::filesystem::path& directory,
                                       const std::filesystem::path& path, const ContentWriter& write_contents,
                                       mode_t mode) {
  const FileDescriptor file(::open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, mode));
  if (!file) return false;
  SEQLINK_RETURN_IF_ERROR(write_replacement(file, path, write_contents));
  const std::string source = fmt::format("/proc/thread-self/fd/{}", file.get());
  const std::string link_path = path.string() + ".seqlink.tmp";
  for (bool is_linked = false; !is_linked;) {
    is_linked = ::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, link_path.c_str(), AT_SYMLINK_FOLLOW) == 0;
    if (!is_linked && errno != EEXIST) return false;
    if (::rename(link_path.c_str(), path.c_str()) == 0 || errno == ENOENT) continue;
    const int error_number = errno;
    ::unlink(link_path.c_str());
    return make_system_error("replace " + path.string(), error_number);
  }
  return true;
}

Result<void> replace_with_named_file(const std::filesystem::path& path, const ContentWriter& write_contents,
                                     mode_t mode) {
  // Concurrent writers must not share a file, or one would rename what another is still writing.
  const std::string temporary_path = fmt::format("{}.{}-{:x}.tmp", path.string(), ::gettid(),
                                                 std::chrono::system_clock::now().time_since_epoch().count());
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) return make_system_error("create " + temporary_path);
  Result<void> replaced = write_replacement(file, path, write_contents);
  if (replaced && ::rename(temporary_path.c_str(), path.c_str()) != 0)
    replaced = make_system_error("replace " + path.string());
  if (!replaced) ::unlink(temporary_path.c_str());
  return replaced;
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
  return stream_file_atomically(
      path, [&](const ByteSink& write_bytes) { return write_bytes(contents); }, mode);
}

Result<void> stream_file_atomically(const std::filesystem::path& path, const ContentWriter& write_contents,
                                    mode_t mode) {
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create directory " + directory.string(), error.value());

  const Result<bool> is_replaced = replace_with_unnamed_file(directory, path, write_contents, mode);
  SEQLINK_RETURN_IF_ERROR(is_replaced);
  if (!*is_replaced) SEQLINK_RETURN_IF_ERROR(replace_with_named_file(path, write_contents, mode));
  return sync_directory(directory);
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return make_system_error("fsync " + directory.string());
  return {};
}

}  // namespace seqlink
