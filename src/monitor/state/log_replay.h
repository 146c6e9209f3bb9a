// Reads a range of a log in batches, and applies it to a store outside a running node. The functions block.
#pragma once

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

using BatchVisitor = std::function<Result<void>(std::vector<consensus::Entry>)>;

// `range` may be empty.
[[nodiscard]] Result<void> visit_log(consensus::LogReader& log, consensus::IndexRange range,
                                     const BatchVisitor& visit_batch);

// Applies the entries from the position of `store` through `last_index`, without making them durable.
// Precondition: `log` continues that position.
[[nodiscard]] Result<void> replay_entries(consensus::LogReader& log, Database& store,
                                          consensus::LogIndex last_index);

}  // namespace seqlink::monitor
