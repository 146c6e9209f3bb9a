// What an operator can do with the damaged disk of a stopped monitor, and with its archives. The functions
// block.
#pragma once

#include <ostream>

#include "monitor/offline/offline_volume.h"

namespace seqlink::monitor {

// Gives up what a damaged or stale disk lacks, and keeps the longest readable prefix of its writes. An only
// member then starts a new history, and any other disk abstains. Returns the state of the store. Errors:
// not_found (the disk is complete), corrupt_data (the prefix fails a full verification, or is empty).
// An entry that needs a damaged record of the store ends the prefix too. That store stays in use, unverified.
[[nodiscard]] Result<StoreState> reinstate_disk(Disk& disk, const HistorySeed& seed = draw_history_seed());

// One line for each archive.
[[nodiscard]] Result<std::string> describe_archives(Disk& disk);
// Prints each readable log entry of the archive that holds a command, also those after a damaged one.
// Errors: not_found.
// Without `archive_name`, it reads the live log.
[[nodiscard]] Result<void> dump_log(Disk& disk, std::optional<DatabaseId> archive_name, std::ostream& output);

}  // namespace seqlink::monitor
