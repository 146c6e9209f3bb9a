#include "cli/status_wait.h"

#include <algorithm>
#include <thread>

#include "common/result.h"

namespace seqlink::cli {
namespace {

constexpr Duration kStatusTimeout = std::chrono::seconds(2);

bool has_answered(const MonitorStatus& monitor) { return monitor.state != "unreachable"; }

}  // namespace

Result<ClusterStatus> wait_for_cluster_status(const ClientContext& context, TimePoint deadline) {
  const Duration timeout = std::min(context.timeout, kStatusTimeout);
  const auto collect_status = [&](Duration request_timeout) {
    return collect_cluster_status(context.client, request_timeout, context.config.messenger.peer_addresses);
  };
  TimePoint request_end = Clock::now() + timeout;
  Result<ClusterStatus> status = collect_status(timeout);
  while (status && std::ranges::none_of(status->monitors, has_answered) && request_end < deadline) {
    std::this_thread::sleep_until(request_end);  // A request can also fail at once.
    request_end = std::min(Clock::now() + timeout, deadline);
    status = collect_status(request_end - Clock::now());
    // The first answer may have come just before the request's end.
    if (status && std::ranges::any_of(status->monitors, has_answered) &&
        !std::ranges::all_of(status->monitors, has_answered))
      return collect_status(timeout);
  }
  return status;
}

}  // namespace seqlink::cli
