// Marks the log of a monitor that may have lost confirmed writes. No replica may use the log meanwhile. Each
// function makes one durable write, and blocks.
#pragma once

#include "common/result.h"
#include "consensus/lost_writes.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

// Sets consensus::LogMetadata::is_abstaining.
[[nodiscard]] inline Result<void> mark_abstaining(LogStorage& log) {
  Result<consensus::LogMetadata> metadata = log.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (std::exchange(metadata->is_abstaining, true)) return {};
  metadata->previous_write_id = std::exchange(metadata->write_id, get_last_write_id(*metadata) + 1);
  return log.write_log({.metadata = *metadata});
}

// An operator has accepted the loss. If the volume's monitor is the only member, a new history starts, whose
// versions, map epochs and incarnations exceed all earlier ones. Any other disk abstains. The log may end
// below the store. Errors: corrupt_data, io_error.
[[nodiscard]] inline Result<void> accept_lost_writes(Volume& volume, consensus::WallTime now,
                                                     std::uint64_t random) {
  LogStorage& log = volume.get_log();
  const Result<consensus::LogMetadata> metadata = log.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const Result<consensus::AppliedState> applied = read_applied_state(*volume.get_store()->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(applied);
  return plan_loss_acceptance(consensus::get_monitor_id(volume.get_superblock().monitor_name()), *metadata,
                              *applied, log, now, random, volume.get_recorded_lists())
      .and_then([&log](const consensus::LogWrite& write) { return log.write_log(write); });
}

}  // namespace seqlink::monitor
