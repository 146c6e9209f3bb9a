#include "monitor/storage/uncached_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "common/log.h"
#include "common/result.h"

namespace seqlink::monitor {
namespace {

tl::unexpected<Error> make_read_error(std::string_view operation, const std::filesystem::path& path,
                                      int error_number = errno) {
  auto error = make_system_error(fmt::format("{} {}", operation, path.string()), error_number);
  // ext4 and XFS report corrupt metadata as EBADMSG or EUCLEAN, and a medium error of a direct read as
  // ENODATA.
  constexpr std::array kDamageErrors = {ENOENT, EIO, EBADMSG, EUCLEAN, ENODATA, EILSEQ};
  if (std::ranges::count(kDamageErrors, error_number) > 0) error.value().code = ErrorCode::corrupt_data;
  return error;
}

}  // namespace

Result<SalvagedFile> salvage_file(const std::filesystem::path& path) {
  constexpr std::uint64_t kPageBytes = 4096;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file || ::fstat(file.get(), &status) != 0) return make_system_error("open " + path.string());
  SalvagedFile result{std::string(static_cast<std::size_t>(status.st_size), '\0')};
  for (std::uint64_t offset = 0; offset < result.contents.size();) {
    const auto read_through = [&](std::uint64_t end) {
      return TEMP_FAILURE_RETRY(
          ::pread(file.get(), &result.contents[offset], end - offset, static_cast<off_t>(offset)));
    };
    const std::uint64_t page_end =
        std::min<std::uint64_t>((offset / kPageBytes + 1) * kPageBytes, result.contents.size());
    ssize_t byte_count = read_through(result.contents.size());
    if (byte_count < 0 && errno == EIO) byte_count = read_through(page_end);
    if (byte_count < 0 && errno != EIO) return make_system_error("read " + path.string());
    if (byte_count == 0) result.contents.resize(offset);
    if (byte_count < 0) result.unreadable_end = page_end;
    offset = byte_count < 0 ? page_end : offset + static_cast<std::uint64_t>(byte_count);
  }
  return result;
}

Result<UncachedFile> UncachedFile::open(const std::filesystem::path& path, const ReadPacer& pacer) {
  UncachedFile result(path, pacer);
  result.file_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t file_bytes = result.file_ ? ::lseek(result.file_.get(), 0, SEEK_END) : -1;
  if (file_bytes < 0) return make_read_error("open", path);
  result.file_bytes_ = static_cast<std::uint64_t>(file_bytes);
  if (::fcntl(result.file_.get(), F_SETFL, O_DIRECT) != 0) {
    const Error error = make_system_error("enable O_DIRECT for " + path.string()).value();
    if (static std::atomic_flag is_logged; !is_logged.test_and_set())
      SEQLINK_LOG(warning, "disk verifications read the page cache, which can hide damage: {}",
                  error.message);
  }
  return result;
}

Result<std::string> UncachedFile::read_range(std::uint64_t offset, std::uint64_t byte_count) {
  std::string bytes;
  while (bytes.size() < byte_count && offset < file_bytes_) {
    if (offset < window_start_ || offset >= window_end_) {
      SEQLINK_RETURN_IF_ERROR((*pacer_)());
      window_start_ = window_end_ = offset / alignof(Window) * alignof(Window);
      const ssize_t read_bytes = TEMP_FAILURE_RETRY(
          ::pread(file_.get(), window_->bytes.data(), kWindowBytes, static_cast<off_t>(window_start_)));
      if (read_bytes < 0) return make_read_error("read", path_);
      window_end_ += static_cast<std::uint64_t>(read_bytes);
      if (offset >= window_end_) break;
    }
    const std::uint64_t part_bytes = std::min(byte_count - bytes.size(), window_end_ - offset);
    bytes.append(window_->bytes.data() + (offset - window_start_), part_bytes);
    offset += part_bytes;
  }
  return bytes;
}

}  // namespace seqlink::monitor
