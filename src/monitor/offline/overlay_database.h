// A Database that keeps its writes in memory, on top of a snapshot that it never changes. Owned by one
// thread.
#pragma once

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// The result supports no bulk load, and each of its snapshots is valid only until the next batch.
[[nodiscard]] std::shared_ptr<Database> create_overlay_database(std::shared_ptr<const Snapshot> base);

}  // namespace seqlink::monitor
