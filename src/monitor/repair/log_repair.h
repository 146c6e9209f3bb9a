// Decides which part of a log stays in use when the log or its store is damaged. Stateless; the functions
// block.
//
// A hole is a range of entries that cannot be read or trusted. There are three outcomes:
//
// 1. The store holds every hole. The log continues after the last one, and nothing is lost.
// 2. The store lacks a committed hole, or the log's base. The log continues after it all the same, and the
// store
//    is behind the log until a peer's replaces it. The monitor still has its term, its vote, its last
//    position and every uncommitted entry, which is all that Raft asks of a monitor that has trimmed its log.
// 3. Otherwise the monitor has forgotten something that it acknowledged. It keeps the entries that continue
// the
//    store, which form an earlier state of its log, and abstains.
#pragma once

#include "consensus/replica.h"
#include "monitor/storage/log_storage.h"

namespace seqlink::monitor {

// LogMetadata::committed_state: what a replica otherwise reads from its store.
[[nodiscard]] std::string encode_committed_state(consensus::LogId log_id,
                                                 const consensus::Membership& membership);
// The state with which a replica starts if its store is behind the log. Errors: corrupt_data.
[[nodiscard]] Result<consensus::AppliedState> decode_committed_state(const consensus::LogMetadata& metadata);

[[nodiscard]] inline bool is_store_behind(consensus::Position applied, consensus::Position log_base) {
  return applied.index <= log_base.index && applied != log_base;
}

struct LogRepair {
  consensus::LogMetadata metadata;  // Its bounds include no hole.
  consensus::LogIndex
      replay_index;  // The store must first apply the entries through it, which are committed.
};

// `store` is the default value if it is unreadable. Outcome 2 needs `may_leave_store_behind`.
[[nodiscard]] Result<LogRepair> plan_log_repair(LogStorage& log, const consensus::AppliedState& store,
                                                bool may_leave_store_behind);

// The ranges between the log's missing entries, in ascending order.
[[nodiscard]] std::vector<consensus::IndexRange> list_readable_ranges(const LogStorage& log,
                                                                      const consensus::LogMetadata& metadata);

}  // namespace seqlink::monitor
