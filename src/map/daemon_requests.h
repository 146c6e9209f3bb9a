// The changes of the map that a daemon requests for itself. Stateless.
#pragma once

#include <optional>

#include "map/daemon_map.h"

namespace seqlink::map {

// An empty `cause` clears the flag. Precondition for setting it: `entry` is up.
// change_state keeps the flag while the state stays up.
void set_unresponsive(MapEntry& entry, std::optional<UnresponsiveCause> cause);
// Whether the flag is that of a boot, which is no verdict.
[[nodiscard]] bool is_connecting(const DaemonInfo& daemon);
// Whether it is unresponsive for unanswered probes.
[[nodiscard]] inline bool has_probe_flag(const DaemonInfo& daemon) {
  return daemon.is_unresponsive && !is_connecting(daemon);
}

// `entry` with `state` and `cause` in `epoch`. state_epoch changes only if the state does.
[[nodiscard]] MapEntry change_state(MapEntry entry, DaemonState state, StateCause cause, MapEpoch epoch);

// Whether the failure detector, and not the daemon's request alone, decides when `entry` is marked up.
[[nodiscard]] bool is_suspected(const MapEntry& entry);

// No process runs that an older one could displace, and no administrator has retired the name.
[[nodiscard]] bool has_process_ended(const MapEntry& entry);

// Whether another process has replaced that boot, or began its own later. The entry lists only the latest
// ones.
[[nodiscard]] bool has_superseded_boot(const MapEntry& entry, std::uint64_t boot_nonce,
                                       Incarnation incarnation);

// The sender's entry in the next epoch, or nothing if `status` changes nothing.
// Precondition: `status` has been validated.
[[nodiscard]] std::optional<MapEntry> make_requested_entry(const DaemonMap& map,
                                                           const proto::DaemonStatus& status);

}  // namespace seqlink::map
