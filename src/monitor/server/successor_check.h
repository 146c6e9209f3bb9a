// Asks the other monitors, as a client, whether another process has replaced this one.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

enum class SuccessorState {
  // A monitor reports a confirmed generation of this name above the own one.
  confirmed,
  possible,  // The others are a working majority, so another process can recover, and this one is not needed.
  impossible,
};

// Unlike a session under the monitor's own name, this supersedes no process. Blocks for up to 0.5 s.
// Precondition: this process has no session under that name.
[[nodiscard]] SuccessorState check_successor(const ServerConfig& config, consensus::Generation generation,
                                             const consensus::Membership& membership);

}  // namespace seqlink::monitor
