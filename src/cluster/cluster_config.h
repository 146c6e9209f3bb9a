// Validates a ClusterConfig and fills in its defaults. Stateless.
#pragma once

#include "messenger/memory_fit.h"
#include "seqlink/cluster.h"

namespace seqlink::cluster {

// Errors: invalid_argument, io_error.
[[nodiscard]] Result<ClusterConfig> complete_config(
    ClusterConfig config, const detail::MemoryLimit& memory = detail::read_memory_limit());

}  // namespace seqlink::cluster
