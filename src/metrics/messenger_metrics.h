// The Prometheus names of a messenger's counters and gauges. Stateless.
#pragma once

#include <vector>

#include "seqlink/metrics.h"

namespace seqlink::metrics {

[[nodiscard]] std::vector<Metric> convert_messenger_metrics(const MessengerMetrics& values);

}  // namespace seqlink::metrics
