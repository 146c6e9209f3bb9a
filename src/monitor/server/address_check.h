// Dials the address of a monitor or a daemon as a client would.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

// Succeeds if `monitor_name` accepts a new connection at `address`, which is HOST:PORT. The existing session
// proves nothing, because the other side may have dialed it. Blocks for up to 3 s.
[[nodiscard]] Result<void> check_monitor_address(const ServerConfig& config, const std::string& monitor_name,
                                                 const std::string& address);

// See Environment::fetch_revoked_keys. A new connection waits for no backoff, and reaches a monitor that does
// not dial yet. Blocks for up to 2 s.
[[nodiscard]] std::vector<MemberAnswer> fetch_revoked_keys(
    const ServerConfig& config, const std::map<std::string, std::string>& addresses);

// Succeeds if a connect to `address` does, and fails with connection_refused if nothing listens there. Blocks
// for up to map::kCrashReportTime.
[[nodiscard]] Result<void> check_port(const Address& address);

}  // namespace seqlink::monitor
