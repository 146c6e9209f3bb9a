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

  // A missing or torn file reads as an empty record. So does an unreadable one, which a failed writeback
  // leaves.
  [[nodiscard]] static Result<Record> read_record(const std::filesystem::path& path) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && errno == ENOENT) return Record{};
    const off_t file_bytes = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
    if (file_bytes < 0) return make_system_error("open " + path.string());
    std::string contents(static_cast<std::size_t>(file_bytes), '\0');
    if (::pread(file.get(), contents.data(), contents.size(), 0) < 0) return Record{};
    std::string_view rest = contents;
    const auto checksum = consume_integer<std::uint64_t>(rest);
    const std::string_view body = rest;
    const std::optional<RecordView> record = consume_record(rest);
    if (!record || checksum != compute_checksum(body.substr(0, body.size() - rest.size()))) return Record{};
    return Record{std::string(record->key), std::string(record->value)};
  }

  [[nodiscard]] Result<void> open_file(std::filesystem::path path) {
    path_ = std::move(path);
    file_ = FileDescriptor(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file_) return make_system_error("open " + path_.string());
    // A write to an unreadable page would fail too.
    if (char byte = 0; ::pread(file_.get(), &byte, 1, 0) < 0 && ::ftruncate(file_.get(), 0) != 0)
      return make_system_error("truncate " + path_.string());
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

  [[nodiscard]] Result<void> sync_record() {
    if (::fdatasync(file_.get()) == 0) return {};
    return make_system_error("sync " + path_.string());
  }

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace seqlink::monitor
