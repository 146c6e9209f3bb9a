// Reads a file from the device, past the page cache, which it leaves unchanged. One thread at a time calls
// it.
//
// Errors: corrupt_data if the file is missing or a block is unreadable, those of the pacer, and io_error.
#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "common/file.h"
#include "monitor/storage/read_pacer.h"

namespace seqlink::monitor {

class UncachedFile {
 public:
  static constexpr std::size_t kWindowBytes = std::size_t{1} << 20;  // The size of each read of the device.

  // `pacer` must outlive the result.
  [[nodiscard]] static Result<UncachedFile> open(const std::filesystem::path& path, const ReadPacer& pacer);

  [[nodiscard]] std::uint64_t get_file_bytes() const { return file_bytes_; }
  // Returns fewer than `byte_count` bytes only at the end of the file.
  [[nodiscard]] Result<std::string> read_range(std::uint64_t offset, std::uint64_t byte_count);

 private:
  struct alignas(4096) Window {
    std::array<char, kWindowBytes> bytes;
  };

  UncachedFile(std::filesystem::path path, const ReadPacer& pacer) : path_(std::move(path)), pacer_(&pacer) {}

  std::filesystem::path path_;
  const ReadPacer* pacer_;
  FileDescriptor file_;
  std::uint64_t file_bytes_ = 0;
  std::unique_ptr<Window> window_ = std::make_unique_for_overwrite<Window>();
  std::uint64_t window_start_ = 0;
  std::uint64_t window_end_ = 0;
};

struct SalvagedFile {
  std::string contents;              // With zeros for each unreadable page.
  std::uint64_t unreadable_end = 0;  // Of the last such page, or 0.
};
// Reads through the page cache, and continues after each page that fails twice with EIO.
[[nodiscard]] Result<SalvagedFile> salvage_file(const std::filesystem::path& path);

// Runs `verify` again after corrupt_data, so that neither a transient read error nor the concurrent
// replacement of a file counts as damage.
template <typename Verify>
[[nodiscard]] auto verify_with_retry(const Verify& verify) {
  auto result = verify();
  return !result && result.error().code == ErrorCode::corrupt_data ? verify() : std::move(result);
}

}  // namespace seqlink::monitor
