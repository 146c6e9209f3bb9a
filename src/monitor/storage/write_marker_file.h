// Keeps consensus::Ready::write_marker in a file on tmpfs, which outlives the process but not the boot.
// One thread at a time calls it. After `open`, no call waits for a disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "common/file.h"
#include "monitor/storage/boot_id.h"

namespace seqlink::monitor {

inline constexpr const char* kWriteMarkerDirectory = "/dev/shm";

class WriteMarkerFile {
 public:
  // A missing directory may be renamed or unmounted, so this many of their markers stay, the latest ones.
  static constexpr std::size_t kMaxOrphanedMarkerCount = 64;

  [[nodiscard]] static std::filesystem::path get_path(
      const std::filesystem::path& data_directory,
      const std::filesystem::path& marker_directory = kWriteMarkerDirectory);

  // Creates and locks the marker of `data_directory`, and deletes this user's oldest markers of missing
  // directories. Fails if another process holds the lock, if another user could have written the file, or if
  // it is not on a tmpfs, where it could be rolled back together with the data directory.
  [[nodiscard]] static Result<WriteMarkerFile> open(
      const std::filesystem::path& data_directory,
      const std::filesystem::path& marker_directory = kWriteMarkerDirectory,
      std::string_view boot_id = read_boot_id());

  // Returns 0 for a new file, and for one that was written in another boot.
  [[nodiscard]] std::uint64_t load_marker() const;
  // Creates the file again if it was deleted.
  [[nodiscard]] Result<void> store_marker(std::uint64_t marker);
  // If the marker of a stopped monitor's directory at another path is `write_id` or `previous_write_id`, this
  // directory is its copy, and continues it. That marker then shows a later write, as it would at one path.
  void outdate_original_markers(std::uint64_t write_id, std::uint64_t previous_write_id) const;
  // Returns the markers that monitor `owner_id` has stored at other paths.
  // From the next store_marker, this file names that monitor.
  [[nodiscard]] std::vector<std::uint64_t> register_owner(std::uint64_t owner_id);
  // See Environment::reserve_write_id. Precondition of both: register_owner was called.
  [[nodiscard]] Result<void> reserve_write_id(std::uint64_t write_id) const;
  [[nodiscard]] std::vector<std::uint64_t> list_reserved_write_ids() const;

 private:
  WriteMarkerFile(std::filesystem::path path, std::string trailer)
      : path_(std::move(path)), trailer_(std::move(trailer)) {}
  [[nodiscard]] Result<void> open_file();

  std::filesystem::path path_;
  std::string trailer_;  // The path of the data directory, a zero byte, and the boot ID.
  FileDescriptor file_;  // Holds the marker in 8 bytes, and then trailer_.
  std::uint64_t owner_id_ = 0;
  bool is_owner_stored_ = false;
};

// A store's applied index, in the marker file of its data directory. It confirms that LAST_BATCH is current,
// which it is not if the file system has lost its cache without a reboot. An error only withholds that
// confirmation, so errors are ignored.
class AppliedIndexMarker {
 public:
  // Searches all marker files, because the data directory may have been copied or mounted at another path.
  [[nodiscard]] static std::optional<std::uint64_t> find_index(std::uint64_t writer_id);

  // Does nothing unless a WriteMarkerFile has created the file.
  void open_file(const std::filesystem::path& store_directory);
  // Random for each successful open_file, and otherwise 0.
  [[nodiscard]] std::uint64_t get_writer_id() const { return writer_id_; }
  void store_index(std::uint64_t index);

 private:
  FileDescriptor file_;
  std::uint64_t writer_id_ = 0;
};

}  // namespace seqlink::monitor
