#include <array>

#include "seqlink/cluster_map.h"

namespace seqlink {

std::string_view to_string(DaemonState state) {
  constexpr std::array kNames{"up", "down", "retired"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string_view to_string(StateCause cause) {
  constexpr std::array kNames{
      "boot",  "recovery",    "peer_reports",        "silence", "shutdown", "administrator", "down_timeout",
      "crash", "no_progress", "unreachable_address", "hold",    "restore",  "history_lost"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view to_string(StallCause cause) {
  constexpr std::array kNames{"handler", "delivery", "network"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view to_string(UnresponsiveCause cause) {
  constexpr std::array kNames{"unanswered_probes", "connecting"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view get_display_state(const DaemonInfo& daemon) {
  return daemon.is_stalled ? "stalled" : to_string(daemon.state);
}

std::string_view get_display_cause(const DaemonInfo& daemon) {
  return daemon.is_stalled ? to_string(daemon.stall_cause) : to_string(daemon.cause);
}

}  // namespace seqlink
