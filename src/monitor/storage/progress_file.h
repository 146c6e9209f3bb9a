// A small file with one checksummed record, which is overwritten without fsync. The record survives the
// process. After a power loss it can be an earlier one, or none. One thread at a time writes.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "common/file.h"
#include "common/result.h"
#include "monitor/storage/digest.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {

class ProgressFile {
 public:
  struct Record {
    std::string key;
    std::string value;
  };

  // A missing or torn file reads as an empty record.
  [[nodiscard]] static Result<Record> read_record(const std::filesystem::path& path) {
    const Result<std::string> contents = read_file(path);
    if (!contents && contents.error().code == ErrorCode::not_found) return Record{};
    SEQLINK_RETURN_IF_ERROR(contents);
    std::string_view rest = *contents;
    const auto checksum = consume_integer<std::uint64_t>(rest);
    const std::string_view body = rest;
    const std::optional<RecordView> record = consume_record(rest);
    if (!record || checksum != compute_checksum(body.substr(0, body.size() - rest.size()))) return Record{};
    return Record{std::string(record->key), std::string(record->value)};
  }

  [[nodiscard]] Result<void> open_file(std::filesystem::path path) {
    path_ = std::move(path);
    file_ = FileDescriptor(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file_) return make_system_error("open " + path_.string());
    return {};
  }

  [[nodiscard]] Result<void> write_record(std::string_view key, std::string_view value) {
    std::string body;
    append_record(body, key, value);
    const std::string contents = encode_integer(compute_checksum(body)) + body;
    errno = ENOSPC;  // A short write sets no error.
    if (::pwrite(file_.get(), contents.data(), contents.size(), 0) == std::ssize(contents)) return {};
    return make_system_error("write " + path_.string());
  }

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace seqlink::monitor
