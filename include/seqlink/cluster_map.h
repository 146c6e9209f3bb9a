// The entries of the cluster map, which the monitors replicate and every daemon follows.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "seqlink/types.h"

namespace seqlink {

// Counts the committed changes of the map. The empty map has epoch 0.
using MapEpoch = Counter<struct MapEpochTag>;

enum class DaemonState {
  up,
  down,     // Suspected. Its sessions stay open.
  retired,  // Its incarnation has ended, and so have its sessions.
};
[[nodiscard]] std::string_view to_string(DaemonState state);

// Why a daemon entered its current state.
enum class StateCause {
  boot,           // up: a new incarnation.
  recovery,       // up: it reached its peers after a mark-down.
  peer_reports,   // down: peers on several hosts reported it.
  silence,        // down: neither a monitor nor a peer hears it.
  shutdown,       // down: it announced its shutdown.
  administrator,  // down or retired.
  down_timeout,   // retired: it stayed down, and no peer on another host heard it.
};
[[nodiscard]] std::string_view to_string(StateCause cause);

struct DaemonInfo {
  std::string name;
  std::string host;  // The failure domain.
  Address address;
  Incarnation incarnation;
  DaemonState state = DaemonState::up;
  StateCause cause = StateCause::boot;
  bool is_stalled = false;  // It is up, and one of its handlers has been running for a long time.
  MapEpoch state_epoch;     // The epoch in which it entered `state`.

  friend bool operator==(const DaemonInfo&, const DaemonInfo&) = default;
};

// "up", "stalled", "down" or "retired".
[[nodiscard]] std::string_view get_display_state(const DaemonInfo& daemon);

// The map at `epoch`, or the part of it that changed. Sorted by name.
struct DaemonList {
  MapEpoch epoch;
  std::vector<DaemonInfo> daemons;
};

}  // namespace seqlink
