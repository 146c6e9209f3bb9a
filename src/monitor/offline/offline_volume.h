// The volume of a stopped monitor, as the offline commands read it. The functions block.
#pragma once

#include "monitor/storage/volume.h"

namespace seqlink::monitor {

struct CompleteVolume {
  std::unique_ptr<Volume> volume;
  consensus::LogMetadata metadata;
  std::shared_ptr<const Snapshot> snapshot;  // The store at its last flush, until replay_log.
  StoreState state;                          // Of `snapshot`.

  // Why the disk abstains, or "" if it does not.
  [[nodiscard]] std::string describe_loss() const;
};

// Errors: those of Volume::open, not_found if the monitor has not recovered from an empty disk, and
// corrupt_data if the disk abstains.
[[nodiscard]] Result<CompleteVolume> open_complete_volume(Disk& disk, const std::optional<DiskOwner>& owner,
                                                          OpenMode mode);
[[nodiscard]] Result<CompleteVolume> read_complete_volume(std::unique_ptr<Volume> volume);
// Errors: already_exists if `disk` has a superblock or a database.
[[nodiscard]] Result<void> create_first_volume(Disk& disk, const DiskOwner& owner,
                                               const Volume::Initializer& initialize,
                                               bool is_upgraded = false);
// What a new history takes from its environment. See storage/history_start.h.
struct HistorySeed {
  consensus::WallTime time;
  std::uint64_t random = 0;
};

// Uses this machine's clock.
[[nodiscard]] HistorySeed draw_history_seed();
[[nodiscard]] Result<void> verify_digest(const Digest& actual, const Digest& expected);

// The entries in (commit_index, last_index], which the disk does not show as committed.
struct LogSuffix {
  consensus::LogIndex commit_index;
  consensus::LogIndex last_index;
  consensus::LogIndex applied_index;      // The last entry that the monitor is known to have applied.
  std::uint64_t command_count = 0;        // The entries of the suffix that are not empty.
  bool is_applied_index_exact = false;    // If false, the monitor may have applied and confirmed the suffix.
  bool may_lack_applied_entries = false;  // The index is not exact, and the monitor led when it last ran.

  // A leader applies an entry once a majority holds it, which can be before its own log does.
  [[nodiscard]] bool lacks_applied_entries() const { return applied_index > commit_index; }
};

enum class ReplayLimit { committed, whole_log };

// Reads the whole log, and advances source.snapshot and source.state to `limit`, in memory only.
[[nodiscard]] Result<LogSuffix> replay_log(CompleteVolume& source, ReplayLimit limit);
// Lines for an operator, with the sentence `treatment`. Empty if the disk shows its whole log as committed.
[[nodiscard]] std::string describe_log_suffix(const LogSuffix& suffix, std::string_view treatment);

}  // namespace seqlink::monitor
