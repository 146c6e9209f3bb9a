// Restart rule 4: whether a set of probe replies is certain to include every committed entry. Stateless.
//
// The replies are judged by the member list of the most recent log among them. If they include a majority of
// its voters whose disks are undamaged, that log would win a Raft election, so it holds every committed
// entry.
#pragma once

#include "consensus/confirmation.h"

namespace seqlink::consensus {

// The member lists that `replies` are judged by. Returns nullptr if they come from two separately formed
// clusters. Precondition: `replies` includes that of `own_id`.
[[nodiscard]] const MemberLists* select_member_lists(const Replies& replies, MonitorId own_id);

// Whether the first candidate has not stood for election, and no monitor is ahead of it.
[[nodiscard]] bool is_first_start(const Replies& replies);

// Also true at the first start of a cluster, which has no committed entry.
[[nodiscard]] bool has_recovery_quorum(const Replies& replies, const Config& config);

// Whether the log of a reply has the fork that `command` starts.
[[nodiscard]] bool has_started_history(const Replies& replies, const RecoveryCommand& command);

// Whether `command` makes the replies sufficient: it has fenced all its monitors, or has started its history.
// Either needs a majority of the voters.
[[nodiscard]] bool has_forced_quorum(const Replies& replies, MonitorId own_id,
                                     const RecoveryCommand& command);

// The monitor of `command` with the most recent log, and the lowest ID among those. A fenced log does not
// change, so every monitor selects the same. Returns nothing unless `replies` show all of them as fenced, and
// one has a log.
[[nodiscard]] std::optional<MonitorId> select_source(const Replies& replies, const RecoveryCommand& command);

}  // namespace seqlink::consensus
