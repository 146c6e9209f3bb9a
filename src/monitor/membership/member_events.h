// Records each member list in the event log. Owned by the node's thread.
//
// Consensus creates some lists itself, and their entries have no room for a description. So every leader
// describes the last list of its log in an entry of its own, and the state machine drops a repeated
// description. If a leader fails between the two entries, the event lacks only the administrator.
#pragma once

#include "consensus/replica.h"
#include "map/events.pb.h"

namespace seqlink::monitor {

class MemberEvents {
 public:
  // Call when `peer_name`'s request has proposed the list at `position`.
  void record_request(consensus::Position position, std::string_view peer_name,
                      const std::string& monitor_name, bool is_addition);
  // Precondition: the committed feature version includes the event log.
  void propose_if_due(consensus::Replica& replica, consensus::WallTime time);

 private:
  consensus::Position requested_position_;
  map::proto::Event requested_event_;
  consensus::Position described_position_;  // The term of the proposal, and the index of the list.
  consensus::Membership described_membership_;
};

}  // namespace seqlink::monitor
