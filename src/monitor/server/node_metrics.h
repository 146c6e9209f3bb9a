// A node's Prometheus metrics. Call it as you would call the node.
#pragma once

#include "monitor/node.h"
#include "seqlink/metrics.h"

namespace seqlink::monitor {

[[nodiscard]] std::vector<metrics::Metric> collect_metrics(const Node& node,
                                                           std::uint64_t refused_session_count);

}  // namespace seqlink::monitor
