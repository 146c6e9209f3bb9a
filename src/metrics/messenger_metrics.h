// The Prometheus names of a messenger's counters and gauges. Stateless.
#pragma once

#include <vector>

#include "seqlink/metrics.h"

namespace seqlink::metrics {

[[nodiscard]] std::vector<Metric> convert_messenger_metrics(const MessengerMetrics& values);
// The version, the dropped log lines and the expiry time of each certificate.
[[nodiscard]] std::vector<Metric> collect_process_metrics(const Messenger& messenger);

// Each metric has a series only for this many tenants, those with its highest values.
inline constexpr std::ptrdiff_t kMaxTenantSeriesCount = 10;
[[nodiscard]] std::vector<Metric> convert_tenant_metrics(std::vector<TenantStatus> tenants);

}  // namespace seqlink::metrics
