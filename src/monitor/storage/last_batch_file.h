// The file LAST_BATCH of a store's directory, which holds the metadata record of the highest batch that any
// process has written to the store. It tells which log entries the monitor had applied, and possibly
// confirmed, after the last flush. A reboot makes it a lower bound, until the store has passed the log of
// that time.
//
// A record can be exact only for the boot whose ID starts its key. While the store is open, the ID of its
// AppliedIndexMarker follows, and that marker must confirm the record. After a clean stop, 0 follows. Earlier
// releases wrote only the boot ID, and lowered the record during a replay, so theirs is a lower bound.
#pragma once

#include <filesystem>

#include "monitor/storage/progress_file.h"
#include "monitor/storage/storage.h"
#include "monitor/storage/write_marker_file.h"

namespace seqlink::monitor {

class LastBatchFile {
 public:
  ~LastBatchFile();

  // A missing or torn file reads as an empty record that is not exact.
  [[nodiscard]] static Result<LastBatch> read_batch(const std::filesystem::path& directory);
  // The record stays a lower bound. Precondition: the store in `directory` is closed.
  [[nodiscard]] static Result<void> mark_batch_inexact(const std::filesystem::path& directory);

  [[nodiscard]] Result<void> open_file(const std::filesystem::path& directory);
  // See Database::start_replay.
  void start_replay(consensus::Position log_end);
  [[nodiscard]] Result<void> record_batch(std::string_view metadata);

 private:
  ProgressFile file_;
  AppliedIndexMarker marker_;
  std::string boot_id_;
  std::string open_key_;                      // Empty without a marker.
  std::optional<std::string> last_metadata_;  // Of the last record after the replay.
  LastBatch initial_batch_;
  consensus::Position replay_end_;  // The highest position that an earlier process may have applied.
};

}  // namespace seqlink::monitor
