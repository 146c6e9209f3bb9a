// How long a command waits for the monitors' statuses.
#pragma once

#include "cli/client_command.h"
#include "cli/cluster_status.h"

namespace seqlink::cli {

// Waits until `deadline` for the first monitor to answer, since the delay may be this machine's, such as a
// slow name lookup. Once one has answered, it waits only briefly for the others.
[[nodiscard]] Result<ClusterStatus> wait_for_cluster_status(const ClientContext& context, TimePoint deadline);

}  // namespace seqlink::cli
