// Executes a Get, with one copy of the value: from the store's memory into the encoded response. Stateless.
//
// Each function returns the message of `response`, which has no entries, with the entry of `key` added.
#pragma once

#include "client/protocol.pb.h"
#include "monitor/state/state_machine.h"

namespace seqlink::monitor {

// Returns nothing if `key` does not exist.
[[nodiscard]] Result<std::optional<Message>> execute_get(const Snapshot& snapshot,
                                                         const VersionRanges& ranges, std::string_view key,
                                                         const client::proto::Response& response);
// Never blocks. Returns nothing if memory does not hold `key`, or its version is above response.index().
[[nodiscard]] std::optional<Message> execute_cached_get(const Database& store, const VersionRanges& ranges,
                                                        std::string_view key,
                                                        const client::proto::Response& response);

}  // namespace seqlink::monitor
