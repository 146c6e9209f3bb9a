// Restart rule 4: whether a set of probe replies is certain to include every committed entry. Stateless.
//
// The replies are judged by the member list of the most recent log among them. If they include a majority of
// its voters whose disks are undamaged, that log would win a Raft election, so it holds every committed
// entry.
#pragma once

#include "consensus/confirmation.h"

namespace seqlink::consensus {

enum class RecoveryQuorum {
  none,
  safe,
  forced,  // Only the operator's command makes the replies sufficient.
};

// The member lists that `replies` are judged by. Returns nullptr if they come from two separately formed
// clusters. Precondition: `replies` includes that of `own_id`.
[[nodiscard]] const MemberLists* select_member_lists(const Replies& replies, MonitorId own_id);

// The voters whose disks `init` has replaced since they voted for the log of another reply, if those and the
// empty disks exceed the fault budget. Only the operator knows whether that log is to be kept or discarded.
[[nodiscard]] std::vector<MonitorId> list_reinitialized_voters(const Replies& replies, MonitorId own_id);

// `forced_monitors` is empty, or holds the monitors that the operator could reach.
[[nodiscard]] RecoveryQuorum evaluate_recovery_quorum(const Replies& replies, const Config& config,
                                                      const std::vector<MonitorId>& forced_monitors);

}  // namespace seqlink::consensus
