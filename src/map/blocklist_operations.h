// The leader's decisions about changes of the blocklist. Stateless.
#pragma once

#include "map/admin_operations.h"

namespace seqlink::map {

// Errors: fenced, if the client with `peer_name` is on the blocklist, or `changes` adds it. A client of
// release 0.4.0 would retry after that code, so it gets permission_denied.
[[nodiscard]] Result<void> check_not_fenced(const Blocklist& blocklist, const BlocklistEntries& changes,
                                            std::string_view peer_name);
// Errors: unavailable, if a daemon that is not retired would ignore the blocklist.
[[nodiscard]] Result<void> check_blocklist_support(const DaemonMap& map);
// Whether the boot that `entry` records must wait, because that process would ignore the blocklist.
[[nodiscard]] bool is_boot_excluded(const DaemonMap& map, const EpochChanges& changes, const MapEntry& entry);

// Returns what a valid CHANGE_BLOCKLIST changes, if anything. Precondition: `changes` does not change that
// client. Errors: resource_exhausted.
[[nodiscard]] Result<std::optional<BlocklistEntry>> make_blocklist_change(const DaemonMap& map,
                                                                          const EpochChanges& changes,
                                                                          const proto::AdminRequest& request);

}  // namespace seqlink::map
