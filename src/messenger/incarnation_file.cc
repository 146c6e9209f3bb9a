#include "messenger/incarnation_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <sstream>

#include "common/result.h"

namespace seqlink::detail {
namespace {

constexpr std::string_view kMagic = "seqlink-incarnation";
constexpr int kFormatVersion = 1;

Result<Incarnation> read_incarnation(const std::filesystem::path& path) {
  const auto contents = read_file(path);
  if (!contents && contents.error().code == ErrorCode::not_found) return Incarnation{};
  SEQLINK_RETURN_IF_ERROR(contents);
  std::istringstream stream(*contents);
  std::string magic;
  int version = 0;
  std::int64_t value = 0;
  if (stream >> magic >> version >> value && magic == kMagic && version == kFormatVersion && value > 0) {
    return Incarnation{static_cast<std::uint64_t>(value)};
  }
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("{}: expected \"{} {} NUMBER\"; if the file is damaged, remove it",
                                path.string(), kMagic, kFormatVersion));
}

}  // namespace

Result<IncarnationFile> IncarnationFile::open(const std::filesystem::path& directory) {
  IncarnationFile file;
  if (directory.empty()) return file;
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error("create data_directory " + directory.string(), error.value());
  file.lock_ = FileDescriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.lock_) return make_system_error("open data_directory " + directory.string());
  if (::flock(file.lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error("lock data_directory " + directory.string());
    return make_error(ErrorCode::already_exists,
                      fmt::format("data_directory {} is locked by another process", directory.string()));
  }
  file.path_ = directory / "incarnation";
  const auto stored = read_incarnation(file.path_);
  SEQLINK_RETURN_IF_ERROR(stored);
  file.stored_ = *stored;
  return file;
}

Result<Incarnation> IncarnationFile::take_incarnation(Incarnation floor) {
  const std::int64_t wall_clock_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  const Incarnation incarnation =
      std::max(std::max(stored_, floor).get_next(),
               {static_cast<std::uint64_t>(std::max(wall_clock_us, std::int64_t{0}))});
  SEQLINK_RETURN_IF_ERROR(store_incarnation(incarnation));
  return incarnation;
}

Result<void> IncarnationFile::store_incarnation(Incarnation incarnation) {
  if (incarnation <= stored_) return {};
  if (incarnation.value > std::numeric_limits<std::int64_t>::max()) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("incarnation {} exceeds 2^63 - 1", incarnation.value));
  }
  if (!path_.empty()) {
    SEQLINK_RETURN_IF_ERROR(
        write_file_atomically(path_, fmt::format("{} {} {}\n", kMagic, kFormatVersion, incarnation.value)));
  }
  stored_ = incarnation;
  return {};
}

}  // namespace seqlink::detail
