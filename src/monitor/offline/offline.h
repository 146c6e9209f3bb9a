// Operations on the disk of a stopped monitor. They block.
#pragma once

#include <ostream>

#include "monitor/offline/offline_volume.h"

namespace seqlink::monitor {

// Writes the initialized disk of a new cluster's monitor. Without `membership`, the monitors store their
// configured list once they agree on it. Errors: already_exists.
[[nodiscard]] Result<void> initialize_disk(Disk& disk, const DiskOwner& owner,
                                           const consensus::Membership& membership = {});

enum class DumpDetail { summary, hashed_values, values };

// Prints the store with the log's committed entries applied, and verifies its digest and every checksum
// before the last line. It continues behind a damaged record, and then fails. See
// docs/reference/seqlink-monitor.md. Errors: not_found (no complete store), corrupt_data.
[[nodiscard]] Result<LogSuffix> dump_store(Disk& disk, DumpDetail detail, std::ostream& output);

// States why the cross-check failed, and the risk of trust_disk. Errors: not_found if none has failed.
[[nodiscard]] Result<std::string> describe_trust_risk(Disk& disk, const DiskOwner& owner);
// Clears the mark of a failed cross-check.
[[nodiscard]] Result<void> trust_disk(Disk& disk, const DiskOwner& owner);

}  // namespace seqlink::monitor
