#include "common/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/limits.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <climits>
#include <optional>
#include <system_error>
#include <vector>

#include "common/allocation.h"
#include "common/assert.h"
#include "common/result.h"

namespace seqlink {
namespace {

// Bounds the dirty pages of a large file, and so the duration of its last fsync.
constexpr std::size_t kMaxUnsyncedBytes = std::size_t{64} << 20;

// Also gives `file` the owner of `path`.
constexpr const char* kAclAttribute = "system.posix_acl_access";

struct Permissions {
  mode_t mode = 0;
  std::optional<gid_t> group;  // If set, neither the umask nor the directory's default ACL applies.
  std::string acl;             // Empty if there is none.

  [[nodiscard]] mode_t get_initial_mode() const { return group ? 0600 : mode; }
};

Result<std::string> read_acl(const std::filesystem::path& path) {
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::getxattr(path.c_str(), kAclAttribute, acl.data(), acl.size());
  if (size < 0 && errno != ENODATA && errno != ENOTSUP)
    return make_system_error("read the ACL of " + path.string());
  acl.resize(size < 0 ? 0 : static_cast<std::size_t>(size));
  return acl;
}

// Returns false if the group's bits of the mode would give access to other users than before. With an ACL,
// those bits are its mask.
bool set_group_access(const FileDescriptor& file, gid_t group, const std::string& acl) {
  if (::fchown(file.get(), static_cast<uid_t>(-1), group) != 0) return false;
  if (!acl.empty()) return ::fsetxattr(file.get(), kAclAttribute, acl.data(), acl.size(), 0) == 0;
  return ::fremovexattr(file.get(), kAclAttribute) == 0 || errno == ENODATA || errno == ENOTSUP;
}

Result<void> write_replacement(const FileDescriptor& file, const std::filesystem::path& path,
                               const ContentWriter& write_contents, const Permissions& permissions) {
  if (permissions.group) {
    const bool has_group = set_group_access(file, *permissions.group, permissions.acl);
    // The members of another group were among the other users.
    const mode_t fallback_mode = (permissions.mode & ~mode_t{S_IRWXG}) | (permissions.mode & S_IRWXO) << 3;
    if (::fchmod(file.get(), has_group ? permissions.mode : fallback_mode) != 0)
      return make_system_error("chmod " + path.string());
  }
  if (struct stat replaced{}; ::geteuid() == 0 && ::stat(path.c_str(), &replaced) == 0 &&
                              replaced.st_uid != 0 &&
                              ::fchown(file.get(), replaced.st_uid, replaced.st_gid) != 0) {
    return make_system_error("chown " + path.string());
  }
  std::size_t unsynced_bytes = 0;
  return write_contents([&](std::string_view bytes) -> Result<void> {
    if (unsynced_bytes >= kMaxUnsyncedBytes) {
      if (::fdatasync(file.get()) != 0) return make_system_error("fdatasync " + path.string());
      unsynced_bytes = 0;
    }
    unsynced_bytes += bytes.size();
    while (!bytes.empty()) {
      const ssize_t size = TEMP_FAILURE_RETRY(::write(file.get(), bytes.data(), bytes.size()));
      if (size < 0) return make_system_error("write " + path.string());
      bytes.remove_prefix(static_cast<std::size_t>(size));
    }
    return {};
  });
}

// `file` must already have the name `temporary_path`: on btrfs, the fsync of a file without a name succeeds,
// but stores neither its size nor its extents.
Result<void> publish_file(const FileDescriptor& file, const std::string& temporary_path,
                          const std::filesystem::path& path) {
  if (::fsync(file.get()) != 0) return make_system_error("fsync " + path.string());
  if (::rename(temporary_path.c_str(), path.c_str()) != 0)
    return make_system_error("replace " + path.string());
  return {};
}

// Removes what a crash has left. Returns false if `link_path` stays, as that of a running writer does.
bool remove_abandoned_link(const std::string& link_path) {
  const FileDescriptor file(::open(link_path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat locked{};
  struct stat linked{};
  return file && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0 && ::fstat(file.get(), &locked) == 0 &&
         ::lstat(link_path.c_str(), &linked) == 0 && linked.st_ino == locked.st_ino &&
         ::unlink(link_path.c_str()) == 0;
}

// The file has no name until it is complete, so only a kill during its fsync leaves a file. All writers try
// the same names for it, so that a later one removes it. A lock on the file reserves its name. Returns false
// if the file system has no O_TMPFILE, or /proc is not mounted.
Result<bool> replace_with_unnamed_file(const std::filesystem::path& directory,
                                       const std::filesystem::path& path, const ContentWriter& write_contents,
                                       const Permissions& permissions) {
  const FileDescriptor file(
      ::open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, permissions.get_initial_mode()));
  if (!file || ::flock(file.get(), LOCK_EX) != 0) return false;
  SEQLINK_RETURN_IF_ERROR(write_replacement(file, path, write_contents, permissions));
  const std::string source = fmt::format("/proc/thread-self/fd/{}", file.get());
  std::string link_path = path.string() + ".seqlink.tmp";
  for (int number = 1;
       ::linkat(AT_FDCWD, source.c_str(), AT_FDCWD, link_path.c_str(), AT_SYMLINK_FOLLOW) != 0;) {
    if (errno != EEXIST) return false;
    if (!remove_abandoned_link(link_path))
      link_path = fmt::format("{}.seqlink-{}.tmp", path.string(), number++);
  }
  const Result<void> published = publish_file(file, link_path, path);
  if (!published) ::unlink(link_path.c_str());
  return published.map([] { return true; });
}

Result<void> replace_with_named_file(const std::filesystem::path& path, const ContentWriter& write_contents,
                                     const Permissions& permissions) {
  // Concurrent writers must not share a file, or one would rename what another is still writing.
  const std::string temporary_path = fmt::format("{}.{}-{:x}.tmp", path.string(), ::gettid(),
                                                 std::chrono::system_clock::now().time_since_epoch().count());
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                   permissions.get_initial_mode()));
  if (!file) return make_system_error("create " + temporary_path);
  Result<void> replaced = write_replacement(file, path, write_contents, permissions);
  if (replaced) replaced = publish_file(file, temporary_path, path);
  if (!replaced) ::unlink(temporary_path.c_str());
  return replaced;
}

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

Result<void> replace_file(const std::filesystem::path& path, const ContentWriter& write_contents,
                          const Permissions& permissions) {
  const std::filesystem::path directory = get_parent_directory(path);
  SEQLINK_RETURN_IF_ERROR(create_directories_durably(directory));
  const Result<bool> is_replaced = replace_with_unnamed_file(directory, path, write_contents, permissions);
  SEQLINK_RETURN_IF_ERROR(is_replaced);
  if (!*is_replaced) SEQLINK_RETURN_IF_ERROR(replace_with_named_file(path, write_contents, permissions));
  return sync_directory(directory);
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
  return replace_file(path, write_contents, {mode});
}

Result<void> overwrite_small_file(const std::filesystem::path& path, std::string_view contents) {
  SEQLINK_ASSERT(contents.size() <= 512, "size {}", contents.size());
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  // Through a hard link, the write would also change a copy of the directory, or any file of another user.
  if (struct stat status{};
      !file || ::fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink != 1)
    return write_file_atomically(path, contents);
  const ssize_t size = TEMP_FAILURE_RETRY(::pwrite(file.get(), contents.data(), contents.size(), 0));
  if (size != std::ssize(contents))
    return make_system_error("write " + path.string(), size < 0 ? errno : EIO);
  if (::ftruncate(file.get(), size) != 0 || ::fsync(file.get()) != 0)
    return make_system_error("sync " + path.string());
  // The file's creator may have crashed before its name was durable.
  return sync_directory(get_parent_directory(path));
}

Result<void> rewrite_user_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  const Result<std::filesystem::path> target_path = resolve_output_path(path);
  struct stat link{};
  struct stat target{};
  if (!target_path || ::lstat(path.c_str(), &link) != 0 || ::stat(target_path->c_str(), &target) != 0)
    return write_file_atomically(path, contents, mode);
  // A process could otherwise have root overwrite any file, through a link in its own directory.
  const bool is_trusted = link.st_uid == target.st_uid || (link.st_uid == 0 && ::geteuid() == 0);
  if (!is_trusted || ::faccessat(AT_FDCWD, get_parent_directory(*target_path).c_str(), W_OK, AT_EACCESS) != 0)
    return write_file_atomically(path, contents, mode);
  if ((target.st_mode & S_IRWXO) != 0 && (mode & S_IRWXO) == 0)
    return write_file_atomically(*target_path, contents, mode);
  return read_acl(*target_path).and_then([&](std::string acl) {
    return replace_file(*target_path, [&](const ByteSink& write_bytes) { return write_bytes(contents); },
                        {target.st_mode & ACCESSPERMS, target.st_gid, std::move(acl)});
  });
}

