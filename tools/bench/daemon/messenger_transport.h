// The seqlink messenger as the load daemon's transport: a ClusterMember if the run has monitors, and
// otherwise a Messenger with the control block as its address book.
#pragma once

#include <memory>

#include "bench/daemon/daemon_context.h"
#include "bench/daemon/session_transport.h"

namespace seqlink::bench {

[[nodiscard]] std::unique_ptr<Transport> create_messenger_transport(const DaemonContext& context,
                                                                    SessionHandler& handler);

}  // namespace seqlink::bench
