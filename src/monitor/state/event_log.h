// The event log, in Family::event. Stateless and deterministic; the functions block on storage.
//
// The leader's description of a change is in the log entry of that change, so the event is stored once,
// exactly if the change takes effect. Only the member list has a separate entry; see MemberEvents.
//
// Each kind has two queues, for its events with and without an actor, and each queue discards only its own
// oldest events. So neither failing daemons nor an application can displace an administrator's changes.
#pragma once

#include "client/protocol.pb.h"
#include "map/events.pb.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {

// Both are part of the store's format.
inline constexpr std::uint64_t kMaxEventQueueBytes = std::uint64_t{4} << 20;
inline constexpr std::uint64_t kEventOverheadBytes = 64;

// Sets the time of `batch`, for a log entry.
[[nodiscard]] std::string encode_event_batch(map::proto::EventBatch batch, consensus::WallTime time);

// Has no effect if `encoded_batch` is empty or malformed.
[[nodiscard]] Result<void> append_events(StoreTransaction& store, std::string_view encoded_batch);

// Call when a history starts. Like entries, events arise at less than a million a second, so the numbers
// above its `first_version` exceed all that were given up.
[[nodiscard]] Result<void> skip_event_numbers(StoreTransaction& store, std::uint64_t first_version);

// Sets response.event_page.
[[nodiscard]] Result<void> execute_list_events(const Snapshot& snapshot,
                                               const client::proto::ListEvents& request,
                                               client::proto::Response& response);

}  // namespace seqlink::monitor
