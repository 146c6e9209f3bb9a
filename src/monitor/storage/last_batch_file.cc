#include "monitor/storage/last_batch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/result.h"
#include "monitor/storage/boot_id.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr const char* kFileName = "LAST_BATCH";

}  // namespace

Result<LastBatch> LastBatchFile::read_batch(const std::filesystem::path& directory) {
  const Result<std::string> contents = read_file(directory / kFileName);
  if (!contents && contents.error().code == ErrorCode::not_found) return LastBatch{};
  SEQLINK_RETURN_IF_ERROR(contents);
  std::string_view rest = *contents;
  const auto checksum = consume_integer<std::uint64_t>(rest);
  const std::string_view body = rest;
  const std::optional<RecordView> record = consume_record(rest);
  if (!record || checksum != compute_checksum(body.substr(0, body.size() - rest.size()))) return LastBatch{};
  return LastBatch{std::string(record->value), !record->key.empty() && record->key == read_boot_id()};
}

Result<void> LastBatchFile::open_file(const std::filesystem::path& directory) {
  path_ = directory / kFileName;
  boot_id_ = read_boot_id();
  file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file_) return make_system_error("open " + path_.string());
  return {};
}

Result<void> LastBatchFile::record_batch(std::string_view metadata) {
  std::string body;
  append_record(body, boot_id_, metadata);
  const std::string contents = encode_integer(compute_checksum(body)) + body;
  errno = ENOSPC;  // A short write sets no error.
  if (::pwrite(file_.get(), contents.data(), contents.size(), 0) == std::ssize(contents)) return {};
  return make_system_error("write " + path_.string());
}

}  // namespace seqlink::monitor
