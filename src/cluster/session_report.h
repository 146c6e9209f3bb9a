// Builds the answer to an administrator's session query. Stateless.
#pragma once

#include "map/session_query.pb.h"
#include "seqlink/messenger.h"

namespace seqlink::cluster {

// Leaves out the sessions with administrators, and the fields member_state and map_epoch.
[[nodiscard]] map::proto::SessionReport make_session_report(const Messenger& messenger);
[[nodiscard]] map::proto::SessionReport make_slow_call_report(const Messenger& messenger, Duration threshold);

}  // namespace seqlink::cluster
