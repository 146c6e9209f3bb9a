// Tries a write on a snapshot, so that one which would be refused never enters the log. Stateless.
#pragma once

#include "monitor/service/watch_table.h"
#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// Whether the write can store a value, or the result of a get.
[[nodiscard]] bool may_enlarge_store(const client::proto::Request& request);

// Refuses a write for lack of space. `reason` is from SpaceGuard.
void set_space_refusal(client::proto::Response& response, std::string_view reason);

// Leaves `response` OK unless read.trial_command exceeds its quota, or enlarges the store despite a
// read.growth_refusal. Blocks on storage.
[[nodiscard]] Result<void> run_trial(const std::shared_ptr<const Snapshot>& snapshot, const PendingRead& read,
                                     client::proto::Response& response);

}  // namespace seqlink::monitor
