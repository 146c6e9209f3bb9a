// Asks the other monitors, as a client, whether another process has replaced this one.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

// Whether one of them reports a confirmed generation of this name above `generation`. False also if none
// answers. Unlike a session under the monitor's own name, this supersedes no process. Blocks for about half a
// second.
[[nodiscard]] bool has_confirmed_successor(const ServerConfig& config, consensus::Generation generation);

}  // namespace seqlink::monitor
