// Keeps consensus::Ready::write_marker in a file on tmpfs, which outlives the process but not the boot.
// One thread at a time calls it. After `open`, no call waits for a disk.
#pragma once

#include <cstdint>
#include <filesystem>

#include "common/file.h"

namespace seqlink::monitor {

inline constexpr const char* kWriteMarkerDirectory = "/dev/shm";

class WriteMarkerFile {
 public:
  [[nodiscard]] static std::filesystem::path get_path(const std::filesystem::path& data_directory);

  // Creates and locks the marker of `data_directory`, and deletes this user's markers of directories that no
  // longer exist. Fails if another process holds the lock, or if another user could have written the file.
  [[nodiscard]] static Result<WriteMarkerFile> open(const std::filesystem::path& data_directory);

  // Returns 0 for a new file.
  [[nodiscard]] std::uint64_t load_marker() const;
  [[nodiscard]] Result<void> store_marker(std::uint64_t marker);

 private:
  explicit WriteMarkerFile(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;  // Holds the marker in 8 bytes, and then the path of the data directory.
};

}  // namespace seqlink::monitor
