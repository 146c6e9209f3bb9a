// File descriptors, whole-file reads and crash-atomic writes.
#pragma once

#include <sys/types.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "seqlink/error.h"

namespace seqlink {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), fork_generation_(other.fork_generation_) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    if (this != &other) {
      close();
      descriptor_ = std::exchange(other.descriptor_, -1);
      fork_generation_ = other.fork_generation_;
    }
    return *this;
  }
  ~FileDescriptor() { close(); }

  // Owns the result of `open_descriptor`, which must not block, and preserves its errno. A child process
  // closes the descriptor at fork. Use it for every socket, lock and event descriptor of the library.
  [[nodiscard]] static FileDescriptor create_close_on_fork(const std::function<int()>& open_descriptor);

  void close();
  [[nodiscard]] int get() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  void close_registered_descriptor();

  int descriptor_ = -1;
  std::uint32_t fork_generation_ = 0;  // 0 unless it is closed at fork.
};

// "OPERATION: strerror(error_number)", as not_found for ENOENT and io_error otherwise.
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation, int error_number = errno);

[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path);

// Creates the parent directories and replaces `path` durably. A crash leaves the old or the new contents.
// Of concurrent writers, the last to finish wins.
[[nodiscard]] Result<void> write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                                                 mode_t mode = 0644);

// Like write_file_atomically, with the bytes that `write_contents` passes to its argument. It may be called
// again for a new file. If it fails, `path` is unchanged.
using ByteSink = std::function<Result<void>(std::string_view)>;
using ContentWriter = std::function<Result<void>(const ByteSink&)>;
[[nodiscard]] Result<void> stream_file_atomically(const std::filesystem::path& path,
                                                  const ContentWriter& write_contents, mode_t mode);

// Writes over the start of `path` durably, which needs no free space unless the file system copies on write.
// A crash leaves the old or the new bytes, because `contents` must fit in one sector. A file that is missing
// or not writable is replaced as by write_file_atomically.
[[nodiscard]] Result<void> overwrite_small_file(const std::filesystem::path& path, std::string_view contents);

// The path that a replacement of the user's `path` must have: symbolic links are resolved.
// Errors: not_found if its directory is missing, invalid_argument for a special file or a dangling link.
[[nodiscard]] Result<std::filesystem::path> resolve_output_path(const std::filesystem::path& path);

// Like write_file_atomically, for a file that an operator manages. It writes to the target of a symbolic
// link. It replaces the link instead if that names no file, another user's, or one in a read-only directory.
// An existing file keeps its group, mode and ACL, unless all users have access and `mode` gives them none.
[[nodiscard]] Result<void> rewrite_user_file(const std::filesystem::path& path, std::string_view contents,
                                             mode_t mode = 0644);

// Creates `directory` and its parents, and makes the entry of each new one durable.
[[nodiscard]] Result<void> create_directories_durably(const std::filesystem::path& directory);

// Makes the directory's entries durable.
[[nodiscard]] Result<void> sync_directory(const std::filesystem::path& directory);

}  // namespace seqlink
