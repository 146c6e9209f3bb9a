// Whether a monitor may move to a later history. Stateless.
//
// It may not if that would delete a write which a client may have seen confirmed. A monitor stores its commit
// index late or never, so an entry above that index can be the last copy of such a write.
#pragma once

#include "consensus/state.h"

namespace seqlink::consensus {

// Returns the fork in `message` that gave up such a write, or nullptr if `message` shows none. Call it for
// each message before a copy uses it. Precondition: the sender's history is later than that of `state`.
[[nodiscard]] const Fork* find_conflicting_fork(const State& state, const PeerMessage& message);

}  // namespace seqlink::consensus
