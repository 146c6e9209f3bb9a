// The reads and changes of the map that an administrator requests. Stateless.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "map/daemon_map.h"

namespace seqlink::map {

inline constexpr int kMaxAbandonedRequestCount = 64;

// What the next epoch will change.
struct EpochChanges {
  struct DaemonChange {
    MapEntry entry;
    std::string evidence;  // For the log.
  };

  std::map<std::string, DaemonChange, std::less<>> daemons;
  std::optional<ClusterRecord> cluster_record;
  ValuesByKey values;
  BlocklistEntries blocklist;
  std::size_t blocklist_addition_count = 0;  // Of clients that have no entry yet.
  std::set<std::uint64_t> request_ids;       // See MapMessage.

  [[nodiscard]] bool has_records() const {
    return !daemons.empty() || cluster_record || !values.empty() || !blocklist.empty();
  }
};

[[nodiscard]] bool is_read_request(const proto::AdminRequest& request);
// Whether a grant allows the change. Any other needs an administrator.
[[nodiscard]] inline bool is_grantable_change(const proto::AdminRequest& request) {
  return request.operation() == proto::AdminRequest::CHANGE_VALUE ||
         request.operation() == proto::AdminRequest::CHANGE_BLOCKLIST ||
         request.operation() == proto::AdminRequest::TAKE_OVER ||
         request.operation() == proto::AdminRequest::CANCEL;
}
// What write grants must cover. Never empty. Precondition: is_grantable_change(request).
[[nodiscard]] std::vector<std::string> list_grant_keys(const proto::AdminRequest& request);
// Whether the request's command needs feature version 2.
[[nodiscard]] bool needs_map_features(const proto::AdminRequest& request);
// Whether the conditions of a CHANGE_VALUE hold after `changes`. Precondition: those do not change its key.
[[nodiscard]] bool are_conditions_met(const DaemonMap& map, const EpochChanges& changes,
                                      const proto::AdminRequest& request);

// The checks of a change that need neither the map nor the grants. Errors: permission_denied,
// invalid_argument.
[[nodiscard]] Result<void> validate_admin_change(std::string_view peer_name,
                                                 const proto::AdminRequest& request);

// Adds all that `request` changes to `changes`, or nothing, and returns whether it changes anything.
// Precondition: `request` has been validated. Errors: not_found, invalid_argument.
[[nodiscard]] Result<bool> add_admin_changes(const DaemonMap& map, std::string_view peer_name,
                                             const proto::AdminRequest& request, EpochChanges& changes);

// The cluster record, and the records of the daemons that `request` names. A LIST without names gets all,
// with the values and the blocklist. Errors: not_found.
[[nodiscard]] Result<proto::AdminReply> list_records(const DaemonMap& map,
                                                     const proto::AdminRequest& request);

}  // namespace seqlink::map
