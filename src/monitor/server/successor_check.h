// Asks the other monitors, as a client, whether another process has replaced this one.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

enum class SuccessorState {
  confirmed,  // A monitor reports a confirmed generation of this name above the own one.
  possible,  // The others are a working majority, so another process can recover, and this one is not needed.
  impossible,
};

// Unlike a session under the monitor's own name, this supersedes no process. Blocks for about half a second.
[[nodiscard]] SuccessorState check_successor(const ServerConfig& config, consensus::Generation generation,
                                             const consensus::Membership& membership);

}  // namespace seqlink::monitor
