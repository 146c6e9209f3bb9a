// The reads and changes of the map that an administrator requests. Stateless.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "map/daemon_map.h"

namespace seqlink::map {

// What the next epoch will change.
struct EpochChanges {
  struct DaemonChange {
    MapEntry entry;
    std::string evidence;  // For the log.
  };

  std::map<std::string, DaemonChange, std::less<>> daemons;
  std::optional<ClusterRecord> cluster_record;
};

// The checks of a change that need no map. Errors: permission_denied, invalid_argument.
[[nodiscard]] Result<void> validate_admin_change(std::string_view peer_name,
                                                 const proto::AdminRequest& request);

// Adds all that `request` changes to `changes`, or nothing. Precondition: `request` has been validated.
// Errors: not_found.
[[nodiscard]] Result<void> add_admin_changes(const DaemonMap& map, std::string_view peer_name,
                                             const proto::AdminRequest& request, EpochChanges& changes);

// The cluster record, and the records of the daemons that `request` names. A LIST without names gets all.
// Errors: not_found.
[[nodiscard]] Result<proto::AdminReply> list_records(const DaemonMap& map,
                                                     const proto::AdminRequest& request);

}  // namespace seqlink::map
