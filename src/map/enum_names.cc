#include <array>

#include "seqlink/cluster_map.h"

namespace seqlink {

std::string_view to_string(DaemonState state) {
  constexpr std::array kNames{"up", "down", "retired"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view to_string(StateCause cause) {
  constexpr std::array kNames{"boot",     "recovery",      "peer_reports", "silence",
                              "shutdown", "administrator", "down_timeout"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view get_display_state(const DaemonInfo& daemon) {
  return daemon.is_stalled ? "stalled" : to_string(daemon.state);
}

}  // namespace seqlink
