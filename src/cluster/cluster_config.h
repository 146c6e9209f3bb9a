// Validates a ClusterConfig and fills in its defaults. Stateless.
#pragma once

#include "seqlink/cluster.h"

namespace seqlink::cluster {

// Errors: invalid_argument, io_error.
[[nodiscard]] Result<ClusterConfig> complete_config(ClusterConfig config);

}  // namespace seqlink::cluster
