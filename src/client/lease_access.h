// What `seqlink lease renew --repeat` needs beyond the public interface.
#pragma once

#include "seqlink/monitor_client.h"

namespace seqlink::detail {

class LeaseAccess {
 public:
  // Renews lease `id` once, and then in the background until the result is destroyed, which does not revoke
  // it. Errors: those of MonitorClient::renew_lease.
  [[nodiscard]] static Result<std::pair<Lease, LeaseInfo>> adopt_lease(MonitorClient& client, LeaseId id);
};

}  // namespace seqlink::detail
