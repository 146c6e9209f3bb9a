// The file LAST_BATCH of a store's directory, which holds the metadata record of the store's last batch. It
// is overwritten without fsync, so it survives the process, and is exact until the machine reboots. It tells
// an offline command which log entries the monitor had applied, and possibly confirmed, after the last flush.
#pragma once

#include <filesystem>

#include "common/file.h"
#include "monitor/storage/storage.h"

namespace seqlink::monitor {

class LastBatchFile {
 public:
  // A missing or torn file reads as an empty record that is not exact.
  [[nodiscard]] static Result<LastBatch> read_batch(const std::filesystem::path& directory);

  [[nodiscard]] Result<void> open_file(const std::filesystem::path& directory);
  [[nodiscard]] Result<void> record_batch(std::string_view metadata);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::string boot_id_;
};

}  // namespace seqlink::monitor
