// The file LAST_BATCH of a store's directory, which holds the metadata record of the highest batch that any
// process has written to the store. It is a lower bound for the entries that the monitor had applied, and
// possibly confirmed, after the last flush.
#pragma once

#include <filesystem>

#include "monitor/storage/progress_file.h"
#include "monitor/storage/storage.h"

namespace seqlink::monitor {

class LastBatchFile {
 public:
  // A missing or torn file reads as an empty record.
  [[nodiscard]] static Result<LastBatch> read_batch(const std::filesystem::path& directory);

  [[nodiscard]] Result<void> open_file(const std::filesystem::path& directory);
  // Ignores a batch that only repeats the work of an earlier process.
  [[nodiscard]] Result<void> record_batch(std::string_view metadata);

 private:
  ProgressFile file_;
  consensus::Position initial_position_;
};

}  // namespace seqlink::monitor
