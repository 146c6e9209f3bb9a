// Describes the changes of one epoch for the event log. Stateless.
#pragma once

#include "map/admin_operations.h"
#include "map/events.pb.h"
#include "seqlink/events.h"

namespace seqlink::map {

// If more daemons change in the same way in one epoch, they share an event without details. A boot of
// thousands then costs little more than their names.
inline constexpr std::size_t kMaxDetailedEventCount = 16;
inline constexpr int kMaxSubjectsPerEvent = 1000;

// `actor` may be a peer name, or empty.
[[nodiscard]] proto::Event make_event(EventKind kind, std::string change, std::string_view actor = {});

// Precondition: `request` has added to `changes`.
void add_request_events(MapEpoch epoch, const EpochChanges& changes, std::string_view peer_name,
                        const proto::AdminRequest& request, proto::EventBatch& batch);

// For the daemons outside `requested_names`. `map` is that of the previous epoch.
void add_daemon_events(const DaemonMap& map, const EpochChanges& changes,
                       const std::set<std::string_view>& requested_names, proto::EventBatch& batch);

// `map` is the restored one.
void add_restore_events(const DaemonMap& map, proto::EventBatch& batch);

void add_expiry_events(MapEpoch epoch, const std::vector<std::string_view>& client_ids,
                       proto::EventBatch& batch);

}  // namespace seqlink::map
