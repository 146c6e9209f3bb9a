// The leader's decisions about changes of the blocklist. Stateless.
#pragma once

#include "map/admin_operations.h"

namespace seqlink::map {

[[nodiscard]] inline bool is_blocklist_change(const proto::AdminRequest& request) {
  return request.operation() == proto::AdminRequest::CHANGE_BLOCKLIST ||
         request.operation() == proto::AdminRequest::TAKE_OVER;
}
// The clients whose entries `request` changes. Empty unless is_blocklist_change(request).
[[nodiscard]] std::vector<std::string_view> list_client_ids(const proto::AdminRequest& request);
// Precondition: is_blocklist_change(request). Errors: invalid_argument.
[[nodiscard]] Result<void> validate_blocklist_request(const proto::AdminRequest& request);

// Errors: fenced, if the client with `peer_name` is on the blocklist, or `changes` adds it.
[[nodiscard]] Result<void> check_not_fenced(const Blocklist& blocklist, const BlocklistEntries& changes,
                                            std::string_view peer_name);
// Errors: unavailable, if a daemon that is not retired precedes release 0.6.0. Its forwards carry no origin,
// and it ignores that of others.
[[nodiscard]] Result<void> check_take_over_support(const DaemonMap& map);
// Whether the boot that `entry` records must wait, because it is that old, and a take-over may rely on an
// entry of the blocklist.
[[nodiscard]] bool is_boot_excluded(const DaemonMap& map, const EpochChanges& changes, const MapEntry& entry);

// Adds all that a valid request changes to `changes`, or nothing, and returns whether it changes anything.
// Fences of one client merge into the longest. Precondition: `changes` has no removal of a client that
// `request` fences, and no fence of one that it removes. Errors: resource_exhausted.
[[nodiscard]] Result<bool> add_blocklist_changes(const DaemonMap& map, const proto::AdminRequest& request,
                                                 EpochChanges& changes);

}  // namespace seqlink::map
