// Asks running daemons for their sessions.
#pragma once

#include <functional>
#include <vector>

#include "cli/client_command.h"
#include "map/session_query.pb.h"

namespace seqlink::cli {

using SessionReportHandler = std::function<void(const DaemonInfo&, Result<map::proto::SessionReport>)>;

// Queries many daemons at a time, and calls `handle_report` once for each, on the calling thread. A daemon
// that does not answer within context.timeout gives the error unavailable.
[[nodiscard]] Result<void> query_daemons(const ClientContext& context, const std::vector<DaemonInfo>& daemons,
                                         const SessionReportHandler& handle_report,
                                         std::string_view payload = {});

// Errors: permission_denied.
[[nodiscard]] Result<void> check_may_query(const ClientContext& context);
// With `address_text`, as HOST:PORT, it needs no quorum.
[[nodiscard]] Result<map::proto::SessionReport> query_daemon(const ClientContext& context,
                                                             const std::string& name,
                                                             const std::string& address_text,
                                                             std::string_view payload = {});

}  // namespace seqlink::cli
