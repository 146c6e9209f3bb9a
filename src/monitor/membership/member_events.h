// Records each member list in the event log. Owned by the node's thread.
//
// Release 0.5.0 applies a list's entry without an event. So every leader describes the last list of its log
// in an entry of its own, from Membership::change, and the state machine drops a repeated description.
#pragma once

#include "consensus/replica.h"

namespace seqlink::monitor {

class MemberEvents {
 public:
  // Precondition: the committed feature version includes the event log.
  void propose_if_due(consensus::Replica& replica, consensus::WallTime time);

 private:
  consensus::Position described_position_;  // The term of the proposal, and the index of the list.
};

}  // namespace seqlink::monitor
