// Asks the other monitors, as a client, whether another process has replaced this one, or must not be
// replaced by it.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

enum class SuccessorState {
  // A monitor reports a confirmed generation of this name above the own one.
  confirmed,
  // The others are a working majority, so this process is not needed, and the other one is still connected to
  // one of them.
  possible,
  impossible,
};

// Unlike a session under the monitor's own name, this supersedes no process. Blocks for up to 0.5 s.
// Precondition: this process has no session under that name.
[[nodiscard]] SuccessorState check_successor(const ServerConfig& config, consensus::Generation generation,
                                             const consensus::Membership& membership);

// Whether another process votes under this monitor's name, and the leader has no majority without it. This
// one could then not recover, and its first session would only stop the cluster. False if no leader answers.
// Blocks for up to 2 s. Precondition: this process has no session under that name.
[[nodiscard]] bool is_predecessor_needed(const ServerConfig& config);

}  // namespace seqlink::monitor
