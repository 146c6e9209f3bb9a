// A Database that keeps its writes in memory, on top of a snapshot that it never changes. Owned by one
// thread.
#pragma once

#include "monitor/state/state_machine.h"
#include "monitor/storage/storage.h"
#include "seqlink/message.h"

namespace seqlink::monitor {

// The result supports no bulk load, and each of its snapshots is valid only until the next batch.
[[nodiscard]] std::shared_ptr<Database> create_overlay_database(std::shared_ptr<const Snapshot> base);

// Applies `command` to an overlay of `base`. Errors: corrupt_data if that needs a damaged record, so that the
// committed command would block the store.
[[nodiscard]] Result<AppliedEntry> apply_command_to_overlay(const std::shared_ptr<const Snapshot>& base,
                                                            Payload command);

}  // namespace seqlink::monitor
