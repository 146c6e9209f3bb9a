// Keeps a monitor's WriteMarker in a file on tmpfs. The cluster ID and the monitor's name select the file, so
// every copy of the disk meets the same marker, at any path.
//
// One thread at a time calls it. After `open`, no call waits for a disk.
#pragma once

#include <filesystem>

#include "common/file.h"
#include "monitor/storage/boot_id.h"
#include "monitor/storage/volume.h"
#include "monitor/storage/write_marker.h"

namespace seqlink::monitor {

inline constexpr const char* kWriteMarkerDirectory = "/dev/shm";

class WriteMarkerFile {
 public:
  // A missing directory may be renamed or unmounted, so this many of their markers stay, the latest ones.
  static constexpr std::size_t kMaxOrphanedMarkerCount = 64;

  [[nodiscard]] static std::filesystem::path get_path(
      const DiskOwner& owner, const std::filesystem::path& marker_directory = kWriteMarkerDirectory);

  // Creates the marker of `owner`, takes over a format 1 marker of `data_directory`, and deletes this user's
  // oldest markers of missing directories. Fails if another user could have written the file, or if it is not
  // on a tmpfs, where it could be rolled back together with the data directory.
  [[nodiscard]] static Result<WriteMarkerFile> open(
      const DiskOwner& owner, const std::filesystem::path& data_directory,
      const std::filesystem::path& marker_directory = kWriteMarkerDirectory,
      std::string_view boot_id = read_boot_id());

  // The marker at the time of `open`. It is empty for a new file and for one of another boot, and it is no
  // proof if another process had locked the file.
  [[nodiscard]] WriteMarker get_initial_marker() const { return initial_marker_; }
  // Does nothing while another process holds the lock. Creates the file again if it was deleted.
  [[nodiscard]] Result<void> store_marker(const WriteMarker& marker);

 private:
  WriteMarkerFile(std::filesystem::path path, std::string trailer)
      : path_(std::move(path)), trailer_(std::move(trailer)) {}
  [[nodiscard]] Result<void> open_file();
  // Returns whether this process holds the lock.
  bool try_lock_file();

  std::filesystem::path path_;
  std::string trailer_;  // The boot ID, the data directory and the owner, each followed by a zero byte.
  FileDescriptor file_;  // Holds the marker's fields in 8 bytes each, and then trailer_.
  bool is_locked_ = false;
  WriteMarker initial_marker_;
  std::filesystem::path format_1_path_;  // Empty once the marker has advanced.
};

}  // namespace seqlink::monitor
