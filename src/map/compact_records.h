// The wire form of a DaemonTable's changes, a proto::CompactRecords. Stateless.
#pragma once

#include <string>

#include "map/daemon_table.h"

namespace seqlink::map {

// The changes of `table` after `base_epoch`. `epoch` is the table's own.
[[nodiscard]] std::string encode_compact_records(const DaemonTable& table, MapEpoch base_epoch,
                                                 MapEpoch epoch);

// Decodes update.compact_records. The result meets the preconditions of table.apply_update.
// Errors: corrupt_data.
[[nodiscard]] Result<TableUpdate> decode_compact_records(const proto::MapUpdate& update,
                                                         const DaemonTable& table);

}  // namespace seqlink::map
