// Lets a stopped monitor continue from a disk that may lack confirmed writes. Stateless.
#pragma once

#include "consensus/replica.h"

namespace seqlink::consensus {

// Returns the write to make on the disk of monitor `id`. If that is the only member, also by
// `recorded_lists`, the write starts a new history at `now`. Otherwise it makes the disk abstain: the other
// members may still hold the lost writes, and only a forced recovery may end their history. Errors:
// corrupt_data if the log has a gap or starts after `store`, and those of `reader`.
[[nodiscard]] Result<LogWrite> plan_loss_acceptance(MonitorId id, const LogMetadata& metadata,
                                                    const AppliedState& store, LogReader& reader,
                                                    WallTime now, std::uint64_t random,
                                                    const RecordedLists& recorded_lists = {});

}  // namespace seqlink::consensus
