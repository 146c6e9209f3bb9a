#include "check/record_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "check/manifest.h"
#include "common/assert.h"
#include "common/result.h"

namespace seqlink::check {
namespace {

// Address space only. The file grows inside the mapping, so that records never move.
constexpr std::size_t kMaxFileBytes = std::size_t{4} << 30;
constexpr std::size_t kMinGrowthBytes = std::size_t{32} << 10;
constexpr std::uint32_t kMaxProcessCount = 65535;

}  // namespace

std::int64_t to_unix_microseconds(TimePoint time) {
  static const auto offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch() + offset).count();
}

double to_unix_seconds(TimePoint time) { return static_cast<double>(to_unix_microseconds(time)) / 1e6; }

Result<std::unique_ptr<RecordFile>> RecordFile::create(const std::filesystem::path& directory,
                                                       std::uint32_t daemon_index) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(fmt::format("create {}", directory.string()), error.value());

  std::unique_ptr<RecordFile> file(new RecordFile);
  std::uint32_t process = 0;
  while (!file->descriptor_) {
    file->path_ = directory / fmt::format("process-{}-{}{}", daemon_index, ++process, kProcessFileExtension);
    file->descriptor_ =
        FileDescriptor(open(file->path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
    if (!file->descriptor_ && (errno != EEXIST || process == kMaxProcessCount)) {
      return make_system_error(fmt::format("create {}", file->path_.string()));
    }
  }
  SEQLINK_RETURN_IF_ERROR(file->reserve_bytes(kMinGrowthBytes));
  void* mapping =
      mmap(nullptr, kMaxFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file->descriptor_.get(), 0);
  if (mapping == MAP_FAILED) return make_system_error(fmt::format("mmap {}", file->path_.string()));
  file->mapping_ = static_cast<std::byte*>(mapping);
  std::memcpy(mapping, kProcessFileMagic.data(), kProcessFileMagic.size());
  file->used_bytes_ = kProcessFileMagic.size();
  file->process_record_ = &file->append_record(ProcessRecord{
      .daemon_index = daemon_index, .process = process, .start_us = to_unix_microseconds(Clock::now())});
  return file;
}

RecordFile::~RecordFile() {
  if (mapping_ != nullptr) munmap(mapping_, kMaxFileBytes);
}

// Allocates the blocks, because a store into a hole on a full disk would raise SIGBUS.
Result<void> RecordFile::reserve_bytes(std::size_t byte_count) {
  if (used_bytes_ + byte_count <= allocated_bytes_) return {};
  const std::size_t growth_bytes = std::max(kMinGrowthBytes, allocated_bytes_ / 8);
  const int error_number = allocated_bytes_ + growth_bytes > kMaxFileBytes
                               ? EFBIG
                               : posix_fallocate(descriptor_.get(), static_cast<off_t>(allocated_bytes_),
                                                 static_cast<off_t>(growth_bytes));
  if (error_number != 0) return make_system_error(fmt::format("extend {}", path_.string()), error_number);
  allocated_bytes_ += growth_bytes;
  return {};
}

void* RecordFile::append_bytes(std::uint32_t type, const void* data, std::uint32_t size) {
  const std::lock_guard lock(mutex_);
  const auto reserved = reserve_bytes(sizeof(RecordPrefix) + size);
  SEQLINK_ASSERT(reserved, "{}", reserved.error().message);
  auto* prefix = reinterpret_cast<RecordPrefix*>(mapping_ + used_bytes_);
  std::memcpy(prefix + 1, data, size);
  prefix->size = size;
  store_field(prefix->type, type);  // Last, so that a record cut short by SIGKILL reads as the end.
  used_bytes_ += sizeof(RecordPrefix) + size;
  return prefix + 1;
}

}  // namespace seqlink::check