Result<std::filesystem::path> resolve_output_path(const std::filesystem::path& path) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0) {
    // A missing directory may be a volume that is not mounted, so it is not created.
    if (errno == ENOENT && !path.empty() && ::stat(get_parent_directory(path).c_str(), &status) == 0)
      return path;
    return make_system_error("create " + path.string());
  }
  // A rename replaces a symbolic link, a FIFO or a device instead of writing to it.
  std::array<char, PATH_MAX> resolved{};
  if (::realpath(path.c_str(), resolved.data()) == nullptr || ::stat(resolved.data(), &status) != 0 ||
      !S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::invalid_argument,
                      path.string() + " exists, and is neither a regular file nor a link to one");
  }
  return resolved.data();
}

Result<void> create_directories_durably(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> changed_directories;
  for (std::filesystem::path path = directory;
       path.native() != "." && ::access(path.c_str(), F_OK) != 0 && errno == ENOENT;) {
    path = changed_directories.emplace_back(get_parent_directory(path));
  }
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create directory " + directory.string(), error.value());
  for (const std::filesystem::path& path : changed_directories) SEQLINK_RETURN_IF_ERROR(sync_directory(path));
  return {};
}

Result<void> sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return make_system_error("fsync " + directory.string());
  return {};
}

}  // namespace seqlink
