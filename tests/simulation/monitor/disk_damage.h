// Damages the components of a MemoryDisk, and judges from its image, without the code under test, what the
// disk can still contribute to a repair.
#pragma once

#include "simulation/monitor/scheduler.h"
#include "support/monitor/memory_disk.h"

namespace seqlink::monitor_simulation {

struct DiskCondition {
  bool may_abstain = false;       // It may have forgotten a vote or an uncommitted entry.
  bool may_keep_archive = false;  // Nothing shows the history of an unreadable database.
  bool has_log_damage = false;
  bool has_checkpoint_damage = false;
  std::optional<consensus::LogIndex> store_index;  // Absent if the store is damaged.
  // A store at this index or above can apply the rest of the log. Absent if the log is unusable.
  std::optional<consensus::LogIndex> log_start_index;
  consensus::LogIndex settled_index;
  // Of a store's record, and possibly empty. The log can be trimmed past it before anything reads it.
  std::optional<std::string> damaged_value;
};

// Damages one or more components of a disk that has run, or none if `is_damaged` is false. `earlier_image` is
// of the same disk, and absent if its monitor is running.
[[nodiscard]] DiskCondition damage_disk(monitor::MemoryDisk& disk, Scheduler& random, bool is_damaged,
                                        const std::optional<monitor::MemoryDiskImage>& earlier_image);

// Of the undamaged entries within the bounds of `log`.
[[nodiscard]] std::vector<consensus::Position> list_log_positions(
    const monitor::MemoryDiskImage::Contents& log);

enum class Databases { stores, all };
// Whether an undamaged record of a database that opens contains `value`. A log's record counts only if
// `is_entry_counted`.
[[nodiscard]] bool has_readable_copy(const monitor::MemoryDiskImage& image, std::string_view value,
                                     Databases databases,
                                     const std::function<bool(consensus::Position)>& is_entry_counted);

}  // namespace seqlink::monitor_simulation
